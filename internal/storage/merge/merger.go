package merge

import (
	"context"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/storage/table"
)

// Config configures a Merger.
type Config struct {
	Store  *catalog.Store
	Budget *Budget
	NodeID model.NodeID
	// Scheduler and Memory may be nil.
	Scheduler *sched.Scheduler
	Memory    *memory.Manager
	// ListWorkers returns at least one and at most count nodes for the parts of a tenant's merges.
	ListWorkers func(tenant string, count int) []model.NodeID
	// RunRemotePart calls RunPart on the Merger of node.
	RunRemotePart func(ctx context.Context, node model.NodeID, part Part) (Output, error)
	ReadRecords   ReadRecordsFunc
	// ReadIrrevocableDeletions, if not nil, reads what the tenant's retentions and irrevocable deletions select.
	// With an error, it returns those that it has read last.
	ReadIrrevocableDeletions func(ctx context.Context, tenant string) (model.Deletions, error)
	// GetPlacementNode returns the node that scans the tenant's objects with placementKey, unless it is unreachable.
	GetPlacementNode func(tenant string, placementKey uint64) (node model.NodeID, isReachable bool)
	// CacheObject is called with each uploaded object that searches will soon scan on this node. It must not retain data.
	CacheObject func(key string, data []byte, prefix block.SearchPrefix)
	Logger      *slog.Logger
	// PartCounter counts the parts that this node wrote, and RepeatedPartCounter those that failed on a peer.
	PartCounter, RepeatedPartCounter prometheus.Counter
}

// Merger runs the merges of one node within its memory and CPU. It is safe for concurrent use.
type Merger struct {
	config      Config
	store       *catalog.Store
	environment catalog.Environment
	budget      *Budget
	// rejectionCounts holds, by tenant, the number of consecutive publications that a rejected read has failed.
	rejectionCounts sync.Map
	// costlyScanLock is held by the one exclusionPass with isCostly that runs.
	costlyScanLock *semaphore.Weighted
}

// New returns a Merger.
func New(config Config) *Merger {
	environment := config.Store.Environment()
	return &Merger{
		config:         config,
		store:          config.Store,
		environment:    environment,
		budget:         config.Budget,
		costlyScanLock: environment.NewSemaphore(1),
	}
}

// Job describes the merge of stored sections of one tenant into one sorted run for each day.
type Job struct {
	Transaction *catalog.Transaction
	Inputs      []Input
	Operation   Operation
	// Replaced holds the objects of the manifest that Inputs reads.
	Replaced []catalog.Object
	// TimeRange selects the entries to keep.
	TimeRange model.TimeRange
	// IsDense and IsSealed become the fields of catalog.Object with these names. A dense output is probed, and has
	// summaries.
	IsDense, IsSealed bool
	// IsSpare makes every output spare, without a probe. Each entry of Inputs must have a holder in the transaction's manifest.
	IsSpare bool
	// Class is sched.Publish or sched.Compaction, or sched.Round for a slice.
	Class sched.Class
	// Workers, if not nil, runs the merge in parts. Otherwise it runs on the calling goroutine.
	Workers *WorkerPool

	// A part keeps only the entries in keyRange, and concurrency parts should fit in memory together.
	keyRange    block.KeyRange
	concurrency int
	// allowsSpare and probed are the fields of Part with these names.
	allowsSpare bool
	probed      []catalog.Object
	// slice is set by WriteSlice.
	slice *table.Slice
}

// Output is the result of a merge, or of a part of one.
type Output struct {
	// Objects holds every object whose upload was attempted. Those of one day are in sorted order.
	Objects        []catalog.Object `cbor:"1,keyasint"`
	DuplicateCount int64            `cbor:"2,keyasint"`
}

// Run uploads the output of job, and returns it ready for a commit. If the error wraps block.ErrMemoryLimit, the job has
// more than block.MinMergeSources inputs, and the caller must repeat it with half of them.
func (m *Merger) Run(ctx context.Context, job Job) (output Output, err error) {
	job.allowsSpare = job.Transaction.AllowsSpareObjects()
	if job.IsDense && !job.IsSpare && !catalog.AreChecked(job.Replaced) {
		timeRange := getInputTimeRange(job.Inputs).Intersect(job.TimeRange)
		if job.probed, err = job.Transaction.ListCheckedObjects(ctx, timeRange, job.Replaced); err != nil {
			return Output{}, err
		}
	}
	switch {
	case job.Operation != OperationMerge:
		output, err = m.copyInputs(ctx, job)
	case job.Workers != nil:
		output, err = job.Workers.writeParts(ctx, job)
	default:
		output, err = m.writeMerge(ctx, job, job.Transaction.NewObject)
	}
	type runKey struct {
		day                       int64
		hasEarlierCopies, isSpare bool
	}
	runIDs := map[runKey]uint64{}
	createdAt := m.environment.Now().Unix()
	for index := range output.Objects {
		object := &output.Objects[index]
		key := runKey{GetDay(object.Section.TimeRange.Min), object.HasEarlierCopies, object.IsSpare}
		if runIDs[key] == 0 || job.Operation != OperationMerge {
			runIDs[key] = max(m.environment.Random(), 1)
		}
		object.SortedRun = runIDs[key]
		object.CreatedAt = createdAt
		object.IsSealed = job.IsSealed && !object.HasEarlierCopies || isFinishedSpareObject(object)
	}
	return output, err
}

func isFinishedSpareObject(object *catalog.Object) bool {
	return object.IsSpare && object.Section.RawBytes >= FinishedRunBytes
}

// discardObjects deletes the uploads of a failed merge. Run never returns them, so no conditional PUT can name them.
func (m *Merger) discardObjects(ctx context.Context, objects []catalog.Object) {
	err := m.environment.RunTasks(len(objects), MaxParallelReads, func(index int) error {
		return m.store.Bucket().Delete(ctx, objects[index].Key())
	})
	if err != nil {
		m.config.Logger.Debug("uncommitted objects are left to garbage collection", "error", err)
	}
}

// StageMetrics counts the output of flushing, publishing or compaction.
type StageMetrics struct {
	Objects, Entries, Bytes, Duplicates prometheus.Counter
}

// AddObject counts one object.
func (s StageMetrics) AddObject(entryCount, size int64) {
	s.Objects.Inc()
	s.Entries.Add(float64(entryCount))
	s.Bytes.Add(float64(size))
}

// AddOutput counts a committed merge.
func (s StageMetrics) AddOutput(output Output) {
	for _, object := range output.Objects {
		s.AddObject(object.Section.EntryCount, object.Size)
	}
	s.Duplicates.Add(float64(output.DuplicateCount))
}
