package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ruler"
)

// One tenant's damage must not cost the others their backup. The inventory then omits the tenant's manifest or rules, and names that
// root in OmittedRoots. Every command fails for such a backup unless it is told to accept it, and a prune keeps the last copy of the root.

// unpublishedRoot stands in OmittedRoots for the level-0 objects whose publication has failed. Their tenants are unknown.
const unpublishedRoot = "level0/"

// isTenantDamage reports whether err, from copyRoot, shows damage that only the tenant of rootKey has.
func isTenantDamage(rootKey string, err error) bool {
	_, isManifest := catalog.ParseManifestKey(rootKey)
	_, isRules := catalog.ParseTenantKey(ruler.DocumentPrefix, rootKey)
	return (isManifest || isRules) && (catalog.IsDamage(err) || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, block.ErrCorrupt))
}

// checkComplete returns an error if i has OmittedRoots.
func (i Inventory) checkComplete() error {
	var omissions []string
	if slices.Contains(i.OmittedRoots, unpublishedRoot) {
		omissions = append(omissions, "the lines of any tenant that damage has kept unpublished")
	}
	if keys := slices.DeleteFunc(slices.Clone(i.OmittedRoots), func(key string) bool { return key == unpublishedRoot }); len(keys) > 0 {
		omissions = append(omissions, fmt.Sprintf("%d manifests or rule documents of damaged tenants, among them %s", len(keys), keys[0]))
	}
	if len(omissions) == 0 {
		return nil
	}
	return fmt.Errorf("backup %d is incomplete: it omits %s", i.Number, strings.Join(omissions, ", and "))
}

// hasRoot reports whether i has what a later backup omits under key.
func (i Inventory) hasRoot(key string) bool {
	if key == unpublishedRoot {
		return !slices.Contains(i.OmittedRoots, key)
	}
	return slices.ContainsFunc(i.Objects, func(entry Entry) bool { return entry.Key == key })
}

// failOmittedRoots makes the queries of each tenant fail whose lines inventory may omit. They would otherwise answer without those.
func failOmittedRoots(ctx context.Context, store bucket.Bucket, inventory Inventory, reporter *Reporter) error {
	for _, key := range inventory.OmittedRoots {
		if key == unpublishedRoot {
			if err := failAllQueries(ctx, store, reporter); err != nil {
				return err
			}
			continue
		}
		tenantID, isManifest := catalog.ParseManifestKey(key)
		if !isManifest {
			reporter.Printf("Warning: the backup omits the rules in %s. Their tenant must set them again.", key)
			continue
		}
		if err := openCatalog(store).RequireRebuild(ctx, tenantID); err != nil {
			return err
		}
		reporter.Printf("Warning: the backup lacks lines of tenant %q. Its queries fail until you run 'ringlog admin rebuild %s', "+
			"which serves the objects that the backup has, and any that you copy from an earlier one.", tenantID, key)
	}
	return nil
}

// failAllQueries records a placeholder for the objects of unpublishedRoot as a missing level-0 object. The recovery of the restored ring
// then waits until that is abandoned, which also covers the tenants without a manifest. A rebuilt ring never uses placeholderPartition.
func failAllQueries(ctx context.Context, store bucket.Bucket, reporter *Reporter) error {
	const placeholderPartition = 1
	placeholderID := model.ID{Sequence: 1}
	if err := openCatalog(store).RecordMissingLevel0(ctx, placeholderPartition, model.NewIDSet(placeholderID)); err != nil {
		return err
	}
	reporter.Printf("Warning: the backup lacks the lines that damage had kept unpublished, which may belong to any tenant. Every search gets 503 "+
		"until you start the nodes, and give up those lines with 'ringlog admin abandon-object %s --confirm'.",
		catalog.Level0Key(placeholderPartition, placeholderID))
	return nil
}

// selectKeptBackups partitions numbers, which ascend. It keeps the newest keepCount backups and, for each root that the newest one
// omits, the last backup that has it.
func selectKeptBackups(ctx context.Context, store bucket.Bucket, numbers []uint64, keepCount int) (kept, dropped []uint64, _ error) {
	var omittedByAll []string
	dropped = []uint64{}
	for index, number := range slices.Backward(numbers) {
		isKept, isNewest := len(numbers)-index <= keepCount, index == len(numbers)-1
		if isNewest || len(omittedByAll) > 0 {
			inventory, err := readInventory(ctx, store, number)
			if err != nil && !isDamage(err) {
				return nil, nil, err
			}
			if isNewest {
				omittedByAll = inventory.OmittedRoots
			} else if err == nil {
				previousCount := len(omittedByAll)
				omittedByAll = slices.DeleteFunc(omittedByAll, inventory.hasRoot)
				isKept = isKept || len(omittedByAll) < previousCount
			}
		}
		if isKept {
			kept = append(kept, number)
		} else {
			dropped = append(dropped, number)
		}
	}
	slices.Reverse(kept)
	slices.Reverse(dropped)
	return kept, dropped, nil
}
