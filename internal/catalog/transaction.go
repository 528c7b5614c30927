package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// Errors of Commit. After either, the caller begins a new transaction and decides again what to write.
var (
	// ErrSuperseded means that another writer did the work first: an object to remove is no longer in the manifest
	// or has become checked, or the manifest already covers all its sources.
	ErrSuperseded = document.ErrSuperseded
	// ErrUploadAgain means that the added objects can no longer be committed safely under their keys.
	ErrUploadAgain = errors.New("objects must be uploaded again under new keys")
)

// Transaction is one atomic change of a tenant's manifest. The caller allocates IDs, uploads objects under them, and
// calls Commit at most once. It may pause for any time in between (I7).
type Transaction struct {
	// Manifest is the manifest as Begin read it.
	*Manifest
	isFinished bool
	// isFirst is set if Begin has created the root. Its successor cannot exceed a marker, so marking it detects a rollback.
	isFirst bool
	// epochLead is how far the epoch of new object IDs exceeds that of Manifest.
	epochLead uint64
	// unchecked holds the objects that the last attempt of Commit added without their IsChecked.
	unchecked []Object
	committed *Manifest
	receipts  []model.CommitReceipt
}

// Begin starts a transaction. It creates the manifest if there is none, so that garbage collection finds the tenant
// even if the transaction uploads objects and never commits.
func (s *Store) Begin(ctx context.Context, tenant string) (*Transaction, error) {
	manifest, err := s.readManifestUnlessNew(ctx, tenant)
	if err != nil {
		return nil, err
	}
	current, err := s.getRootDocument(tenant).Update(ctx, manifest.snapshot, func(current rootSnapshot, _ bool) (*root, error) {
		if current.Exists() {
			return nil, nil
		}
		return &root{}, nil
	})
	// The caller may release the sources that the root lists.
	if err == nil && current.Version > emptyRootVersion {
		err = s.getRootDocument(tenant).MarkSnapshot(ctx, current)
	}
	if err != nil {
		return nil, err
	}
	isFirst := manifest.Version() == 0 && current.Version == emptyRootVersion
	manifest.snapshot = current
	return &Transaction{Manifest: manifest, isFirst: isFirst}, nil
}

// update changes the manifest's root, starting from m.
func (m *Manifest) update(ctx context.Context, modify func(current *Manifest, mayHaveApplied bool) (*root, error),
) (*Manifest, error) {
	updated, err := m.store.getRootDocument(m.tenant).UpdateAndMark(ctx, m.snapshot, func(current rootSnapshot, mayHaveApplied bool) (*root, error) {
		next, err := modify(m.store.newManifest(m.tenant, current), mayHaveApplied)
		if next != nil {
			next.boundUnknownExpiry(getUnknownEnd(m.store.environment.Now()))
		}
		return next, err
	})
	if err != nil {
		return nil, err
	}
	return m.store.newManifest(m.tenant, updated), nil
}

// maxEpochLead bounds Transaction.epochLead. Whoever must refuse every transaction in progress skips as many epochs.
const maxEpochLead = 1024

// ExtendEpoch lets t outlast twice as many background collections as have run since the start of refused, whose work it repeats.
// Each of those raises the epoch by one, and cannot tell a slow writer from one that has crashed. It must precede NewObject.
func (t *Transaction) ExtendEpoch(refused *Transaction) {
	if epoch := t.snapshot.Value.Epoch; epoch > refused.snapshot.Value.Epoch {
		t.epochLead = min(2*(epoch-refused.snapshot.Value.Epoch), maxEpochLead)
	}
}

func (t *Transaction) getEpoch() uint64 { return t.snapshot.Value.Epoch + t.epochLead }

// NewObject returns an object with a new ID and with Section.Tenant set, which determine its key. Only this
// transaction may add it.
func (t *Transaction) NewObject() Object {
	return Object{ID: t.store.allocateID(t.getEpoch()), Section: model.Section{Tenant: t.tenant}}
}

// Allocator is Transaction.NewObject for a writer in another process. It can be sent in an RPC, but only once.
type Allocator struct {
	Tenant string   `cbor:"1,keyasint"`
	NextID ObjectID `cbor:"2,keyasint"`
}

// NewAllocator returns an allocator whose sequences follow those of every lower partIndex. Its ObjectID.Writer is new,
// so a paused writer cannot overwrite the objects of a later attempt at the same part.
func (t *Transaction) NewAllocator(partIndex int) Allocator {
	id := ObjectID{Epoch: t.getEpoch(), Sequence: uint64(partIndex) << 32}
	binary.BigEndian.PutUint64(id.Writer[:8], t.store.environment.Random())
	binary.BigEndian.PutUint64(id.Writer[8:], t.store.environment.Random())
	return Allocator{Tenant: t.tenant, NextID: id}
}

