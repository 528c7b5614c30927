package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/storage/backup"
)

func newMoveCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "move --bucket URL --to URL [--prepare]",
		Short: "Move a stopped cluster to an empty bucket",
		Long: "Copy the lines, tokens and limits of a cluster to an empty bucket or prefix, and make nodes refuse the old one.\n" +
			"Stop all nodes with SIGTERM first. Afterwards, start them with the new --bucket and empty data directories.\n" +
			"No node starts on the new bucket until the command has finished. If it is interrupted, repeat it.\n\n" +
			"To shorten the downtime, run it with --prepare while the cluster still runs.",
		Example: "  ringlog admin move --bucket \"$OLD\" --to \"$NEW\" --prepare\n  ringlog admin move --bucket \"$OLD\" --to \"$NEW\"",
		Args:    cobra.NoArgs,
	}
	f.addBucketFlags(command)
	isPreparation := command.Flags().Bool("prepare", false, "only copy the data objects, and leave the cluster as it is")
	destination := f.addSecondBucket(command, "to", "`URL` of the new bucket")
	command.RunE = f.runWithBucket(func(command *cobra.Command, source *bucket.Client) error {
		target, err := destination.openBucket(command.Context())
		if err != nil {
			return err
		}
		reporter, stopReporter := startReporter(command, "Copied")
		defer stopReporter()
		if *isPreparation {
			if err = backup.PrepareMove(command.Context(), source, target, reporter); err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Copied %s. To finish the move, stop all nodes and repeat this command without "+
					"--prepare.\n", formatObjects(int(reporter.ObjectCount.Load()), reporter.Bytes.Load()))
			}
			return err
		}
		clusterID, err := backup.Move(command.Context(), source, target, reporter)
		return reportNewCluster(command, "Moved the cluster; no node starts on the old bucket.", clusterID, err)
	})
	return command
}

func newRebindCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "rebind --bucket URL [--confirm] [--force]",
		Short: "Bind a stopped cluster to its bucket again",
		Long: "Bind a cluster to the bucket at URL. Its data directories stay valid. Use it if the bucket's former URL\n" +
			"is gone, if cluster/id.json is lost, or to abandon an unfinished move.\n" +
			"To change buckets, use 'ringlog admin move'.\n" +
			"Stop all nodes first: a node that starts afterwards cannot talk to one that started before.\n" +
			"The command first watches the bucket for 15 s, and refuses one on which a node runs.",
		Example: "  ringlog admin rebind --bucket 's3://logs?endpoint=https://new-name.example.com' --confirm",
		Args:    cobra.NoArgs,
	}
	f.addBucketFlags(command)
	isForced := command.Flags().Bool("force", false, "do not check that the nodes of this bucket are stopped")
	isConfirmed := command.Flags().Bool("confirm", false, "accept the risk that the command states without this flag")
	fallbackClusterID := command.Flags().String("cluster-id", "", "`ID` that the nodes' logs name, if no object of the bucket records it")
	command.RunE = f.runWithBucket(func(command *cobra.Command, store *bucket.Client) error {
		ctx := command.Context()
		clusterID, err := findClusterID(ctx, store)
		if errors.Is(err, errNoCluster) && *fallbackClusterID != "" {
			clusterID = *fallbackClusterID
		} else if err != nil {
			return err
		}
		if risk, err := identity.DescribeRebind(ctx, store); err != nil {
			return err
		} else if risk != "" && !*isConfirmed {
			return fmt.Errorf("nothing was changed: %s. To continue, pass --confirm", risk)
		}
		if !*isForced {
			if err := backup.CheckLeaseUnchanged(ctx, store, backup.LeaseTakeoverTimeout, newReporter(command)); err != nil {
				return err
			}
		}
		if err := identity.Rebind(ctx, store, clusterID); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Cluster %s is bound to this bucket.\n", clusterID)
		return nil
	})
	return command
}
