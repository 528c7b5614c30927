package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/ring"
	"ringlog/internal/tenant"
)

// runWithBucket adapts run to cobra.Command.RunE, for a command that needs no running node.
func (f *adminFlags) runWithBucket(run func(*cobra.Command, *bucket.Client) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		if f.bucket.URL == "" {
			return errors.New("--bucket is required")
		}
		store, err := bucket.Open(f.bucket)
		if err != nil {
			return err
		}
		return run(command, store)
	}
}

func newRestoreCommand(f *adminFlags) *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "restore --bucket URL [--force]",
		Short: "Make a copy of a bucket a cluster of its own",
		Long: "Give a copy of a bucket a new cluster ID, a new certificate authority and a ring without nodes.\n" +
			"Three or more nodes with empty data directories then serve its lines, and never contact the original cluster.",
		Example: "  ringlog admin restore --bucket 's3://logs-copy?endpoint=https://s3.eu-west-1.amazonaws.com'",
		Args:    cobra.NoArgs,
		RunE: f.runWithBucket(func(command *cobra.Command, store *bucket.Client) error {
			clusterID, err := restoreBucket(command.Context(), store, isForced)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "The bucket now belongs to cluster %s. Start at least 3 nodes with empty data directories.\n", clusterID)
			}
			return err
		}),
	}
	f.addBucketFlags(command)
	command.Flags().BoolVar(&isForced, "force", false, "restore a bucket that is not provably a copy; the unflushed lines of its nodes are lost")
	return command
}

// restoreBucket writes the identity last, so that no node starts on a copy whose restore was interrupted.
func restoreBucket(ctx context.Context, store *bucket.Client, isForced bool) (clusterID string, err error) {
	if _, err := findClusterID(ctx, store); err != nil {
		return "", err
	}
	isCopy, err := identity.IsCopy(ctx, store)
	if err != nil {
		return "", err
	}
	if !isCopy && !isForced {
		return "", errors.New("the bucket may be a cluster's own, and not a copy: it is bound to no other location; " +
			"if no node uses it, pass --force")
	}
	if err := tenant.NewRegistry(store).CompleteCopy(ctx); err != nil {
		return "", err
	}
	clusterID = rand.Text()
	if err := ring.Reset(ctx, store, clusterID); err != nil {
		return "", err
	}
	return clusterID, identity.Rebind(ctx, store, clusterID)
}

func newRebindCommand(f *adminFlags) *cobra.Command {
	var fallbackClusterID string
	command := &cobra.Command{
		Use:   "rebind --bucket URL",
		Short: "Bind a stopped cluster to a bucket URL, with a new certificate authority",
		Long: "Bind a cluster to the bucket at URL, and give it a new certificate authority. Its data directories stay valid.\n" +
			"Use it after the bucket has moved, if an object under cluster/ is lost, or to replace the authority.\n" +
			"Stop all nodes first: a node that starts afterwards cannot talk to one that started before.",
		Example: "  ringlog admin rebind --bucket 's3://logs?endpoint=https://new-store.example.com'",
		Args:    cobra.NoArgs,
		RunE: f.runWithBucket(func(command *cobra.Command, store *bucket.Client) error {
			clusterID, err := findClusterID(command.Context(), store)
			if errors.Is(err, errNoCluster) && fallbackClusterID != "" {
				clusterID = fallbackClusterID
			} else if err != nil {
				return err
			}
			if err := identity.Rebind(command.Context(), store, clusterID); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Cluster %s is bound to this bucket, and has a new certificate authority.\n", clusterID)
			return nil
		}),
	}
	f.addBucketFlags(command)
	command.Flags().StringVar(&fallbackClusterID, "cluster-id", "", "`ID` that the nodes' logs name, if no object of the bucket records it")
	return command
}

var errNoCluster = errors.New("the bucket has neither a cluster ID nor a ring; check the name and the prefix in --bucket, " +
	"or run `ringlog admin rebind --cluster-id ID`")

// findClusterID returns the ID that the identity records, or else that of the ring.
func findClusterID(ctx context.Context, store bucket.Bucket) (string, error) {
	if clusterID, err := identity.ReadID(ctx, store); err != nil || clusterID != "" {
		return clusterID, err
	}
	stored, err := ring.ReadUnverified(ctx, store, ring.Stored{})
	if err != nil {
		return "", err
	}
	if stored.Ring == nil {
		return "", errNoCluster
	}
	return stored.Ring.ClusterID, nil
}
