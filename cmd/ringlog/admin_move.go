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

var errUnknownFormerURL = errors.New("the bucket records no former URL")

// checkNotMoved is identity.CheckNotMoved, except that it only warns of identity.ErrUnprovenEndpoints if isReadOnly.
func checkNotMoved(command *cobra.Command, store *bucket.Client, isReadOnly bool) error {
	err := identity.CheckNotMoved(command.Context(), store)
	if isReadOnly && errors.Is(err, identity.ErrUnprovenEndpoints) {
		command.PrintErrf("Warning: %v.\n", err)
		return nil
	}
	return err
}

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

// formerBucket is one name of the bucket before the move.
type formerBucket struct {
	*bucket.Client
	url string
}

// run returns an error if the copy is known or likely to be incomplete. If the former bucket confirms it, run retires that bucket.
func (m moveCheck) run(ctx context.Context) error {
	candidates, err := m.openFormerBuckets(ctx)
	if err != nil {
		return m.checkUnverifiedCopy(ctx, err, "URL")
	}
	if len(candidates) == 0 {
		return m.checkWithoutFormerLocation(ctx)
	}
	var causes []error
	for _, former := range candidates {
		err := m.compareWithFormer(ctx, former)
		switch {
		case err == nil:
			return m.retireFormer(ctx, former)
		case errors.Is(err, errClusterRunning):
			return fmt.Errorf("nodes run on the former bucket %s, so nothing was changed; stop them, copy the objects again, and repeat "+
				"this command; to use a copy beside the original, run `ringlog admin restore` on it", former.url)
		case errors.Is(err, identity.ErrIncompleteCopy):
			return fmt.Errorf("%w; stop all nodes, copy the objects again, and repeat this command; if the former bucket is itself "+
				"damaged or outdated, pass --former-bucket %s", err, noFormerBucket)
		case errors.Is(err, identity.ErrForeignObject):
			return fmt.Errorf("%w; another cluster may have run on this bucket, so copy the objects to an empty one; if the former "+
				"bucket is itself damaged or outdated, pass --former-bucket %s", err, noFormerBucket)
		case !errors.Is(err, errUnverifiedCopy) || m.formerConfig.URL != "":
			return fmt.Errorf("%w; to bind the copy without a comparison, pass --former-bucket %s", err, noFormerBucket)
		}
		causes = append(causes, err)
	}
	return m.checkUnverifiedCopy(ctx, errors.Join(causes...), "'"+candidates[0].url+"'")
}

// openFormerBuckets returns a client for each name of the former bucket, and none if no move is known.
func (m moveCheck) openFormerBuckets(ctx context.Context) ([]formerBucket, error) {
	if m.formerConfig.URL != "" && m.formerConfig.URL != noFormerBucket {
		former, err := bucket.Open(m.formerConfig)
		return []formerBucket{{former, m.formerConfig.URL}}, err
	}
	locations, err := identity.FindFormerLocations(ctx, m.store)
	if err == nil && len(locations) == 0 && m.formerConfig.URL == "" {
		if locations, err = identity.FindMoveTarget(ctx, m.store); err == nil && len(locations) > 0 {
			m.command.PrintErrf("The cluster has moved to %s. To return from there, that counts as the former bucket, and this one "+
				"as its copy.\n", locations[0])
		}
	}
	if err != nil || len(locations) == 0 {
		return nil, err
	}
	if m.formerConfig.URL == noFormerBucket {
		return nil, errUnverifiedCopy
	}
	candidates := make([]formerBucket, len(locations))
	for index, location := range locations {
		candidates[index].url = location.String()
		if candidates[index].Client, err = m.store.OpenLocation(location, m.formerConfig.CredentialsFile); err != nil {
			return nil, err
		}
	}
	return candidates, nil
}

// checkWithoutFormerLocation handles an identity that is missing, unbound, or bound to m.store, as after an earlier rebind.
func (m moveCheck) checkWithoutFormerLocation(ctx context.Context) error {
	if m.formerConfig.URL == noFormerBucket {
		// The flag must also work if the marker is unreadable.
		if targets, err := identity.FindMoveTarget(ctx, m.store); err == nil && len(targets) > 0 {
			m.warnOfUnmarkedBucket(targets[0])
		}
		return nil
	}
	if m.formerConfig.CredentialsFile != "" {
		return fmt.Errorf("%w, for example because this command has bound it before; with --former-bucket-credentials-file, "+
			"also pass --former-bucket URL", errUnknownFormerURL)
	}
	isUnbound, err := identity.IsUnbound(ctx, m.store)
	if err != nil {
		return err
	}
	if isUnbound {
		return m.checkUnverifiedCopy(ctx, fmt.Errorf("%w: %w", errUnverifiedCopy, errUnknownFormerURL), "URL")
	}
	storedID, err := identity.ReadID(ctx, m.store)
	if err != nil {
		return err
	}
	reason := "The cluster is already bound to this bucket"
	if storedID == "" {
		reason = "Warning: the bucket has lost the record of its URL"
	}
	m.command.PrintErrf("%s, so nothing is compared. If it is a copy on which no node has started, repeat this command with "+
		"--former-bucket URL.\n", reason)
	return nil
}

