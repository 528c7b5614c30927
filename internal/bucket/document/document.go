// Package document reads and changes the small objects on which nodes must agree: manifests, settings, the ring and
// the cluster's identity. It holds the only loop of read, modify and conditional PUT.
//
// Each write increments a version that is stored in the object, so no content, and therefore no ETag, ever repeats.
// Two rules follow from that version:
//
//   - The status of a failed PUT proves nothing: a proxy that repeats a request answers 412 to a write that applied.
//     Only the object decides. If version v+1 holds the bytes of a PUT based on v, that PUT applied. If it holds other
//     bytes, the PUT never will. If the object is still at v, the PUT may apply later. Beyond v+1 the outcome is unknown.
//   - No document is ever deleted or set back. One that is missing or older after it was seen is damaged.
//
// A Document detects that only within one process. A Versioned document adds a marker that shows it to all, and is the one to use
// for new state: NewVersioned, then Change and ReadVerified.
//
// The package starts goroutines only through a parallel.Runner and reads no clock, so a simulation can replay it exactly.
package document

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"ringlog/internal/bucket"
	"ringlog/internal/status"
)

// ErrDamaged means that an object is missing or older, although it is known to have existed or to have been newer.
// Errors that wrap it have the code status.Unavailable and name the object.
var ErrDamaged = errors.New("the bucket is damaged")

// NewDamageError returns an error that wraps ErrDamaged. The formatted text completes the sentence "object KEY ...".
func NewDamageError(key, format string, arguments ...any) error {
	return status.Errorf(status.Unavailable, "%w: object %s %s", ErrDamaged, key, fmt.Sprintf(format, arguments...))
}

// Codec converts between a value and the bytes of its object.
type Codec[Value any] struct {
	// Encode must store version, unless value already holds it.
	Encode func(value Value, version uint64) ([]byte, error)
	Decode func(data []byte) (value Value, version uint64, err error)
}

// Snapshot is one version of a document. The zero Snapshot stands for an object that was never written.
type Snapshot[Value any] struct {
	Value   Value
	Version uint64
	ETag    bucket.ETag
	// Hash identifies the stored bytes. Unlike the ETag, it is the same in a copy of the bucket.
	Hash uint64
}

// HashData returns the Hash of a snapshot that is stored as data.
func HashData(data []byte) uint64 { return xxh3.Hash(data) }

// Exists reports whether the snapshot was read from or written to the bucket.
func (s Snapshot[Value]) Exists() bool { return s.ETag != "" }

// Document addresses one object. It holds no state, so it can be built for each call.
type Document[Value any] struct {
	Bucket      bucket.Bucket
	Key         string
	Codec       Codec[Value]
	Environment Environment
}

// Read returns the current snapshot. If that is still known, it transfers nothing and returns known. It returns
// ErrDamaged if the object is missing or older although known shows otherwise. A caller that has learned only a lower
// bound of the version, from a peer or another object, passes Snapshot{Version: bound}.
func (d Document[Value]) Read(ctx context.Context, known Snapshot[Value]) (Snapshot[Value], error) {
	current, _, err := d.readWithData(ctx, known)
	return current, err
}

// readWithData also returns the object's bytes, or nil if it returns known.
func (d Document[Value]) readWithData(ctx context.Context, known Snapshot[Value]) (Snapshot[Value], []byte, error) {
	var none Snapshot[Value]
	data, etag, err := d.Bucket.Get(ctx, d.Key, known.ETag)
	isMissing := errors.Is(err, bucket.ErrNotFound)
	switch {
	case isMissing && (known.Exists() || known.Version > 0):
		return none, nil, NewDamageError(d.Key, "is missing, but version %d of it existed", known.Version)
	case isMissing, errors.Is(err, bucket.ErrNotModified):
		return known, nil, nil
	case err != nil:
		return none, nil, err
	}
	value, version, err := d.Codec.Decode(data)
	if err != nil {
		return none, nil, fmt.Errorf("decode object %s: %w", d.Key, err)
	}
	if version < known.Version {
		return none, nil, NewDamageError(d.Key, "has version %d, but version %d of it existed", version, known.Version)
	}
	return Snapshot[Value]{Value: value, Version: version, ETag: etag, Hash: HashData(data)}, data, nil
}

// Write replaces previous by value with one conditional PUT, for a caller that has its own loop. After any error the
// write may have applied, or may still apply, so the caller must read again.
func (d Document[Value]) Write(ctx context.Context, previous Snapshot[Value], value Value) (Snapshot[Value], error) {
	data, err := d.encodeSuccessor(previous, value)
	if err != nil {
		return Snapshot[Value]{}, err
	}
	return d.putSuccessor(ctx, previous, value, data)
}

func (d Document[Value]) encodeSuccessor(previous Snapshot[Value], value Value) ([]byte, error) {
	data, err := d.Codec.Encode(value, previous.Version+1)
	if err != nil {
		return nil, fmt.Errorf("encode object %s: %w", d.Key, err)
	}
	return data, nil
}

func (d Document[Value]) putSuccessor(ctx context.Context, previous Snapshot[Value], value Value, data []byte) (Snapshot[Value], error) {
	etag, err := d.Bucket.PutIf(ctx, d.Key, data, previous.ETag)
	if err != nil {
		return Snapshot[Value]{}, err
	}
	return Snapshot[Value]{Value: value, Version: previous.Version + 1, ETag: etag, Hash: HashData(data)}, nil
}
