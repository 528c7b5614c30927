package identity

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/bucket"
)

// moveMarkerPrefix is followed by the binding that a move has retired. A marker therefore has no effect after a Rebind.
const moveMarkerPrefix = "cluster/moved-"

// MarkMoved makes nodes refuse former while it has the Status.Binding binding. Their error names target. It returns an
// error if another move has marked that binding first.
func MarkMoved(ctx context.Context, former bucket.Bucket, binding string, target bucket.Location) error {
	_, putErr := former.PutIf(ctx, moveMarkerPrefix+binding, []byte(target.String()), "")
	markedURL, err := readMoveTarget(ctx, former, binding)
	switch {
	case err != nil || markedURL == "":
		return errors.Join(errors.New("the former bucket could not be marked as moved"), putErr, err)
	case markedURL != target.String():
		return fmt.Errorf("the cluster has already moved to %q", markedURL)
	}
	return nil
}

// readMoveTarget returns the URL that MarkMoved has recorded for binding, or "".
func readMoveTarget(ctx context.Context, store bucket.Bucket, binding string) (string, error) {
	targetURL, _, err := store.Get(ctx, moveMarkerPrefix+binding, "")
	if errors.Is(err, bucket.ErrNotFound) {
		return "", nil
	}
	return string(targetURL), err
}

// CheckNotMoved precedes a command that works on store without a node. It returns bucket.ErrUnsafe if MarkMoved has
// retired store, if some of its endpoints are another bucket's, or if it holds backups. It also refuses the target of an
// unfinished restore or move. A missing or corrupt identity shows none of these. The error wraps ErrUnprovenEndpoints
// only if none is proven.
func CheckNotMoved(ctx context.Context, store *bucket.Client) error {
	data, _, err := store.Get(ctx, idKey, "")
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	stored, _, err := newIDDocument(store).Codec.Decode(data)
	// A salvage may need a repair of the settings before it can finish.
	if err != nil || stored.isRestoring() && stored.RestoreSource == SalvageSource {
		return nil
	}
	if err := stored.checkUsable(); err != nil {
		return err
	}
	if err := checkNotMoved(ctx, store, stored); err != nil {
		return err
	}
	return checkNotPartial(ctx, store, stored)
}

// CheckNotMoved returns bucket.ErrUnsafe if MarkMoved has retired i. It reads only the mark.
func (i Identity) CheckNotMoved(ctx context.Context, store bucket.Bucket) error {
	return checkNotMoved(ctx, store, storedID{ID: i.ID, Binding: i.Binding})
}

// checkNotMoved returns bucket.ErrUnsafe if MarkMoved has retired the identity stored.
func checkNotMoved(ctx context.Context, store bucket.Bucket, stored storedID) error {
	targetURL, err := readMoveTarget(ctx, store, stored.Binding)
	if err != nil || targetURL == "" {
		return err
	}
	return fmt.Errorf("%w: cluster %s has moved to %q; correct --bucket, or abandon the move with `ringlog admin rebind` "+
		"on this bucket", bucket.ErrUnsafe, stored.ID, targetURL)
}

// DescribeRebind returns the risk of a Rebind of store, which an operator must accept, or "" if there is none.
func DescribeRebind(ctx context.Context, store *bucket.Client) (risk string, _ error) {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	if err != nil || !stored.Exists() {
		return "", err
	}
	if err := stored.Value.checkUsable(); err != nil {
		return "", err
	}
	found := relationSame
	if stored.Value.isBound() {
		if found, err = findRelation(ctx, store, stored.Value); err != nil {
			return "", err
		}
	}
	if found == relationPartial {
		// The former URL would stay usable, and write to the endpoints that both have.
		return "", fmt.Errorf("%w: it shares some endpoints with %s; use `ringlog admin move` to another prefix",
			bucket.ErrUnsafe, stored.Value.Locations[0])
	}
	targetURL, err := readMoveTarget(ctx, store, stored.Value.Binding)
	if targetURL != "" {
		risk = fmt.Sprintf("this abandons the move to %q. If that move has finished, that bucket stays a separate cluster, "+
			"and this one lacks the lines and revocations that it has received", targetURL)
	} else if found != relationSame {
		risk = fmt.Sprintf("this bucket is not provably the one at %s. If it is a copy, its completeness is unknown: searches may "+
			"omit lines, revoked tokens may work again, and the original still accepts nodes. While the original exists, use "+
			"`ringlog admin move` instead", stored.Value.Locations[0])
	}
	return risk, err
}
