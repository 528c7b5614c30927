package merge

import (
	"context"
	"fmt"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/recovery"
)

// A resend has copies in most objects of its original's round, and with 2% of resends that is nearly every recent round. So only
// an object's placement node verifies it, and at most once in verificationLifetime.
const (
	verificationLifetime   = 5 * time.Minute
	maxCachedVerifications = 16 << 10
)

// FindIntactObjects reports for each of objects whether verifyOnPlacementNode succeeds.
func (m *Merger) FindIntactObjects(ctx context.Context, objects []catalog.Object) []bool {
	isIntact := make([]bool, len(objects))
	_ = m.environment.RunTasks(len(objects), 2*MaxParallelReads, func(index int) error {
		isIntact[index] = m.verifyOnPlacementNode(ctx, &objects[index]) == nil
		return nil
	})
	return isIntact
}

// verifyOnPlacementNode calls verifyObject on the placement node of object or, if that fails, on this node.
func (m *Merger) verifyOnPlacementNode(ctx context.Context, object *catalog.Object) error {
	node, isReachable := m.config.GetPlacementNode(object.Section.Tenant, object.PlacementKey)
	if isReachable && node != m.config.NodeID && object.PlacementKey != 0 {
		if _, err := m.config.RunRemotePart(ctx, node, Part{Verified: object}); err == nil {
			return nil
		}
	}
	return m.verifyObject(ctx, object)
}

// verifyObject checks all checksums of object in the bucket or, within verificationLifetime of such a check, that it still exists.
func (m *Merger) verifyObject(ctx context.Context, object *catalog.Object) (err error) {
	defer recovery.RecoverTo(&err)
	read, now := NewBucketReader(ctx, m.store.Bucket(), object.Key()), m.environment.MonotonicNow()
	if last, isCached := m.verificationTimes.GetIfPresent(object.Key()); isCached && now.Sub(last).Abs() < verificationLifetime {
		return read(object.Size-1, make([]byte, 1))
	}
	if err := m.verifyChecksums(object, read); err != nil {
		return err
	}
	m.verificationTimes.Set(object.Key(), now)
	return nil
}

// verifyChecksums takes one request if there is memory for the whole object, and otherwise dozens in series.
func (m *Merger) verifyChecksums(object *catalog.Object, read block.ReadFunc) error {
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
