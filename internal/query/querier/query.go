package querier

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// query is the coordinator's state of one query. Its methods are safe for concurrent use.
type query struct {
	*Querier
	callHistory
	tenant string
	workerSet
	resultClass memory.Class

	// mutex guards the fields from statistics to resultMemory.
	mutex      sync.Mutex
	statistics Statistics
	// plannedWeight is the scan weight of all work planned so far. It is the priority of the query's next tasks, so that
	// within a tenant the smallest query goes first. Work counts when it is planned, not when it is done: otherwise each
	// new heavy query would start at the head of every queue.
	plannedWeight int64
	// taskCount is added to the priority. A worker then finishes the query's tasks one after another, and reads for the
	// next while it scans, instead of finishing all at once and idling during their successors' reads.
	taskCount    int64
	resultMemory *memory.Reservation

	// listing belongs to the query's one snapshot.Tracker that is in use.
	listing listingReservation
}

// Kinds of queries, which label the metrics. A forwarded query counts once on each of its two nodes.
const (
	logKind             = "log"
	metricKind          = "metric"
	forwardedLogKind    = "forwarded_log"
	forwardedMetricKind = "forwarded_metric"
)

// runQuery calls execute under the timeout. It may call execute again from the start.
func (q *Querier) runQuery(
	ctx context.Context, kind, tenant string, execute func(context.Context, *query) error,
) (_ Statistics, err error) {
	start := time.Now()
	timeoutError := status.Errorf(status.Timeout,
		"the query exceeded the timeout of %s; shorten the time range or narrow the selector", q.config.Timeout)
	ctx, cancel := context.WithTimeoutCause(ctx, q.config.Timeout, timeoutError)
	defer func() {
		code := http.StatusOK
		if err != nil {
			if ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			code = int(status.GetCode(err))
		}
		cancel()
		q.metrics.queries.WithLabelValues(kind, strconv.Itoa(code)).Inc()
		q.metrics.queryDuration.WithLabelValues(kind).Observe(time.Since(start).Seconds())
	}()

	if err := model.ValidateTenantID(tenant); err != nil {
		return Statistics{}, status.Errorf(status.InvalidArgument, "%w", err)
	}

	running := &query{Querier: q, tenant: tenant, workerSet: q.getWorkers(tenant), resultClass: memory.Aggregate}
	if kind == logKind || kind == forwardedLogKind {
		running.resultClass = memory.LogResult
	}
	running.resultMemory = q.config.Memory.NewReservation(running.resultClass, tenant)
	defer func() { running.resultMemory.ReleaseAfterResponse(ctx) }()
	for {
		err = execute(ctx, running)
		running.listing.release()
		restart, mustRestart := errors.AsType[*restartError](err)
		if !mustRestart {
			break
		}
		q.metrics.restarts.Inc()
		if err = running.waitForResultMemory(ctx, restart); err != nil {
			break
		}
	}
	statistics := running.statistics
	statistics.ExecutionTime = time.Since(start)
	return statistics, err
}

func (q *query) addStatistics(added Statistics) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.statistics.add(added)
}

func (q *query) addPlannedWeight(weight int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.plannedWeight += weight
}

func (q *query) getHeader() taskHeader {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.taskCount++
	return taskHeader{Tenant: q.tenant, Priority: q.plannedWeight + q.taskCount}
}

// runWithCPU runs a step of the coordinator in a CPU slot, so that it is scheduled with the scans, after pushes.
func (q *query) runWithCPU(ctx context.Context, step func(checkpoint func() error) error) error {
	q.mutex.Lock()
	priority := q.plannedWeight // Without taskCount, the step precedes the query's own scans on this node.
	q.mutex.Unlock()
	return q.config.Scheduler.Run(ctx, taskHeader{Tenant: q.tenant, Priority: priority}.getSlotRequest(), step)
}

func (s *Statistics) add(added Statistics) {
	s.ProcessedBytes += added.ProcessedBytes
	s.ProcessedLines += added.ProcessedLines
	s.BucketRequests += added.BucketRequests
	s.BucketBytes += added.BucketBytes
}
