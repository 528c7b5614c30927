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

// A resend has copies in most objects of its original's round, so the merges of one node share their verifications. A
// verification proves nothing for an entry that arrived after its start, so only the merges that had started by then use it.
const maxCachedVerifications = 16 << 10

// FindIntactObjects reports for each of objects whether a new verification succeeds.
func (m *Merger) FindIntactObjects(ctx context.Context, objects []catalog.Object) []bool {
	isIntact, lastSequence := make([]bool, len(objects)), m.verificationSequence.Load()
	_ = m.environment.RunTasks(len(objects), 2*MaxParallelReads, func(index int) error {
		isIntact[index] = m.ensureVerified(ctx, &objects[index], lastSequence) == nil
		return nil
	})
	return isIntact
}

// ensureVerified returns nil if a verification of object with a sequence above lastSequence has succeeded, or succeeds now.
func (m *Merger) ensureVerified(ctx context.Context, object *catalog.Object, lastSequence uint64) error {
	if sequence, _ := m.verifications.GetIfPresent(object.Key()); sequence > lastSequence {
		return nil
	}
	sequence := m.verificationSequence.Add(1)
	if err := m.verifyOnPlacementNode(ctx, object); err != nil {
		return err
	}
	m.verifications.Set(object.Key(), sequence)
	return nil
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

// verifyObject checks all checksums of object in the bucket. That takes one request if there is memory for the whole object, and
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
	return VerifyChecksums(object, read)
}

// VerifyChecksums checks all checksums of object, whose bytes read returns.
func VerifyChecksums(object *catalog.Object, read block.ReadFunc) error {
	if _, err := readTenantFooter(read, object.Key(), object.Size); err != nil {
		return err
	}
	if err := block.VerifySection(object.Section, read); err != nil {
		return fmt.Errorf("object %s: %w", object.Key(), err)
	}
	return nil
}
