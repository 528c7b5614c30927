package ruler

import (
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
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

// run begins with the evaluation that was due last, which a failed node may have missed.
func (g *groupRunner) run(ctx context.Context) {
	for {
		evaluationTime := g.getEvaluationTime(g.config.Clock.Now())
		if g.config.Clock.WaitUntilTrusted(ctx) == nil && !evaluationTime.Equal(g.last.Load().time) {
			g.evaluateGroup(ctx, evaluationTime)
		}
		if !wait.Sleep(ctx, min(evaluationTime.Sub(g.config.Clock.Now()), 0)+g.group.getInterval()) {
			return
		}
	}
}

func (g *groupRunner) evaluateGroup(ctx context.Context, evaluationTime time.Time) {
	previous, err := g.store.load(ctx, g.last.Load().alerts)
	g.logFailure(ctx, "cannot read the stored alerts", err)
	g.setAlertBytes(previous.measureBytes())
	next := &evaluation{time: evaluationTime, alerts: groupAlerts{}}
	var resolved []Alert
	for index, key := range getRuleKeys(g.group.Rules) {
		rule := g.group.Rules[index]
		startTime := time.Now()
		// A rule that fails keeps its alerts.
		alerts := previous[key]
		advanced, ended, err := g.evaluateRule(ctx, rule, evaluationTime, alerts)
		if err == nil {
			alerts = advanced
			resolved = append(resolved, ended...)
		}
		if len(alerts) > 0 {
			next.alerts[key] = alerts
		}
		next.outcomes = append(next.outcomes, ruleOutcome{time.Since(startTime), err})
		if ctx.Err() != nil {
			return
		}
		g.countOutcome("evaluate", err)
	}
	g.setAlertBytes(next.alerts.measureBytes())
	g.last.Store(next)
	g.notify(ctx, next, resolved)
	g.logFailure(ctx, "cannot store the alerts", g.store.save(ctx, next.alerts))
}

func (g *groupRunner) setAlertBytes(size int) {
	g.tenantAlertBytes.Add(int64(size - g.groupAlertBytes))
	g.groupAlertBytes = size
}

// evaluateRule returns the result of advanceAlerts for an alerting rule, and sends the samples of a recording rule.
func (g *groupRunner) evaluateRule(ctx context.Context, rule Rule, evaluationTime time.Time, previous alertSet) (next alertSet, resolved []Alert, err error) {
	defer recovery.RecoverTo(&err)
	ctx, releaseMemory := memory.WithResponseScope(ctx)
	defer releaseMemory()
	series, err := g.querySeries(ctx, rule, evaluationTime)
	if err != nil {
		return nil, nil, err
	}
	if g.group.Limit > 0 && len(series) > g.group.Limit {
		return nil, nil, fmt.Errorf("the rule has %d series; the group's limit is %d", len(series), g.group.Limit)
	}
	slotRequest := sched.Request{Class: sched.Search, Tenant: g.tenant}
	if rule.Record != "" {
		return nil, nil, g.recordSeries(ctx, slotRequest, rule, series)
	}
	if err := g.alertLock.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer g.alertLock.Release(1)
	err = g.config.Scheduler.Run(ctx, slotRequest, func(yield func() error) error {
		previousBytes := previous.measureBytes()
		maxBytes := previousBytes + max(maxTenantAlertBytes-int(g.tenantAlertBytes.Load()), 0)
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
	deadline := evaluationTime.Add(g.group.getInterval() / 2)
	backoff := wait.Backoff{Min: time.Second, Max: 8 * time.Second}
	for {
		result, err := g.config.Query(ctx, g.tenant, rule.Expression, evaluationTime.Add(-time.Duration(g.group.QueryOffset)))
		isRetryable := err != nil && (status.GetCode(err) == status.RateLimited || status.GetCode(err) == status.Unavailable)
		if !isRetryable || g.config.Clock.Now().After(deadline) || !wait.Sleep(ctx, backoff.NextWithJitter()) {
			return result.Series, err
		}
	}
}

func (g *groupRunner) notify(ctx context.Context, current *evaluation, resolved []Alert) {
	isUnchanged := maps.EqualFunc(g.sent, current.alerts, alertSet.hasEqualStates) && len(resolved) == 0
	if isUnchanged && current.time.Sub(g.sendTime).Abs() < resendInterval {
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
