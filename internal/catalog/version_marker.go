package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// maxMarkedHashes bounds the commits of other writers between a PUT and the read of the marker that confirms it.
const maxMarkedHashes = 32

// errUnconfirmedVersion means that the marker no longer shows whether a version was marked.
var errUnconfirmedVersion = errors.New("later versions have replaced it in its version marker")

// versionMarker is the content of a marker object.
type versionMarker struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	// Hashes holds the hash of Version, and then those of the versions immediately before it.
	Hashes []uint64
	// Published is a copy of a ledger, from which RebuildLedger restores it.
	Published model.IDSet
	// DeferralCount counts the rebuilds, restores and corruptions after which Deferred may lack a stored section. The manifest covers the
	// sections of the first CoveredDeferralCount.
	DeferralCount, CoveredDeferralCount uint64
	// Deferred names the deferred sections that the manifest may lack. Covered names recent ones that it has, or that were abandoned.
	Deferred, Covered []Source
	// SectionUpdateCount counts the changes of Deferred and Covered, and the additions to Missing.
	SectionUpdateCount uint64
	// Missing names the level-0 objects that a publisher has not found, and that Published lacks.
	Missing model.IDSet
}

// markerVersion1 is a versionMarker of format 1.
type markerVersion1 struct {
	_             struct{} `cbor:",toarray"`
	Version, Hash uint64
}

// getHash returns the hash with which version was marked, if m still has it.
func (m *versionMarker) getHash(version uint64) (hash uint64, isKnown bool) {
	if version > m.Version || m.Version-version >= uint64(len(m.Hashes)) {
		return 0, false
	}
	return m.Hashes[m.Version-version], true
}

// advance returns m with version, which exceeds m.Version, as the marked one.
func (m *versionMarker) advance(version, hash uint64) *versionMarker {
	next := *m
	next.Version = version
	next.Hashes = []uint64{hash}
	if m.Version == version-1 {
		next.Hashes = append(next.Hashes, m.Hashes[:min(len(m.Hashes), maxMarkedHashes-1)]...)
	}
	return &next
}

// countDeferrals returns DeferralCount, with the deferral that only current records, if there is one.
func (m *versionMarker) countDeferrals(current *root) uint64 {
	if current.DeferralVersion > m.Version {
		return m.DeferralCount + 1
	}
	return m.DeferralCount
}

type markerSnapshot = document.Snapshot[versionMarker]

