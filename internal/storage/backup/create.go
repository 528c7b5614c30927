package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/parallel"
	"ringlog/internal/ring"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/tenant"
)

// maxCommitAttempts bounds how often a backup starts again because another one has taken its number.
const maxCommitAttempts = 4

var errNumberTaken = errors.New("another backup to this destination finished first")

// Create adds a backup of the cluster whose bucket is source to target. It calls publishLines once, which must return
// nil only if each line that was acknowledged before that call is in a manifest or a deferred section. After
// compactor.ErrPublicationDamaged, the backup is incomplete.
func Create(ctx context.Context, source, target *bucket.Client, publishLines func(ctx context.Context, clusterID string) error,
	reporter *Reporter,
) (Summary, error) {
	startTime := time.Now().UTC().Truncate(time.Second)
	cluster, err := readSourceStatus(ctx, source, target)
	if err != nil {
		return Summary{}, err
	}
	if cluster.MoveTarget != "" {
		return Summary{}, fmt.Errorf("cluster %s has moved to %q; correct --bucket", cluster.ID, cluster.MoveTarget)
	}
	if err := prepareDestination(ctx, target, cluster.ID); err != nil {
		return Summary{}, err
	}
	header := Inventory{Format: inventoryFormat, ClusterID: cluster.ID, StartTime: startTime}
	location, err := source.ReadLocation(ctx)
	if err != nil {
		return Summary{}, err
	}
	header.Source = &location
	if err := recordDestination(ctx, source, target, startTime); err != nil {
		reporter.Printf("Warning: the cluster has no record of this backup: %v. After a later delete request, a restore "+
			"may have to suspend its tenant.", err)
	}
	publishErr := publishLines(ctx, cluster.ID)
	if publishErr != nil {
		publishErr = fmt.Errorf("publish the acknowledged lines: %w", publishErr)
		if !errors.Is(publishErr, compactor.ErrPublicationDamaged) {
			return Summary{}, publishErr
		}
		header.Format, header.OmittedRoots = incompleteInventoryFormat, []string{unpublishedRoot}
	}
	inventory, err := writeBackup(ctx, source, target, header, reporter)
	return inventory.getSummary(), errors.Join(err, publishErr)
}

// prepareDestination makes sure that target is empty or holds only backups of clusterID, and that no node starts on it.
func prepareDestination(ctx context.Context, target *bucket.Client, clusterID string) error {
	stored, err := identity.ReadStatus(ctx, target)
	if err == nil && stored.ID == "" {
		err = checkEmpty(ctx, target)
	}
	if err == nil {
		err = identity.MarkBackupDestination(ctx, target, clusterID)
	}
	if err != nil {
		return fmt.Errorf("open the destination: %w", err)
	}
	return nil
}

// writeBackup copies the snapshots, and commits header with their entries and the next number.
func writeBackup(ctx context.Context, source, target bucket.Bucket, header Inventory, reporter *Reporter) (Inventory, error) {
	for attempt := 1; ; attempt++ {
		inventory, err := attemptBackup(ctx, source, target, header, reporter)
		if !errors.Is(err, errNumberTaken) || attempt == maxCommitAttempts {
			return inventory, err
		}
	}
}

func attemptBackup(ctx context.Context, source, target bucket.Bucket, inventory Inventory, reporter *Reporter) (Inventory, error) {
	writer, err := openBackupWriter(ctx, target, inventory.ClusterID, reporter)
	if err != nil {
		return inventory, err
	}
	inventory.Number, inventory.OmittedRoots = writer.number, slices.Clone(inventory.OmittedRoots)
	initialSettings := tenant.NewRegistry(source)
	if err := initialSettings.Refresh(ctx); err != nil {
		return inventory, err
	}
	var damage parallel.ErrorSummary
	var mutex sync.Mutex
	snapshotCopier := newCopier(source, writer)
	snapshotCopier.omitRoot = func(rootKey string, cause error) {
		mutex.Lock()
		defer mutex.Unlock()
		inventory.Format, inventory.OmittedRoots = incompleteInventoryFormat, append(inventory.OmittedRoots, rootKey)
		damage.Add(cause)
	}
	if inventory.Objects, err = snapshotCopier.copyAreas(ctx); err != nil {
		return inventory, err
	}
	if inventory.Objects, err = omitPreviousOwnersRules(ctx, initialSettings, inventoryReader{target, inventory}); err != nil {
		return inventory, err
	}
	if inventory.ClusterVersion, err = ring.ReadClusterVersion(ctx, source); err != nil {
		return inventory, err
	}
	if inventory.ClusterVersion < sourceLocationFeature.Version {
		inventory.Source = nil
	} else if inventory.Source != nil {
		inventory.Format = locatedInventoryFormat
	}
	slices.Sort(inventory.OmittedRoots)
	if err := commitInventory(ctx, target, inventory); err != nil {
		return inventory, err
	}
	if damage.Err() == nil {
		return inventory, inventory.checkComplete()
	}
	return inventory, fmt.Errorf("%w; it has all other tenants: %w", inventory.checkComplete(), damage.Err())
}

