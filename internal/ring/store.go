package ring

import (
	"context"
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/status"
)

// Key is the bucket key of the ring.
const Key = "ring/ring.json.gz"

// Stored is a ring with the ETag under which it was read or written. Its zero value means that there is no ring yet.
type Stored struct {
	Ring *Ring
	ETag bucket.ETag
}

// GetVersion returns the ring's version, or 0 if there is no ring.
func (s Stored) GetVersion() uint64 {
	if s.Ring == nil {
		return 0
	}
	return s.Ring.Version
}

func (s Stored) getSnapshot() document.Snapshot[*Ring] {
	return document.Snapshot[*Ring]{Value: s.Ring, Version: s.GetVersion(), ETag: s.ETag}
}

func newRingDocument(store bucket.Bucket) document.Document[*Ring] {
	return document.Document[*Ring]{Bucket: store, Key: Key, Codec: document.Codec[*Ring]{
		Encode: func(r *Ring, _ uint64) ([]byte, error) { return r.Encode() },
		Decode: func(data []byte) (*Ring, uint64, error) {
			r, err := Decode(data)
			if err != nil {
				return nil, 0, err
			}
			return r, r.Version, nil
		},
	}}
}

// Read returns the bucket's ring. It transfers nothing if that is still known. It returns document.ErrDamaged if the
// ring is missing or older although known shows otherwise.
func Read(ctx context.Context, store bucket.Bucket, known Stored) (Stored, error) {
	current, err := newRingDocument(store).Read(ctx, known.getSnapshot())
	if err != nil {
		return Stored{}, fmt.Errorf("read the ring: %w", err)
	}
	if known.Ring != nil && current.Value.ClusterID != known.Ring.ClusterID {
		return Stored{}, fmt.Errorf("object %s went from cluster %s to cluster %s", Key, known.Ring.ClusterID, current.Value.ClusterID)
	}
	return Stored{current.Value, current.ETag}, nil
}

// Write replaces previous by next with one conditional PUT. After an error, the write may have applied or may still
// apply; that is equivalent to a write by a second controller, so the caller only has to read again.
func Write(ctx context.Context, store bucket.Bucket, previous Stored, next *Ring) (Stored, error) {
	if next.Version != previous.GetVersion()+1 {
		return Stored{}, fmt.Errorf("ring version %d does not follow version %d", next.Version, previous.GetVersion())
	}
	return writeAnyVersion(ctx, store, previous, next)
}

func writeAnyVersion(ctx context.Context, store bucket.Bucket, previous Stored, next *Ring) (Stored, error) {
	written, err := newRingDocument(store).Write(ctx, previous.getSnapshot(), next)
	if err != nil {
		return Stored{}, fmt.Errorf("write ring version %d: %w", next.Version, err)
	}
	return Stored{next, written.ETag}, nil
}

// Update applies edit to the bucket's ring, and retries after a conflict or a lost reply. edit must be idempotent.
func Update(ctx context.Context, store bucket.Bucket, edit func(*State) error) (Stored, error) {
	var editErr error
	updated, err := newRingDocument(store).ReadAndUpdate(ctx, Stored{}.getSnapshot(), func(current document.Snapshot[*Ring], _ bool) (**Ring, error) {
		if current.Value == nil {
			return nil, ErrNoRing
		}
		var next *Ring
		next, editErr = current.Value.Edit(edit)
		if next == nil {
			return nil, editErr
		}
		return &next, nil
	})
	if err != nil && editErr == nil {
		err = &status.Error{Code: status.Unavailable, Cause: err}
	}
	return Stored{updated.Value, updated.ETag}, err
}