// NewObject is Transaction.NewObject of the transaction that returned a.
func (a *Allocator) NewObject() Object {
	object := Object{ID: a.NextID, Section: model.Section{Tenant: a.Tenant}}
	a.NextID.Sequence++
	return object
}

// Change is the content of a transaction.
type Change struct {
	// Add holds uploaded objects that came from the transaction's NewObject, or from its allocators. The checked
	// ones share no entry with each other, or with a checked object of the transaction's manifest that is not in Remove.
	Add []Object
	// Remove holds objects of the manifest whose unexpired entries are all in Add.
	Remove []Object
	// DuplicateCount is the number of entries of Remove that Add omits because another copy remains.
	DuplicateCount int64
	// MeasureCredit is called in each attempt. It may be nil if the change replaces objects and omits only duplicates.
	MeasureCredit CreditFunc
	// PurgedRange, if not nil, has the timestamps of the entries that the change purges.
	PurgedRange *model.TimeRange
	// IsDataLoss is set if the change gives up the entries of Remove.
	IsDataLoss bool
	// Expired selects what had passed its retention at a confirmed time, if the change removes such entries.
	Expired model.Deletions
	// Sources names the records and the level-0 objects whose entries Add covers, with one element for each partition.
	Sources []Source
	// HasOnlyNewSources refuses the change if the root lists any of Sources, and not only if it lists all.
	HasOnlyNewSources bool
	// IsValidated means that the flags of Add hold only for the transaction's root. On any other, Commit returns ErrRootChanged.
	// The caller of a successful Commit then calls SendReceipts.
	IsValidated bool
	// Published holds subsets of the partitions' ledgers. The manifest need not remember these sources.
	Published map[model.PartitionID]model.IDSet
	// CheckPrecondition, if not nil, is called after each read of the root that the commit may replace. Its error ends
	// the commit. A PUT that is in flight can apply after the precondition has ended.
	CheckPrecondition func(context.Context) error
	// dependents holds the spare objects that become ordinary ones because of IsDataLoss. For the usage, that publishes their entries.
	dependents []Object
	// isContended keeps the added objects in the root, and leaves their pages to the next commit.
	isContended bool
	uploaded    uploadedPages
}

// maxAttemptsWithPages bounds the attempts of a commit that move its objects to pages. Those take so long that a
// series of small commits would win every time.
const maxAttemptsWithPages = 2

// Commit applies change atomically. An added object loses IsChecked if it may share an entry with a checked one (T8), and IsSpare
// if its holders may have been lost since Begin (T33). It returns the keys that became unreferenced, which the caller may delete after
// the deletion delay. After any error the change may have applied, or may still apply, so the
// added objects must be left to garbage collection.
func (t *Transaction) Commit(ctx context.Context, change Change) (obsoleteKeys []string, err error) {
	if t.isFinished {
		return nil, errors.New("the transaction is already finished")
	}
	t.isFinished = true
	change.Add = slices.SortedFunc(slices.Values(change.Add), compareObjects)
	change.Remove = slices.SortedFunc(slices.Values(change.Remove), compareObjects)

	t.store.prefetchObjects(ctx, change.Add)
	manifestEpoch, ownCopy := t.store.getManifestEpoch(), t.store.newCachedRoot()
	base, err := t.refreshBase(ctx)
	if err != nil {
		return nil, err
	}
	attemptedBase := base
	attemptCount := 0
	change.uploaded = uploadedPages{}
	committed, err := base.update(ctx, func(current *Manifest, mayHaveApplied bool) (next *root, err error) {
		if mayHaveApplied {
			clear(change.uploaded) // A later commit may have replaced those pages, and scheduled their deletion.
		}
		// A change without additions is safe to apply again: if the first PUT applied, it fails with ErrSuperseded.
		if mayHaveApplied && len(change.Add) > 0 {
			if hasApplied, err := current.resolveAttempt(ctx, attemptedBase, change); hasApplied || err != nil {
				return nil, err
			}
		}
		if change.IsValidated && !current.HasSameRoot(t.Manifest) {
			return nil, ErrRootChanged
		}
		attemptedBase = current
		attemptCount++
		safeChange := change
		safeChange.isContended = attemptCount > maxAttemptsWithPages
		if safeChange.Add, t.unchecked, err = current.uncheckConflicts(ctx, change, t.Version()); err != nil {
			return nil, err
		}
		if !hasSpareObject(change.Remove) && current.GetLossMark() != t.GetLossMark() {
			safeChange.Add = clearSpareFlags(safeChange.Add)
		}
		next, obsoleteKeys, err = current.applyChange(ctx, safeChange)
		if err == nil && change.CheckPrecondition != nil {
			err = change.CheckPrecondition(ctx)
		}
		return next, err
	})
	if err != nil {
		return nil, fmt.Errorf("commit to the manifest of tenant %q: %w", t.tenant, err)
	}
	t.committed = committed
	t.store.evictReplacedPages(obsoleteKeys)
	if t.receipts = committed.announceCommit(ctx, change, manifestEpoch, ownCopy); !change.IsValidated {
		t.SendReceipts(ctx)
	}
	for index := range change.Remove {
		obsoleteKeys = append(obsoleteKeys, change.Remove[index].Key())
	}
	return obsoleteKeys, nil
}

