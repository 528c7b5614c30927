package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
)

// This file performs the compactor's steps on the real catalog. Payloads and objects are lists of entry indexes.

func encodeEntries(indexes ...int) (data []byte) {
	for _, index := range indexes {
		data = binary.LittleEndian.AppendUint32(data, uint32(index))
	}
	return data
}

func decodeEntries(data []byte) (indexes []int) {
	for chunk := range slices.Chunk(data, 4) {
		indexes = append(indexes, int(binary.LittleEndian.Uint32(chunk)))
	}
	return indexes
}

func (w *world) drawIncarnation() (incarnation model.Incarnation) {
	binary.LittleEndian.PutUint64(incarnation[:], w.random.Uint64())
	return incarnation
}

func (w *world) newCatalog(owner *process) *catalog.Store {
	return catalog.NewStore(catalog.Config{
		Bucket: w.bucket, PageLimits: catalog.PageLimits{RootObjects: 2, LeafObjects: 3, Children: 2},
		Environment: &catalog.Environment{
			Incarnation: w.drawIncarnation(), Random: w.random.Uint64,
			Now: func() time.Time { return w.getTime(owner) },
			Sleep: func(_ context.Context, duration time.Duration) error {
				w.sleep(duration)
				return nil
			},
			Runner: parallel.Runner{IsSequential: true},
		},
	})
}

// readEntries returns the entries of tenant in the objects with the given keys.
func (w *world) readEntries(tenant string, keys ...string) (indexes []int, err error) {
	for _, key := range keys {
		data, _, err := w.bucket.Get(context.Background(), key, "")
		if err != nil {
			return nil, err
		}
		indexes = append(indexes, w.filterEntries(tenant, decodeEntries(data))...)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes), nil
}

func (w *world) filterEntries(tenant string, indexes []int) []int {
	return slices.DeleteFunc(indexes, func(index int) bool { return w.entries[index].tenant != tenant })
}

func (w *world) describeSection(tenant string, indexes []int) model.Section {
	section := model.Section{Tenant: tenant, TimeRange: model.EmptyTimeRange, Length: int64(len(indexes))}
	for _, index := range indexes {
		section.TimeRange = section.TimeRange.Union(w.entries[index].getTimeRange())
	}
	return section
}

func (w *world) describeLevel0(partition model.PartitionID, id model.ID, data []byte) model.Level0Object {
	object := model.Level0Object{Partition: partition, ID: id}
	for _, tenant := range tenants {
		if indexes := w.filterEntries(tenant, decodeEntries(data)); len(indexes) > 0 {
			object.Sections = append(object.Sections, w.describeSection(tenant, indexes))
		}
	}
	return object
}

func (n *node) uploadLevel0(partition model.PartitionID, id model.ID, data []byte) (model.Level0Object, error) {
	err := n.world.bucket.Put(context.Background(), catalog.Level0Key(partition, id), data)
	if err == nil {
		for _, index := range decodeEntries(data) {
			n.world.entries[index].uploadCount++
		}
	}
	return n.world.describeLevel0(partition, id, data), err
}

func (n *node) listUnpublished(partition model.PartitionID) (objects []model.Level0Object, err error) {
	ctx := context.Background()
	stored, listErr := n.catalog.ListPartitionLevel0(ctx, partition)
	published, ledgerErr := n.catalog.ReadLedger(ctx, partition)
	if err := errors.Join(listErr, ledgerErr); err != nil {
		return nil, err
	}
	for _, info := range stored {
		if !published.Contains(info.ID) {
			data, _, err := n.world.bucket.Get(ctx, info.Key, "")
			if err != nil {
				return nil, err
			}
			objects = append(objects, n.world.describeLevel0(partition, info.ID, data))
		}
	}
	return objects, nil
}

func (n *node) publishLevel0(objects []model.Level0Object) error {
	ctx, partition := context.Background(), objects[0].Partition
	published, err := n.catalog.ReadLedger(ctx, partition)
	if err != nil {
		return err
	}
	var ids model.IDSet
	var keys []string
	for _, object := range objects {
		if !published.Contains(object.ID) {
			ids.Add(object.ID)
			keys = append(keys, catalog.Level0Key(partition, object.ID))
		}
	}
	for _, tenant := range tenants {
		change := catalog.Change{
			Sources: []catalog.Source{{Partition: partition, IDs: ids}}, Published: map[model.PartitionID]model.IDSet{partition: published},
		}
		if n.world.omitsSources {
			change = catalog.Change{}
		}
		indexes, err := n.world.readEntries(tenant, keys...)
		if err == nil && len(indexes) > 0 {
			var transaction *catalog.Transaction
			if transaction, err = n.catalog.Begin(ctx, tenant); err == nil {
				err = n.commitEntries(transaction, indexes, change)
			}
		}
		if err != nil && !errors.Is(err, catalog.ErrSuperseded) {
			return err
		}
	}
	if err := n.catalog.MarkPublished(ctx, partition, ids); err != nil {
		return err
	}
	n.deleteLater(keys...)
	return nil
}

// commitEntries uploads indexes as one object, and commits change with that object added.
func (n *node) commitEntries(transaction *catalog.Transaction, indexes []int, change catalog.Change) error {
	object := transaction.NewObject()
	object.Section = n.world.describeSection(object.Section.Tenant, indexes)
	if err := n.world.bucket.Put(context.Background(), object.Key(), encodeEntries(indexes...)); err != nil {
		return err
	}
	change.Add = []catalog.Object{object}
	obsoleteKeys, err := transaction.Commit(context.Background(), change)
	n.deleteLater(obsoleteKeys...)
	return err
}

func (n *node) deleteLater(keys ...string) {
	w := n.world
	if len(keys) > 0 {
		w.startTask(n.process, func() {
			w.sleep(w.deletionDelay)
			for _, key := range keys {
				_ = w.bucket.Delete(context.Background(), key) // Garbage collection finds what stays.
			}
		})
	}
}

func listObjectKeys(manifest *catalog.Manifest, timeRange model.TimeRange) (objects []catalog.Object, keys []string, err error) {
	objects, err = manifest.ListObjects(context.Background(), timeRange)
	for _, object := range objects {
		keys = append(keys, object.Key())
	}
	return objects, keys, err
}

// compactTenant replaces all objects of tenant by one.
func (n *node) compactTenant(tenant string) error {
	transaction, err := n.catalog.Begin(context.Background(), tenant)
	if err != nil {
		return err
	}
	objects, keys, err := listObjectKeys(transaction.Manifest, model.AllTime)
	if err != nil || len(objects) == 0 {
		return err
	}
	indexes, err := n.world.readEntries(tenant, keys...)
	if err != nil {
		return err
	}
	return n.commitEntries(transaction, indexes, catalog.Change{Remove: objects})
}

// runMaintenance performs one random background job. Its errors are those of the injected faults.
func (n *node) runMaintenance() {
	w := n.world
	switch tenant := drawElement(&w.scheduler, tenants); w.random.IntN(3) {
	case 0:
		_ = n.compactTenant(tenant)
	case 1:
		_ = n.catalog.CollectGarbage(context.Background(), tenant, catalog.CollectionMode(w.random.IntN(2)), func(key string) error {
			n.deleteLater(key)
			return nil
		})
	case 2:
		if r := n.stored.Ring; r != nil {
			if objects, _ := n.listUnpublished(drawElement(&w.scheduler, r.Partitions).ID); len(objects) > 0 {
				_ = n.publishLevel0(objects)
			}
		}
	}
}

func isNotFound(err error) bool { return errors.Is(err, bucket.ErrNotFound) }
