package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

// openBucket refuses a URL whose endpoints differ from the bucket's in number or order, since writes would reach the wrong ones.
func (f *adminFlags) openBucket(ctx context.Context) (*bucket.Client, error) {
	store, err := bucket.Open(f.bucket)
	if err != nil {
		return nil, err
	}
	return store, store.CheckShardOrder(ctx)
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
		return run(command, store)
	}
}

func newRestoreCommand(f *adminFlags) *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "restore --bucket URL [--force]",
		Short: "Make a copy of a bucket a cluster of its own",
		Long: "Give a copy of a bucket a new cluster ID, a new certificate authority and a ring without nodes.\n" +
			"Three or more nodes with empty data directories then serve its lines, and never contact the original cluster.\n" +
			"No node starts until the command has finished. If it is interrupted, repeat it.",
		Example: "  ringlog admin restore --bucket 's3://logs-copy?endpoint=https://s3.eu-west-1.amazonaws.com'",
		Args:    cobra.NoArgs,
		RunE: f.runWithBucket(func(command *cobra.Command, store *bucket.Client) error {
			clusterID, err := restoreBucket(command, store, isForced)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "The bucket now belongs to cluster %s. Start at least 3 nodes with empty data directories.\n", clusterID)
			}
			return err
		}),
	}
	f.addBucketFlags(command)
	command.Flags().BoolVar(&isForced, "force", false, "restore a bucket that is in use, or not provably a copy; the unflushed lines of its nodes are lost")
	return command
}

func restoreBucket(command *cobra.Command, store *bucket.Client, isForced bool) (clusterID string, err error) {
	ctx := command.Context()
	if _, err := findClusterID(ctx, store); err != nil {
		return "", err
	}
	checkUnused := func(isCopy bool) error {
		if isForced {
			return nil
		}
		if !isCopy {
			return errors.New("the bucket may be a cluster's own, and not a copy: it is bound to no other location, or that does not answer; " +
				"if no node uses it, pass --force")
		}
		// Another bucket name may still be an alias of the original.
		return checkLeaseUnchanged(command, store, leaseRenewalTimeout)
	}
	return identity.Restore(ctx, store, checkUnused, func(store bucket.Bucket, clusterID string) error {
		if err := tenant.NewRegistry(store).CompleteCopy(ctx); err != nil {
			return err
		}
		isSuspended, err := tenant.NewRegistry(store).SuspendUnrecordedRetentions(ctx)
		if err != nil {
			return err
		}
		if isSuspended {
			command.PrintErrln("The copy does not record the original's retentions, so no line expires. Start the nodes with the original's " +
				"--config, and then run 'ringlog admin tenant apply-retention'.")
		}
		manager := memory.NewManager(memory.DefaultLimitBytes)
		defer manager.Close()
		report, err := compactor.New(compactor.Config{Store: catalog.NewStore(catalog.Config{Bucket: store}), Memory: manager}).CompleteCopy(ctx)
		if err != nil {
			return err
		}
		for _, rebuilt := range report.RebuiltTenants {
			command.PrintErrf("The copy had no manifest of tenant %q, so one was built from its objects.\n", rebuilt)
		}
		for _, key := range report.MissingKeys {
			command.PrintErrf("Object %s is missing, as after a backup that ended early. Queries that need it fail until you copy it again, or run "+
				"'ringlog admin abandon-object', which keeps those of its lines that older objects of the copy have.\n", key)
		}
		for _, key := range report.CorruptKeys {
			if !slices.Contains(report.UnresolvedKeys, key) {
				command.PrintErrf("Object %s is corrupt; copy it again if you can. Once the nodes run, 'ringlog admin verify' shows whether they need it.\n", key)
			}
		}
		if len(report.UnresolvedKeys) > 0 {
			return fmt.Errorf("the restore is unfinished, because no other object provably has the lines of these corrupt ones: %s; "+
				"copy each again, or delete it from the copy to give up the lines that only it has, and repeat this command",
				strings.Join(report.UnresolvedKeys, ", "))
		}
		recoveryState, err := ring.ReadRecoveryStateOfCopy(ctx, store)
		if err != nil {
			return err
		}
		if err := recordMissingObjects(command, store, recoveryState); err != nil {
			return err
		}
		return ring.Reset(ctx, store, clusterID)
	})
}

