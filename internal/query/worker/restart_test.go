package worker

import (
	"context"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/query/wire"
	"ringlog/internal/require"
	"ringlog/internal/sched"
)

func TestPreemptedRunDoesNotCountAsScanned(t *testing.T) {
	worker := New(Config{
		Bucket: bucket.NewSharded(buckettest.NewMemory()), Memory: memorytest.NewManager(t, memorytest.MinLimitBytes), Scheduler: sched.New(1),
	})
	task, err := worker.newTask(wire.Header{Tenant: "acme"}, wire.Sources{})
	require.NoError(t, err)
	defer task.releaseResources()
	results := []error{memory.ErrPreempted, nil}
	require.NoError(t, task.run(t.Context(), func(context.Context) (err error) {
		task.AddScanStats(block.Stats{BytesProcessed: 100})
		err, results = results[0], results[1:]
		return err
	}))
	if actual := task.getStatistics().ProcessedBytes; actual != 100 {
		t.Errorf("expected 100 scanned bytes, actual %d", actual)
	}
}
