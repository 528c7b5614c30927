// Package layout is the table of a bucket's key prefixes. Backup, restore, move and verification iterate over it, so a
// feature that stores objects under a new prefix adds one row here. TestClusterWritesOnlyKnownPrefixes fails without it.
package layout

import (
	"context"
	"slices"
	"strings"

	"ringlog/internal/audit"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/ruler"
	"ringlog/internal/usage"
	"ringlog/internal/write/firstarrival"
)

// Area describes the objects under one key prefix.
//
// A backup consists of snapshots. A snapshot is one version of a root, which changes by conditional PUT, with the
// immutable objects to which that version refers. Roots are independent, so their snapshots need no common instant.
type Area struct {
	Prefix string
	// IsBackedUp is false for the state of one cluster's nodes, and for whatever a restore derives from other objects.
	IsBackedUp bool
	// ListRoots returns the key of each root that exists, or provably has existed. It is nil if the area has no roots.
	ListRoots func(ctx context.Context, store bucket.Bucket) ([]string, error)
	// LoadSnapshot reads and validates a root and its pages with Get, and returns the data objects that they list. A backup
	// stores the bytes that it has read from areas with IsBackedUp. It must not write.
	LoadSnapshot func(ctx context.Context, store bucket.Bucket, rootKey string) ([]catalog.Object, error)
	// HasOwnVerification is set if package verify has a check of the roots, or they need none. Otherwise it calls LoadSnapshot for each.
	HasOwnVerification bool
	// FinishRestore, if not nil, runs on a restored bucket before any node does. It must be safe to repeat.
	FinishRestore func(ctx context.Context, store bucket.Bucket) error
	// FinishSalvage is FinishRestore for a copy without an inventory, whose version markers may be newer than their roots.
	FinishSalvage func(ctx context.Context, store bucket.Bucket) error
	// DeleteTenant returns nil once the area has no content of a deleted tenant. It follows the purge of the tenant's entries, and
	// is repeated until it succeeds. It is nil if the area has nothing of a tenant but its ID, counters and shared objects.
	DeleteTenant func(ctx context.Context, store bucket.Bucket, tenantID string) error
}

// Areas is in the order in which a backup reads the roots. The settings are last, so that they have the retention of
// each tenant in the backup, and the latest revocations.
var Areas = []Area{
	{Prefix: "cluster/"},
	{Prefix: "verify/"},
	{Prefix: "ring/"},
	{Prefix: "versions/"},
	// A backup publishes the level-0 objects first.
	{Prefix: "level0/"},
	{Prefix: "ledgers/"},
	{Prefix: catalog.PartitionMarkerPrefix},
	// A day takes in counters, which are then deleted, and totals of the manifests, which must not be older.
	{Prefix: usage.CounterPrefix, IsBackedUp: true, ListRoots: usage.ListCounterKeys, LoadSnapshot: newDocumentLoader(usage.VerifyCounters)},
	{
		Prefix: usage.DayPrefix, IsBackedUp: true,
		ListRoots: usage.ListDayKeys, LoadSnapshot: newDocumentLoader(usage.VerifyDay),
		FinishRestore: usage.FinishRestore, FinishSalvage: usage.FinishRestore,
	},
	{Prefix: "tenants/", IsBackedUp: true, DeleteTenant: checkNoDataObjects},
	{
		Prefix: "manifests/", IsBackedUp: true, HasOwnVerification: true,
		ListRoots: listManifests, LoadSnapshot: loadManifest, FinishRestore: createManifestMarkers,
	},
	{
		Prefix: ruler.DocumentPrefix, IsBackedUp: true,
		ListRoots: ruler.ListDocuments, LoadSnapshot: newDocumentLoader(ruler.VerifyDocument),
		FinishRestore: ruler.FinishRestore, FinishSalvage: ruler.FinishRestore,
	},
	{Prefix: audit.KeyPrefix, IsBackedUp: true, ListRoots: audit.ListKeys, LoadSnapshot: newDocumentLoader(audit.VerifyObject)},
	// An arrival is stored before the entries that have it, so it is read after the manifests. Package backup builds these roots itself.
	{
		Prefix: firstarrival.KeyPrefix, IsBackedUp: true, HasOwnVerification: true, DeleteTenant: firstarrival.DeleteTenant,
		ListRoots: firstarrival.ListPackKeys,
	},
	// The alerts of the rules.
	{Prefix: "rules/"},
	{Prefix: "settings/", IsBackedUp: true, HasOwnVerification: true, ListRoots: listSettings, LoadSnapshot: loadSettings},
}

// newDocumentLoader returns the LoadSnapshot of roots that list no data objects.
func newDocumentLoader(verify func(context.Context, bucket.Bucket, string) error,
) func(context.Context, bucket.Bucket, string) ([]catalog.Object, error) {
	return func(ctx context.Context, store bucket.Bucket, rootKey string) ([]catalog.Object, error) {
		return nil, verify(ctx, store, rootKey)
	}
}

// FindArea returns the area of key. A key without one is not Ringlog's, or belongs to a bucket URL with a longer prefix.
func FindArea(key string) (area Area, isFound bool) {
	index := slices.IndexFunc(Areas, func(area Area) bool { return strings.HasPrefix(key, area.Prefix) })
	if index < 0 {
		return Area{}, false
	}
	return Areas[index], true
}
