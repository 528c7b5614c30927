package replica

import (
	"slices"
	"strings"

	"ringlog/internal/model"
)

// ListedObject is one tenant's section of a level-0 object.
type ListedObject struct {
	ID      model.ID
	Section model.Section
}

// Listing is what one replica holds for a tenant and a time range.
type Listing struct {
	Vote    Vote
	Records []*Record
	Objects []ListedObject
	// Writer is that of the IDs of the objects that this process has flushed.
	Writer model.Incarnation
	// Covered holds the IDs of records whose entries in the time range are all in Objects.
	Covered model.IDSet
	// PublishedThrough is at least the latest timestamp of the tenant's entries that left this replica for a manifest.
	PublishedThrough int64
	// PublishMark increases whenever entries leave this replica for a manifest, and with each restart. A manifest
	// that was read after a reader saw this mark holds all those entries (T3).
	PublishMark uint64
	// Requirement may replace PublishMark for a reader that has the listings of two replicas.
	Requirement *ManifestRequirement `cbor:",omitempty"`
}

// List returns the records and level-0 sections of tenant that overlap timeRange.
func (r *Replica) List(tenant string, timeRange model.TimeRange) Listing {
	return r.PrepareListing(tenant, timeRange)()
}

// PrepareListing returns a function that computes the result of List as of now. That function may run concurrently with
// other calls on the replica, so a scan of a large backlog does not delay appends.
func (r *Replica) PrepareListing(tenant string, timeRange model.TimeRange) func() Listing {
	listing := Listing{
		Vote: r.GetVote(), Writer: r.config.Writer, Covered: r.coveredIDs, PublishedThrough: r.state.Watermark.getBound(tenant),
		PublishMark: r.config.Generation<<32 | uint64(r.publishCount), Requirement: r.releases.getRequirement(tenant, timeRange.Min),
	}
	records, notices := r.tenantRecords[tenant], slices.Clone(r.notices)
	candidates := r.timeIndexes[tenant].findCandidates(timeRange)
	return func() Listing {
		for _, storeNumbers := range candidates {
			for _, record := range storeNumbers.selectRecords(records) {
				if record.TimeRange.Overlaps(timeRange) {
					listing.Records = append(listing.Records, record)
				}
			}
		}
		for _, notice := range notices {
			if section := notice.findSection(tenant); section != nil && section.TimeRange.Overlaps(timeRange) {
				listing.Objects = append(listing.Objects, ListedObject{notice.Object.ID, *section})
			}
		}
		return listing
	}
}

// findSection returns the section of tenant, or nil.
func (n *Notice) findSection(tenant string) *model.Section {
	index, isFound := slices.BinarySearchFunc(n.Object.Sections, tenant, func(section model.Section, tenant string) int {
		return strings.Compare(section.Tenant, tenant)
	})
	if !isFound {
		return nil
	}
	return &n.Object.Sections[index]
}
