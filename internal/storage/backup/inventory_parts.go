package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/version"
)

// An entry takes about 50 bytes of an inventory, and one PUT at most 5 GB. A large inventory therefore has its entries
// in parts. Their keys end with their checksums, so backups that compete for a number cannot overwrite each other's.

// inventoryPartFeature is Inventory.Parts.
var inventoryPartFeature = version.Feature{Name: "inventories in parts", Version: 3}

// maxPartEntries gives parts of about 13 MB. Tests lower it.
var maxPartEntries = 1 << 18

func formatPartKey(number uint64, checksum string) string {
	return fmt.Sprintf("%s%09d/%s%s", inventoryPrefix, number, checksum, inventorySuffix)
}

// storeParts returns inventory as it is stored. If it is large, that uploads its entries to target.
func storeParts(ctx context.Context, target bucket.Bucket, inventory Inventory) (Inventory, error) {
	if len(inventory.Objects) <= maxPartEntries || inventory.ClusterVersion < inventoryPartFeature.Version {
		return inventory, nil
	}
	for entries := range slices.Chunk(inventory.Objects, maxPartEntries) {
		data, err := encodeCompressedJSON(entries)
		if err != nil {
			return inventory, err
		}
		part := inventoryPart{inventory.Number, computeChecksum(data)}
		if err := createObject(ctx, target, part.getKey(), data); err != nil {
			return inventory, err
		}
		if _, err := part.readEntries(ctx, target); err != nil {
			return inventory, err
		}
		inventory.Parts = append(inventory.Parts, part.checksum)
	}
	inventory.Format, inventory.Objects = locatedInventoryFormat, nil
	return inventory, nil
}

// inventoryPart names a part of the inventory of backup number.
type inventoryPart struct {
	number   uint64
	checksum string
}

func (p inventoryPart) getKey() string { return formatPartKey(p.number, p.checksum) }

func (p inventoryPart) readEntries(ctx context.Context, store bucket.Bucket) (entries []Entry, err error) {
	_, err = readValidObject(ctx, store, p.getKey(), func(data []byte) (err error) {
		if err = checkChecksum(data, p.checksum); err == nil {
			data, err = decompressJSON(data)
		}
		if err == nil {
			err = json.Unmarshal(data, &entries)
		}
		return cmp.Or(err, checkEntryKeys(entries))
	})
	return entries, err
}

// loadParts moves the entries of i.Parts to i.Objects.
func (i *Inventory) loadParts(ctx context.Context, store bucket.Bucket) error {
	for _, checksum := range i.Parts {
		entries, err := inventoryPart{i.Number, checksum}.readEntries(ctx, store)
		if err != nil {
			return err
		}
		i.Objects = append(i.Objects, entries...)
	}
	i.Parts = nil
	return nil
}

// deleteUnusedParts deletes the parts of the backups before the newest of keptNumbers, except those of keptNumbers.
func deleteUnusedParts(ctx context.Context, store bucket.Bucket, keptNumbers []uint64) error {
	return store.List(ctx, inventoryPrefix, func(info bucket.ObjectInfo) error {
		numberText, name, _ := strings.Cut(strings.TrimPrefix(info.Key, inventoryPrefix), "/")
		number, _ := strconv.ParseUint(numberText, 10, 64)
		isPart := info.Key == formatPartKey(number, strings.TrimSuffix(name, inventorySuffix))
		if !isPart || number > slices.Max(keptNumbers) || slices.Contains(keptNumbers, number) {
			return nil
		}
		return store.Delete(ctx, info.Key)
	})
}
