package identity

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
)

// stage is the reason why no node may use a bucket. It is empty in the bucket of a cluster.
type stage string

const (
	stageRestoring stage = "restoring"
	stageBackup    stage = "backup"
)

func (s storedID) isRestoring() bool {
	return s.Stage == stageRestoring || s.RestoredAuthorityVersion > 0
}

// checkUsable returns document.ErrDamaged if a restore of the bucket is unfinished, and bucket.ErrUnsafe if it holds backups.
func (s storedID) checkUsable() error {
	switch {
	case s.isRestoring():
		return document.NewDamageError(idKey, "shows an unfinished restore; repeat `ringlog admin restore` or `ringlog admin move`")
	case s.Stage != "":
		return fmt.Errorf("%w: it holds backups of cluster %s; restore one to an empty bucket with `ringlog admin restore --from`, "+
			"or check it with `ringlog admin backup verify`", bucket.ErrUnsafe, s.ID)
	}
	return nil
}

// Status describes the identity in a bucket. It is the zero value if there is none.
type Status struct {
	ID string
	// Binding is an opaque value that each Rebind and Restore changes. It is empty in an identity of the first release.
	Binding string
	// IsRestoring is set while a Restore is unfinished.
	IsRestoring bool
	// RestoreSource is the source of the last Restore, until a Rebind.
	RestoreSource string
	// FirstID is Identity.FirstID.
	FirstID string
	// MoveTarget is the URL that MarkMoved has recorded, or empty.
	MoveTarget string
}

// ReadStatus returns the status of store. It ignores its location.
func ReadStatus(ctx context.Context, store bucket.Bucket) (Status, error) {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	if err != nil || !stored.Exists() {
		return Status{}, err
	}
	value := stored.Value
	targetURL, err := readMoveTarget(ctx, store, value.Binding)
	return Status{
		ID: value.ID, Binding: value.Binding, IsRestoring: value.isRestoring(),
		RestoreSource: value.RestoreSource, FirstID: value.FirstID, MoveTarget: targetURL,
	}, err
}

// IsUnbound reports whether store has the identity of the first release, which records no location.
func IsUnbound(ctx context.Context, store bucket.Bucket) (bool, error) {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	return stored.Exists() && !stored.Value.isBound() && stored.Value.checkUsable() == nil, err
}

// CheckOriginal returns an error unless store is the bucket to which a cluster is bound. That cluster may have moved.
func CheckOriginal(ctx context.Context, store *bucket.Client) error {
	stored, err := readOrProveAbsence(ctx, store, "")
	if err != nil {
		return err
	}
	if !stored.Value.isBound() {
		return errors.New("no cluster of this release has run on the bucket; check the name and the prefix in --bucket")
	}
	_, err = checkSameBucket(ctx, store, stored.Value)
	return err
}

// MarkBackupDestination makes store, which must have no other identity, the destination of the backups of clusterID. No
// node starts on it afterwards, and neither Restore nor Rebind changes it.
func MarkBackupDestination(ctx context.Context, store bucket.Bucket, clusterID string) error {
	_, err := newIDDocument(store).ReadAndUpdate(ctx, idSnapshot{}, func(current idSnapshot, _ bool) (*storedID, error) {
		switch {
		case !current.Exists():
			return &storedID{ID: clusterID, Stage: stageBackup}, nil
		case current.Value.Stage != stageBackup:
			return nil, fmt.Errorf("the destination is the bucket of cluster %s, or a copy of it; use an empty bucket or prefix", current.Value.ID)
		case current.Value.ID != clusterID:
			return nil, fmt.Errorf("the destination holds the backups of cluster %s, not of %s; use another prefix", current.Value.ID, clusterID)
		}
		return nil, nil
	})
	return err
}
