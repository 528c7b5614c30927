package identity

import (
	"encoding/json"
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/status"
)

const (
	idKey = "cluster/id.json"

	// The objects of unboundFormat have version 0, and no location.
	unboundFormat = 1
	// The objects of boundFormat have no stage.
	boundFormat = 2
	// An object without a first ID has stagedFormat, which the previous release reads.
	stagedFormat  = 3
	currentFormat = 4
	maxIDBytes    = 128
)

type idSnapshot = document.Snapshot[storedID]

// header starts the object.
type header struct {
	Format  int    `json:"format"`
	Version uint64 `json:"version"`
}

type storedID struct {
	ID string `json:"id"`
	// Binding is Identity.Binding. In format 2, it was the fingerprint of a certificate authority.
	Binding   string            `json:"authority"`
	Locations []bucket.Location `json:"locations"`
	// RestoredAuthorityVersion is above 0 if a restore in format 2 is unfinished.
	RestoredAuthorityVersion uint64 `json:"restored_authority_version,omitempty"`
	Stage                    stage  `json:"stage,omitempty"`
	// RestoreSource is Status.RestoreSource.
	RestoreSource string `json:"restore_source,omitempty"`
	// FirstID is the result of RecordFirstID, or empty.
	FirstID string `json:"first_id,omitempty"`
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
			format := stagedFormat
			if value.FirstID != "" {
				format = currentFormat
			}
			return json.Marshal(struct {
				header
				storedID
			}{header{format, version}, value})
		},
		Decode: decodeID,
	}}
}

// decodeID returns document.ErrDamaged if data is corrupt. An object of a later format is not damaged.
func decodeID(data []byte) (value storedID, version uint64, err error) {
	var stored header
	if err = json.Unmarshal(data, &stored); err == nil && stored.Format == unboundFormat {
		err = json.Unmarshal(data, &value)
	} else if err == nil {
		version, err = stored.Version, envelope.UnmarshalJSONRange(data, boundFormat, currentFormat, &value)
	}
	if err == nil {
		err = validateID(value.ID)
	}
	if err != nil && stored.Format <= currentFormat {
		err = status.Errorf(status.Unavailable, "%w: the object is corrupt (%w); restore it, or stop all nodes, delete it and run "+
			"`ringlog admin rebind`; in a copy, delete it and run `ringlog admin restore --salvage --force` instead", document.ErrDamaged, err)
	}
	return value, version, err
}
