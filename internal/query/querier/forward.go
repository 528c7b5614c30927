package querier

import (
	"context"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/peer/hedge"
	"ringlog/internal/sched/fairqueue"
	"ringlog/internal/status"
)

const (
	// Only interactive searches are forwarded: up to maxForwardedRange of time and maxForwardedLimit entries. A longer
	// query amortizes its connections, and a larger result would cost more to send again.
	maxForwardedRange       = 2 * time.Hour
	maxForwardedLimit       = 5000
	maxForwardedResultBytes = 16 << 20
	// maxForwardedQueriesPerCore bounds the forwarded queries that a node coordinates. It refuses the others at once.
	maxForwardedQueriesPerCore = 8
	// forwardTimeout is how long a node waits for each coordinator. After that the query is either large, or the
	// coordinator is impaired, and the node coordinates by itself.
	forwardTimeout = 3 * time.Second
)

// forwardQuery calls p on the coordinator of the pipeline name, and reports whether that settled the outcome. If not,
// the caller must coordinate the query.
//
// A node that has not served a tenant lately must connect to every node of its shard and to its workers, and has none of
// its selections. For a wide shard on a large cluster that is the rule, and those nodes may be saturated by a burst. So
// each search has a fixed coordinator outside the shard. See journal/incident-search.md.
func forwardQuery[Parameters, Result any](
	ctx context.Context, q *query, p procedure[Parameters, Result], name pipelineName, timeRange model.TimeRange, parameters *Parameters,
) (result Result, isSettled bool, err error) {
	if !q.avoidsShard || getDuration(timeRange) > float64(maxForwardedRange) {
		return result, false, nil
	}
	nodes := p.sortCandidates(q.Querier, q.getCandidates(q.getPreferredWorker(name.Query, uint64(name.LeafIndex))))
	remoteCount := 0
	for nodes[remoteCount].ID != q.config.NodeID {
		remoteCount++
	}
	if remoteCount == 0 {
		return result, false, nil
	}
	request := taskRequest[Parameters]{q.getHeader(), parameters}
	forwardContext, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	reply, err := hedge.Run(forwardContext, hedge.Policy{
		MaxAttempts: remoteCount, PollInterval: healthPollInterval,
		ShouldHedge: func(attempt int, _ time.Duration) bool { return !q.isHealthy(nodes[attempt]) },
		IsRetryable: func(err error) bool { return status.GetCode(err) == status.Unavailable },
	}, func(ctx context.Context, attempt int) (taskReply[Result], error) {
		return p.callRemote(ctx, q.Querier, nodes[attempt], request)
	})
	if err != nil || reply.Stale != nil {
		return result, err != nil && status.GetCode(err) == status.InvalidArgument, err
	}
	q.addStatistics(reply.Statistics)
	return reply.Result, true, nil
}

// coordinateForwarded is runQuery for a forwarded query. execute returns the size of its result.
func (t *task) coordinateForwarded(
	ctx context.Context, kind string, execute func(context.Context, *query) (resultBytes int64, err error),
) error {
	permit, isGranted := t.forwardedQueries.TryAcquire(fairqueue.Request{Tenant: t.header.Tenant})
	if !isGranted {
		return status.Errorf(status.Unavailable, "node %s coordinates too many forwarded queries", t.config.NodeID)
	}
	defer permit.Release()
	statistics, err := t.runQuery(ctx, kind, t.header.Tenant, func(ctx context.Context, running *query) error {
		resultBytes, err := execute(ctx, running)
		if err == nil && resultBytes > maxForwardedResultBytes {
			return status.Errorf(status.TooLarge, "the result has %d bytes; a forwarded one may have %d", resultBytes, maxForwardedResultBytes)
		}
		return err
	})
	t.addStatistics(statistics)
	return err
}

// forwardedLogs is a LogRequest without its tenant.
type forwardedLogs struct {
	Pipeline  pipelineName    `cbor:"1,keyasint"`
	TimeRange model.TimeRange `cbor:"2,keyasint"`
	Direction Direction       `cbor:"3,keyasint"`
	Limit     int             `cbor:"4,keyasint"`
	Skip      int             `cbor:"5,keyasint"`
	Interval  time.Duration   `cbor:"6,keyasint"`
}

func (q *query) forwardLogQuery(ctx context.Context, request *LogRequest) (_ []*candidate, isSettled bool, _ error) {
	if request.Limit > maxForwardedLimit {
		return nil, false, nil
	}
	name := pipelineName{Query: request.Query.String()}
	return forwardQuery(ctx, q, coordinateLogsProcedure, name, request.TimeRange,
		&forwardedLogs{name, request.TimeRange, request.Direction, request.Limit, request.Skip, request.Interval})
}

func (t *task) coordinateLogs(ctx context.Context, parameters *forwardedLogs) (found []*candidate, err error) {
	request := &LogRequest{
		Tenant: t.header.Tenant, TimeRange: parameters.TimeRange, Direction: parameters.Direction,
		Limit: parameters.Limit, Skip: parameters.Skip, Interval: parameters.Interval,
	}
	if request.Query, err = logql.Parse(parameters.Pipeline.Query); err != nil {
		return nil, err
	}
	if err := request.validate(); err != nil {
		return nil, err
	}
	err = t.coordinateForwarded(ctx, forwardedLogKind, func(ctx context.Context, running *query) (_ int64, err error) {
		found, err = running.findEntries(ctx, request)
		return sumSizes(found), err
	})
	return found, err
}

type forwardedLeaf struct {
	Pipeline pipelineName `cbor:"1,keyasint"`
	Steps    logql.Steps  `cbor:"2,keyasint"`
}

// forward merges the partial aggregate of leaf from its coordinator, if it is a count that needs no lines.
func (s *leafScan) forward(ctx context.Context, leaf *logql.Leaf) (isSettled bool, err error) {
	if !leaf.CountsColumns() {
		return false, nil
	}
	encoded, isSettled, err := forwardQuery(ctx, s.query, coordinateLeafProcedure, s.pipeline, leaf.GetTimeRange(s.steps),
		&forwardedLeaf{s.pipeline, s.steps})
	if !isSettled || err != nil {
		return isSettled, err
	}
	return true, s.mergePartial(ctx, encoded)
}

func (t *task) coordinateLeaf(ctx context.Context, parameters *forwardedLeaf) (encoded []byte, err error) {
	_, leaf, err := parameters.Pipeline.parse()
	if err == nil && leaf == nil {
		err = status.Errorf(status.InvalidArgument, "expected a metric query, but this is a log query")
	}
	if err != nil {
		return nil, err
	}
	err = t.coordinateForwarded(ctx, forwardedMetricKind, func(ctx context.Context, running *query) (int64, error) {
		scan := running.newLeafScan(parameters.Pipeline, leaf, parameters.Steps)
		if err := scan.run(ctx, leaf); err != nil {
			return 0, err
		}
		err := scan.usePartial(ctx, scan.partial.Size(), func() (err error) {
			encoded, err = scan.partial.MarshalBinary()
			return err
		})
		return int64(len(encoded)), err
	})
	return encoded, err
}