// commitInventory returns errNumberTaken unless inventory becomes the newest one.
func commitInventory(ctx context.Context, target bucket.Bucket, inventory Inventory) error {
	// After a long pause, later backups and a prune may have freed the number again, and deleted the listed objects.
	checkNoLaterBackup := func() error {
		newest, err := findNewestNumber(ctx, target)
		if err == nil && newest > inventory.Number {
			return errNumberTaken
		}
		return err
	}
	inventory, err := storeParts(ctx, target, inventory)
	if err != nil {
		return err
	}
	data, err := encodeCompressedJSON(inventory)
	if err = errors.Join(err, checkNoLaterBackup()); err != nil {
		return err
	}
	key := formatInventoryKey(inventory.Number)
	if err := createObject(ctx, target, key, data); err != nil {
		return err
	}
	if _, err = readValidObject(ctx, target, key, func(stored []byte) error {
		if !bytes.Equal(stored, data) {
			return errNumberTaken
		}
		return nil
	}); err != nil {
		return err
	}
	if err = checkNoLaterBackup(); errors.Is(err, errNumberTaken) {
		return errors.Join(err, target.Delete(ctx, key))
	}
	return err
}

// backupWriter is the destination of one backup.
type backupWriter struct {
	store    bucket.Bucket
	number   uint64
	reporter *Reporter
	// reusable maps a key to the Entry of a stored object that this backup may list.
	reusable sync.Map
}

// openBackupWriter finds the stored objects of the newest backup, and those that failed attempts at the next one have left.
func openBackupWriter(ctx context.Context, store bucket.Bucket, clusterID string, reporter *Reporter) (*backupWriter, error) {
	newest, err := findNewestNumber(ctx, store)
	previous := Inventory{ClusterID: clusterID}
	if err == nil && newest > 0 {
		previous, err = readInventory(ctx, store, newest)
	}
	switch {
	case errors.Is(err, errCorrupt):
		reporter.Printf("Warning: %v. This backup therefore copies every object again.", err)
	case err != nil:
		return nil, err
	case previous.ClusterID != clusterID:
		return nil, fmt.Errorf("backup %d is of cluster %s, not of %s; use another prefix", newest, previous.ClusterID, clusterID)
	}
	isStored, err := listStoredObjects(ctx, store)
	writer := &backupWriter{store: store, number: newest + 1, reporter: reporter}
	for _, entry := range previous.Objects {
		if isStored[entry] {
			writer.reusable.Store(entry.Key, entry)
		}
	}
	for entry := range isStored {
		if entry.BackupNumber == writer.number {
			writer.reusable.Store(entry.Key, entry)
		}
	}
	return writer, err
}

func (w *backupWriter) findObject(key string, size int64) (Entry, bool) {
	value, _ := w.reusable.Load(key)
	entry, isFound := value.(Entry)
	return entry, isFound && entry.Size == size
}

func (w *backupWriter) putObject(ctx context.Context, key string, data []byte) (Entry, error) {
	entry := Entry{Key: key, Size: int64(len(data)), SHA256: computeChecksum(data), BackupNumber: w.number}
	if stored, isFound := w.findObject(key, entry.Size); isFound && stored.SHA256 == entry.SHA256 {
		return stored, nil
	}
	if err := w.store.Put(ctx, entry.getStoredKey(), data); err != nil {
		return entry, err
	}
	w.reusable.Store(key, entry)
	w.reporter.addObject(data)
	return entry, nil
}
