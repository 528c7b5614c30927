package ring

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
)

// LeaseKey is the bucket key of the controller's lease.
const LeaseKey = "ring/lease.json"

// Lease names the node that runs the controller. It avoids duplicate work; safety never depends on it. It has
// expired when an observer sees the same Counter for long enough.
type Lease struct {
	Format int `json:"format"`
	// Counter increases by one with each write.
	Counter uint64 `json:"counter"`
	// Holder is the zero Node if the lease is free.
	Holder Node `json:"holder,omitzero"`
	// RingVersion is the holder's ring version, so that a node that watches the lease need not poll the ring. It
	// never decreases, so it also shows when the ring is missing or old.
	RingVersion uint64 `json:"ring_version"`
	// Time is the holder's, in Unix microseconds. It shows a TimeCorrection that was made while all nodes were stopped.
	Time int64       `json:"time,omitzero"`
	ETag bucket.ETag `json:"-"`
}

// IsHeldBy reports whether this incarnation of node holds the lease.
func (l Lease) IsHeldBy(node Node) bool {
	return l.Holder.ID == node.ID && l.Holder.Generation == node.Generation
}

// MergeKnown returns l, which was read from the bucket, with the counter and the ring version of an earlier read if
// those are greater. A write based on the result replaces a missing or old lease without repeating a content.
func (l Lease) MergeKnown(known Lease) Lease {
	l.Counter = max(l.Counter, known.Counter)
	l.RingVersion = max(l.RingVersion, known.RingVersion)
	return l
}

func newLeaseDocument(store bucket.Bucket) document.Document[Lease] {
	return document.Document[Lease]{Bucket: store, Key: LeaseKey, Codec: newJSONCodec(func(lease Lease) uint64 { return lease.Counter })}
}

// ReadLease returns the lease, or the zero Lease if there is none.
func ReadLease(ctx context.Context, store bucket.Bucket) (Lease, error) {
	current, err := newLeaseDocument(store).Read(ctx, document.Snapshot[Lease]{})
	if err != nil {
		return Lease{}, fmt.Errorf("read the lease: %w", err)
	}
	current.Value.ETag = current.ETag
	return current.Value, nil
}

// WriteLease acquires, renews or, with the zero holder, releases the lease. It returns the lease that is in the bucket
// afterwards, which another node holds if previous was out of date. The new lease has the Time of previous.
func WriteLease(ctx context.Context, store bucket.Bucket, previous Lease, holder Node, ringVersion uint64) (Lease, error) {
	lease := Lease{Format: formatVersion, Counter: previous.Counter + 1, Holder: holder, RingVersion: max(ringVersion, previous.RingVersion)}
	lease.Time = previous.Time
	written, err := newLeaseDocument(store).Write(ctx, document.Snapshot[Lease]{Version: previous.Counter, ETag: previous.ETag}, lease)
	if err == nil {
		lease.ETag = written.ETag
		return lease, nil
	}
	stored, readErr := ReadLease(ctx, store)
	if readErr != nil || stored.ETag == previous.ETag {
		return Lease{}, fmt.Errorf("write the lease: %w", errors.Join(err, readErr))
	}
	if stored.Counter < previous.Counter {
		// No node has taken the lease over. The caller's next write replaces the missing or old object.
		stored.Holder = previous.Holder
	}
	return stored.MergeKnown(previous), nil
}
