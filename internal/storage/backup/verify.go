package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"ringlog/internal/bucket"
)

// addUnlistedEntries adds to isStored, a result of listStoredObjects, the stored entries of i that its listing has omitted.
func (i *Inventory) addUnlistedEntries(ctx context.Context, store bucket.Bucket, isStored map[Entry]bool) error {
	unlisted := slices.DeleteFunc(slices.Clone(i.Objects), func(entry Entry) bool { return isStored[entry] })
	found := make([]bucket.ObjectInfo, len(unlisted))
	err := runInParallel(ctx, len(unlisted), func(ctx context.Context, index int) (err error) {
		found[index], _, err = bucket.FindObject(ctx, store, unlisted[index].getStoredKey())
		return err
	})
	for _, info := range found {
		if entry, isValid := parseStoredObject(info); isValid {
			isStored[entry] = true
		}
	}
	return err
}

// locateEntries makes the entries of i refer to stored objects as far as possible, and returns the set of the stored objects.
func (i *Inventory) locateEntries(ctx context.Context, store bucket.Bucket) (isStored map[Entry]bool, err error) {
	if isStored, err = listStoredObjects(ctx, store); err == nil {
		err = i.addUnlistedEntries(ctx, store, isStored)
	}
	i.replaceLostEntries(isStored)
	return isStored, err
}

// replaceLostEntries makes each entry that isStored lacks refer to the newest stored object with its key and content, if
// there is one. A later backup uploads a lost object under its own number, and inventories are immutable.
func (i *Inventory) replaceLostEntries(isStored map[Entry]bool) {
	lostIndexes := map[Entry]int{}
	for index, entry := range i.Objects {
		if !isStored[entry] {
			entry.BackupNumber = 0
			lostIndexes[entry] = index
		}
	}
	for stored := range isStored {
		if index, isLost := lostIndexes[Entry{Key: stored.Key, Size: stored.Size, SHA256: stored.SHA256}]; isLost {
			i.Objects[index].BackupNumber = max(i.Objects[index].BackupNumber, stored.BackupNumber)
		}
	}
}

// checkAllStored compares inventory with the result of locateEntries.
func checkAllStored(inventory Inventory, isStored map[Entry]bool) error {
	for _, entry := range inventory.Objects {
		if !isStored[entry] {
			return fmt.Errorf("backup %d is damaged: object %s is missing, or does not have %d bytes",
				inventory.Number, entry.getStoredKey(), entry.Size)
		}
	}
	return nil
}

// Verify reads every object of backup number, which may be Newest, and prints each that is missing or corrupt.
func Verify(ctx context.Context, store bucket.Bucket, number uint64, reporter *Reporter) (Summary, error) {
	inventory, err := readInventory(ctx, store, number)
	if err != nil {
		return Summary{}, err
	}
	if _, err := inventory.locateEntries(ctx, store); err != nil {
		return Summary{}, err
	}
	var damagedCount atomic.Int64
	err = transferEntries(ctx, inventory.Objects, func(ctx context.Context, entry Entry) error {
		data, err := readStoredObject(ctx, store, entry)
		reporter.addObject(data)
		if isDamage(err) {
			damagedCount.Add(1)
			reporter.Printf("%v", err)
			return nil
		}
		return err
	})
	if count := damagedCount.Load(); err == nil && count > 0 {
		err = fmt.Errorf("backup %d has %d missing or corrupt objects; delete the corrupt ones, and the next backup copies "+
			"again what the cluster still has", inventory.Number, count)
	}
	return inventory.getSummary(), errors.Join(err, inventory.checkComplete())
}

// isDamage reports whether err, from readStoredObject, shows a missing or corrupt object.
func isDamage(err error) bool {
	return errors.Is(err, errCorrupt) || errors.Is(err, bucket.ErrNotFound)
}
