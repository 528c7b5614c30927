package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// A query of recent entries makes no bucket request. A commit that concerns such entries takes three steps for that:
//
//  1. Before the commit, the nodes that will scan the added objects read them into their disk caches.
//  2. The new pages, and after the commit the root, are copied to a few nodes that follow from the tenant.
//  3. The replicas of the sources get receipts, from which their listings derive a Requirement; see replica/releases.go.
//
// A root is copied only once it is marked, and each marked version covers the entries of all earlier ones. So the version of a copy
// proves that it suffices, however old the copy is. Any step may fail, which only costs a query a read of the bucket.
//
// A rollback of the bucket repeats versions, and its repair, a rebuild, sends no receipt. So a rebuild starts a new manifest epoch
// in the ring. The key of a root's copy has the epoch that the committer knew before its commit, and queries ask for that of their ring.

// Peers connects a Store to the other nodes. No method waits long for a node that is slow or down.
type Peers interface {
	// GetManifestEpoch returns the ManifestEpoch of this node's ring.
	GetManifestEpoch() uint64
	// PrefetchObjects has objects of one tenant cached on the nodes that scan them.
	PrefetchObjects(ctx context.Context, objects []Object)
	// StoreCopy returns whether CompareRoots has found a conflict on any node.
	StoreCopy(ctx context.Context, stored Copy) (hasConflict bool)
	// StartCopy is StoreCopy without a wait, which between the read and the write of a root would make conflicts more likely.
	StartCopy(ctx context.Context, stored Copy)
	// ReadCopy passes the Data of copies to accept, one at a time, until that returns nil.
	ReadCopy(ctx context.Context, tenant, key string, accept func(data []byte) error) error
	SendReceipts(ctx context.Context, receipts []model.CommitReceipt)
}

// Copy is a root or a page of a manifest, encoded as in the bucket.
type Copy struct {
	Tenant string `cbor:"1,keyasint"`
	Key    string `cbor:"2,keyasint"`
	Data   []byte `cbor:"3,keyasint"`
	// Sources is that of the Change that has produced a root.
	Sources []Source `cbor:"4,keyasint,omitempty"`
}

// formatRootCopyKey returns a key under the tenant's prefix, so that an erasure of the tenant's cached objects selects it.
func formatRootCopyKey(tenant string, manifestEpoch uint64) string {
	return formatTenantPrefix(tenant) + "root-" + strconv.FormatUint(manifestEpoch, 10)
}

func (s *Store) getManifestEpoch() uint64 {
	if s.peers == nil {
		return 0
	}
	return s.peers.GetManifestEpoch()
}

// CompareRoots reports whether c should replace held, the Data of a copy with the same key. Concurrent commits may send their roots
// in any order. But if the root with the higher version lacks c.Sources, the bucket may have been rolled back, and neither may be used.
func (c Copy) CompareRoots(held []byte) (isNewer, hasConflict bool) {
	if peekRootVersion(c.Data) > peekRootVersion(held) {
		return true, false
	}
	heldRoot, _, err := rootCodec.Decode(held)
	if err != nil {
		return true, false
	}
	return false, slices.ContainsFunc(c.Sources, func(source Source) bool {
		return len(source.IDs.Subtract(heldRoot.getSourceIDs(source.Partition))) > 0
	})
}

// getCommittedRoot returns the result of this Store's last commit of slices to tenant if that is cached, or else the
// zero value.
func (s *Store) getCommittedRoot(tenant string) rootSnapshot {
	cached, isCached := s.roots.GetIfPresent(formatRootCopyKey(tenant, s.getManifestEpoch()))
	if isCached && cached.snapshot.Exists() {
		return cached.snapshot
	}
	return rootSnapshot{}
}

// IsRecent reports whether the nodes keep the entries from timestamp on searchable without the bucket. No answer depends on it.
func (s *Store) IsRecent(timestamp int64) bool {
	return s.peers != nil && timestamp >= s.environment.Now().Add(-model.RecentWindow).UnixNano()
}

