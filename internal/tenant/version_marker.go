package tenant

import (
	"context"
	"errors"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
)

// versionMarker shows that a version of the root has existed; see document.VersionedWithPayload. Its payload is the header of its
// own object, which shows the format of the settings after the loss of the root.
type versionMarker = document.Marker[header]

type storedMarker struct {
	header
	RootVersion uint64 `json:"root_version"`
	// RootHash is 0 if the marker's writer knew only the version.
	RootHash uint64 `json:"root_hash,string,omitzero"`
}

var versionMarkerCodec = document.Codec[versionMarker]{
	Encode: func(marker versionMarker, version uint64) ([]byte, error) {
		return encodeObject(storedMarker{header{formatVersion, version}, marker.Version, marker.Hashes[0]})
	},
	Decode: func(data []byte) (versionMarker, uint64, error) {
		var stored storedMarker
		err := decodeObject(versionMarkerKey, data, &stored)
		if errors.Is(err, document.ErrDamaged) {
			// A corrupt marker counts as a missing one, and the next start or change replaces it.
			return versionMarker{}, 0, nil
		}
		return versionMarker{Version: stored.RootVersion, Hashes: []uint64{stored.RootHash}, Payload: stored.header}, stored.Version, err
	},
}

func newRootDocument(store bucket.Bucket) document.VersionedWithPayload[root, header] {
	versioned := document.AddMarker(document.Document[root]{Bucket: store, Key: rootKey, Codec: rootCodec}, versionMarkerCodec)
	versioned.Marker.Key = versionMarkerKey
	return versioned
}

func (r *Registry) readMarker(ctx context.Context) (versionMarker, error) {
	marker, err := r.root.ReadMarker(ctx)
	if err == nil {
		r.lastMarker.Store(&marker)
	}
	return marker.Value, err
}

// checkRoot returns document.ErrDamaged if marker, which may be newer than current, shows that the root was set back.
func (r *Registry) checkRoot(ctx context.Context, marker versionMarker, current document.Snapshot[root]) (err error) {
	if marker.Version > current.Version {
		if current, err = r.root.Read(ctx, document.Snapshot[root]{Version: marker.Version}); err != nil {
			return err
		}
	}
	return r.root.CheckHash(marker, current)
}

// advanceMarker records in the version marker that marked has existed, and returns the marker. It reads the marker first, since
// that may have been lost or set back.
func (r *Registry) advanceMarker(ctx context.Context, marked document.Snapshot[root]) (versionMarker, error) {
	marker, err := r.root.ReadMarker(ctx)
	if err == nil {
		marker, err = r.root.RaiseMarker(ctx, marker, marked)
	}
	return marker.Value, err
}

// markCommit is advanceMarker after a commit, whose Refresh has just read the marker. The conditional PUT detects any change since.
func (r *Registry) markCommit(ctx context.Context, committed document.Snapshot[root]) (versionMarker, error) {
	if known := r.lastMarker.Load(); known != nil && known.Value.Version < committed.Version {
		if marker, err := r.root.RaiseMarker(ctx, *known, committed); err == nil {
			return marker.Value, nil
		}
	}
	return r.advanceMarker(ctx, committed)
}
