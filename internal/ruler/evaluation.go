package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/recovery"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

// A result waits for the tenant's alertLock without its reservation if it has at most maxUnreservedResultBytes. A larger one
// waits for at most resultLockTimeout, since other tenants may need its memory.
const (
	maxUnreservedResultBytes = 32 << 10
	resultLockTimeout        = time.Second
)

var errAlertLockTimeout = errors.New("another group of the tenant is building its alerts")

// evaluateGroup publishes the alerts before it evaluates a recording rule. No rule can read the result of another.
func (g *groupRunner) evaluateGroup(ctx context.Context, evaluationTime time.Time) {
	now := g.config.Clock.Now()
	g.startTime, g.dueTime = time.Now(), g.getFollowingTime(now)
	if last := g.last.Load(); g.isPublished.Load() && !last.time.IsZero() {
		g.countMissed("evaluate", int(evaluationTime.Sub(last.time)/g.group.getInterval()-1)*len(g.group.Rules))
	}
	mayPublish := g.isPublished.Load() || !evaluationTime.Before(g.getEvaluationTime(now))
	defer g.schedulePublication(ctx)()
	rules, releaseRules, err := g.borrowRules(ctx)
	defer releaseRules()
	g.textErr = err
	outcomes := make([]ruleOutcome, len(rules))
	steps := g.evaluateAlertingRules(ctx, rules, evaluationTime, outcomes)
	if ctx.Err() != nil {
		g.canceledDuration += time.Since(g.startTime)
		return
	}
	hasAlertResult := slices.ContainsFunc(outcomes, func(outcome ruleOutcome) bool { return outcome.hasResult })
	if g.canceledDuration = 0; hasAlertResult {
		if g.setAlerts(evaluationTime, steps...); mayPublish {
			g.publishState(ctx)
		}
	}
	applyRecordings := g.evaluateRecordingRules(ctx, rules, evaluationTime, outcomes)
	if slices.ContainsFunc(outcomes, func(outcome ruleOutcome) bool { return outcome.hasResult }) {
		if g.updateState(applyRecordings); !hasAlertResult {
			g.setAlerts(evaluationTime, steps...)
		}
		if !g.retryTime.IsZero() {
			// The queries may have failed because this node was cut off, and replaced.
			g.requestConfirmation()
		}
		g.retryTime, g.skippedTime = time.Time{}, time.Time{}
	} else if g.updateState(func(*groupDocument) {}); status.GetCode(outcomes[0].err) == status.Unavailable {
		g.retryTime, mayPublish = g.dueTime, true
	} else {
		g.retryTime, g.skippedTime = now, evaluationTime
	}
	if ctx.Err() != nil {
		return
	}
	for _, outcome := range outcomes {
		g.countOutcome("evaluate", outcome.err)
	}
	g.last.Store(&evaluation{evaluationTime, g.state.Rules, outcomes})
	g.needsCatchUp, g.needsRepetition = true, false
	if g.durations = [2]time.Duration{time.Since(g.startTime), g.durations[0]}; mayPublish || time.Now().After(g.publicationTime) {
		g.publishState(ctx)
	}
}

