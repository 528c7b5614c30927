package merge

import (
	"context"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/recovery"
)

// FindIntactObjects reports for each of objects whether all its checksums are valid in the bucket. The placement nodes do the reading.
func (m *Merger) FindIntactObjects(ctx context.Context, objects []catalog.Object) []bool {
	isIntact := make([]bool, len(objects))
	_ = m.environment.RunTasks(len(objects), 2*MaxParallelReads, func(index int) error {
		object := &objects[index]
		node, isReachable := m.config.GetPlacementNode(object.Section.Tenant, object.PlacementKey)
		if isReachable && node != m.config.NodeID {
			_, err := m.config.RunRemotePart(ctx, node, Part{Verified: object})
			isIntact[index] = err == nil
		}
		isIntact[index] = isIntact[index] || m.verifyObject(ctx, object) == nil
		return nil
	})
	return isIntact
}

// verifyObject checks all checksums of object in the bucket. It takes one request if there is memory for the whole object, and
// otherwise dozens in series.
func (m *Merger) verifyObject(ctx context.Context, object *catalog.Object) (err error) {
	defer recovery.RecoverTo(&err)
	read := NewBucketReader(ctx, m.store.Bucket(), object.Key())
	request := memory.Request{Class: memory.Publish, Tenant: object.Section.Tenant, Bytes: object.Size}
	if reservation, isGranted := m.config.Memory.TryReserve(request); isGranted {
		defer reservation.Release()
		data := bufferpool.Get(int(object.Size))[:object.Size]
		if err := read(0, data); err != nil {
			return err
		}
		defer bufferpool.Put(data)
		read = block.NewBytesReader(data, 0)
	}
	if _, err := readTenantFooter(read, object.Key(), object.Size); err != nil {
		return err
	}
	if err := block.VerifySection(object.Section, read); err != nil {
		return fmt.Errorf("object %s: %w", object.Key(), err)
	}
	return nil
}
