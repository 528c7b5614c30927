package catalog

import (
	"context"
	"errors"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// Each root and ledger has a version marker; see document.VersionedWithPayload. Without it, a root that was restored from a
// backup would look intact. Queries would omit the objects committed since, and garbage collection would delete them, because
// nothing tells them from the uploads of a crashed writer. No writer releases the sources of a version, or deletes what it has
// replaced, before that version is marked.

type versionMarker = document.Marker[markerPayload]

// markerPayload is what must outlast the damage of a root or a ledger.
type markerPayload struct {
	// Published is a copy of a ledger, from which RebuildLedger restores it.
	Published model.IDSet
	// DeferralCount counts the rebuilds, restores and corruptions after which Deferred may lack a stored section. The manifest
	// covers the sections of the first CoveredDeferralCount.
	DeferralCount, CoveredDeferralCount uint64
	// Deferred names the deferred sections that the manifest may lack. Covered names recent ones that it has, or that were abandoned.
	Deferred, Covered []Source
	// SectionUpdateCount counts the changes of Deferred and Covered, and the additions to Missing.
	SectionUpdateCount uint64
	// Missing names the level-0 objects that a publisher has not found, and that Published lacks.
	Missing model.IDSet
}

// countDeferrals returns the DeferralCount of marker, with the deferral that only r records, if there is one.
func (r *root) countDeferrals(marker versionMarker) uint64 {
	if r.DeferralVersion > marker.Version {
		return marker.Payload.DeferralCount + 1
	}
	return marker.Payload.DeferralCount
}

func updateRootPayload(previous versionMarker, marked root) markerPayload {
	next := previous.Payload
	next.DeferralCount = marked.countDeferrals(previous)
	return next
}

func updateLedgerPayload(previous versionMarker, published model.IDSet) markerPayload {
	next := previous.Payload
	next.Published = published.Union(next.Published)
	next.Missing = next.Missing.Subtract(next.Published)
	return next
}

type markerVersion1 struct {
	_             struct{} `cbor:",toarray"`
	Version, Hash uint64
}

// markerVersion2 has the fields of the payload in its own array.
type markerVersion2 struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	Hashes  []uint64
	markerPayload
}

// markerCodec stores only the value. Each write raises one of its counters, so their sum serves as the marker's own version.
var markerCodec = document.Codec[versionMarker]{
	Encode: func(marker versionMarker, _ uint64) ([]byte, error) {
		return document.EncodeCBOR(manifestFormat, markerVersion2{Version: marker.Version, Hashes: marker.Hashes, markerPayload: marker.Payload})
	},
	Decode: func(data []byte) (versionMarker, uint64, error) {
		var old markerVersion1
		if err := document.DecodeCBOR(documentFormat, data, &old); !errors.Is(err, envelope.ErrUnsupportedVersion) {
			return versionMarker{Version: old.Version, Hashes: []uint64{old.Hash}}, old.Version, err
		}
		var stored markerVersion2
		err := document.DecodeCBOR(manifestFormat, data, &stored)
		return versionMarker{Version: stored.Version, Hashes: stored.Hashes, Payload: stored.markerPayload},
			stored.Version + stored.DeferralCount + stored.CoveredDeferralCount + stored.SectionUpdateCount, err
	},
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
	return s.environment.RunTasks(len(keys), maxParallelPageReads, func(index int) (err error) {
		if tenant, isRoot := ParseManifestKey(keys[index]); isRoot {
			_, err = s.getRootDocument(tenant).ReadAndMark(ctx, rootSnapshot{})
		} else if partition, isLedger := ParseLedgerKey(keys[index]); isLedger {
			_, err = s.getLedgerDocument(partition).ReadAndMark(ctx, ledgerSnapshot{})
		}
		return err
	})
}