// markerCodec stores only the value. Each write raises one of its counters, so their sum serves as the marker's own version.
var markerCodec = document.Codec[versionMarker]{
	Encode: func(marker versionMarker, _ uint64) ([]byte, error) { return encodeValue(manifestFormat, marker) },
	Decode: func(data []byte) (marker versionMarker, version uint64, err error) {
		var old markerVersion1
		if decodeValue(documentFormat, data, &old) == nil {
			return versionMarker{Version: old.Version, Hashes: []uint64{old.Hash}}, old.Version, nil
		}
		err = decodeValue(manifestFormat, data, &marker)
		return marker, marker.Version + marker.DeferralCount + marker.CoveredDeferralCount + marker.SectionUpdateCount, err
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
// A restored document also has its former ETag, so a PUT that was in flight applies to it, and repeats a version number with
// other content. The marker accepts one hash for each number, and two rules make the marked versions a single sequence:
//
//   - A writer marks the version that its PUT replaces, before that PUT. A version above the marker's therefore descends
//     from the marked one.
//   - No writer acts on a version before it is marked: it neither releases its sources, nor deletes what it has replaced.
//
// A rollback is therefore either detected, or undoes only a change on which nothing relies.
type markedDocument[Value any] struct {
	document.Document[Value]
	marker document.Document[versionMarker]
	store  *Store
	// newMarker returns what stands for a missing marker.
	newMarker func(context.Context) (versionMarker, error)
}

func newMarkedDocument[Value any](store *Store, key string, codec document.Codec[Value]) markedDocument[Value] {
	environment := document.Environment{Sleep: store.environment.Sleep, Random: store.environment.Random}
	return markedDocument[Value]{
		Document:  document.Document[Value]{Bucket: store.bucket, Key: key, Codec: codec, Environment: environment},
		marker:    document.Document[versionMarker]{Bucket: store.bucket, Key: markerPrefix + key, Codec: markerCodec, Environment: environment},
		store:     store,
		newMarker: func(context.Context) (versionMarker, error) { return versionMarker{}, nil },
	}
}

func (d markedDocument[Value]) getKnownMarker() markerSnapshot {
	return d.store.versions.getKnown(d.Key).marker
}

func (d markedDocument[Value]) readMarker(ctx context.Context) (markerSnapshot, error) {
	marker, err := d.marker.Read(ctx, markerSnapshot{})
	if err == nil {
		d.store.versions.observeVersion(d.Key, marker.Value.Version, marker)
	}
	return marker, err
}

// updateMarker is Update for the marker, and starts from newMarker if that is missing.
func (d markedDocument[Value]) updateMarker(ctx context.Context, known markerSnapshot, modify document.Modifier[versionMarker]) (markerSnapshot, error) {
	return d.marker.Update(ctx, known, func(current markerSnapshot, mayHaveApplied bool) (_ *versionMarker, err error) {
		if !current.Exists() {
			if current.Value, err = d.newMarker(ctx); err != nil {
				return nil, err
			}
		}
		return modify(current, mayHaveApplied)
	})
}

// advanceMarker returns marker with written, which is a later version, as the marked one.
func advanceMarker[Value any](marker *versionMarker, written document.Snapshot[Value]) *versionMarker {
	next := marker.advance(written.Version, written.Hash)
	if published, isLedger := any(written.Value).(model.IDSet); isLedger {
		next.Published = published.Union(marker.Published)
		next.Missing = marker.Missing.Subtract(next.Published)
	} else if current, isRoot := any(written.Value).(root); isRoot {
		next.DeferralCount = marker.countDeferrals(&current)
	}
	return next
}

// raiseMarker returns nil once written is marked, by this process or another. It makes no request if the last read has
// shown that, and returns document.ErrDamaged if its version is marked with another hash.
func (d markedDocument[Value]) raiseMarker(ctx context.Context, written document.Snapshot[Value]) error {
	if written.Version == 0 {
		return nil
	}
	marker, err := d.updateMarker(ctx, d.getKnownMarker(), func(current markerSnapshot, _ bool) (*versionMarker, error) {
		if current.Value.Version >= written.Version {
			return nil, nil
		}
		return advanceMarker(&current.Value, written), nil
	})
	d.store.versions.observeVersion(d.Key, written.Version, marker)
	if err != nil {
		return err
	}
	return d.addRepairAdvice(d.checkMarkedHash(marker, written))
}

// checkMarkedHash returns nil if marker shows that snapshot, whose version does not exceed the marked one, was marked.
func (d markedDocument[Value]) checkMarkedHash(marker markerSnapshot, snapshot document.Snapshot[Value]) error {
	switch hash, isKnown := marker.Value.getHash(snapshot.Version); {
	case !isKnown:
		return status.Errorf(status.Unavailable, "cannot confirm version %d of object %s: %w", snapshot.Version, d.Key, errUnconfirmedVersion)
	case hash != snapshot.Hash:
		return document.NewDamageError(d.Key, "has version %d, but another version with that number existed", snapshot.Version)
	}
	return nil
}

// markBase is raiseMarker for the version that a PUT is about to replace. If base is too stale to be confirmed, its
// successor cannot exceed the marker, so the raiseMarker after the PUT decides.
func (d markedDocument[Value]) markBase(ctx context.Context, base document.Snapshot[Value]) error {
	if _, isRoot := any(base.Value).(root); isRoot && base.Version <= emptyRootVersion {
		return nil
	}
	if base.Version > d.getKnownMarker().Value.Version {
		// The writer of base has usually marked it.
		if _, err := d.readMarker(ctx); err != nil {
			return err
		}
	}
	if err := d.raiseMarker(ctx, base); !errors.Is(err, errUnconfirmedVersion) {
		return err
	}
	return nil
}

func (d markedDocument[Value]) addRepairAdvice(err error) error {
	if errors.Is(err, document.ErrDamaged) {
		return fmt.Errorf("%w; restore its latest version, or run 'ringlog admin rebuild %s'", err, d.Key)
	}
	if errors.Is(err, errCorruptDocument) {
		return fmt.Errorf("%w; run 'ringlog admin rebuild %s'", err, d.Key)
	}
	return err
}

// readVerified returns the current snapshot, or previous if that is current, and a marker that is not newer. It returns
// document.ErrDamaged if the document is older than minVersion, than its marker, or than this process has seen it.
func (d markedDocument[Value]) readVerified(ctx context.Context, previous document.Snapshot[Value], minVersion uint64,
) (current document.Snapshot[Value], marker markerSnapshot, err error) {
	minVersion = max(minVersion, d.store.versions.getKnown(d.Key).version)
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
	if err == nil && current.Exists() && current.Version == marker.Value.Version {
		err = d.checkMarkedHash(marker, current)
	}
	if err == nil {
		d.store.versions.observeVersion(d.Key, current.Version, marker)
	}
	return current, marker, d.addRepairAdvice(err)
}

// updateAndMark is Update for a document with a marker. After a nil error, the result is marked. The marker's hashes
// show which failed PUTs have not applied, so modify gets mayHaveApplied only for the others.
func (d markedDocument[Value]) updateAndMark(ctx context.Context, current document.Snapshot[Value], modify document.Modifier[Value],
) (document.Snapshot[Value], error) {
	var attempts []document.Snapshot[Value]
	updated, err := d.Update(ctx, current, func(base document.Snapshot[Value], mayHaveApplied bool) (*Value, error) {
		if err := d.markBase(ctx, base); err != nil {
			return nil, err
		}
		next, err := modify(base, mayHaveApplied && !d.areAllRefused(attempts, base.Version))
		if next != nil {
			attempts = append(attempts, document.Snapshot[Value]{Value: *next, Version: base.Version + 1})
		}
		return next, err
	})
	if err == nil {
		err = d.raiseMarker(ctx, updated)
	}
	return updated, err
}

// areAllRefused reports whether the known marker shows that baseVersion descends from none of attempts.
func (d markedDocument[Value]) areAllRefused(attempts []document.Snapshot[Value], baseVersion uint64) bool {
	marker := d.getKnownMarker().Value
	return !slices.ContainsFunc(attempts, func(attempt document.Snapshot[Value]) bool {
		data, err := d.Codec.Encode(attempt.Value, attempt.Version)
		hash, isKnown := marker.getHash(attempt.Version)
		return attempt.Version <= baseVersion && (err != nil || !isKnown || hash == document.HashData(data))
	})
}

// readAndMark verifies the document, and raises the marker to its version.
func (d markedDocument[Value]) readAndMark(ctx context.Context) error {
	current, _, err := d.readVerified(ctx, document.Snapshot[Value]{}, 0)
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
