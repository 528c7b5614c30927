package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/ring"
)

// This file has what the commands with --bucket share.

// openCheckedBucket refuses a URL whose endpoints differ from the bucket's in number or order, since requests would reach the
// wrong ones. It also refuses a cluster version that this release does not support.
func openCheckedBucket(ctx context.Context, config bucket.Config) (*bucket.Client, error) {
	store, err := bucket.Open(config)
	if err != nil {
		return nil, err
	}
	// A wrong endpoint must fail soon, also after bucket.WithLongTimeouts.
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	if err := store.CheckShardOrder(ctx); err != nil {
		return nil, err
	}
	_, err = ring.ReadClusterVersion(ctx, store)
	return store, err
}

func (f *adminFlags) openBucket(ctx context.Context) (*bucket.Client, error) {
	return openCheckedBucket(ctx, f.bucket)
}

// runWithBucket adapts run to cobra.Command.RunE, for a command that needs no running node.
func (f *adminFlags) runWithBucket(run func(*cobra.Command, *bucket.Client) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		if f.bucket.URL == "" {
			return errors.New("--bucket is required")
		}
		store, err := f.openBucket(command.Context())
		if err != nil {
			return err
		}
		command.SetContext(bucket.WithLongTimeouts(command.Context()))
		return run(command, store)
	}
}

// checkNotMoved is identity.CheckNotMoved, except that it only warns of identity.ErrUnprovenEndpoints if isReadOnly.
func checkNotMoved(command *cobra.Command, store *bucket.Client, isReadOnly bool) error {
	err := identity.CheckNotMoved(command.Context(), store)
	if isReadOnly && errors.Is(err, identity.ErrUnprovenEndpoints) {
		command.PrintErrf("Warning: %v.\n", err)
		return nil
	}
	return err
}

var errNoCluster = errors.New("the bucket has neither a cluster ID nor a ring; check the name and the prefix in --bucket, " +
	"or run `ringlog admin rebind --cluster-id ID`")

// findClusterID returns the ID that the ring records, which is that of the data directories, or else that of the identity.
func findClusterID(ctx context.Context, store bucket.Bucket) (string, error) {
	stored, ringError := ring.ReadUnverified(ctx, store, ring.Stored{})
	if ringError == nil && stored.Ring != nil {
		return stored.Ring.ClusterID, nil
	}
	if clusterID, err := identity.ReadID(ctx, store); err != nil || clusterID != "" {
		return clusterID, err
	}
	return "", cmp.Or(ringError, errNoCluster)
}