// evaluateAlertingRules returns the steps by which the alerts advance to evaluationTime: those that have fired in a
// backfill, if any have, and the result. `for` counts only the time that queries have covered.
func (g *groupRunner) evaluateAlertingRules(ctx context.Context, rules []Rule, evaluationTime time.Time,
	outcomes []ruleOutcome,
) (steps []groupAlerts) {
	next, backfilled, hasBackfill := groupAlerts{}, cloneMap(g.state.Rules), false
	backfillBudgets := g.divideBackfillBudget(evaluationTime, true)
	if g.canceledDuration > 0 {
		// The edit has discarded the results of all rules, so those without pending alerts could miss a whole alert.
		maps.Copy(backfillBudgets, g.divideBackfillBudget(evaluationTime, false))
	}
	for index, key := range g.ruleKeys {
		rule := rules[index]
		if rule.Alert == "" || ctx.Err() != nil {
			continue
		}
		unevaluatedDuration := g.getUnevaluatedDuration(evaluationTime)
		if g.successCounts[index] < len(g.durations) {
			// The duration of a failed query covers no time, and does not show that the group is overloaded.
			unevaluatedDuration = max(evaluationTime.Sub(g.state.Time)-g.group.getInterval(), 0)
		}
		previous, fired := g.backfillRule(ctx, rule, index, g.state.Rules[key].delayPending(unevaluatedDuration),
			g.state.Time.Add(unevaluatedDuration), evaluationTime, backfillBudgets[index])
		alerts, outcome := g.evaluateAlertingRule(ctx, rule, previous, evaluationTime)
		if ctx.Err() != nil {
			break
		}
		g.successCounts[index]++
		g.ruleDurations[index] = [2]time.Duration{outcome.duration, g.ruleDurations[index][0]}
		if outcomes[index] = outcome; outcome.err != nil && !errors.Is(outcome.err, errSeriesLimit) {
			g.successCounts[index] = 0
			alerts, fired = g.state.Rules[key].delayPending(evaluationTime.Sub(g.state.Time)), nil
		}
		if fired != nil {
			backfilled[key], hasBackfill = fired, true
		}
		if len(alerts) > 0 {
			next[key] = alerts
		}
	}
	if hasBackfill {
		return []groupAlerts{backfilled, next}
	}
	return []groupAlerts{next}
}

// divideBackfillBudget divides one interval among the rules with pending alerts or, unless hasPending, those without, by their index.
// Each gets an equal share of what the faster ones do not need.
func (g *groupRunner) divideBackfillBudget(evaluationTime time.Time, hasPending bool) map[int]time.Duration {
	interval := g.group.getInterval()
	var indexes []int
	for index, key := range g.ruleKeys {
		if g.state.Rules[key].hasPending() == hasPending && slices.Min(g.ruleDurations[index][:]) <= interval {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(g.ruleDurations[a][0], g.ruleDurations[b][0]) })
	budgets, remainder, skippedCount := map[int]time.Duration{}, interval, max(evaluationTime.Sub(g.state.Time)/interval-1, 0)
	for rank, index := range indexes {
		budgets[index] = remainder / time.Duration(len(indexes)-rank)
		remainder -= min(budgets[index], skippedCount*g.ruleDurations[index][0])
	}
	return budgets
}

// backfillRule returns alerts, which are as of coveredTime, as of the interval before evaluationTime. An overloaded group has skipped
// the evaluations in between. A rule that is itself slower than the interval counts its own duration toward `for`. Any other one performs
// them for up to budget. The remaining time does not count. fired is the initial alerts and each one that has fired since, or nil
// if no evaluation was performed.
func (g *groupRunner) backfillRule(ctx context.Context, rule Rule, index int, alerts alertSet, coveredTime, evaluationTime time.Time,
	budget time.Duration,
) (_, fired alertSet) {
	interval, deadline := g.group.getInterval(), time.Now().Add(budget)
	endTime := evaluationTime.Add(-interval)
	if duration := slices.Min(g.ruleDurations[index][:]); duration > interval {
		return alerts.delayPending(endTime.Sub(coveredTime) - duration), nil
	}
	for coveredTime.Before(endTime) && time.Now().Before(deadline) && fired.measureBytes() <= maxTenantAlertBytes {
		skippedTime := g.getFollowingTime(coveredTime)
		next, outcome := g.evaluateAlertingRule(ctx, rule, alerts, skippedTime)
		if outcome.err != nil {
			break
		}
		if fired == nil {
			fired = maps.Clone(alerts)
		}
		for labels, alert := range next {
			if alert.State == stateFiring {
				fired[labels] = alert
			}
		}
		alerts, coveredTime = next, skippedTime
	}
	return alerts.delayPending(endTime.Sub(coveredTime)), fired
}

