package tenant

import (
	"context"
	"errors"

	"ringlog/internal/bucket/document"
)

// versionMarker shows that a root of RootVersion has existed.
//
// A restored root has its former ETag, so a PUT that was in flight applies to it, and repeats a version with other content.
// RootHash tells the two apart. It is 0 if the marker's writer knew only the version.
type versionMarker struct {
	header
	RootVersion uint64 `json:"root_version"`
	RootHash    uint64 `json:"root_hash,string,omitzero"`
}

var versionMarkerCodec = document.Codec[versionMarker]{
	Encode: func(marker versionMarker, version uint64) ([]byte, error) {
		marker.header = header{formatVersion, version}
		return encodeObject(marker)
	},
	Decode: func(data []byte) (marker versionMarker, version uint64, err error) {
		// A corrupt marker counts as a missing one, and the next start or change replaces it.
		if err = decodeObject(versionMarkerKey, data, &marker); errors.Is(err, document.ErrDamaged) {
			return versionMarker{}, 0, nil
		}
		return marker, marker.Version, err
	},
}

func newVersionMarker(marked document.Snapshot[root]) versionMarker {
	return versionMarker{RootVersion: marked.Version, RootHash: marked.Hash}
}

// checkContent returns document.ErrDamaged if current has the version of m, but other content.
func (m versionMarker) checkContent(current document.Snapshot[root]) error {
	if m.RootVersion == current.Version && m.RootHash != 0 && m.RootHash != current.Hash {
		return document.NewDamageError(rootKey, "is at version %d, but another version with that number existed", current.Version)
	}
	return nil
}

func (r *Registry) readMarker(ctx context.Context) (versionMarker, error) {
	marker, err := r.marker.Read(ctx, document.Snapshot[versionMarker]{})
	return marker.Value, err
}

// checkRoot returns document.ErrDamaged if marker, which may be newer than current, shows that the root was set back.
func (r *Registry) checkRoot(ctx context.Context, marker versionMarker, current document.Snapshot[root]) (err error) {
	if marker.RootVersion > current.Version {
		if current, err = r.root.Read(ctx, document.Snapshot[root]{Version: marker.RootVersion}); err != nil {
			return err
		}
	}
	return marker.checkContent(current)
}

// advanceMarker records in the version marker that marked has existed, and returns the marker.
func (r *Registry) advanceMarker(ctx context.Context, marked document.Snapshot[root]) (versionMarker, error) {
	marker, err := r.marker.ReadAndUpdate(ctx, document.Snapshot[versionMarker]{}, func(current document.Snapshot[versionMarker], _ bool) (*versionMarker, error) {
		if current.Value.RootVersion >= marked.Version {
			return nil, nil
		}
		return new(newVersionMarker(marked)), nil
	})
	return marker.Value, err
}
