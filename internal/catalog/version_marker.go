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

type markerSnapshot = document.Snapshot[document.History]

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
// collection would delete them, because nothing tells them from the uploads of a crashed writer. So no writer releases
// the sources of a version, or deletes what it has replaced, before that version is marked; see document.Marker.
type markedDocument[Value any] struct {
	document.Document[Value]
	store *Store
}

func newMarkedDocument[Value any](store *Store, key string, codec document.Codec[Value]) markedDocument[Value] {
	environment := document.Environment{Sleep: store.environment.Sleep, Random: store.environment.Random}
	return markedDocument[Value]{
		Document: document.Document[Value]{Bucket: store.bucket, Key: key, Codec: codec, Environment: environment},
		store:    store,
	}
}

// getMarker returns the marker as this process has last seen it.
func (d markedDocument[Value]) getMarker() *document.Marker {
	marker := d.NewMarker()
	marker.Known = d.store.versions.getKnown(d.Key).marker
	if _, isRoot := ParseManifestKey(d.Key); isRoot {
		marker.EmptyVersion = 1 // Begin creates it.
	}
	return marker
}

// raiseMarker returns nil once written is marked. It makes no request if the last read has shown that.
func (d markedDocument[Value]) raiseMarker(ctx context.Context, written document.Snapshot[Value]) error {
	marker := d.getMarker()
	err := marker.Mark(ctx, written.Version, written.Hash)
	d.store.versions.observeVersion(d.Key, written.Version, marker.Known)
	return d.addRepairAdvice(err)
}

func (d markedDocument[Value]) addRepairAdvice(err error) error {
	if errors.Is(err, document.ErrDamaged) {
		return fmt.Errorf("%w; restore its latest version, or run 'ringlog admin rebuild %s'", err, d.Key)
	}
	return err
}

// readVerified returns the current snapshot, or previous if that is current. It returns document.ErrDamaged if the
// document is older than minVersion, than its marker, or than this process has seen it.
func (d markedDocument[Value]) readVerified(ctx context.Context, previous document.Snapshot[Value], minVersion uint64,
) (current document.Snapshot[Value], err error) {
	minVersion = max(minVersion, d.store.versions.getKnown(d.Key).version)
	marker := d.NewMarker()
	err = d.store.environment.RunTasks(2, 2, func(index int) (err error) {
		if index == 0 {
			current, err = d.Read(ctx, previous)
		} else {
			err = marker.Refresh(ctx)
		}
		return err
	})
	minVersion = max(minVersion, marker.Known.Version)
	if err == nil && current.Version < minVersion {
		// The first read may have preceded the write that minVersion stems from. This one cannot.
		current, err = d.Read(ctx, document.Snapshot[Value]{Version: minVersion})
	}
	if err == nil {
		err = marker.Check(current.Version, current.Hash)
	}
	if err == nil {
		d.store.versions.observeVersion(d.Key, current.Version, marker.Known)
	}
	return current, d.addRepairAdvice(err)
}

// updateAndMark is UpdateAndMark with the marker that this process has last seen.
func (d markedDocument[Value]) updateAndMark(ctx context.Context, current document.Snapshot[Value], modify document.Modifier[Value],
) (document.Snapshot[Value], error) {
	marker := d.getMarker()
	updated, err := d.UpdateAndMark(ctx, marker, current, modify)
	d.store.versions.observeVersion(d.Key, updated.Version, marker.Known)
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
	for _, prefix := range []string{document.MarkerPrefix, manifestPrefix, ledgerPrefix} {
		err := s.bucket.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			if key, isMarker := strings.CutPrefix(info.Key, document.MarkerPrefix); isMarker {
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
