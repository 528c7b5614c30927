package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// replaceValue overwrites a document in any state with the result of build, unless it changes meanwhile. The new version
// is at least the time in microseconds, so that it exceeds every earlier one even if no record of those remains.
func (d markedDocument[Value]) replaceValue(ctx context.Context, build func(version uint64) (Value, error)) error {
	data, etag, err := d.Bucket.Get(ctx, d.Key, "")
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	// The document or the marker may be the damaged object, so each only raises the version if it can be read.
	_, storedVersion, _ := d.Codec.Decode(data)
	markerData, markerETag, _ := d.Bucket.Get(ctx, d.marker.Key, "")
	_, markerVersion, _ := markerCodec.Decode(markerData)
	previous := document.Snapshot[Value]{ETag: etag, Version: max(storedVersion, markerVersion,
		d.store.versions.getKnown(d.Key).version, uint64(max(0, d.store.environment.Now().UnixMicro())))}
	value, err := build(previous.Version + 1)
	if err != nil {
		return err
	}
	written, err := d.Update(ctx, previous, func(current document.Snapshot[Value], _ bool) (*Value, error) {
		if current.Version != previous.Version {
			return nil, ErrSuperseded
		}
		return &value, nil
	})
	if errors.Is(err, document.ErrDamaged) {
		// The PUT has not applied, so the read after it found a version below previous.Version.
		return errors.Join(ErrSuperseded, err)
	}
	if err != nil {
		return err
	}
	d.store.versions.observeVersion(d.Key, written.Version, markerSnapshot{ETag: markerETag})
	return d.raiseMarker(ctx, written)
}

// ResetLedger replaces a partition's ledger by an empty one. Its level-0 objects that are still stored are published
// again, which only adds copies that compaction removes.
func (s *Store) ResetLedger(ctx context.Context, partition model.PartitionID) error {
	return s.getLedgerDocument(partition).replaceValue(ctx, func(uint64) (model.IDSet, error) { return nil, nil })
}

// ReplaceManifest replaces a tenant's manifest by one that lists each stored data object as a sorted run of its own.
// describe sets Section and the key bounds of an object that has its key and size. The new epoch refuses every
// transaction in progress.
//
// The result includes replaced objects that await their deletion, so the caller must rewrite all objects, and start
// again if one is missing.
func (s *Store) ReplaceManifest(ctx context.Context, tenant string, describe func(context.Context, *Object) error) error {
	return s.getRootDocument(tenant).replaceValue(ctx, func(version uint64) (root, error) {
		epoch := version // An epoch never exceeds the version of its root.
		var objects []Object
		err := s.listTenantObjects(ctx, tenant, func(id ObjectID, info bucket.ObjectInfo) error {
			epoch = max(epoch, id.Epoch+1)
			if strings.HasSuffix(info.Key, dataSuffix) {
				objects = append(objects, Object{
					ID: id, Section: model.Section{Tenant: tenant}, Size: info.Size,
					SortedRun: max(s.environment.Random(), 1), CreatedAt: s.environment.Now().Unix(),
				})
			}
			return nil
		})
		if err != nil {
			return root{}, err
		}
		err = s.environment.RunUntilError(ctx, len(objects), maxParallelPageReads, func(ctx context.Context, index int) error {
			return describe(ctx, &objects[index])
		})
		if err != nil {
			return root{}, err
		}
		slices.SortFunc(objects, compareObjects)
		rebuilt := root{Epoch: epoch, MinEpoch: epoch}
		editor := treeEditor{base: s.newManifest(tenant, rootSnapshot{Value: rebuilt})}
		rebuilt.Tree, err = editor.editRoot(ctx, objects, nil)
		return rebuilt, err
	})
}

// ListDocuments returns, in order, the tenants and partitions that have or have had a root or a ledger. Unlike
// ListTenants, it lists every object of the catalog.
func (s *Store) ListDocuments(ctx context.Context) ([]string, []model.PartitionID, error) {
	tenants := map[string]bool{}
	partitions := map[model.PartitionID]bool{}
	for _, prefix := range []string{manifestPrefix, ledgerPrefix, markerPrefix, tenantPrefix} {
		err := s.bucket.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			key := strings.TrimPrefix(info.Key, markerPrefix)
			if tenant, isRoot := ParseManifestKey(key); isRoot {
				tenants[tenant] = true
			} else if tenant, isTenantObject := ParseKeyTenant(key); isTenantObject {
				tenants[tenant] = true
			} else if partition, isLedger := ParseLedgerKey(key); isLedger {
				partitions[partition] = true
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return slices.Sorted(maps.Keys(tenants)), slices.Sorted(maps.Keys(partitions)), nil
}
