package catalog

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
)

// versionTracker holds the highest version of each root and ledger that this process has seen.
type versionTracker struct {
	mutex    sync.Mutex
	versions map[string]uint64
}

func (t *versionTracker) getVersion(key string) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.versions[key]
}

func (t *versionTracker) observeVersion(key string, version uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.versions == nil {
		t.versions = map[string]uint64{}
	}
	if version > t.versions[key] {
		t.versions[key] = version
	}
}

// markedDocument is a root or a ledger with its version marker.
//
// A root that was restored from a backup looks intact. Queries would omit the objects committed since, and garbage
// collection would delete them, because nothing tells them from the uploads of a crashed writer. Each writer therefore
// stores the version that it has written in a second object, the marker. That PUT is unconditional and may fail, so the
// marker is a lower bound: it is never ahead of an undamaged document.
type markedDocument[Value any] struct {
	document.Document[Value]
	store *Store
}

func newMarkedDocument[Value any](store *Store, key string, codec document.Codec[Value]) markedDocument[Value] {
	environment := document.Environment{Sleep: store.environment.Sleep, Random: store.environment.Random}
	return markedDocument[Value]{document.Document[Value]{Bucket: store.bucket, Key: key, Codec: codec, Environment: environment}, store}
}

// readMarker returns 0 if there is no marker.
func (d markedDocument[Value]) readMarker(ctx context.Context) (version uint64, err error) {
	data, _, err := d.Bucket.Get(ctx, markerPrefix+d.Key, "")
	if errors.Is(err, bucket.ErrNotFound) {
		return 0, nil
	}
	if err == nil {
		err = decodeDocument(markerPrefix+d.Key, data, &version)
	}
	return version, err
}

func (d markedDocument[Value]) writeMarker(ctx context.Context, version uint64) error {
	d.store.versions.observeVersion(d.Key, version)
	data, err := encodeDocument(version)
	if err != nil {
		return err
	}
	return d.Bucket.Put(ctx, markerPrefix+d.Key, data)
}

// readVerified returns the current snapshot, or previous if that is current. It returns document.ErrDamaged if the
// document is older than minVersion, than its marker, or than this process has seen it.
func (d markedDocument[Value]) readVerified(ctx context.Context, previous document.Snapshot[Value], minVersion uint64,
) (current document.Snapshot[Value], err error) {
	minVersion = max(minVersion, d.store.versions.getVersion(d.Key))
	var markedVersion uint64
	err = d.store.environment.RunTasks(2, 2, func(index int) (err error) {
		if index == 0 {
			current, err = d.Read(ctx, previous)
		} else {
			markedVersion, err = d.readMarker(ctx)
		}
		return err
	})
	minVersion = max(minVersion, markedVersion)
	if err == nil && current.Version < minVersion {
		// The first read may have preceded the write that minVersion stems from. This one cannot.
		current, err = d.Read(ctx, document.Snapshot[Value]{Version: minVersion})
	}
	if errors.Is(err, document.ErrDamaged) {
		return current, fmt.Errorf("%w; restore its latest version, or run 'ringlog admin rebuild %s'", err, d.Key)
	}
	d.store.versions.observeVersion(d.Key, current.Version)
	return current, err
}

// updateAndMark is Update, followed by a write of the marker if the version has changed.
func (d markedDocument[Value]) updateAndMark(ctx context.Context, current document.Snapshot[Value], modify document.Modifier[Value],
) (document.Snapshot[Value], error) {
	updated, err := d.Update(ctx, current, modify)
	if err == nil && updated.Version != current.Version {
		_ = d.writeMarker(ctx, updated.Version) // The change has applied, and the old marker is still a lower bound.
	}
	return updated, err
}