// refreshBase returns the manifest from Begin, or the current one if the marker shows a later commit. An attempt on a
// stale root would upload pages in vain, or find that its pages have been deleted. One on a root that was set back since
// Begin would succeed, and hide the damage.
func (t *Transaction) refreshBase(ctx context.Context) (*Manifest, error) {
	if t.isFirst {
		return t.Manifest, nil
	}
	marker, err := t.store.getRootDocument(t.tenant).ReadMarker(ctx)
	if err != nil || marker.Value.Version <= t.Version() {
		return t.Manifest, err
	}
	return t.store.readManifest(ctx, t.tenant, t.snapshot)
}

// resolveAttempt reports whether m descends from a failed PUT of change on the older version attemptedBase.
//
// If the added objects are absent, the PUT may still have applied, and a compaction may have replaced them and scheduled
// their deletion. Adding them again would lose data (T2). That is excluded if no commit has removed an object since
// attemptedBase, or if change removes objects itself, which applyChange would then find absent.
func (m *Manifest) resolveAttempt(ctx context.Context, attemptedBase *Manifest, change Change) (hasApplied bool, err error) {
	// A rebuild closes the epoch, and lists whichever of the added objects were uploaded by then.
	if epoch := change.Add[0].ID.Epoch; epoch < m.snapshot.Value.MinEpoch {
		return false, fmt.Errorf("%w: epoch %d was closed during a conditional PUT", ErrUploadAgain, epoch)
	}
	hasApplied, err = m.containsObject(ctx, &m.snapshot.Value.Tree, change.Add[0].getSortKey())
	mayBeReplaced := m.snapshot.Value.RemovalCount != attemptedBase.snapshot.Value.RemovalCount
	if err == nil && !hasApplied && mayBeReplaced && len(change.Remove) == 0 {
		return false, fmt.Errorf("%w: the outcome of a conditional PUT is unknown", ErrUploadAgain)
	}
	return hasApplied, err
}

// applyChange returns the root that results from change, and the keys of the pages that it replaces.
func (m *Manifest) applyChange(ctx context.Context, change Change) (*root, []string, error) {
	next := m.snapshot.Value
	for index := range change.Add {
		if epoch := change.Add[index].ID.Epoch; epoch < next.MinEpoch {
			return nil, nil, fmt.Errorf("%w: garbage collection has closed epoch %d", ErrUploadAgain, epoch)
		}
	}
	if len(change.Sources) > 0 && !next.addSources(change.Sources, change.Published) {
		return nil, nil, fmt.Errorf("%w: the level-0 objects are already committed", ErrSuperseded)
	}
	isListed := func(source Source) bool { return len(source.IDs.Intersect(m.GetSourceIDs(source.Partition))) > 0 }
	if change.HasOnlyNewSources && slices.ContainsFunc(change.Sources, isListed) {
		return nil, nil, fmt.Errorf("%w: some of the sources are already committed", ErrSuperseded)
	}
	if len(change.Remove) > 0 {
		next.RemovalCount++
	}
	if len(change.Expired) > 0 {
		next.addExpiries(change, m.store.getSettingsVersion(), m.store.environment.Now())
	}
	var err error
	if change.IsDataLoss {
		if change.dependents, err = m.listDependentObjects(ctx, change.Remove); err != nil {
			return nil, nil, err
		}
	}
	added, removed := slices.Concat(change.Add, clearSpareFlags(change.dependents)), slices.Concat(change.Remove, change.dependents)
	slices.SortFunc(added, compareObjects)
	slices.SortFunc(removed, compareObjects)
	editor := treeEditor{base: m, isContended: change.isContended, uploaded: change.uploaded}
	if next.Tree, err = editor.editRoot(ctx, added, removed); err != nil {
		return nil, nil, err
	}
	ingestedBytes, hasOmission, err := change.measureIngestedBytes(ctx, m)
	if err != nil {
		return nil, nil, err
	}
	next.Ingestion.RawBytes += ingestedBytes
	if hasOmission || next.Removals != nil || next.mayHaveRemovals() {
		next.Removals = m.store.editRemovalRecord(&m.snapshot.Value, func(record *RemovalRecord) {
			if record.addChange(change, m.store.environment.Now()); hasOmission {
				record.OmissionCount++
			}
		})
	}
	return &next, editor.replacedPages, nil
}
