package ruler

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/recovery"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

// resendInterval is how often unchanged firing alerts are sent. Alertmanager resolves an alert that has missed
// missedSendCount sends, so a failover has that long.
const (
	resendInterval  = time.Minute
	missedSendCount = 4
)

type groupID struct{ namespace, name string }

// groupRunner evaluates one version of a group.
type groupRunner struct {
	*tenantRunner
	id    groupID
	group Group
	store *alertStore
	last  atomic.Pointer[evaluation]
	// needsCatchUp is set if a failed node may have missed the last evaluations.
	needsCatchUp bool
	// startTime is when the latest evaluation began, which may be long after it was due.
	startTime time.Time
	// groupAlertBytes is the size of the alerts, including those of an evaluation in progress.
	groupAlertBytes int
	// sent holds the alerts of the last evaluation, at sendTime, that were delivered.
	sent     groupAlerts
	sendTime time.Time
	// stop ends run and waits for it.
	stop func()
}

// getEvaluationTime returns the last scheduled time up to now. The schedule is the same on every node, and its phase
// spreads the groups over their interval.
func (g *groupRunner) getEvaluationTime(now time.Time) time.Time {
	interval := g.group.getInterval()
	phase := time.Duration(xxh3.HashString(g.store.key) % uint64(interval)).Truncate(time.Second)
	return now.Add(-phase).Truncate(interval).Add(phase).UTC()
}

// run begins with the evaluation that was due last.
func (g *groupRunner) run(ctx context.Context) {
	interval := g.group.getInterval()
	if g.needsCatchUp {
		g.catchUp(ctx, g.config.Clock.Now())
	}
	for {
		evaluationTime, lastTime := g.getEvaluationTime(g.config.Clock.Now()), g.last.Load().time
		if g.config.Clock.WaitUntilTrusted(ctx) == nil && !evaluationTime.Equal(lastTime) {
			if missedCount := evaluationTime.Sub(lastTime)/interval - 1; missedCount > 0 && !lastTime.IsZero() {
				g.operations.WithLabelValues("evaluate", "missed").Add(float64(missedCount) * float64(len(g.group.Rules)))
			}
			g.evaluateGroup(ctx, evaluationTime)
		}
		if !wait.Sleep(ctx, min(evaluationTime.Sub(g.config.Clock.Now()), 0)+interval) {
			return
		}
	}
}

// catchUp performs the evaluations that were due during a takeover that ends at now. Otherwise a rule with a short range
// would never see the lines of that time.
func (g *groupRunner) catchUp(ctx context.Context, now time.Time) {
	initial := *g.last.Load()
	initial.alerts = g.loadAlerts(ctx)
	g.last.Store(&initial)
	interval := g.group.getInterval()
	for due := g.getEvaluationTime(now.Add(-takeoverTimeout)).Add(interval); !due.After(now); due = due.Add(interval) {
		if due.After(g.store.stored.Time) && !g.store.hasFailedRead && ctx.Err() == nil {
			g.evaluateGroup(ctx, due)
		}
	}
}

func (g *groupRunner) loadAlerts(ctx context.Context) groupAlerts {
	alerts, err := g.store.load(ctx, g.last.Load().alerts)
	g.logFailure(ctx, "cannot read the stored alerts", err)
	g.setAlertBytes(alerts.measureBytes())
	return alerts
}

// evaluateGroup sends the alerts before it evaluates a recording rule, so that the remote-write receiver cannot delay them.
// No rule can read the result of another.
func (g *groupRunner) evaluateGroup(ctx context.Context, evaluationTime time.Time) {
	g.startTime = time.Now()
	previous := *g.last.Load()
	if !previous.hasCurrentAlerts || evaluationTime.Sub(previous.time) != g.group.getInterval() || g.store.hasFailedRead || g.store.isSuperseded {
		previous.alerts = g.loadAlerts(ctx)
		g.last.Store(&previous)
		if g.hasOutdatedRules(ctx, previous.alerts) {
			g.reloadSignal.Notify()
			return
		}
	}
	next := &evaluation{time: evaluationTime, alerts: groupAlerts{}, outcomes: make([]ruleOutcome, len(g.group.Rules)), hasCurrentAlerts: true}
	resolved := g.evaluateAlertingRules(ctx, previous.alerts, next)
	if ctx.Err() != nil || !g.isActive(g.tenant) || g.hasOtherOwner() {
		return
	}
	g.setAlertBytes(next.alerts.measureBytes())
	var deliveries sync.WaitGroup
	deliveries.Go(func() { g.notify(ctx, next, resolved) })
	g.logFailure(ctx, "cannot store the alerts", g.store.save(ctx, storedAlerts{evaluationTime, next.alerts}, g.checkCurrent))
	g.evaluateRecordingRules(ctx, next)
	g.last.Store(next)
	deliveries.Wait()
}

// hasOutdatedRules reports whether alerts has a rule of an edit that this node has missed. An evaluation would drop its alerts.
func (g *groupRunner) hasOutdatedRules(ctx context.Context, alerts groupAlerts) bool {
	unknown := maps.Clone(alerts)
	for _, key := range getRuleKeys(g.group.Rules) {
		delete(unknown, key)
	}
	if len(unknown) == 0 || g.store.hasFailedRead {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, alertStoreTimeout)
	defer cancel()
	namespaces, err := g.readRules(ctx, g.tenant)
	stored, _ := namespaces.findGroup(g.id.namespace, g.id.name) // A deleted group differs too.
	return err == nil && !reflect.DeepEqual(stored, g.group)
}

