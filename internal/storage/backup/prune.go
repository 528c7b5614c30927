package backup

import (
	"context"
	"fmt"
	"slices"

	"ringlog/internal/bucket"
)

// PrunePlan lists what a destination no longer needs. No later backup can list one of its objects, so it stays valid.
type PrunePlan struct {
	// DroppedNumbers and KeptNumbers name the backups, the oldest first.
	DroppedNumbers []uint64 `json:"deleted_backups"`
	KeptNumbers    []uint64 `json:"kept_backups"`
	// Objects holds the stored objects that no kept backup lists, and Bytes their size.
	Objects []Entry `json:"-"`
	Bytes   int64   `json:"deleted_bytes"`
	store   bucket.Bucket
}

// PlanPrune returns the plan that keeps the backups of selectKeptBackups. It changes nothing. It fails if one of those
// lacks an object, since an older backup may be the only one with its lines.
func PlanPrune(ctx context.Context, store bucket.Bucket, keepCount int) (*PrunePlan, error) {
	if keepCount < 1 {
		return nil, fmt.Errorf("the number of backups to keep is %d: expected at least 1", keepCount)
	}
	numbers, err := listInventories(ctx, store)
	if err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		return nil, errNoBackup
	}
	plan := &PrunePlan{store: store}
	if plan.KeptNumbers, plan.DroppedNumbers, err = selectKeptBackups(ctx, store, numbers, keepCount); err != nil {
		return nil, err
	}
	isStored, err := listStoredObjects(ctx, store)
	if err != nil {
		return nil, err
	}
	for _, number := range plan.DroppedNumbers {
		// Once its inventory is deleted, nothing names an object that listings omit. An unreadable inventory is dropped too.
		if inventory, err := readInventory(ctx, store, number); err == nil {
			if err := inventory.addUnlistedEntries(ctx, store, isStored); err != nil {
				return nil, err
			}
		}
	}
	// An Entry has the size of the listing, which may be corrupt, so only the key decides whether a backup needs an object.
	unlisted := map[string]Entry{}
	for entry := range isStored {
		unlisted[entry.getStoredKey()] = entry
	}
	for _, number := range plan.KeptNumbers {
		inventory, err := readInventory(ctx, store, number)
		if err == nil {
			if err := inventory.addUnlistedEntries(ctx, store, isStored); err != nil {
				return nil, err
			}
			inventory.replaceLostEntries(isStored)
			err = checkAllStored(inventory, isStored)
		}
		if err != nil {
			return nil, fmt.Errorf("nothing was deleted: %w; make a new backup, and keep only those after the damaged one", err)
		}
		for _, entry := range inventory.Objects {
			delete(unlisted, entry.getStoredKey())
		}
	}
	newest := slices.Max(numbers)
	for _, entry := range unlisted {
		if entry.BackupNumber <= newest {
			plan.Objects, plan.Bytes = append(plan.Objects, entry), plan.Bytes+entry.Size
		}
	}
	return plan, nil
}

// DeleteObjects executes the plan. It deletes the inventories first, so an interruption leaves no incomplete backup.
func (p *PrunePlan) DeleteObjects(ctx context.Context) error {
	for _, number := range p.DroppedNumbers {
		if err := p.store.Delete(ctx, formatInventoryKey(number)); err != nil {
			return err
		}
	}
	if err := deleteUnusedParts(ctx, p.store, p.KeptNumbers); err != nil {
		return err
	}
	return runInParallel(ctx, len(p.Objects), func(ctx context.Context, index int) error {
		return p.store.Delete(ctx, p.Objects[index].getStoredKey())
	})
}
