// Package merge rewrites stored sections of a tenant as sorted runs without duplicates, within a memory budget and, if
// they are large, on several nodes. It uploads objects, and leaves their commit to the caller.
package merge

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/sched"
)

// Config configures a Merger. All fields are required.
type Config struct {
	Store     *catalog.Store
	Budget    *Budget
	Scheduler *sched.Scheduler
	Memory    *memory.Manager
	NodeID    model.NodeID
	// ListWorkers returns at least one and at most count nodes for the parts of a tenant's merges.
	ListWorkers func(tenant string, count int) []model.NodeID
	// RunRemotePart calls RunPart on the Merger of node.
	RunRemotePart func(ctx context.Context, node model.NodeID, part Part) (Output, error)
	Logger        *slog.Logger
	// PartCounter counts the parts that this node wrote, and RepeatedPartCounter those that failed on a peer.
	PartCounter, RepeatedPartCounter prometheus.Counter
}

// Merger runs the merges of one node within its memory and CPU. It is safe for concurrent use.
type Merger struct {
	config      Config
	store       *catalog.Store
	environment catalog.Environment
	budget      *Budget
}

// New returns a Merger.
func New(config Config) *Merger {
	return &Merger{config: config, store: config.Store, environment: config.Store.Environment(), budget: config.Budget}
}

// Job describes the merge of stored sections of one tenant into one sorted run for each day.
type Job struct {
	Transaction *catalog.Transaction
	Inputs      []Input
	// TimeRange selects the entries to keep.
	TimeRange model.TimeRange
	// IsDense and IsSealed become the fields of catalog.Object with these names.
	IsDense, IsSealed bool
	// Class is sched.Round, sched.Publish or sched.Compaction.
	Class sched.Class
	// Workers, if not nil, runs the merge in parts. Otherwise it runs on the calling goroutine.
	Workers *WorkerPool

	// A part keeps only the entries in keyRange, and concurrency parts should fit in memory together.
	keyRange    block.KeyRange
	concurrency int
}

// Output is the result of a merge, or of a part of one.
type Output struct {
	// Objects holds every object whose upload was attempted. Those of one day are in sorted order.
	Objects        []catalog.Object `cbor:"1,keyasint"`
	DuplicateCount int64            `cbor:"2,keyasint"`
}

// Run uploads the output of job, and returns it ready for a commit.
func (m *Merger) Run(ctx context.Context, job Job) (output Output, err error) {
	if job.Workers != nil {
		output, err = job.Workers.writeParts(ctx, job)
	} else {
		output, err = m.writeMerge(ctx, job, job.Transaction.NewObject)
	}
	runIDs := map[int64]uint64{}
	createdAt := m.environment.Now().Unix()
	for index := range output.Objects {
		object := &output.Objects[index]
		day := GetDay(object.Section.TimeRange.Min)
		if runIDs[day] == 0 {
			runIDs[day] = max(m.environment.Random(), 1)
		}
		object.SortedRun = runIDs[day]
		object.CreatedAt = createdAt
		object.IsDense = job.IsDense
		object.IsSealed = job.IsSealed
	}
	return output, err
}

// writeMerge runs job on this node, and uploads objects from newObject. After an error it deletes them.
func (m *Merger) writeMerge(ctx context.Context, job Job, newObject func() catalog.Object) (Output, error) {
	local := localMerge{Merger: m, Job: job, newObject: newObject}
	if err := local.writeOutputs(ctx); err != nil {
		m.discardObjects(ctx, local.output.Objects)
		return Output{}, err
	}
	return local.output, nil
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
