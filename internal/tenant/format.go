package tenant

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"hash/crc32"

	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
)

// The objects are described in docs/formats/tenants.md.
const (
	formatVersion = 2
	rootKey       = "settings/root.json"
	pagePrefix    = "settings/page-"
	// versionMarkerKey lies outside settings/, so that it outlasts the deletion or the restoration of that prefix.
	versionMarkerKey = "cluster/settings-version.json"

	// hashedPageCount bounds what one change costs: with 30,000 tenants, each node reads a page of about 500.
	hashedPageCount = 64
	// The recorded retentions share one page, since a file changes many of them at once.
	retentionPageIndex = hashedPageCount
	pageCount          = hashedPageCount + 1
)

// header starts each object.
type header struct {
	Format int `json:"format"`
	// Version is that of the root. In a page, it is the version of the root for which the page was written.
	Version uint64 `json:"version"`
}

// root is the only object that nodes poll, and the only one whose PUT commits a change.
type root struct {
	header
	// AuthMode is empty until the first node starts.
	AuthMode   AuthMode                 `json:"auth_mode,omitzero"`
	Suspension suspension               `json:"retention_suspended,omitzero"`
	Pages      [pageCount]pageReference `json:"pages"`
	// PageVersions replaces Pages in format 1, whose pages have fixed keys and count their own versions.
	PageVersions [hashedPageCount]uint64 `json:"page_versions,omitzero"`
}

// pageReference is zero for a page that was never written.
type pageReference struct {
	Key string `json:"key,omitzero"`
	// Version is a lower bound of the version in the page's header.
	Version uint64 `json:"version,omitzero"`
}

// page is immutable. It holds the overrides and the tokens whose ID hashes to its index, or the recorded retentions.
type page struct {
	header
	Overrides  map[string]Overrides   `json:"overrides,omitempty"`
	Tokens     map[string]storedToken `json:"tokens,omitempty"`
	Retentions retentionTable         `json:"retentions,omitempty"`
}

func getPageIndex(id string) int { return int(crc32.ChecksumIEEE([]byte(id)) % hashedPageCount) }

func newPageKey(index int, version uint64) string {
	return fmt.Sprintf("%s%02d-%d-%s.json", pagePrefix, index, version, rand.Text())
}

// parsePageKey returns version 0 for a key of format 1.
func parsePageKey(key string) (index int, version uint64, isValid bool) {
	fieldCount, _ := fmt.Sscanf(key, pagePrefix+"%2d-%d-", &index, &version)
	return index, version, fieldCount > 0 && index >= 0 && index < pageCount
}

// decodeObject accepts the formats 1 and 2.
func decodeObject(data []byte, value any) error {
	var decoded header
	if err := json.Unmarshal(data, &decoded); err != nil {
		return err
	}
	if err := envelope.CheckVersion(decoded.Format, formatVersion); err != nil && decoded.Format != 1 {
		return err
	}
	return json.Unmarshal(data, value)
}

var rootCodec = document.Codec[root]{
	Encode: func(value root, _ uint64) ([]byte, error) { return json.Marshal(value) },
	Decode: func(data []byte) (value root, _ uint64, err error) {
		err = decodeObject(data, &value)
		for index, version := range value.PageVersions {
			if version > 0 {
				value.Pages[index] = pageReference{Key: fmt.Sprintf("%s%02d.json", pagePrefix, index), Version: version}
			}
		}
		clear(value.PageVersions[:])
		return value, value.Version, err
	},
}

// versionMarker shows that a root of RootVersion has existed.
type versionMarker struct {
	header
	RootVersion uint64 `json:"root_version"`
}

var versionMarkerCodec = document.Codec[uint64]{
	Encode: func(rootVersion, version uint64) ([]byte, error) {
		return json.Marshal(versionMarker{header{formatVersion, version}, rootVersion})
	},
	Decode: func(data []byte) (rootVersion, version uint64, err error) {
		var marker versionMarker
		err = envelope.UnmarshalJSON(data, formatVersion, &marker)
		return marker.RootVersion, marker.Version, err
	},
}
