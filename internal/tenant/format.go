package tenant

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"hash/crc32"

	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
)

// The objects are described in docs/formats/tenants.md.
const (
	formatVersion = 4
	// teamTokenFormat replaces formatVersion in a page with a token of teamTokenFeature. Earlier releases refuse it.
	teamTokenFormat = 5
	// queryErasureFormat does the same in an object with a member of QueryErasureFeature.
	queryErasureFormat = teamTokenFormat
	// cutoffFormat does the same in a root with a member of CutoffFeature.
	cutoffFormat = teamTokenFormat
	// ingestionLimitsFormat does the same in an object with a member of ingestionLimitsFeature.
	ingestionLimitsFormat = teamTokenFormat
	// firstChecksumFormat and all later formats, unknown ones included, end each object with the same checksum member.
	firstChecksumFormat = 3

	rootKey    = "settings/root.json"
	pagePrefix = "settings/page-"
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
	AuthMode   AuthMode   `json:"auth_mode,omitzero"`
	Suspension suspension `json:"retention_suspended,omitzero"`
	// HasUnconfirmedTokens is explained in token_confirmation.go.
	HasUnconfirmedTokens bool `json:"tokens_unconfirmed,omitzero"`
	// AuthModeVersion and RetentionsVersion are those of the last SetAuthMode and ApplyRetentions. See change_order.go.
	AuthModeVersion   uint64 `json:"auth_mode_version,omitzero"`
	RetentionsVersion uint64 `json:"retentions_version,omitzero"`
	// ErasedVersion is the result of GetErasedVersion.
	ErasedVersion uint64 `json:"erased_version,omitzero"`
	// ExpiryTime, in Unix nanoseconds, never decreases. It is explained in cutoff.go, and CutoffStage in cutoff_import.go.
	ExpiryTime  int64       `json:"expiry_time,string,omitzero"`
	CutoffStage cutoffStage `json:"cutoff_stage,omitzero"`
	// MinExpiryVersion is expiryState.MinVersion for all tenants.
	MinExpiryVersion uint64 `json:"min_expiry_version,omitzero"`
	// Only the previous release sets ExpiryHold and PendingFence. See cutoff_mixed_cluster.go.
	ExpiryHold   tenantList `json:"expiry_hold,omitzero"`
	PendingFence tenantList `json:"pending_fence,omitzero"`
	// UpgradeRingVersion is the version of the ring when suspendedByUpgrade began.
	UpgradeRingVersion uint64 `json:"upgrade_ring_version,omitzero"`
	// RedactionSecret is the result of GetRedactionSecret. It never changes once it is set.
	RedactionSecret string `json:"redaction_secret,omitzero"`
	// Backups is explained in query_erasure.go.
	Backups [maxBackupRecords]backupRecord `json:"backups,omitzero"`
	Pages   [pageCount]pageReference       `json:"pages"`
	// PageVersions replaces Pages in format 1, whose pages have fixed keys and count their own versions.
	PageVersions [hashedPageCount]uint64 `json:"page_versions,omitzero"`
}

// pageReference is zero for a page that was never written.
type pageReference struct {
	Key string `json:"key,omitzero"`
	// Version is a lower bound of the version in the page's header.
	Version uint64 `json:"version,omitzero"`
}

// page is immutable. It holds the overrides, lifecycles, expiries and tokens whose ID hashes to its index, or the recorded retentions.
type page struct {
	header
	Overrides  map[string]Overrides   `json:"overrides,omitempty"`
	Tokens     map[string]storedToken `json:"tokens,omitempty"`
	Lifecycles map[string]Lifecycle   `json:"lifecycles,omitempty"`
	Expired    map[string]expiryState `json:"expired,omitempty"`
	Retentions retentionTable         `json:"retentions,omitempty"`
	// ProposedRetentions holds the tenants that a file names, but Retentions does not yet.
	ProposedRetentions map[string]proposal `json:"proposed_retentions,omitempty"`
	Changes            changeHistory       `json:"changes,omitzero"`
	// encoded is the stored object of a large page, and otherwise empty. See page_encoding.go.
	encoded string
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

// formatChecksumMember returns the bytes that end an object after content.
func formatChecksumMember(content []byte) []byte {
	return fmt.Appendf(nil, `,"checksum":"%08x"}`, envelope.Checksum(content))
}

func encodeObject(value any) ([]byte, error) {
	data, err := json.Marshal(value)
	content := bytes.TrimSuffix(data, []byte("}"))
	return append(content, formatChecksumMember(content)...), err
}

func hasValidChecksum(data []byte) bool {
	content := data[:max(0, len(data)-len(formatChecksumMember(nil)))]
	return bytes.Equal(data[len(content):], formatChecksumMember(content))
}

// decodeObject returns document.ErrDamaged if the object at key is corrupt, and envelope.ErrUnsupportedVersion if it is
// intact and its format is later than teamTokenFormat.
func decodeObject(key string, data []byte, value any) error {
	var decoded struct {
		Format   int    `json:"format"`
		Checksum string `json:"checksum"`
	}
	if err := json.Unmarshal(data, &decoded); err != nil || decoded.Format < 1 {
		return document.NewDamageError(key, "is not a settings object")
	}
	// The number of the format may be corrupt too.
	if (decoded.Format >= firstChecksumFormat || decoded.Checksum != "") && !hasValidChecksum(data) {
		return document.NewDamageError(key, "does not match its checksum")
	}
	if decoded.Format > teamTokenFormat {
		return envelope.CheckVersion(decoded.Format, teamTokenFormat)
	}
	return json.Unmarshal(data, value)
}

var rootCodec = document.Codec[root]{
	Encode: func(value root, _ uint64) ([]byte, error) { return encodeObject(value) },
	Decode: func(data []byte) (value root, _ uint64, err error) {
		err = decodeObject(rootKey, data, &value)
		for index, version := range value.PageVersions {
			if version > 0 {
				value.Pages[index] = pageReference{Key: fmt.Sprintf("%s%02d.json", pagePrefix, index), Version: version}
			}
		}
		clear(value.PageVersions[:])
		return value, value.Version, err
	},
}
