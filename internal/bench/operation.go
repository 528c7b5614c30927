package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	// searchAttemptTimeout is longer than the server's query timeout.
	searchAttemptTimeout = 70 * time.Second
	// maxExampleCount bounds the violations whose text a report keeps.
	maxExampleCount = 10
	// In a cluster of over maxReportedNodeCount nodes, those without a fault share the CellKey.Node otherNodesIndex. A cell
	// for each node and window would make the report of each generator tens of megabytes.
	maxReportedNodeCount = 32
	otherNodesIndex      = -2
)

// operation is one push or search, which is retried through successive nodes.
type operation struct {
	// kind is one of the operation kinds of a CellKey.
	kind   string
	tenant int
	// scheduledTime is when the operation should have been sent. Its latency counts from then.
	scheduledTime time.Time
	firstNode     int
	// reportedNode is CellKey.Node.
	reportedNode   int
	attemptTimeout time.Duration
	// policy has the backoff, and optionally a ShouldRetry. No attempt begins after retryDeadline, unless that is zero.
	policy        client.RetryPolicy
	retryDeadline time.Time

	// lag is the time by which the generator itself delayed the first attempt.
	lag      time.Duration
	outcome  Outcomes
	lastNode int
	endTime  time.Time
	// lastAttemptTime is the start of the last attempt.
	lastAttemptTime time.Time
	// refusalLatency has the duration of each attempt that got an expected refusal.
	refusalLatency Histogram
}

func (r *run) newOperation(kind string, tenant int, scheduledTime time.Time) *operation {
	node := r.drawNode(-1)
	return &operation{kind: kind, tenant: tenant, scheduledTime: scheduledTime, firstNode: node, reportedNode: node,
		attemptTimeout: searchAttemptTimeout}
}

func (r *run) getCellKey(o *operation, eventTime time.Time) CellKey {
	key := CellKey{o.kind, r.groups[o.tenant], int(eventTime.Sub(r.startTime) / r.Window), o.reportedNode}
	if len(r.nodes) > maxReportedNodeCount && !r.isFaulty(key.Node) {
		key.Node = otherNodesIndex
	}
	return key
}

// mayBeRefused reports whether o exceeds what the servers must accept.
func (r *run) mayBeRefused(o *operation) bool {
	key := r.getCellKey(o, o.scheduledTime)
	return r.expectsRefusals(o.kind, key.Group) || r.isOverloaded(key) && o.scheduledTime.Sub(r.startTime) < r.getOpenLoopDuration()
}

// isExpectedRefusal reports whether err is a correct answer to o.
func (r *run) isExpectedRefusal(o *operation, err error) bool {
	return status.GetCode(err) == status.RateLimited && r.mayBeRefused(o)
}

// executeOperation calls send with one node after another until it succeeds or may not be retried.
func (r *run) executeOperation(ctx context.Context, o *operation, send func(context.Context, *client.Client) error) error {
	policy := o.policy
	policy.Timeout, policy.AttemptTimeout = max(policy.Timeout, r.Load.RetryTimeout), o.attemptTimeout
	if !o.retryDeadline.IsZero() {
		policy.Timeout = min(policy.Timeout, time.Until(o.retryDeadline))
	}
	// Unlike RetryPolicy.Timeout, the retry timeout of a benchmark includes the first attempt.
	deadline := time.Now().Add(policy.Timeout)
	// With the short default backoff, retries of expected refusals would raise the offered rate without bound.
	retriesRefusals := policy.Backoff != wait.Backoff{}
	policy.ShouldRetry = func(err error) bool {
		return time.Now().Before(deadline) && (retriesRefusals || !r.isExpectedRefusal(o, err)) &&
			(o.policy.ShouldRetry == nil || o.policy.ShouldRetry(err))
	}
	o.lastNode = o.firstNode
	err := policy.Do(ctx, func(attemptContext context.Context, attemptIndex int) error {
		if attemptIndex > 0 {
			o.lastNode = r.findNextNode(o.lastNode)
		}
		o.lastAttemptTime = time.Now()
		err := send(attemptContext, r.nodes[o.lastNode])
		if err != nil && ctx.Err() == nil {
			r.recordFailedAttempt(o, err)
		}
		return err
	})
	o.endTime = time.Now()
	if err == nil {
		o.outcome.Succeeded++
	} else {
		o.outcome.Failed++
		if r.isExpectedRefusal(o, err) {
			o.outcome.ExpectedFailures++
		}
	}
	return err
}

