package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/parallel"
	"ringlog/internal/sched"
	"ringlog/internal/storage/layout"
	"ringlog/internal/write/firstarrival"
)

const (
	// maxSnapshotPasses bounds the versions of one root that a copier tries.
	maxSnapshotPasses = 64
	// maxPassesOfOneVersion is the number of failed passes over one version after which the fault is taken to be stored.
	maxPassesOfOneVersion = 3
)

// destination stores the objects of snapshots. It is safe for concurrent use.
type destination interface {
	// findObject returns the entry of an immutable object that the destination already has.
	findObject(key string, size int64) (entry Entry, isFound bool)
	putObject(ctx context.Context, key string, data []byte) (Entry, error)
}

// copier copies snapshots from the bucket of a cluster, which may be running.
//
// Compaction may delete an object of a snapshot before it is copied. A pass therefore copies all objects that still
// exist, and the next pass reads the root again and copies only those that are new. Each pass is shorter than the last as
// long as the copy is faster than compaction, and one that takes less than the deletion delay misses nothing. So the
// cluster need not know of the copy, and a killed one leaves nothing in its bucket.
type copier struct {
	source      bucket.Bucket
	destination destination
	// skipsDocuments limits the copy to the data objects.
	skipsDocuments bool
	// omitRoot, unless it is nil, is called concurrently for each root with isTenantDamage, which then does not fail the copy.
	omitRoot func(rootKey string, cause error)
	limiter  transferLimiter
	decoders *semaphore.Weighted
}

func newCopier(source bucket.Bucket, target destination) *copier {
	return &copier{
		source: source, destination: target,
		limiter: newTransferLimiter(), decoders: semaphore.NewWeighted(int64(sched.GetCoreCount())),
	}
}

// copyAreas copies one snapshot of each root, and returns their entries.
func (c *copier) copyAreas(ctx context.Context) (entries []Entry, _ error) {
	for _, area := range layout.Areas {
		if area.ListRoots == nil {
			continue
		}
		rootKeys, err := area.ListRoots(ctx, c.source)
		if err != nil {
			return nil, err
		}
		entriesByRoot := make([][]Entry, len(rootKeys))
		err = runInParallel(ctx, len(rootKeys), func(ctx context.Context, index int) (err error) {
			if entriesByRoot[index], err = c.copyRoot(ctx, area, rootKeys[index]); err == nil {
				return nil
			}
			err = fmt.Errorf("copy %s: %w", describeRoot(rootKeys[index]), err)
			if c.omitRoot == nil || ctx.Err() != nil || !isTenantDamage(rootKeys[index], err) {
				return err
			}
			c.omitRoot(rootKeys[index], err)
			entriesByRoot[index] = slices.DeleteFunc(entriesByRoot[index], func(entry Entry) bool { return !isDataKey(entry.Key) })
			return nil
		})
		if err != nil {
			return nil, err
		}
		entries = append(entries, slices.Concat(entriesByRoot...)...)
	}
	return entries, nil
}

func describeRoot(rootKey string) string {
	if tenant, isManifest := catalog.ParseManifestKey(rootKey); isManifest {
		return fmt.Sprintf("tenant %q", tenant)
	}
	return rootKey
}

// copyRoot copies a snapshot of rootKey that is at least as new as the call.
func (c *copier) copyRoot(ctx context.Context, area layout.Area, rootKey string) (entries []Entry, err error) {
	if firstarrival.IsPackKey(rootKey) {
		return c.copyPack(ctx, rootKey)
	}
	var previousRoot []byte
	for pass, passesOfVersion := 1, 0; ; pass++ {
		var current snapshot
		if current, err = readSnapshot(ctx, c.source, area, rootKey); err == nil {
			entries, err = c.copySnapshot(ctx, current)
		}
		if !bytes.Equal(current.documents[rootKey], previousRoot) {
			previousRoot, passesOfVersion = current.documents[rootKey], 0
		}
		passesOfVersion++
		if err == nil || ctx.Err() != nil || passesOfVersion == maxPassesOfOneVersion || pass == maxSnapshotPasses {
			return entries, err
		}
	}
}

// copySnapshot continues after a missing or corrupt data object, so that the next pass has less to copy.
func (c *copier) copySnapshot(ctx context.Context, current snapshot) ([]Entry, error) {
	var unreadable parallel.ErrorSummary
	entries := make([]Entry, len(current.dataObjects))
	err := runInParallel(ctx, len(entries), func(ctx context.Context, index int) (err error) {
		entries[index], err = c.copyDataObject(ctx, current.dataObjects[index])
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, block.ErrCorrupt) {
			unreadable.Add(err)
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err = unreadable.Err(); err != nil || c.skipsDocuments {
		return entries, err
	}
	keys := slices.Sorted(maps.Keys(current.documents))
	documentEntries := make([]Entry, len(keys))
	err = runInParallel(ctx, len(keys), func(ctx context.Context, index int) error {
		return c.limiter.runTransfer(ctx, 0, func() (err error) {
			documentEntries[index], err = c.destination.putObject(ctx, keys[index], current.documents[keys[index]])
			return err
		})
	})
	return append(entries, documentEntries...), err
}

func (c *copier) copyDataObject(ctx context.Context, object catalog.Object) (Entry, error) {
	entry, isFound := c.destination.findObject(object.Key(), object.Size)
	if isFound {
		return entry, nil
	}
	err := c.limiter.runTransfer(ctx, object.Size, func() error {
		data, err := c.readDataObject(ctx, object)
		if err == nil {
			entry, err = c.destination.putObject(ctx, object.Key(), data)
		}
		return err
	})
	if err != nil {
		return Entry{}, err
	}
	return entry, nil
}

func (c *copier) readDataObject(ctx context.Context, object catalog.Object) ([]byte, error) {
	data, _, err := c.source.Get(ctx, object.Key(), "")
	if err == nil {
		err = c.decoders.Acquire(ctx, 1)
	}
	if err != nil {
		return nil, err
	}
	defer c.decoders.Release(1)
	err = checkDataObject(ctx, c.source, object, data)
	return data, err
}
