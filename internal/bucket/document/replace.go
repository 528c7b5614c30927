package document

import (
	"context"
	"errors"
	"time"
)

// This file replaces a damaged document by a value that an operator's repair has computed.

// ErrSuperseded means that another writer has changed the document first.
var ErrSuperseded = errors.New("change superseded by another writer")

// StoredState is what the bucket holds of a document in any state. A snapshot of a corrupt object has no value and no version.
type StoredState[Value, Payload any] struct {
	Document        Snapshot[Value]
	Marker          MarkerSnapshot[Payload]
	IsMarkerCorrupt bool
}

// ReadLeniently is Read, except that an object with ErrCorrupt gives a snapshot that a PUT can replace.
func (d Document[Value]) ReadLeniently(ctx context.Context) (snapshot Snapshot[Value], isCorrupt bool, err error) {
	decode := d.Codec.Decode
	d.Codec.Decode = func(data []byte) (Value, uint64, error) {
		value, version, err := decode(data)
		if isCorrupt = errors.Is(err, ErrCorrupt); isCorrupt {
			return *new(Value), 0, nil
		}
		return value, version, err
	}
	snapshot, err = d.Read(ctx, Snapshot[Value]{})
	return snapshot, isCorrupt, err
}

// ReadStoredState reads the document and its marker leniently.
func (d VersionedWithPayload[Value, Payload]) ReadStoredState(ctx context.Context) (state StoredState[Value, Payload], err error) {
	if state.Document, _, err = d.ReadLeniently(ctx); err == nil {
		state.Marker, state.IsMarkerCorrupt, err = d.Marker.ReadLeniently(ctx)
	}
	return state, err
}

// GetReplacementVersion is at least now in microseconds, so that it exceeds every earlier version even if no record of
// those remains.
func (d VersionedWithPayload[Value, Payload]) GetReplacementVersion(state StoredState[Value, Payload], now time.Time) uint64 {
	return 1 + max(state.Document.Version, state.Marker.Value.Version, d.Tracker.getKnown(d.Key).version, uint64(max(0, now.UnixMicro())))
}

// ReplaceValue overwrites the document of state by value at version, and marks that, also in a corrupt marker. It returns
// ErrSuperseded if the document has changed, also if that change was rolled back.
func (d VersionedWithPayload[Value, Payload]) ReplaceValue(ctx context.Context, state StoredState[Value, Payload], version uint64, value Value,
) error {
	previous := Snapshot[Value]{ETag: state.Document.ETag, Version: version - 1}
	written, err := d.Update(ctx, previous, func(current Snapshot[Value], _ bool) (*Value, error) {
		if current.ETag != previous.ETag {
			return nil, ErrSuperseded
		}
		return &value, nil
	})
	if errors.Is(err, ErrDamaged) {
		// The PUT has not applied, so the read after it found a version below previous.Version.
		return errors.Join(ErrSuperseded, err)
	}
	if err != nil {
		return err
	}
	marker, _, err := d.Marker.ReadLeniently(ctx)
	if err != nil {
		return err
	}
	hasMissedCommit := false
	marker, err = d.updateMarker(ctx, marker, func(current Marker[Payload]) *Marker[Payload] {
		if current.Version < written.Version {
			hasMissedCommit = current.Version > max(state.Document.Version, state.Marker.Value.Version)
		}
		return d.advanceMarker(current, written)
	})
	if err != nil {
		return err
	}
	d.Tracker.observeVersion(d.Key, written.Version, marker)
	if hasMissedCommit {
		return ErrSuperseded
	}
	return d.confirmSnapshot(marker.Value, written)
}