func (r *run) recordFailedAttempt(o *operation, err error) {
	code := status.GetCode(err)
	switch code {
	case status.RateLimited:
		o.outcome.Refusals++
		if r.mayBeRefused(o) {
			o.outcome.ExpectedRefusals++
			o.refusalLatency.addSample(time.Since(o.lastAttemptTime))
		}
	case status.Unavailable:
		o.outcome.Unavailable++
	default:
		o.outcome.Errors++
	}
	key := o.kind + ", no response"
	if _, hasResponse := errors.AsType[*status.Error](err); hasResponse {
		key = fmt.Sprintf("%s, status %d", o.kind, code)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report.FirstErrors[key] == "" {
		r.report.FirstErrors[key] = err.Error()
		r.Logger.Warn("attempt failed", "operation", o.kind, "node", o.lastNode, "error", err)
	}
}

// recordDroppedPush adds o, which was never sent, to the report as a failure.
func (r *run) recordDroppedPush(o *operation) {
	o.outcome = Outcomes{Failed: 1, Dropped: 1}
	if r.mayBeRefused(o) {
		o.outcome.ExpectedFailures = 1
	}
	r.recordOperation(o, Volume{})
}

// recordOperation adds the finished o to the report. Acknowledged lines count in the window of the acknowledgement,
// so that a backlog does not show as goodput; everything else counts in the window of the scheduled time.
func (r *run) recordOperation(o *operation, acknowledged Volume) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	getCell := func(eventTime time.Time) *Cell {
		key := r.getCellKey(o, eventTime)
		if r.cells[key] == nil {
			r.cells[key] = &Cell{CellKey: key}
		}
		return r.cells[key]
	}
	cell := getCell(o.scheduledTime)
	cell.addOutcomes(o.outcome)
	if o.lag > 0 {
		cell.Lag.addSample(o.lag)
	}
	if o.refusalLatency.Max > 0 && r.isScenario() {
		cell.RefusalLatency.addHistogram(o.refusalLatency)
	}
	switch {
	case o.outcome.Succeeded > 0:
		cell.Latency.addSample(o.endTime.Sub(o.scheduledTime))
	case o.outcome.ExpectedFailures == 0 || !r.isScenario():
		cell.Latency.addSample(forever)
	}
	if acknowledged.Lines > 0 {
		getCell(o.endTime).addVolume(acknowledged)
	}
}

// executeSearch sends search as the operation o, and checks the answer against the history.
func (r *run) executeSearch(ctx context.Context, o *operation, search checker.Search) (client.Result, error) {
	return r.executeCheckedSearch(ctx, o, search, r.history.CheckAnswer)
}

// executeCheckedSearch sends search as the operation o, and reports the violation that checkAnswer finds.
func (r *run) executeCheckedSearch(ctx context.Context, o *operation, search checker.Search,
	checkAnswer func(checker.Search, checker.Mark, client.Result) *checker.Violation,
) (result client.Result, err error) {
	var mark checker.Mark
	err = r.executeOperation(ctx, o, func(ctx context.Context, node *client.Client) (err error) {
		mark = r.history.GetMark()
		var isPartial bool
		if result, isPartial, err = r.sendSearch(ctx, o, node, search); isPartial {
			mark = 0 // No line is required, but each must be right and appear once.
		}
		return err
	})
	if err == nil && search.CoversAllGenerators {
		// The answer may have lines of pushes that the history has yet to learn of.
		if err = r.syncHistory(ctx); err != nil {
			o.outcome = Outcomes{Failed: 1}
		}
	}
	if err == nil {
		r.recordCheck(o, search.GetQuery(r.load), checkAnswer(search, mark, result))
	}
	return result, err
}

// recordCheck adds the result of checking the answer to query to the report.
func (r *run) recordCheck(o *operation, query client.Query, violation *checker.Violation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.CheckedAnswerCount++
	if violation != nil {
		r.report.ViolationCount++
		if len(r.report.Violations) < maxExampleCount {
			text := fmt.Sprintf("%s of %s through node %d at %s, %+v: %s", o.kind, workload.GetTenantName(o.tenant),
				o.lastNode, o.endTime.Sub(r.startTime).Round(time.Millisecond), query, violation)
			r.report.Violations = append(r.report.Violations, text)
			r.Logger.Error("violation", "detail", text)
		}
	}
}
