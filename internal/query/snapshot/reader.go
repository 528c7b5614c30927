package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
)

const (
	maxCachedLedgers = 1024
	// maxConcurrentLedgerReads bounds the bucket requests of one replan.
	maxConcurrentLedgerReads = 32
)

// Catalog reads manifests and ledgers. *catalog.Catalog implements it.
type Catalog interface {
	IsRecent(timestamp int64) bool
	GetRecentManifest(ctx context.Context, tenant string, requirement catalog.Requirement, fallbackMarks catalog.Marks) (*catalog.Manifest, error)
	GetManifest(ctx context.Context, tenant string, marks catalog.Marks) (*catalog.Manifest, error)
	Invalidate(tenant string)
	ReadLedger(ctx context.Context, partition model.PartitionID) (model.IDSet, error)
	Environment() catalog.Environment
}

// Config configures a Reader. All fields but Memory are required.
type Config struct {
	Catalog Catalog
	Logger  *slog.Logger
	// Memory holds the sections that queries share.
	Memory *memory.Manager
	// CountReplan is called for each snapshot that replaces another one.
	CountReplan func()
}

// Request selects the entries that a snapshot covers.
type Request struct {
	Tenant    string
	Keys      block.KeyRange
	TimeRange model.TimeRange
	// Limit lets the first snapshot shorten TimeRange, for itself and for all later ones.
	Limit catalog.ListLimit
	// List returns the result of quorum.Client.List for Tenant and TimeRange.
	List func(context.Context) (quorum.Listing, error)
	// FirstListingStart is required if the first call of List returns a listing that has started earlier.
	FirstListingStart ListingStart
	// IsNeeded, if not nil, selects among the manifest's objects. The others take no memory.
	IsNeeded func(*catalog.Object) bool
	// Resolve, if not nil, omits further objects. It may see a roll-up several times. It disregards Limit.
	Resolve catalog.RollupResolver
	// ListObjects, if not nil, may replace the listing of each manifest that the first snapshot tries, and then also Budget. That
	// snapshot has the objects of the last call. A replan lists all objects, since its caller adds nothing for omitted ones.
	ListObjects func(ctx context.Context, manifest *catalog.Manifest, addObject func(*catalog.Object) bool) (isListed bool, err error)
	// Budget may be nil. It disregards Limit.
	Budget *ObjectBudget
	// HasOnlyRecords means that List returns only records, and that the caller finds the objects of its last listing
	// elsewhere. A replan then keeps all records: one that is new to it may have been an object in the previous
	// listing.
	HasOnlyRecords bool
	// hasMissedObject is set once an object of a manifest was missing. A copy of that manifest may list it too.
	hasMissedObject bool
	// omitsTenantObjects is set for a View, whose trackers list the manifest themselves.
	omitsTenantObjects bool
}

// Reader takes the snapshots of one node's queries. It is safe for concurrent use.
type Reader struct {
	config Config
	// ledgers holds the ledgers that were read after a level-0 object was found deleted.
	ledgers         *otter.Cache[model.PartitionID, cachedLedger]
	packLedgerCount atomic.Uint64
	leaves          *memory.Cache[leafKey, leafSections]
}

type cachedLedger struct {
	published model.IDSet
	// packLedgerCount is that of the Reader after the last change of published that left required packs. Only a listing that
	// starts later is sure to have those, or to show that they are published.
	packLedgerCount uint64
}

// NewReader returns a Reader. It starts no goroutine.
func NewReader(config Config) *Reader {
	return &Reader{config: config, ledgers: otter.Must(&otter.Options[model.PartitionID, cachedLedger]{
		MaximumSize: maxCachedLedgers, Executor: func(task func()) { task() },
	}), leaves: memory.NewCache[leafKey, leafSections](config.Memory)}
}

// ListingStart tells which ledgers a Reader had read before a listing started. It is not 0.
type ListingStart uint64

// MarkListingStart returns the value for a listing that starts after the call.
func (r *Reader) MarkListingStart() ListingStart { return ListingStart(r.packLedgerCount.Load() + 1) }

