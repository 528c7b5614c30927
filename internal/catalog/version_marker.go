package catalog

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
)

// markedVersion identifies one version of a document.
type markedVersion struct {
	_             struct{} `cbor:",toarray"`
	Version, Hash uint64
}

type markerSnapshot = document.Snapshot[markedVersion]

// markerCodec stores only the value, whose version grows with each write and so serves as the marker's own.
var markerCodec = document.Codec[markedVersion]{
	Encode: func(marked markedVersion, _ uint64) ([]byte, error) { return encodeDocument(marked) },
	Decode: func(data []byte) (marked markedVersion, version uint64, err error) {
		err = decodeValue(documentFormat, data, &marked)
		return marked, marked.Version, err
	},
}

// knownVersion is the highest version of a root or ledger that this process has seen, and the last marker.
type knownVersion struct {
	version uint64
	marker  markerSnapshot
}

// versionTracker holds the knownVersion of each document key.
type versionTracker struct {
	mutex    sync.Mutex
	versions map[string]knownVersion
}

func (t *versionTracker) getKnown(key string) knownVersion {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.versions[key]
}

func (t *versionTracker) observeVersion(key string, version uint64, marker markerSnapshot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.versions == nil {
		t.versions = map[string]knownVersion{}
	}
	if version > 0 {
		t.versions[key] = knownVersion{max(version, t.versions[key].version), marker}
	}
}

// markedDocument is a root or a ledger with its version marker.
//
// A root that was restored from a backup looks intact. Queries would omit the objects committed since, and garbage
// collection would delete them, because nothing tells them from the uploads of a crashed writer. A second object, the
// marker, therefore holds a version that the document has had. It only grows, by conditional PUT.
//
// No writer acts on a version before the marker has reached it: it neither releases the sources of that version, nor
// deletes what it has replaced. A rollback is therefore either detected, or undoes only changes on which nothing relies.
// A PUT that was in flight during a rollback can repeat the marked version with other content, so the marker has its hash too.
type markedDocument[Value any] struct {
	document.Document[Value]
	marker document.Document[markedVersion]
	store  *Store
}

func newMarkedDocument[Value any](store *Store, key string, codec document.Codec[Value]) markedDocument[Value] {
	environment := document.Environment{Sleep: store.environment.Sleep, Random: store.environment.Random}
	return markedDocument[Value]{
		Document: document.Document[Value]{Bucket: store.bucket, Key: key, Codec: codec, Environment: environment},
		marker:   document.Document[markedVersion]{Bucket: store.bucket, Key: markerPrefix + key, Codec: markerCodec, Environment: environment},
		store:    store,
	}
}

// raiseMarker returns nil once the marker is at least the version of written. It makes no request if the last read has shown that.
func (d markedDocument[Value]) raiseMarker(ctx context.Context, written document.Snapshot[Value]) error {
	marker, err := d.marker.Update(ctx, d.store.versions.getKnown(d.Key).marker, func(current markerSnapshot, _ bool) (*markedVersion, error) {
		if current.Value.Version >= written.Version {
			return nil, nil
		}
		return &markedVersion{Version: written.Version, Hash: written.Hash}, nil
	})
	d.store.versions.observeVersion(d.Key, written.Version, marker)
	return err
}

// readVerified returns the current snapshot, or previous if that is current. It returns document.ErrDamaged if the
// document is older than minVersion, than its marker, or than this process has seen it.
func (d markedDocument[Value]) readVerified(ctx context.Context, previous document.Snapshot[Value], minVersion uint64,
) (current document.Snapshot[Value], err error) {
	minVersion = max(minVersion, d.store.versions.getKnown(d.Key).version)
	var marker markerSnapshot
	err = d.store.environment.RunTasks(2, 2, func(index int) (err error) {
		if index == 0 {
			current, err = d.Read(ctx, previous)
		} else {
			marker, err = d.marker.Read(ctx, markerSnapshot{})
		}
		return err
	})
	minVersion = max(minVersion, marker.Value.Version)
	if err == nil && current.Version < minVersion {
		// The first read may have preceded the write that minVersion stems from. This one cannot.
		current, err = d.Read(ctx, document.Snapshot[Value]{Version: minVersion})
	}
	if err == nil && current.Version == marker.Value.Version && current.Hash != marker.Value.Hash {
		err = document.NewDamageError(d.Key, "has version %d, but another version with that number existed", current.Version)
	}
	if errors.Is(err, document.ErrDamaged) {
		return current, fmt.Errorf("%w; restore its latest version, or run 'ringlog admin rebuild %s'", err, d.Key)
	}
	d.store.versions.observeVersion(d.Key, current.Version, marker)
	return current, err
}

// updateAndMark is Update, followed by raiseMarker.
func (d markedDocument[Value]) updateAndMark(ctx context.Context, current document.Snapshot[Value], modify document.Modifier[Value],
) (document.Snapshot[Value], error) {
	updated, err := d.Update(ctx, current, modify)
	if err == nil {
		err = d.raiseMarker(ctx, updated)
	}
	return updated, err
}

// readAndMark verifies the document, and raises the marker to its version.
func (d markedDocument[Value]) readAndMark(ctx context.Context) error {
	current, err := d.readVerified(ctx, document.Snapshot[Value]{}, 0)
	if err != nil {
		return err
	}
	return d.raiseMarker(ctx, current)
}

// CreateMissingMarkers gives a version marker to each root and ledger that the first release wrote.
func (s *Store) CreateMissingMarkers(ctx context.Context) error {
	hasMarker := map[string]bool{}
	var keys []string
	for _, prefix := range []string{markerPrefix, manifestPrefix, ledgerPrefix} {
		err := s.bucket.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			if key, isMarker := strings.CutPrefix(info.Key, markerPrefix); isMarker {
				hasMarker[key] = true
			} else if !hasMarker[key] {
				keys = append(keys, key)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return s.environment.RunTasks(len(keys), maxParallelPageReads, func(index int) error {
		if tenant, isRoot := ParseManifestKey(keys[index]); isRoot {
			return s.getRootDocument(tenant).readAndMark(ctx)
		}
		if partition, isLedger := ParseLedgerKey(keys[index]); isLedger {
			return s.getLedgerDocument(partition).readAndMark(ctx)
		}
		return nil
	})
}
