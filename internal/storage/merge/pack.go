package merge

import (
	"context"
	"math"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/sched"
)

// AppendSection merges inputs, which belong to one tenant, to the next section of writer. It returns the number of
// duplicates that it dropped. The caller reserves the memory.
func (m *Merger) AppendSection(ctx context.Context, writer *block.ObjectWriter, inputs []Input) (duplicateCount int64, err error) {
	tenant := inputs[0][0].Summary.Tenant
	reader := sectionReader{store: m.store, readAheadBytes: maxReadAheadBytes, runRead: runDirectly}
	sources, err := reader.openInputs(ctx, inputs, model.AllTime)
	if err != nil {
		return 0, err
	}
	err = m.config.Scheduler.Run(ctx, sched.Request{Class: sched.Publish, Tenant: tenant}, func(checkpoint func() error) (err error) {
		entries := block.Merge(sources, block.ScanOptions{TimeRange: model.AllTime})
		defer entries.Close()
		if _, err = WriteEntries(writer, entries, math.MaxInt64, checkpoint); err == nil {
			_, err = writer.EndSection(tenant)
		}
		duplicateCount = entries.Stats().Duplicates
		return err
	})
	return duplicateCount, err
}