// evaluateAlertingRule returns no alerts with an error.
func (g *groupRunner) evaluateAlertingRule(ctx context.Context, rule Rule, previous alertSet, evaluationTime time.Time,
) (next alertSet, outcome ruleOutcome) {
	hasLock := false
	defer func() {
		if hasLock {
			g.alertLock.Release(1)
		}
	}()
	apply := func(series []logql.Series, releaseMemory func()) (err error) {
		if len(series) > 0 && !hasLock {
			if hasLock = g.acquireAlertLock(ctx, series, releaseMemory); !hasLock {
				return errAlertLockTimeout
			}
		}
		next, err = g.advanceRule(ctx, rule, previous, series, evaluationTime)
		return err
	}
	if outcome = g.evaluateRule(ctx, rule, evaluationTime, apply); errors.Is(outcome.err, errAlertLockTimeout) {
		if hasLock = g.alertLock.Acquire(ctx, 1) == nil; hasLock {
			outcome = g.evaluateRule(ctx, rule, evaluationTime, apply)
		}
	}
	return next, outcome
}

func (g *groupRunner) acquireAlertLock(ctx context.Context, series []logql.Series, releaseMemory func()) bool {
	size := 0
	for _, item := range series {
		size += labelOverheadBytes
		for _, label := range item.Labels {
			size += labelOverheadBytes + len(label.Name) + len(label.Value)
		}
	}
	if size <= maxUnreservedResultBytes {
		releaseMemory()
		return g.alertLock.Acquire(ctx, 1) == nil
	}
	ctx, cancel := context.WithTimeout(ctx, resultLockTimeout)
	defer cancel()
	return g.alertLock.Acquire(ctx, 1) == nil
}

// evaluateRule calls apply with the result of the rule's query, whose memory is reserved until apply returns or releases it.
func (g *groupRunner) evaluateRule(ctx context.Context, rule Rule, evaluationTime time.Time, apply func([]logql.Series, func()) error,
) (outcome ruleOutcome) {
	defer func(startTime time.Time) { outcome.duration = time.Since(startTime) }(time.Now())
	defer recovery.RecoverTo(&outcome.err)
	queryCtx, releaseMemory := memory.WithResponseScope(ctx)
	releaseOnce := sync.OnceFunc(releaseMemory)
	defer releaseOnce()
	series, err := g.querySeries(queryCtx, rule, evaluationTime)
	if err != nil {
		// The node may be cut off, and miss announcements.
		if g.invalidateRules(); !g.config.CanReadBucket() {
			_ = g.detectIsolation(ctx) // The rule has the error of its query.
		}
		return ruleOutcome{err: err}
	}
	if err := g.group.checkSeriesCount(len(series)); err != nil {
		return ruleOutcome{err: err, hasResult: true}
	}
	return ruleOutcome{err: apply(series, releaseOnce), hasResult: true}
}

// advanceRule returns the result of advanceAlerts within the memory that the tenant's other alerts leave.
func (g *groupRunner) advanceRule(ctx context.Context, rule Rule, previous alertSet, series []logql.Series, evaluationTime time.Time,
) (next alertSet, err error) {
	templateCtx, cancel := context.WithTimeout(ctx, g.config.QueryTimeout)
	defer cancel()
	err = g.config.Scheduler.Run(templateCtx, getSlotRequest(g.tenant), func(yield func() error) error {
		previousBytes := previous.measureBytes()
		maxBytes := previousBytes + g.alertMemory.getFreeBytes()
		present, err := buildAlerts(rule, series, maxBytes, checkpoint.NewCounter(func() error { return cmp.Or(templateCtx.Err(), yield()) }))
		if err != nil {
			return err
		}
		next = advanceAlerts(rule, previous, present, evaluationTime, maxBytes)
		g.alertMemory.setSize(g.alertMemory.size - previousBytes + next.measureBytes())
		return nil
	})
	if err != nil && templateCtx.Err() != nil {
		err = fmt.Errorf("the templates of %d series exceed the query timeout of %s", len(series), g.config.QueryTimeout)
	}
	return next, err
}

// querySeries repeats a refused query for up to half of the interval.
func (g *groupRunner) querySeries(ctx context.Context, rule Rule, evaluationTime time.Time) ([]logql.Series, error) {
	if g.textErr != nil {
		return nil, g.textErr
	}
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