// compareWithFormer returns errUnverifiedCopy if former does not answer, or no longer has the cluster, and errClusterRunning if
// nodes use it. m.isForced covers only the nodes of m.store.
func (m moveCheck) compareWithFormer(ctx context.Context, former formerBucket) error {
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
	if err := m.checkNoOtherMove(ctx, former); err != nil {
		return err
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
	if err := identity.CheckNoForeignObjects(ctx, former, m.store); err != nil {
		return err
	}
	// A replica of a running cluster's bucket also passes the comparison.
	if checkStopsRecorded(ctx, former, func(ring.Node) bool { return true }) != nil {
		m.command.PrintErrln("The former bucket does not record the stop of every node.")
		if err := checkLeaseUnchanged(m.command, former, leaseTakeoverTimeout); err != nil {
			return err
		}
	}
	// A node may have started meanwhile.
	return identity.CompareRing(ctx, former, m.store)
}

// checkNoOtherMove returns an error if former is marked as moved to another bucket than m.store, which may be newer and accepts
// nodes. It only warns if --former-bucket names former.
func (m moveCheck) checkNoOtherMove(ctx context.Context, former formerBucket) error {
	targets, err := identity.FindMoveTarget(ctx, former.Client)
	if err != nil || len(targets) == 0 {
		return err
	}
	location, err := m.store.ReadLocation(ctx)
	if err != nil || location.String() == targets[0].String() {
		return err
	}
	if m.formerConfig.URL != "" {
		m.warnOfUnmarkedBucket(targets[0])
		return nil
	}
	return fmt.Errorf("the former bucket %[1]s has already moved to %[2]s, so nothing was changed; pass --former-bucket '%[2]s' to compare "+
		"with that bucket and mark it, or --former-bucket '%[1]s' if that move was abandoned", former.url, targets[0])
}

func (m moveCheck) warnOfUnmarkedBucket(location bucket.Location) {
	m.command.PrintErrf("Warning: the cluster has moved before, and this command neither compares nor marks that copy: %s may still accept "+
		"nodes. Change --bucket on every node before you start any.\n", location)
}

// retireFormer precedes the binding, so that an interrupted command can be repeated with the same flags.
func (m moveCheck) retireFormer(ctx context.Context, former formerBucket) error {
	target, err := m.store.ReadLocation(ctx)
	if err != nil {
		return err
	}
	if err := m.store.WithProbe(ctx, func(string) {}); err != nil {
		return fmt.Errorf("a test write to %s failed, so neither bucket was changed: %w", target, err)
	}
	if err := identity.MarkMoved(ctx, former, target); err != nil {
		m.command.PrintErrf("Warning: the former bucket could not be marked as moved: %v. Repeat this command with --former-bucket '%s' "+
			"before any node starts, or change --bucket on every node before you start any.\n", err, former.url)
		return nil
	}
	m.command.PrintErrf("Marked the former bucket %s as moved: no node starts on it until `ringlog admin rebind` runs there.\n", former.url)
	return nil
}

// checkUnverifiedCopy returns cause unless that is errUnverifiedCopy. If the former bucket has rejected the request or its URL is
// unknown, a flag may allow the comparison, so a copy that looks early is refused. If it is gone, no better copy can be made.
// formerURL is the value of --former-bucket that the warning suggests.
func (m moveCheck) checkUnverifiedCopy(ctx context.Context, cause error, formerURL string) error {
	if !errors.Is(cause, errUnverifiedCopy) {
		return cause
	}
	if err := checkStopsRecorded(ctx, m.store, func(node ring.Node) bool { return node.Roles.Has(ring.RoleIngester) }); err != nil {
		if errors.Is(cause, bucket.ErrRejected) && !m.isForced {
			return fmt.Errorf("%w, and %w; pass --former-bucket-credentials-file to compare them, or --force if the copy "+
				"was finished after all nodes had exited", err, cause)
		}
		if errors.Is(cause, errUnknownFormerURL) && !m.isForced {
			return fmt.Errorf("%w, and %w; pass --former-bucket URL to compare them, or --former-bucket %s if the bucket has not "+
				"moved, or the former one is gone", err, cause, noFormerBucket)
		}
		m.command.PrintErrf("Warning: %v.\n", err)
	}
	m.command.PrintErrf("Warning: %v. To compare them, repeat this command with --former-bucket %s before any node starts. Otherwise keep "+
		"agents away until every node is ready, and change --bucket on every node before you start any.\n", cause, formerURL)
	return nil
}

// checkStopsRecorded returns an error unless store has the stop of each serving node that isSelected, which is that node's last write.
func checkStopsRecorded(ctx context.Context, store bucket.Bucket, isSelected func(ring.Node) bool) error {
	stored, err := ring.ReadUnverified(ctx, store, ring.Stored{})
	if err != nil || stored.Ring == nil {
		return err
	}
	for _, node := range stored.Ring.GetServingNodes() {
		holder, err := ring.ReadHolder(ctx, store, node.ID)
		if err != nil {
			return err
		}
		if isSelected(node) && holder.Stop == nil {
			return fmt.Errorf("the copy records no stop of node %s, so that node was killed or ran during the copy", node.ID)
		}
	}
	return nil
}