// HasRecentSection reports whether IsRecent holds for the last timestamp of any of sections.
func (s *Store) HasRecentSection(sections []model.Section) bool {
	return slices.ContainsFunc(sections, func(section model.Section) bool { return s.IsRecent(section.TimeRange.Max) })
}

// prefetchObjects is step 1. The node that scans an object with a PlacementKey has built it.
func (s *Store) prefetchObjects(ctx context.Context, added []Object) {
	added = slices.DeleteFunc(slices.Clone(added), func(object Object) bool {
		return object.PlacementKey != 0 || !s.IsRecent(object.Section.TimeRange.Max)
	})
	if len(added) > 0 {
		s.peers.PrefetchObjects(ctx, added)
	}
}

// announceCommit is step 2 for m, which includes change and was current after manifestEpoch and ownCopy began. It returns the
// receipts of step 3.
func (m *Manifest) announceCommit(ctx context.Context, change Change, manifestEpoch uint64, ownCopy *cachedRoot) []model.CommitReceipt {
	s := m.store
	isRecent := func(object Object) bool { return s.IsRecent(object.Section.TimeRange.Max) }
	if !s.IsRecent(m.snapshot.Value.Tree.summarize().TimeRange.Max) && !slices.ContainsFunc(change.Remove, isRecent) {
		return nil
	}
	data, err := rootCodec.Encode(m.snapshot.Value, m.Version())
	key := formatRootCopyKey(m.tenant, manifestEpoch)
	if err != nil || s.peers.StoreCopy(ctx, Copy{m.tenant, key, data, change.Sources}) {
		return nil
	}
	// The node that commits slices is the tenant's owner. Its searches and its next commit then fetch and decode nothing.
	if change.IsValidated {
		for _, pages := range change.uploaded {
			last := pages[len(pages)-1]
			s.cachePage(last.reference.ID.formatKey(m.tenant, pageSuffix),
				&page{Objects: slices.Clone(last.content.Objects), Children: last.content.Children})
		}
		ownCopy.snapshot = m.snapshot
		s.roots.Set(key, ownCopy)
	}
	receipts := make([]model.CommitReceipt, len(change.Sources))
	for index, source := range change.Sources {
		receipts[index] = model.CommitReceipt{Partition: source.Partition, IDs: source.IDs, Tenant: m.tenant, ManifestVersion: m.Version()}
	}
	return receipts
}

// SendReceipts is step 3. Commit calls it unless the change has IsValidated, because it waits for the slowest replica of all
// sources, and the next commit of slices need not.
func (t *Transaction) SendReceipts(ctx context.Context) {
	if len(t.receipts) > 0 {
		t.store.peers.SendReceipts(ctx, t.receipts)
	}
}

// AnnouncePacks tells the replicas that each section of packs, which is not empty, has all entries of its tenant that inputs have.
// Recent queries of those tenants then need no manifest after the release of inputs.
func (s *Store) AnnouncePacks(ctx context.Context, inputs, packs []model.Level0Object) {
	collectIDs := func(objects []model.Level0Object) (ids model.IDSet) {
		for _, object := range objects {
			ids.Add(object.ID)
		}
		return ids
	}
	if s.peers != nil {
		s.peers.SendReceipts(ctx, []model.CommitReceipt{{Partition: packs[0].Partition, IDs: collectIDs(inputs), PackIDs: collectIDs(packs)}})
	}
}

// Requirement says which manifests suffice for one tenant and time range: those whose version is at least MinVersion and, unless
// Marks is empty, at least that of a manifest that is fresh enough for Marks.
type Requirement struct {
	MinVersion uint64
	Marks      Marks
	// ManifestEpoch is that of the query's ring. It selects the copies of the root.
	ManifestEpoch uint64
}

