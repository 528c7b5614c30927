package querier

import (
	"context"
	"sync"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/objectcache"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

// task is the state of one procedure call on a worker or record holder. It reserves its memory once, reads its input,
// and only then takes a CPU slot.
type task struct {
	*Querier
	callHistory
	header  taskHeader
	account objectcache.Account
	memory  *memory.Reservation
	slot    *sched.Slot
	// scanned counts this task's own scans.
	scanned Statistics

	// mutex guards delegated.
	mutex sync.Mutex
	// delegated counts the work of the tasks that this one started.
	delegated Statistics
}

func newTask(q *Querier, header taskHeader) *task {
	return &task{Querier: q, header: header, account: objectcache.Account{Tenant: header.Tenant, Priority: header.Priority}}
}

func (t *task) getHeader() taskHeader { return t.header }

func (t *task) addStatistics(added Statistics) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.delegated.add(added)
}

// finish releases the task's resources and returns its statistics.
func (t *task) finish() Statistics {
	t.slot.Release()
	t.memory.Release()
	total := t.scanned
	total.BucketRequests, total.BucketBytes = t.account.RequestCount.Load(), t.account.ByteCount.Load()
	t.metrics.tasks.Inc()
	t.metrics.processedBytes.Add(float64(total.ProcessedBytes))
	t.metrics.bucketRequests.Add(float64(total.BucketRequests))
	t.metrics.bucketBytes.Add(float64(total.BucketBytes))
	total.add(t.delegated)
	return total
}

func (t *task) reserveMemory(ctx context.Context, class memory.Class, size int64) (err error) {
	t.memory, err = t.config.Memory.Reserve(ctx, memory.Request{Class: class, Tenant: t.header.Tenant, Bytes: size, Priority: t.header.Priority})
	return err
}

func (t *task) acquireCPU(ctx context.Context) (err error) {
	t.slot, err = t.config.Scheduler.Acquire(ctx, t.header.getSlotRequest())
	return err
}

// newCheckpoint returns a function that yields the task's CPU slot, once it has one.
func (t *task) newCheckpoint(ctx context.Context) func() error {
	return func() error { return t.slot.Checkpoint(ctx) }
}

// checkpointEntries is the number of entries with lines that a pipeline processes between checkpoints.
const checkpointEntries = 64

// scanRuns merges sources and passes the result to visit, yielding the CPU slot at short intervals.
func (t *task) scanRuns(
	ctx context.Context, sources []block.Source, options block.ScanOptions, visit func(model.Run) error,
) error {
	iterator := block.Merge(sources, options)
	defer func() {
		t.scanned.add(Statistics{
			ProcessedBytes: iterator.Stats().BytesProcessed, ProcessedLines: iterator.Stats().LinesProcessed,
		})
		iterator.Close()
	}()
	uncheckedCount := 0
	for iterator.Next() {
		run := iterator.Run()
		for len(run.Entries) > 0 {
			count := len(run.Entries)
			if !options.SkipLines {
				count = min(count, checkpointEntries)
			}
			if err := visit(model.Run{Key: run.Key, Entries: run.Entries[:count]}); err != nil {
				return err
			}
			run.Entries, uncheckedCount = run.Entries[count:], uncheckedCount+count
			if uncheckedCount >= checkpointEntries {
				uncheckedCount = 0
				if err := t.slot.Checkpoint(ctx); err != nil {
					return err
				}
			}
		}
	}
	return iterator.Err()
}

// pipelineName identifies a pipeline across nodes.
type pipelineName struct {
	Query string `cbor:"1,keyasint"`
	// LeafIndex is an index into the leaves of a metric query.
	LeafIndex int `cbor:"2,keyasint"`
}

// parse returns the pipeline, and its leaf if the query is a metric query.
func (n pipelineName) parse() (*logql.Pipeline, *logql.Leaf, error) {
	parsed, err := logql.Parse(n.Query)
	if err != nil {
		return nil, nil, err
	}
	if parsed.Log != nil {
		return parsed.Log, nil, nil
	}
	leaves := parsed.Metric.Leaves()
	if n.LeafIndex < 0 || n.LeafIndex >= len(leaves) {
		return nil, nil, status.Errorf(status.InvalidArgument, "query has no leaf with index %d", n.LeafIndex)
	}
	return leaves[n.LeafIndex].Pipeline, leaves[n.LeafIndex], nil
}

// newScanOptions returns options that select whole entries of bounds that may pass pipeline. They serve one goroutine.
func newScanOptions(pipeline *logql.Pipeline, bounds cell) block.ScanOptions {
	options := block.ScanOptions{Selector: pipeline.Selector(), KeyRange: bounds.Keys, TimeRange: bounds.TimeRange}
	if pipeline.HasLineFilter() {
		options.LineFilter = pipeline.NewLineFilter()
	}
	if name, filter := pipeline.NewParsedLabelFilter(); filter != nil {
		options.ParsedLabel, options.ParsedLabelFilter = name, filter
	}
	return options
}
