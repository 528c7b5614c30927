package document

import (
	"context"
	"errors"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/envelope"
	"ringlog/internal/status"
)

// MarkerPrefix precedes the key of a document in the key of its version marker.
const MarkerPrefix = "versions/"

// maxHistoryLength bounds the writes of other processes between a PUT and the Mark that recognizes it.
const maxHistoryLength = 32

// errBeyondHistory means that the marker no longer shows whether a version was marked.
var errBeyondHistory = errors.New("later versions have replaced it")

// History is the content of a version marker.
type History struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	// Hashes holds the hash of Version, and then those of the versions immediately before it.
	Hashes []uint64
}

var markerFormat = envelope.Format{Magic: "RLC", Version: 1}

// MarkerCodec stores only the history, whose version grows with each write and so serves as the marker's own.
var MarkerCodec = Codec[History]{
	Encode: func(history History, _ uint64) ([]byte, error) {
		payload, err := cbor.Marshal(history)
		return markerFormat.Wrap(payload), err
	},
	Decode: func(data []byte) (history History, version uint64, err error) {
		payload, err := markerFormat.Unwrap(data)
		if err == nil {
			err = envelope.UnmarshalCBOR(payload, &history)
		}
		return history, history.Version, err
	},
}

// Marker is a second object that decides which versions of a document count. It is not safe for concurrent use.
//
// A document that was restored from a backup looks intact. It also has its former ETag, so a conditional PUT that was in
// flight applies to it, and repeats a version number with other content. The marker only grows, and accepts one content
// for each number. Two rules make the marked versions a single sequence:
//
//   - A writer marks the version that its PUT replaces, before that PUT. A version above the marker's therefore descends
//     from the marked one.
//   - No process acts on a version before it is marked.
//
// A rollback of the document is thus either detected, or undoes only a write on which nothing relies.
type Marker struct {
	// Known is the marker as it was last read or written. It may be stale.
	Known Snapshot[History]
	// EmptyVersion is the last version whose content is always the same. It needs no mark.
	EmptyVersion uint64
	documentKey  string
	object       Document[History]
}

// NewMarker returns the version marker of d, without reading it.
func (d Document[Value]) NewMarker() *Marker {
	object := Document[History]{Bucket: d.Bucket, Key: MarkerPrefix + d.Key, Codec: MarkerCodec, Environment: d.Environment}
	return &Marker{documentKey: d.Key, object: object}
}

// Refresh reads m.Known. A missing marker is an empty one, which the next Mark creates.
func (m *Marker) Refresh(ctx context.Context) (err error) {
	m.Known, err = m.object.Read(ctx, Snapshot[History]{})
	return err
}

// Check returns ErrDamaged unless version, which was read after m.Known, is the marked one or a later one.
func (m *Marker) Check(version, hash uint64) error {
	switch {
	case version > m.Known.Version || m.Known.Version == 0:
		return nil
	case version < m.Known.Version:
		return newOldVersionError(m.documentKey, version, m.Known.Version)
	}
	return m.checkHistory(version, hash)
}

// checkHistory returns nil if version, which is at most that of m.Known, was marked with hash.
func (m *Marker) checkHistory(version, hash uint64) error {
	history := m.Known.Value
	index := history.Version - version
	switch {
	case index >= uint64(len(history.Hashes)):
		return status.Errorf(status.Unavailable, "cannot confirm version %d of object %s: %w", version, m.documentKey, errBeyondHistory)
	case history.Hashes[index] != hash:
		return newRepeatedVersionError(m.documentKey, version)
	}
	return nil
}

func newRepeatedVersionError(key string, version uint64) error {
	return NewDamageError(key, "has version %d, but another version with that number existed", version)
}

// Mark returns nil once version is marked with hash, by this process or another. It makes no request if m.Known shows
// that, and returns ErrDamaged if version is marked with another hash.
func (m *Marker) Mark(ctx context.Context, version, hash uint64) (err error) {
	if version <= m.EmptyVersion {
		return nil
	}
	m.Known, err = m.object.Update(ctx, m.Known, func(current Snapshot[History], _ bool) (*History, error) {
		if current.Value.Version >= version {
			return nil, nil
		}
		hashes := []uint64{hash}
		if current.Value.Version == version-1 {
			hashes = append(hashes, current.Value.Hashes...)
		}
		return &History{Version: version, Hashes: hashes[:min(len(hashes), maxHistoryLength)]}, nil
	})
	m.Known.Version = m.Known.Value.Version // Update assumes that no version is skipped.
	if err != nil {
		return err
	}
	return m.checkHistory(version, hash)
}

// MarkBase is Mark for the version that a PUT is about to replace. That may be stale: its successor then cannot exceed
// the marker, so the Mark after the PUT decides.
func (m *Marker) MarkBase(ctx context.Context, version, hash uint64) error {
	if version > max(m.Known.Version, m.EmptyVersion) {
		// The writer of version has usually marked it.
		if err := m.Refresh(ctx); err != nil {
			return err
		}
	}
	if err := m.Mark(ctx, version, hash); !errors.Is(err, errBeyondHistory) {
		return err
	}
	return nil
}

// ReadAndMark is Read for a caller that acts on the result. known must have been marked, so it also exposes a rollback
// that includes the marker.
func (d Document[Value]) ReadAndMark(ctx context.Context, marker *Marker, known Snapshot[Value]) (Snapshot[Value], error) {
	if err := marker.Refresh(ctx); err != nil {
		return known, err
	}
	current, err := d.Read(ctx, known)
	if err != nil {
		return known, err
	}
	if known.Exists() && current.Version == known.Version && current.Hash != known.Hash {
		return known, newRepeatedVersionError(d.Key, current.Version)
	}
	if err := marker.Check(current.Version, current.Hash); err != nil {
		return known, err
	}
	return current, marker.Mark(ctx, current.Version, current.Hash)
}

// UpdateAndMark is Update for a document with a marker. After a nil error, the result is marked.
func (d Document[Value]) UpdateAndMark(ctx context.Context, marker *Marker, current Snapshot[Value], modify Modifier[Value],
) (Snapshot[Value], error) {
	updated, err := d.Update(ctx, current, func(base Snapshot[Value], mayHaveApplied bool) (*Value, error) {
		if err := marker.MarkBase(ctx, base.Version, base.Hash); err != nil {
			return nil, err
		}
		return modify(base, mayHaveApplied)
	})
	if err != nil {
		return updated, err
	}
	return updated, marker.Mark(ctx, updated.Version, updated.Hash)
}
