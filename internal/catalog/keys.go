package catalog

import (
	"bytes"
	"cmp"
	"encoding/base32"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

const (
	level0Prefix   = "level0/"
	ledgerPrefix   = "ledgers/"
	manifestPrefix = "manifests/"
	tenantPrefix   = "tenants/"
	// markerPrefix precedes the key of a root or a ledger in the key of its version marker.
	markerPrefix = document.MarkerPrefix

	dataSuffix = ".data"
	pageSuffix = ".page"

	// encodedTenantPrefix cannot start a tenant ID that is stored verbatim, because it contains a period.
	encodedTenantPrefix = "b32."
)

var tenantEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// encodeTenant returns a key component that is safe in URLs and on case-insensitive file systems.
func encodeTenant(tenant string) string {
	if strings.Trim(tenant, "abcdefghijklmnopqrstuvwxyz0123456789-_") == "" {
		return tenant
	}
	return encodedTenantPrefix + tenantEncoding.EncodeToString([]byte(tenant))
}

// FormatTenantKey returns the key of the tenant's object under prefix.
func FormatTenantKey(prefix, tenant string) string { return prefix + encodeTenant(tenant) }

// ParseTenantKey inverts FormatTenantKey.
func ParseTenantKey(prefix, key string) (string, bool) {
	component, hasPrefix := strings.CutPrefix(key, prefix)
	tenant, isValid := decodeTenant(component)
	return tenant, hasPrefix && isValid
}

func decodeTenant(component string) (string, bool) {
	tenant := component
	if encoded, isEncoded := strings.CutPrefix(component, encodedTenantPrefix); isEncoded {
		decoded, err := tenantEncoding.DecodeString(encoded)
		if err != nil {
			return "", false
		}
		tenant = string(decoded)
	}
	return tenant, model.ValidateTenantID(tenant) == nil && encodeTenant(tenant) == component
}

// Level0Key returns the bucket key of a level-0 object.
func Level0Key(partition model.PartitionID, id model.ID) string {
	return formatLevel0Prefix(partition) + id.String()
}

// IsLevel0Key reports whether key is a result of Level0Key.
func IsLevel0Key(key string) bool { return strings.HasPrefix(key, level0Prefix) }

func formatLevel0Prefix(partition model.PartitionID) string {
	return fmt.Sprintf("%s%d/", level0Prefix, partition)
}

// ParseLevel0Key inverts Level0Key. It returns false for any other key.
func ParseLevel0Key(key string) (model.PartitionID, model.ID, bool) {
	partitionText, name, _ := strings.Cut(strings.TrimPrefix(key, level0Prefix), "/")
	partition, _ := strconv.ParseUint(partitionText, 10, 32)
	id := parseID(name)
	return model.PartitionID(partition), id, Level0Key(model.PartitionID(partition), id) == key
}

// parseID inverts model.ID.String. It ignores syntax errors: callers format the result and compare it with the input.
func parseID(text string) model.ID {
	var id model.ID
	writerText, sequenceText, _ := strings.Cut(text, "-")
	writer, _ := hex.DecodeString(writerText)
	copy(id.Writer[:], writer)
	id.Sequence, _ = strconv.ParseUint(sequenceText, 10, 64)
	return id
}

func formatLedgerKey(partition model.PartitionID) string {
	return fmt.Sprintf("%s%d", ledgerPrefix, partition)
}

// ManifestKey returns the bucket key of the root of a tenant's manifest.
func ManifestKey(tenant string) string { return manifestPrefix + encodeTenant(tenant) }

// ParseManifestKey inverts ManifestKey. It returns false for any other key.
func ParseManifestKey(key string) (string, bool) { return ParseTenantKey(manifestPrefix, key) }

// ParseLedgerKey returns the partition whose ledger is key. It returns false for any other key.
func ParseLedgerKey(key string) (model.PartitionID, bool) {
	partition, _ := strconv.ParseUint(strings.TrimPrefix(key, ledgerPrefix), 10, 32)
	return model.PartitionID(partition), formatLedgerKey(model.PartitionID(partition)) == key
}

func formatTenantPrefix(tenant string) string { return tenantPrefix + encodeTenant(tenant) + "/" }

// ParseKeyTenant returns the tenant that owns the data object or page key. It returns false for any other key.
func ParseKeyTenant(key string) (string, bool) {
	path, hasPrefix := strings.CutPrefix(key, tenantPrefix)
	component, _, _ := strings.Cut(path, "/")
	tenant, isValid := decodeTenant(component)
	return tenant, hasPrefix && isValid
}

// ObjectID names a data object or a manifest page of one tenant. No ID is used twice.
type ObjectID struct {
	_ struct{} `cbor:",toarray"`
	// Epoch is the epoch of the tenant's manifest, as the writer read it before the upload, or a later one.
	Epoch    uint64
	Writer   model.Incarnation
	Sequence uint64
}

// CompareObjectIDs is the order of the objects of a manifest that end at the same time.
func CompareObjectIDs(a, b ObjectID) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), bytes.Compare(a.Writer[:], b.Writer[:]),
		cmp.Compare(a.Sequence, b.Sequence))
}

func (id ObjectID) formatKey(tenant, suffix string) string {
	// A search formats the key of each object in its range, and fmt would take a sixth of its coordinator's time.
	return formatTenantPrefix(tenant) + strconv.FormatUint(id.Epoch, 10) + "-" + id.Writer.String() + "-" +
		strconv.FormatUint(id.Sequence, 10) + suffix
}

// parseObjectKey returns the ID in the key of one of the tenant's data objects or pages.
func parseObjectKey(tenant, key string) (ObjectID, bool) {
	suffix := dataSuffix
	if strings.HasSuffix(key, pageSuffix) {
		suffix = pageSuffix
	}
	name := strings.TrimSuffix(strings.TrimPrefix(key, formatTenantPrefix(tenant)), suffix)
	epochText, idText, _ := strings.Cut(name, "-")
	epoch, _ := strconv.ParseUint(epochText, 10, 64)
	parsed := parseID(idText)
	id := ObjectID{Epoch: epoch, Writer: parsed.Writer, Sequence: parsed.Sequence}
	return id, id.formatKey(tenant, suffix) == key
}

// IsDataKey reports whether key is that of a data object of tenant.
func IsDataKey(tenant, key string) bool {
	_, isValid := parseObjectKey(tenant, key)
	return isValid && strings.HasSuffix(key, dataSuffix)
}
