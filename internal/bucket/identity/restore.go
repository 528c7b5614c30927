package identity

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
)

// errRestoreFinished means that another call of Restore has finished the same restore.
var errRestoreFinished = errors.New("another command has finished the restore")

// Restore gives the bucket a new cluster ID and a new authority, binds them to its location, and returns the ID.
//
// checkUnused may refuse the bucket; isCopy reports whether it is provably not the one to which its identity is bound.
// Restore then records the ID as unfinished, so that no node starts, and calls prepare to rewrite the other objects.
// A call that finds an unfinished restore continues it with the same ID, so calls may be repeated and may overlap.
// The bucket that prepare gets refuses writes once the restore is finished.
func Restore(ctx context.Context, store *bucket.Client, checkUnused func(isCopy bool) error,
	prepare func(store bucket.Bucket, clusterID string) error,
) (clusterID string, err error) {
	unfinished, err := beginRestore(ctx, store, checkUnused)
	if err != nil {
		return "", err
	}
	err = prepare(restoringBucket{store, unfinished.ID}, unfinished.ID)
	if err == nil {
		err = bindIdentity(ctx, store, unfinished.ID, unfinished.RestoredAuthorityVersion, func(current storedID) error {
			return current.checkRestoring(unfinished.ID)
		})
	}
	if errors.Is(err, errRestoreFinished) {
		err = nil
	}
	return unfinished.ID, err
}

// beginRestore returns an identity whose restore is unfinished.
func beginRestore(ctx context.Context, store *bucket.Client, checkUnused func(isCopy bool) error) (storedID, error) {
	checked, err := newIDDocument(store).Read(ctx, idSnapshot{})
	if err != nil || checked.Value.isRestoring() {
		return checked.Value, err
	}
	isCopy, err := isProvenCopy(ctx, store, checked.Value)
	if err != nil {
		return storedID{}, err
	}
	if err := checkUnused(isCopy); err != nil {
		return storedID{}, err
	}
	authority, err := newAuthorityDocument(store).Read(ctx, authoritySnapshot{})
	if err != nil {
		return storedID{}, err
	}
	unfinished, err := newIDDocument(store).Update(ctx, checked, func(current idSnapshot, _ bool) (*storedID, error) {
		if current.Value.isRestoring() {
			return nil, nil
		}
		if current.ETag != checked.ETag {
			return nil, fmt.Errorf("another command or a node has changed object %s meanwhile; this command has changed nothing", idKey)
		}
		return &storedID{ID: rand.Text(), RestoredAuthorityVersion: authority.Version + 1}, nil
	})
	return unfinished.Value, err
}

func (s storedID) isRestoring() bool { return s.RestoredAuthorityVersion > 0 }

// checkNotRestoring returns document.ErrDamaged if a restore of the bucket is unfinished.
func (s storedID) checkNotRestoring() error {
	if s.isRestoring() {
		return document.NewDamageError(idKey, "shows an unfinished restore; repeat `ringlog admin restore`")
	}
	return nil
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
