package identity

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"ringlog/internal/bucket"
)

// errRestoreFinished means that another call of Restore has finished the same restore.
var errRestoreFinished = errors.New("another command has finished the restore")

// SalvageSource is the source of a Restore that uses the objects which the bucket already has.
const SalvageSource = ""

// Restore gives the bucket a new cluster ID and a new binding, and returns the ID. source names the origin of its objects.
//
// checkUnused may refuse the bucket; isCopy reports whether it is provably not the one to which its identity is bound.
// Restore then records the ID as unfinished, so that no node starts, and calls prepare to write the other objects.
// A call that finds an unfinished restore of the same source continues it, so calls may be repeated and may overlap.
// The bucket that prepare gets refuses writes once the restore is finished.
func Restore(ctx context.Context, store *bucket.Client, source string, checkUnused func(isCopy bool) error,
	prepare func(store bucket.Bucket, clusterID string) error,
) (clusterID string, err error) {
	unfinished, err := beginRestore(ctx, store, source, checkUnused)
	if err != nil {
		return "", err
	}
	err = prepare(restoringBucket{store, unfinished.ID}, unfinished.ID)
	if err == nil {
		err = bindIdentity(ctx, store, unfinished.ID, func(current storedID) error {
			return current.checkRestoring(unfinished.ID)
		})
	}
	if errors.Is(err, errRestoreFinished) {
		err = nil
	}
	return unfinished.ID, err
}

// firstIDPrefix precedes a cluster ID in the key of a copy of its first ID, from which Rebind restores that.
const firstIDPrefix = "cluster/first-id-"

// RecordFirstID records in the unfinished Restore of clusterID that it is the move of source, which therefore stores no further line.
func RecordFirstID(ctx context.Context, store bucket.Bucket, clusterID string, source Status) error {
	firstID := cmp.Or(source.FirstID, source.ID)
	if _, err := createOrRead(ctx, store, firstIDPrefix+clusterID, firstID); err != nil {
		return err
	}
	_, err := newIDDocument(store).ReadAndUpdate(ctx, idSnapshot{}, func(current idSnapshot, _ bool) (*storedID, error) {
		if err := current.Value.checkRestoring(clusterID); err != nil || current.Value.FirstID == firstID {
			return nil, err
		}
		current.Value.FirstID = firstID
		return &current.Value, nil
	})
	return err
}

// readFirstIDCopy returns the first ID that RecordFirstID has copied for clusterID, or "" if that object is missing or corrupt.
func readFirstIDCopy(ctx context.Context, store bucket.Bucket, clusterID string) (string, error) {
	data, _, err := store.Get(ctx, firstIDPrefix+clusterID, "")
	if errors.Is(err, bucket.ErrNotFound) || err == nil && validateID(string(data)) != nil {
		return "", nil
	}
	return string(data), err
}

// beginRestore returns an identity whose restore is unfinished.
func beginRestore(ctx context.Context, store *bucket.Client, source string, checkUnused func(isCopy bool) error) (storedID, error) {
	checked, err := newIDDocument(store).Read(ctx, idSnapshot{})
	switch {
	case err != nil:
		return storedID{}, err
	case checked.Value.isRestoring():
		return checked.Value, checked.Value.checkRestoreSource(source)
	case checked.Value.checkUsable() != nil:
		return storedID{}, checked.Value.checkUsable()
	}
	found, err := findRelation(ctx, store, checked.Value)
	if err != nil {
		return storedID{}, err
	}
	if err := checkUnused(found == relationCopy); err != nil {
		return storedID{}, err
	}
	unfinished, err := newIDDocument(store).Update(ctx, checked, func(current idSnapshot, _ bool) (*storedID, error) {
		if current.Value.isRestoring() {
			return nil, current.Value.checkRestoreSource(source)
		}
		if current.ETag != checked.ETag {
			return nil, fmt.Errorf("another command or a node has changed object %s meanwhile; this command has changed nothing", idKey)
		}
		return &storedID{ID: rand.Text(), Stage: stageRestoring, RestoreSource: source}, nil
	})
	return unfinished.Value, err
}

// checkRestoreSource refuses to continue an unfinished restore from another source, which would mix the objects of both.
func (s storedID) checkRestoreSource(source string) error {
	if s.RestoreSource == source {
		return nil
	}
	return fmt.Errorf("the bucket has an unfinished restore of %s; repeat that command, or use an empty bucket or prefix",
		cmp.Or(s.RestoreSource, "a copy with --salvage"))
}

// checkRestoring returns nil if s is the unfinished restore of clusterID.
func (s storedID) checkRestoring(clusterID string) error {
	switch {
	case s.ID != clusterID:
		return fmt.Errorf("another command has given the bucket the cluster ID %q", s.ID)
	case !s.isRestoring():
		return errRestoreFinished
	}
	return nil
}

// restoringBucket keeps a paused restore from rewriting the objects of a cluster that has started meanwhile.
type restoringBucket struct {
	bucket.Bucket
	clusterID string
}

func (b restoringBucket) checkRestoring(ctx context.Context) error {
	stored, err := newIDDocument(b.Bucket).Read(ctx, idSnapshot{})
	if err != nil {
		return err
	}
	return stored.Value.checkRestoring(b.clusterID)
}

func (b restoringBucket) PutIf(ctx context.Context, key string, data []byte, etag bucket.ETag) (bucket.ETag, error) {
	if err := b.checkRestoring(ctx); err != nil {
		return "", err
	}
	return b.Bucket.PutIf(ctx, key, data, etag)
}

func (b restoringBucket) Delete(ctx context.Context, key string) error {
	if err := b.checkRestoring(ctx); err != nil {
		return err
	}
	return b.Bucket.Delete(ctx, key)
}
