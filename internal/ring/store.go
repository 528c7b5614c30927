package ring

import (
	"context"
	"errors"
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
	// hash identifies the content. A copy of the object may have another ETag.
	hash uint64
}

func newStored(snapshot document.Snapshot[*Ring]) Stored {
	return Stored{Ring: snapshot.Value, ETag: snapshot.ETag, hash: snapshot.Hash}
}

// GetVersion returns the ring's version, or 0 if there is no ring.
func (s Stored) GetVersion() uint64 {
	if s.Ring == nil {
		return 0
	}
	return s.Ring.Version
}

func (s Stored) getSnapshot() document.Snapshot[*Ring] {
	return document.Snapshot[*Ring]{Value: s.Ring, Version: s.GetVersion(), ETag: s.ETag, Hash: s.hash}
}

type ringDocument struct {
	document.VersionedWithPayload[*Ring, markerPayload]
}

func newRingDocument(store bucket.Bucket) ringDocument {
	d := ringDocument{addMarker(document.Document[*Ring]{Bucket: store, Key: Key, Codec: document.Codec[*Ring]{
		Encode: func(r *Ring, _ uint64) ([]byte, error) { return r.Encode() },
		Decode: func(data []byte) (*Ring, uint64, error) {
			r, err := Decode(data)
			if err != nil {
				return nil, 0, err
			}
			return r, r.Version, nil
		},
	}})}
	d.UpdatePayload = func(previous versionMarker, marked *Ring) markerPayload {
		return markerPayload{ClusterVersion: max(previous.Payload.ClusterVersion, marked.ClusterVersion)}
	}
	return d
}

// Read returns the bucket's ring once its version is marked, so no two nodes use different rings with one version. It
// transfers no ring if that is still known. It returns document.ErrDamaged if the ring is missing or older although known or
// the version marker shows otherwise, or if it repeats a version.
func Read(ctx context.Context, store bucket.Bucket, known Stored) (stored Stored, err error) {
	for range maxConflictRetries {
		if stored, err = newRingDocument(store).readMarkedRing(ctx, known); !errors.Is(err, document.ErrUnconfirmedVersion) {
			break
		}
	}
	return stored, err
}

// maxConflictRetries bounds the repetitions of an operation whose version another writer replaces before it is marked.
const maxConflictRetries = 5

func (d ringDocument) readMarkedRing(ctx context.Context, known Stored) (Stored, error) {
	marker, current, err := d.readWithMarker(ctx, known)
	if err == nil {
		err = d.CheckSnapshot(marker, current.getSnapshot())
	}
	if err == nil {
		err = d.MarkSnapshot(ctx, current.getSnapshot())
	}
	if err != nil {
		return Stored{}, err
	}
	return current, nil
}

// readWithMarker reads the marker first, so that an intact ring is at least as new. A repair also needs an older one.
func (d ringDocument) readWithMarker(ctx context.Context, known Stored) (versionMarker, Stored, error) {
	marker, err := d.ReadMarker(ctx)
	if err != nil {
		return marker.Value, Stored{}, fmt.Errorf("read the version marker of the ring: %w", err)
	}
	current, err := ReadUnverified(ctx, d.Bucket, known)
	return marker.Value, current, err
}

// ReadUnverified is Read without the version marker. It writes nothing, and no node may serve with the result.
func ReadUnverified(ctx context.Context, store bucket.Bucket, known Stored) (Stored, error) {
	d := newRingDocument(store)
	current, err := d.Read(ctx, known.getSnapshot())
	if err == nil {
		err = d.CheckRepetition(known.getSnapshot(), current)
	}
	if err != nil {
		return Stored{}, fmt.Errorf("read the ring: %w", err)
	}
	if known.Ring != nil && current.Value.ClusterID != known.Ring.ClusterID {
		return Stored{}, fmt.Errorf("object %s went from cluster %s to cluster %s", Key, known.Ring.ClusterID, current.Value.ClusterID)
	}
	return newStored(current), nil
}

// Write replaces previous, which Read or Write returned, by next. After an error, the write may have applied or may still
// apply; that is equivalent to a write by a second controller, so the caller only has to read again.
func Write(ctx context.Context, store bucket.Bucket, previous Stored, next *Ring) (Stored, error) {
	if next.Version != previous.GetVersion()+1 {
		return Stored{}, fmt.Errorf("ring version %d does not follow version %d", next.Version, previous.GetVersion())
	}
	return writeAnyVersion(ctx, store, previous, next)
}

func writeAnyVersion(ctx context.Context, store bucket.Bucket, previous Stored, next *Ring) (Stored, error) {
	d := newRingDocument(store)
	written, err := d.Write(ctx, previous.getSnapshot(), next)
	stored := Stored{Ring: next, ETag: written.ETag, hash: written.Hash}
	if err == nil {
		_, err = d.ReadMarker(ctx)
	}
	if err == nil {
		err = d.MarkSnapshot(ctx, stored.getSnapshot())
	}
	if err != nil {
		return Stored{}, fmt.Errorf("write ring version %d: %w", next.Version, err)
	}
	return stored, nil
}

// Update applies edit to the bucket's ring, and retries after a conflict or a lost reply. edit must be idempotent.
func Update(ctx context.Context, store bucket.Bucket, edit func(*State) error) (Stored, error) {
	return Updater{Bucket: store}.updateRing(ctx, edit)
}

// Updater changes the ring of Bucket. The zero Environment is that of the system.
type Updater struct {
	Bucket      bucket.Bucket
	Environment document.Environment
}

func (u Updater) updateRing(ctx context.Context, edit func(*State) error) (stored Stored, err error) {
	var editErr error
	for range maxConflictRetries {
		stored, err = u.updateAndMark(ctx, func(state *State) error {
			editErr = edit(state)
			return editErr
		})
		if !errors.Is(err, document.ErrUnconfirmedVersion) {
			break
		}
	}
	if err != nil && editErr == nil {
		err = &status.Error{Code: status.Unavailable, Cause: err}
	}
	return stored, err
}

func (u Updater) updateAndMark(ctx context.Context, edit func(*State) error) (Stored, error) {
	d := newRingDocument(u.Bucket)
	d.Environment = u.Environment
	first, err := d.readMarkedRing(ctx, Stored{})
	if err != nil {
		return Stored{}, err
	}
	updated, err := d.UpdateAndMark(ctx, first.getSnapshot(), func(current document.Snapshot[*Ring], _ bool) (**Ring, error) {
		if current.Value == nil {
			return nil, ErrNoRing
		}
		next, err := current.Value.Edit(edit)
		if next == nil {
			return nil, err
		}
		return &next, nil
	})
	if err != nil {
		return Stored{}, err
	}
	return newStored(updated), nil
}