// evaluateAlertingRules fills next, and returns the firing alerts that have ended.
func (g *groupRunner) evaluateAlertingRules(ctx context.Context, previous groupAlerts, next *evaluation) (resolved []Alert) {
	for index, key := range getRuleKeys(g.group.Rules) {
		rule := g.group.Rules[index]
		if rule.Alert == "" || ctx.Err() != nil {
			continue
		}
		// A rule that fails keeps its alerts.
		alerts := previous[key]
		next.outcomes[index] = g.evaluateRule(ctx, rule, next.time, func(series []logql.Series) error {
			advanced, ended, err := g.advanceRule(ctx, rule, alerts, series, next.time)
			if err == nil {
				alerts, resolved = advanced, append(resolved, ended...)
			}
			return err
		})
		next.hasCurrentAlerts = next.hasCurrentAlerts && next.outcomes[index].err == nil
		if len(alerts) > 0 {
			next.alerts[key] = alerts
		}
	}
	return resolved
}

// evaluateRecordingRules waits for the timeouts of an unavailable receiver only once.
func (g *groupRunner) evaluateRecordingRules(ctx context.Context, next *evaluation) {
	writer := g.newRemoteWriter(g.tenant)
	for index, rule := range g.group.Rules {
		if rule.Record != "" && ctx.Err() == nil {
			next.outcomes[index] = g.evaluateRule(ctx, rule, next.time, func(series []logql.Series) error {
				return writer.recordSeries(ctx, rule, series)
			})
		}
	}
}

// evaluateRule calls apply with the result of the rule's query, whose memory is reserved until apply returns.
func (g *groupRunner) evaluateRule(ctx context.Context, rule Rule, evaluationTime time.Time, apply func([]logql.Series) error,
) (outcome ruleOutcome) {
	defer func(startTime time.Time) {
		outcome.duration = time.Since(startTime)
		if ctx.Err() == nil {
			g.countOutcome("evaluate", outcome.err)
		}
	}(time.Now())
	defer recovery.RecoverTo(&outcome.err)
	queryCtx, releaseMemory := memory.WithResponseScope(ctx)
	defer releaseMemory()
	series, err := g.querySeries(queryCtx, rule, evaluationTime)
	if err := cmp.Or(err, g.group.checkSeriesCount(len(series))); err != nil {
		return ruleOutcome{err: err}
	}
	return ruleOutcome{err: apply(series)}
}

func (g *groupRunner) setAlertBytes(size int) {
	if growth := int64(size - g.groupAlertBytes); growth != 0 {
		g.tenantAlertBytes.Add(growth)
		g.nodeAlertBytes.Add(growth)
		g.config.Memory.AddUnreservedBytes(growth)
	}
	g.groupAlertBytes = size
}

// advanceRule returns the result of advanceAlerts within the memory that the tenant's other alerts leave.
func (g *groupRunner) advanceRule(ctx context.Context, rule Rule, previous alertSet, series []logql.Series, evaluationTime time.Time,
) (next alertSet, resolved []Alert, err error) {
	if err := g.alertLock.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer g.alertLock.Release(1)
	err = g.config.Scheduler.Run(ctx, getSlotRequest(g.tenant), func(yield func() error) error {
		previousBytes := previous.measureBytes()
		maxBytes := previousBytes + g.getFreeAlertBytes()
		present, err := buildAlerts(rule, series, maxBytes, checkpoint.NewCounter(yield))
		if err != nil {
			return err
		}
		next, resolved = advanceAlerts(rule, previous, present, evaluationTime, maxBytes)
		g.setAlertBytes(g.groupAlertBytes - previousBytes + next.measureBytes())
		return nil
	})
	return next, resolved, err
}

// querySeries repeats a refused query for up to half of the interval.
func (g *groupRunner) querySeries(ctx context.Context, rule Rule, evaluationTime time.Time) ([]logql.Series, error) {
	deadline := g.startTime.Add(g.group.getInterval() / 2)
	backoff := wait.Backoff{Min: time.Second, Max: 8 * time.Second}
	for {
		result, err := g.config.Query(ctx, g.tenant, rule.Expression, evaluationTime.Add(-time.Duration(g.group.QueryOffset)))
		isRetryable := err != nil && (status.GetCode(err) == status.RateLimited || status.GetCode(err) == status.Unavailable)
		if !isRetryable || time.Now().After(deadline) || !wait.Sleep(ctx, backoff.NextWithJitter()) {
			return result.Series, err
		}
	}
}

func (g *groupRunner) notify(ctx context.Context, current *evaluation, resolved []Alert) {
	isUnchanged := maps.EqualFunc(g.sent, current.alerts, alertSet.hasEqualStates) && len(resolved) == 0
	if isUnchanged && current.time.Sub(g.sendTime).Abs() < resendInterval || !current.hasCurrentAlerts && g.hasHandedOver() {
		return
	}
	var notifications []notification
	for _, alert := range resolved {
		notifications = append(notifications, newNotification(g.tenant, alert, current.time))
	}
	expiry := current.time.Add(missedSendCount * max(resendInterval, g.group.getInterval()))
	for _, alerts := range current.alerts {
		for _, alert := range alerts {
			if alert.State == stateFiring {
				notifications = append(notifications, newNotification(g.tenant, alert, expiry))
			}
		}
	}
	if g.sendNotifications(ctx, g.tenant, notifications) == nil {
		g.sent = current.alerts
		g.sendTime = current.time
	}
}

func (g *groupRunner) logFailure(ctx context.Context, message string, err error) {
	if err != nil && ctx.Err() == nil {
		g.config.Logger.Warn(message, "tenant", g.tenant, "namespace", g.id.namespace, "group", g.id.name, "error", err)
	}
}