// readLedgers caches the ledgers of the level-0 sections of used.
func (r *Reader) readLedgers(ctx context.Context, used *Snapshot) error {
	partitions := slices.Compact(slices.Sorted(maps.Values(used.level0Partitions)))
	return r.config.Catalog.Environment().RunUntilError(ctx, len(partitions), maxConcurrentLedgerReads, func(ctx context.Context, index int) error {
		published, err := r.config.Catalog.ReadLedger(ctx, partitions[index])
		if err == nil {
			// The update is atomic, so that a concurrent query's older ledger cannot replace this one.
			r.ledgers.Compute(partitions[index], func(known cachedLedger, _ bool) (cachedLedger, otter.ComputeOp) {
				if len(published.Subtract(known.published)) > 0 && len(model.ListRequiredPacks(published)) > 0 {
					known.packLedgerCount = r.packLedgerCount.Add(1)
				}
				known.published = known.published.Union(published)
				return known, otter.WriteOp
			})
		}
		return err
	})
}

// takeSnapshot lists the replicas first and the manifest second, which is the direction in which data moves.
func (r *Reader) takeSnapshot(ctx context.Context, request Request) (*Snapshot, error) {
	listingStart := cmp.Or(request.FirstListingStart, r.MarkListingStart())
	request.FirstListingStart = 0
	listing, err := request.List(ctx)
	if err != nil {
		return nil, err
	}
	sources := &Snapshot{
		TimeRange: request.TimeRange, Ring: listing.Ring, Records: make([]*quorum.ListedRecord, len(listing.Records)),
		level0Partitions: map[string]model.PartitionID{},
	}
	for index := range listing.Records {
		sources.Records[index] = &listing.Records[index]
	}

	// A published level-0 object is replaced by a manifest that is read after its ledger, which a mark ensures (T3).
	marks := catalog.Marks{}
	mayLackPack := false
	level0Objects := slices.DeleteFunc(slices.Clone(listing.Objects), func(object quorum.ListedObject) bool {
		ledger, _ := r.ledgers.GetIfPresent(object.Partition)
		if !ledger.published.Contains(object.ID) {
			return false
		}
		marks[fmt.Sprintf("ledger/%d", object.Partition)] = uint64(ledger.published.Len())
		mayLackPack = mayLackPack || ledger.packLedgerCount >= uint64(listingStart)
		return true
	})
	if mayLackPack {
		return r.takeSnapshot(ctx, request)
	}
	if len(marks) > 0 || request.TimeRange.Min <= listing.PublishedThrough && !request.HasOnlyRecords {
		requirement := listing.Requirement
		if len(marks) > 0 || request.hasMissedObject || !r.config.Catalog.IsRecent(request.TimeRange.Min) {
			requirement = nil
		}
		maps.Copy(marks, listing.Marks)
		if sources.manifest, err = r.addTenantObjects(ctx, request, sources, marks, requirement); err != nil {
			return nil, err
		}
		sources.dropPublishedRecords()
	}
	for _, object := range level0Objects {
		if !sources.isPublished(object.Partition, object.ID) {
			key := catalog.Level0Key(object.Partition, object.ID)
			sources.Sections = append(sources.Sections, &Section{
				Key: key, Summary: object.Section, Partition: object.Partition, ID: object.ID, Flusher: object.Flusher,
			})
			sources.level0Partitions[key] = object.Partition
		}
	}
	return sources, nil
}

// addTenantObjects adds to sources, which has no sections, the objects of a manifest that is fresh enough for marks, or that
// satisfies requirement unless that is nil. It returns that manifest.
func (r *Reader) addTenantObjects(ctx context.Context, request Request, sources *Snapshot, marks catalog.Marks, requirement *catalog.Requirement,
) (manifest *catalog.Manifest, err error) {
	const maxAttempts = 3
	for attempt := 1; ; attempt++ {
		if requirement != nil && attempt == 1 {
			manifest, err = r.config.Catalog.GetRecentManifest(ctx, request.Tenant, *requirement, marks)
		} else {
			manifest, err = r.config.Catalog.GetManifest(ctx, request.Tenant, marks)
		}
		// A failed attempt may have added objects of another manifest.
		sources.Sections = nil
		if err != nil {
			err = request.newManifestError(err)
		} else if !request.omitsTenantObjects {
			err = request.listManifest(ctx, r, manifest, sources)
		}
		if !errors.Is(err, bucket.ErrNotFound) || attempt == maxAttempts {
			return manifest, err
		}
		r.config.Catalog.Invalidate(request.Tenant)
	}
}
