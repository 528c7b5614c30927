package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/ring"
)

const (
	// noFormerBucket is the value of --former-bucket that skips the comparison.
	noFormerBucket = "none"
	// formerBucketTimeout bounds the first read at each location of the former bucket.
	formerBucketTimeout = 10 * time.Second
)

// errUnverifiedCopy means that the former bucket could not show that the copy is complete.
var errUnverifiedCopy = errors.New("the copy was not compared with the former bucket")

// moveCheck decides whether the bucket that `admin rebind` binds is a complete copy. A node cannot: it knows only its own
// partitions, and other nodes may have accepted pushes by the time that it starts.
type moveCheck struct {
	command   *cobra.Command
	store     *bucket.Client
	clusterID string
	// formerConfig has an empty URL to select the locations that the identity in store lists.
	formerConfig bucket.Config
	isForced     bool
}

// run returns an error if the copy is known or likely to be incomplete. If the former bucket confirms it, run retires that bucket.
func (m moveCheck) run(ctx context.Context) error {
	candidates, err := m.openFormerBuckets(ctx)
	if err != nil || len(candidates) == 0 {
		return m.checkUnverifiedCopy(ctx, err)
	}
	var causes []error
	for _, former := range candidates {
		err := m.compareAndRetire(ctx, former)
		if errors.Is(err, identity.ErrIncompleteCopy) {
			return fmt.Errorf("%w; stop all nodes, copy the objects again, and repeat this command; if the former bucket is itself "+
				"damaged or outdated, pass --former-bucket %s", err, noFormerBucket)
		}
		if !errors.Is(err, errUnverifiedCopy) || m.formerConfig.URL != "" {
			return err
		}
		causes = append(causes, err)
	}
	return m.checkUnverifiedCopy(ctx, errors.Join(causes...))
}

// openFormerBuckets returns a client for each name of the former bucket, and none if no move is known.
func (m moveCheck) openFormerBuckets(ctx context.Context) ([]*bucket.Client, error) {
	if m.formerConfig.URL != "" && m.formerConfig.URL != noFormerBucket {
		former, err := bucket.Open(m.formerConfig)
		return []*bucket.Client{former}, err
	}
	locations, err := identity.FindFormerLocations(ctx, m.store)
	if err != nil || len(locations) == 0 {
		return nil, err
	}
	if m.formerConfig.URL == noFormerBucket {
		return nil, errUnverifiedCopy
	}
	candidates := make([]*bucket.Client, len(locations))
	for index, location := range locations {
		if candidates[index], err = m.store.OpenLocation(location, m.formerConfig.CredentialsFile); err != nil {
			return nil, err
		}
	}
	return candidates, nil
}

// compareAndRetire returns errUnverifiedCopy if former does not answer, or no longer has the cluster.
func (m moveCheck) compareAndRetire(ctx context.Context, former *bucket.Client) error {
	readCtx, cancel := context.WithTimeout(ctx, formerBucketTimeout)
	defer cancel()
	var formerID string
	err := former.CheckShardOrder(readCtx)
	if err == nil {
		formerID, err = identity.ReadID(readCtx, former)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errUnverifiedCopy, err)
	}
	if formerID != "" && formerID != m.clusterID {
		return fmt.Errorf("%w, which now belongs to cluster %s", errUnverifiedCopy, formerID)
	}
	m.command.PrintErrln("Comparing the bucket with the former one.")
	err = identity.CompareCopy(ctx, former, m.store)
	// A tool that deletes each object after copying it leaves only those that the copy lacks.
	if formerID == "" && !errors.Is(err, identity.ErrIncompleteCopy) {
		return errors.Join(fmt.Errorf("%w, which no longer has a cluster ID", errUnverifiedCopy), err)
	}
	if err != nil {
		return err
	}
	target, err := m.store.ReadLocation(ctx)
	if err != nil {
		return err
	}
	if err := identity.MarkMoved(ctx, former, target); err != nil {
		m.command.PrintErrf("The former bucket could not be marked as moved: %v. Change --bucket on every node before you start any.\n", err)
	}
	return nil
}

// checkUnverifiedCopy returns cause unless that is errUnverifiedCopy. If the former bucket has rejected the request, other
// credentials may allow the comparison, so a copy that looks early is refused. If it is gone, no better copy can be made.
func (m moveCheck) checkUnverifiedCopy(ctx context.Context, cause error) error {
	if !errors.Is(cause, errUnverifiedCopy) {
		return cause
	}
	if err := checkStopsRecorded(ctx, m.store); err != nil {
		if errors.Is(cause, bucket.ErrRejected) && !m.isForced {
			return fmt.Errorf("%w, and %w; pass --former-bucket-credentials-file to compare them, or --force if the copy "+
				"was finished after all nodes had exited", err, cause)
		}
		m.command.PrintErrf("Warning: %v.\n", err)
	}
	m.command.PrintErrf("Warning: %v. Keep agents away until every node is ready, and change --bucket on every node before you start any.\n", cause)
	return nil
}

// checkStopsRecorded returns an error unless store has the stop of each serving ingester, which is that node's last write.
func checkStopsRecorded(ctx context.Context, store bucket.Bucket) error {
	stored, err := ring.ReadUnverified(ctx, store, ring.Stored{})
	if err != nil || stored.Ring == nil {
		return err
	}
	for _, node := range stored.Ring.GetServingNodes() {
		holder, err := ring.ReadHolder(ctx, store, node.ID)
		if err != nil {
			return err
		}
		if node.Roles.Has(ring.RoleIngester) && holder.Stop == nil {
			return fmt.Errorf("the copy records no stop of node %s, so that node was killed or ran during the copy", node.ID)
		}
	}
	return nil
}
