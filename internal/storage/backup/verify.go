package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"ringlog/internal/bucket"
)

// checkAllStored compares inventory with the result of listStoredObjects.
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
	return inventory.getSummary(), err
}

// isDamage reports whether err, from readStoredObject, shows a missing or corrupt object.
func isDamage(err error) bool {
	return errors.Is(err, errCorrupt) || errors.Is(err, bucket.ErrNotFound)
}
