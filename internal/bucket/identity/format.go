package identity

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/status"
)

const (
	idKey        = "cluster/id.json"
	authorityKey = "cluster/ca.json"

	// The objects of unboundFormat have version 0, and no location.
	unboundFormat = 1
	// The objects of boundFormat have no stage.
	boundFormat   = 2
	currentFormat = 3
	maxIDBytes    = 128
)

type (
	idSnapshot        = document.Snapshot[storedID]
	authoritySnapshot = document.Snapshot[Authority]
)

// header starts both objects.
type header struct {
	Format  int    `json:"format"`
	Version uint64 `json:"version"`
}

type storedID struct {
	ID                   string            `json:"id"`
	AuthorityFingerprint string            `json:"authority"`
	Locations            []bucket.Location `json:"locations"`
	// RestoredAuthorityVersion is 0 unless a restore is unfinished. It is the version that its authority gets.
	RestoredAuthorityVersion uint64 `json:"restored_authority_version,omitempty"`
	Stage                    stage  `json:"stage,omitempty"`
	// RestoreSource is Status.RestoreSource.
	RestoreSource string `json:"restore_source,omitempty"`
}

func (s storedID) isBound() bool { return len(s.Locations) > 0 }

func validateID(id string) error {
	if id == "" || len(id) > maxIDBytes {
		return fmt.Errorf("the cluster ID has %d bytes: expected 1 to %d", len(id), maxIDBytes)
	}
	return nil
}

func newIDDocument(store bucket.Bucket) document.Document[storedID] {
	return document.Document[storedID]{Bucket: store, Key: idKey, Codec: document.Codec[storedID]{
		Encode: func(value storedID, version uint64) ([]byte, error) {
			return json.Marshal(struct {
				header
				storedID
			}{header{currentFormat, version}, value})
		},
		Decode: func(data []byte) (value storedID, version uint64, err error) {
			version, err = decodeObject(data, &value, func() error { return validateID(value.ID) })
			return value, version, err
		},
	}}
}

func newAuthorityDocument(store bucket.Bucket) document.Document[Authority] {
	return document.Document[Authority]{Bucket: store, Key: authorityKey, Codec: document.Codec[Authority]{
		Encode: func(value Authority, version uint64) ([]byte, error) {
			return json.Marshal(struct {
				header
				Authority
			}{header{boundFormat, version}, value})
		},
		Decode: func(data []byte) (value Authority, version uint64, err error) {
			version, err = decodeObject(data, &value, func() error {
				if len(value.KeySeed) != ed25519.SeedSize {
					return fmt.Errorf("key_seed has %d bytes: expected %d", len(value.KeySeed), ed25519.SeedSize)
				}
				return nil
			})
			return value, version, err
		},
	}}
}

// decodeObject returns document.ErrDamaged if data is corrupt, or if validate refuses the decoded value. An object of a
// later format is not damaged.
func decodeObject(data []byte, value any, validate func() error) (version uint64, err error) {
	var stored header
	if err = json.Unmarshal(data, &stored); err == nil && stored.Format == unboundFormat {
		err = json.Unmarshal(data, value)
	} else if err == nil {
		version, err = stored.Version, envelope.UnmarshalJSONRange(data, boundFormat, currentFormat, value)
	}
	if err == nil {
		err = validate()
	}
	if err != nil && stored.Format <= currentFormat {
		err = status.Errorf(status.Unavailable, "%w: the object is corrupt (%w); restore it, or stop all nodes, delete it and run "+
			"`ringlog admin rebind`; in a copy, delete it and run `ringlog admin restore --salvage --force` instead", document.ErrDamaged, err)
	}
	return version, err
}