// GetRecentManifest returns a manifest that satisfies requirement, or else one that is fresh enough for fallbackMarks. It reads
// the bucket only for requirement.Marks, or if no node has a copy.
func (c *Catalog) GetRecentManifest(ctx context.Context, tenant string, requirement Requirement, fallbackMarks Marks) (_ *Manifest, err error) {
	manifest := c.newManifest(tenant, rootSnapshot{})
	if len(requirement.Marks) > 0 {
		manifest, err = c.GetManifest(ctx, tenant, requirement.Marks)
	}
	if err == nil && manifest.Version() < requirement.MinVersion {
		if manifest, err = c.getRootCopy(ctx, tenant, requirement); err != nil {
			manifest, err = c.GetManifest(ctx, tenant, fallbackMarks)
		}
	}
	if err != nil {
		return nil, err
	}
	manifest = new(*manifest) // Concurrent callers share the result of a read.
	manifest.usesPageCopies = true
	return manifest, nil
}

// getRootCopy caches a copy by the rules for a root from the bucket, so that queries follow compactions and expiries.
func (c *Catalog) getRootCopy(ctx context.Context, tenant string, requirement Requirement) (*Manifest, error) {
	key := formatRootCopyKey(tenant, requirement.ManifestEpoch)
	required := c.freshness.observeMarks(tenant, requirement.Marks)
	if cached := c.getCachedRoot(key, required); cached != nil && !c.isExpired(cached) && cached.snapshot.Version >= requirement.MinVersion {
		return c.newManifest(tenant, cached.snapshot), nil
	}
	return c.shareRead(ctx, fmt.Sprint(key, "/", required, "/", requirement.MinVersion), func(ctx context.Context) (*Manifest, error) {
		fetched := c.newCachedRoot()
		err := c.peers.ReadCopy(ctx, tenant, key, func(data []byte) (err error) {
			fetched.snapshot.Value, fetched.snapshot.Version, err = rootCodec.Decode(data)
			fetched.snapshot.Hash = document.HashData(data)
			if err == nil && fetched.snapshot.Version < requirement.MinVersion {
				return fmt.Errorf("copy %s has version %d, expected at least %d", key, fetched.snapshot.Version, requirement.MinVersion)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		c.roots.Set(key, fetched)
		return c.newManifest(tenant, fetched.snapshot), nil
	})
}

// pageCopyTimeout is how long a query waits for the copy of a page before it tries the bucket. In a burst, the holders'
// disks can stall for seconds.
const pageCopyTimeout = 150 * time.Millisecond

// getListedPage is Store.getPage, which tries a copy first if m is for a recent query.
func (m *Manifest) getListedPage(ctx context.Context, id ObjectID) (*page, error) {
	s, key := m.store, id.formatKey(m.tenant, pageSuffix)
	if _, isCached := s.pages.GetIfPresent(key); isCached || !m.usesPageCopies {
		return s.getPage(ctx, m.tenant, id)
	}
	copyContext, cancel := context.WithTimeout(ctx, pageCopyTimeout)
	defer cancel()
	loaded, copyError := m.readPageCopy(copyContext, key)
	if copyError == nil {
		return loaded, nil
	}
	loaded, err := s.getPage(ctx, m.tenant, id)
	if err != nil && errors.Is(copyError, context.DeadlineExceeded) {
		// While the bucket is down, a slow copy is better than none.
		if loaded, copyError = m.readPageCopy(ctx, key); copyError == nil {
			return loaded, nil
		}
	}
	return loaded, err
}

func (m *Manifest) readPageCopy(ctx context.Context, key string) (loaded *page, _ error) {
	if err := m.store.peers.ReadCopy(ctx, m.tenant, key, func(data []byte) (err error) {
		loaded, err = decodePage(key, data)
		return err
	}); err != nil {
		return nil, err
	}
	m.store.cachePage(key, loaded)
	return loaded, nil
}
