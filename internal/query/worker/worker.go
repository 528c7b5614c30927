// Package worker runs the tasks of queries on the bytes that this node has or can fetch: its records, its disk cache and
// the bucket. It calls no other node, and keeps nothing of a query between two tasks.
//
// A task reserves its memory, and then holds a CPU slot except while it waits for a read. A task without sections takes
// its memory from another class than those that may wait for the bucket, so an outage of the bucket does not delay it.
package worker

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/block"
	"ringlog/internal/block/shred"
	"ringlog/internal/bucket"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
	"ringlog/internal/storage/table"
	"ringlog/internal/transport"
)

// RecordReader reads this node's records. *ingester.Ingester implements it.
type RecordReader interface {
	// ReadRecord appends the record's payload to dst. It fails with status.NotFound after a flush.
	ReadRecord(partition model.PartitionID, id model.ID, dst []byte) ([]byte, error)
}

// Config configures a Worker.
type Config struct {
	Server *transport.Server
	// Records is nil on a node that is not an ingester.
	Records    RecordReader
	Bucket     *bucket.Sharded
	DiskCache  *diskcache.Cache
	Scheduler  *sched.Scheduler
	Memory     *memory.Manager
	Registerer prometheus.Registerer
	// MinReadHedgeDelay is the least time after which a bucket read is hedged. The default is defaultMinHedgeDelay.
	MinReadHedgeDelay time.Duration
}

// Worker holds what the tasks of one node share.
type Worker struct {
	config  Config
	bucket  *bucketReader
	indexes *memory.Cache[indexKey, *block.Index]
	lines   transientCache[frameKey, []byte]
	// sketchLists holds the sketches from encoders, and sketches those that searches have built.
	sketchLists *memory.Cache[indexKey, *block.SketchList]
	sketches    *memory.Cache[block.SketchKey, *shred.Sketch]
	bitmaps     *memory.Cache[block.BitmapKey, block.Bitmap]
	records     transientCache[recordKey, *block.SharedRecord]
	digests     transientCache[digestsKey, []table.Digest]

	tasks, processedBytes, bucketRequests, bucketBytes prometheus.Counter
}

// New returns a worker without procedures.
func New(config Config) *Worker {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: "ringlog_querier_" + name, Help: help})
	}
	return &Worker{
		config: config, bucket: newBucketReader(config), indexes: memory.NewCache[indexKey, *block.Index](config.Memory),
		lines:          newTransientCache[frameKey, []byte](config.Memory),
		bitmaps:        memory.NewCache[block.BitmapKey, block.Bitmap](config.Memory),
		sketches:       memory.NewCache[block.SketchKey, *shred.Sketch](config.Memory),
		sketchLists:    memory.NewCache[indexKey, *block.SketchList](config.Memory),
		records:        newTransientCache[recordKey, *block.SharedRecord](config.Memory),
		digests:        newTransientCache[digestsKey, []table.Digest](config.Memory),
		tasks:          newCounter("tasks_total", "Tasks that this node ran."),
		processedBytes: newCounter("processed_bytes_total", "Uncompressed bytes that this node scanned."),
		bucketRequests: newCounter("bucket_requests_total", "Range reads that no cache answered."),
		bucketBytes:    newCounter("bucket_bytes_total", "Bytes of the range reads that no cache answered."),
	}
}

// Handler computes the result of a task, in the task's CPU slot. It may be called again with the same parameters.
type Handler[Parameters, Result any] func(ctx context.Context, task *Task, parameters *Parameters) (Result, error)

// Handle serves procedure on the worker's server. The caller's deadline and cancellation end the task.
func Handle[Parameters, Result any](w *Worker, procedure wire.Procedure[Parameters, Result], handle Handler[Parameters, Result]) {
	w.config.Server.Handle(procedure.GetMethod(), func(ctx context.Context, encoded []byte) (response []byte, err error) {
		defer recovery.RecoverTo(&err)
		var request wire.Request[Parameters]
		if err := wire.Decode(encoded, &request); err != nil {
			return nil, err
		}
		task, err := w.newTask(request.Header, request.Sources)
		if err != nil {
			return nil, err
		}
		defer w.finishTask(task)
		var reply wire.Reply[Result]
		err = task.run(ctx, func(ctx context.Context) (err error) {
			reply.Result, err = handle(ctx, task, &request.Parameters)
			return err
		})
		if stale, isStale := errors.AsType[*snapshot.StaleError](err); isStale {
			reply = wire.Reply[Result]{Stale: stale}
		} else if err != nil {
			return nil, err
		}
		// A handler may visit a record several times.
		slices.Sort(task.missingRecords)
		reply.MissingRecords = slices.Compact(task.missingRecords)
		reply.Statistics = task.getStatistics()
		return wire.Encode(reply)
	})
}

func (w *Worker) finishTask(task *Task) {
	task.releaseResources()
	total := task.getStatistics()
	w.tasks.Inc()
	w.processedBytes.Add(float64(total.ProcessedBytes))
	w.bucketRequests.Add(float64(total.BucketRequests))
	w.bucketBytes.Add(float64(total.BucketBytes))
}