const (
	// leaseRenewalTimeout is the time within which a running controller renews its lease.
	leaseRenewalTimeout = 2*controller.LeaseRenewalInterval + time.Second
	// leaseTakeoverTimeout is the time within which another running node replaces a controller that has failed.
	leaseTakeoverTimeout = controller.LeaseDuration + 2*controller.LeaseCheckInterval
)

var errClusterRunning = errors.New("a cluster runs on this bucket")

// checkLeaseUnchanged returns errClusterRunning if a node writes the controller's lease within duration.
func checkLeaseUnchanged(command *cobra.Command, store bucket.Bucket, duration time.Duration) error {
	const pollInterval = 500 * time.Millisecond
	ctx := command.Context()
	command.PrintErrf("Checking for %s that no node uses the bucket.\n", duration)
	var firstETag bucket.ETag
	for elapsed := time.Duration(0); ; elapsed += pollInterval {
		_, etag, err := store.Get(ctx, ring.LeaseKey, "")
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		if elapsed == 0 {
			firstETag = etag
		}
		if etag != firstETag {
			return fmt.Errorf("%w: object %s has just changed; stop all of its nodes, or pass --force", errClusterRunning, ring.LeaseKey)
		}
		if elapsed >= duration || !wait.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

func newRebindCommand(f *adminFlags) *cobra.Command {
	var fallbackClusterID string
	var formerConfig bucket.Config
	var isForced bool
	command := &cobra.Command{
		Use:   "rebind --bucket URL [--force]",
		Short: "Bind a stopped cluster to a bucket URL, with a new certificate authority",
		Long: "Bind a cluster to the bucket at URL, and give it a new certificate authority. Its data directories stay valid.\n" +
			"Use it after the bucket has moved, if an object under cluster/ is lost, or to replace the authority.\n" +
			"Stop all nodes first: a node that starts afterwards cannot talk to one that started before.\n" +
			"The command first watches the bucket for 15 s, and refuses one on which a node runs.\n" +
			"After a move, it refuses if the copy differs from the former bucket or nodes run there, and then makes nodes refuse the former one.",
		Example: "  ringlog admin rebind --bucket 's3://logs?endpoint=https://new-store.example.com'",
		Args:    cobra.NoArgs,
		RunE: f.runWithBucket(func(command *cobra.Command, store *bucket.Client) error {
			clusterID, err := findClusterID(command.Context(), store)
			if errors.Is(err, errNoCluster) && fallbackClusterID != "" {
				clusterID = fallbackClusterID
			} else if err != nil {
				return err
			}
			if !isForced {
				if err := checkLeaseUnchanged(command, store, leaseTakeoverTimeout); err != nil {
					return err
				}
			}
			if formerConfig.URL != "" {
				formerConfig.CredentialsFile = cmp.Or(formerConfig.CredentialsFile, f.bucket.CredentialsFile)
			}
			if err := (moveCheck{command, store, clusterID, formerConfig, isForced}).run(command.Context()); err != nil {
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
	command.Flags().BoolVar(&isForced, "force", false, "do not check that the nodes of this bucket are stopped")
	command.Flags().StringVar(&formerConfig.URL, "former-bucket", "", "`URL` of the bucket before the move, or 'none' to compare nothing (default: the URL that the copy records)")
	command.Flags().StringVar(&formerConfig.CredentialsFile, "former-bucket-credentials-file", "", "credentials `file` of the former bucket (default: the credentials of --bucket)")
	command.Flags().StringVar(&fallbackClusterID, "cluster-id", "", "`ID` that the nodes' logs name, if no object of the bucket records it")
	return command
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
