package identity

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/parallel"
)

// moveMarkerPrefix is followed by the binding that a move has retired. A marker therefore has no effect after a Rebind.
const moveMarkerPrefix = "cluster/moved-"

// A move and a Rebind of its source may overlap. Each creates the outcome of the binding before it makes a bucket usable, and
// only the first succeeds. So at most one of the two buckets accepts nodes.
const (
	outcomePrefix = "cluster/outcome-"
	outcomeMoved  = "moved"
	outcomeRebind = "rebind"
)

var (
	// ErrMoveAbandoned means that the source of a move accepts nodes again.
	ErrMoveAbandoned = errors.New("the move was abandoned, so no node starts on the new bucket; if `ringlog admin rebind` was " +
		"interrupted on the former bucket, repeat it; a later move needs an empty target")
	// ErrMoveCommitted means that the target of a move may accept nodes.
	ErrMoveCommitted = errors.New("the move has copied the cluster, and can no longer be abandoned; if `ringlog admin move` was " +
		"interrupted, repeat it; to make this bucket a separate cluster, run `ringlog admin restore --salvage --force` on it")
)

// decideOutcome records outcome for binding, unless that has one. It returns the recorded one.
func decideOutcome(ctx context.Context, store bucket.Bucket, binding, outcome string) (string, error) {
	return createOrRead(ctx, store, outcomePrefix+binding, outcome)
}

// createOrRead creates the object key with content, unless it exists, and returns the stored content.
func createOrRead(ctx context.Context, store bucket.Bucket, key, content string) (string, error) {
	_, putErr := store.PutIf(ctx, key, []byte(content), "")
	stored, _, err := store.Get(ctx, key, "")
	if err != nil {
		return "", errors.Join(putErr, err)
	}
	return string(stored), nil
}

// CheckNoRebind returns ErrMoveAbandoned if a Rebind of binding has begun, after which CommitMove fails.
func CheckNoRebind(ctx context.Context, former bucket.Bucket, binding string) error {
	outcome, _, err := former.Get(ctx, outcomePrefix+binding, "")
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return nil
	case err == nil && string(outcome) == outcomeRebind:
		return ErrMoveAbandoned
	}
	return err
}

// CommitMove precedes the binding of a move's target. It returns ErrMoveAbandoned if former no longer has binding, or a Rebind of
// it has begun. Otherwise every later Rebind fails.
func CommitMove(ctx context.Context, former bucket.Bucket, binding string) error {
	outcome, err := decideOutcome(ctx, former, binding, outcomeMoved)
	if err != nil {
		return err
	}
	// A salvage, or the rebind of an earlier release, records no outcome.
	stored, err := newIDDocument(former).Read(ctx, idSnapshot{})
	if err == nil && (outcome != outcomeMoved || stored.Value.Binding != binding) {
		return ErrMoveAbandoned
	}
	return err
}

// abandonMove makes every move of the binding of stored fail, also one that has not marked the bucket yet, or returns ErrMoveCommitted.
func abandonMove(ctx context.Context, store bucket.Bucket, stored storedID) error {
	if !stored.isBound() {
		return nil
	}
	outcome, err := decideOutcome(ctx, store, stored.Binding, outcomeRebind)
	if err == nil && outcome != outcomeRebind {
		return ErrMoveCommitted
	}
	return err
}

// MarkMoved makes nodes refuse former while it has the Status.Binding binding. Their error names target. It returns an
// error if another move has marked that binding first.
func MarkMoved(ctx context.Context, former bucket.Bucket, binding string, target bucket.Location) error {
	markedURL, err := createOrRead(ctx, former, moveMarkerPrefix+binding, target.String())
	switch {
	case err != nil:
		return errors.Join(errors.New("the former bucket could not be marked as moved"), err)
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
	return fmt.Errorf("%w: cluster %s has moved to %q; correct --bucket, or abandon an unfinished move with `ringlog admin rebind` "+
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
	if found != relationSame {
		if err := checkOriginalUnreachable(ctx, store, stored.Value); err != nil {
			return "", err
		}
	}
	targetURL, err := readMoveTarget(ctx, store, stored.Value.Binding)
	if targetURL != "" {
		risk = fmt.Sprintf("this abandons the move to %q, and fails if that has finished. If an earlier release has finished it, "+
			"that bucket stays a separate cluster, and this one lacks the lines and revocations that it has received", targetURL)
	} else if found != relationSame {
		risk = fmt.Sprintf("this bucket is not provably the one at %s. If it is a copy, its completeness is unknown: searches may "+
			"omit lines, revoked tokens may work again, and the original accepts nodes if it still exists. In that case, use "+
			"`ringlog admin move` instead", stored.Value.Locations[0])
	}
	return risk, err
}

// checkOriginalUnreachable returns bucket.ErrUnsafe if a location of stored is another bucket than store, and still has that
// identity. Both would accept nodes after a Rebind of store. A location that does not answer gives no proof.
func checkOriginalUnreachable(ctx context.Context, store *bucket.Client, stored storedID) error {
	return parallel.Runner{}.RunTasks(len(stored.Locations), maxLocations, func(index int) error {
		original, err := store.OpenLocation(stored.Locations[index])
		if errors.Is(err, bucket.ErrNoCredentials) {
			return nil
		} else if err != nil {
			return err
		}
		if current, _ := newIDDocument(original).Read(ctx, idSnapshot{}); current.Value.getIdentity() != stored.getIdentity() {
			return nil
		}
		isCopy := false
		if err := store.WithProbe(ctx, func(probeName string) {
			hasProbe, err := original.HasProbe(ctx, probeName)
			isCopy = err == nil && !hasProbe
		}); err != nil || !isCopy {
			return err
		}
		return fmt.Errorf("%w: it is a copy, and the original at %s still answers; %s; if the original is beyond repair, delete its %s first",
			bucket.ErrUnsafe, stored.Locations[index], copyAdvice, idKey)
	})
}
