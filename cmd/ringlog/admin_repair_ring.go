package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"ringlog/internal/bucket"
	"ringlog/internal/ring"
	"ringlog/internal/storage/backup"
	"ringlog/internal/version"
)

const rebuildConsequences = "A rebuilt ring has new partitions. Searches get 503 until 3 nodes have joined it, all flushed lines are published,\n" +
	"and every ingester has rejoined, has flushed on SIGTERM or is declared lost. So start all nodes."

func newRepairRingCommand(f *adminFlags) *cobra.Command {
	var isConfirmed, forcesRebuild bool
	command := &cobra.Command{
		Use:   "repair-ring --bucket URL [--rebuild] [--confirm]",
		Short: "Replace missing or old objects under ring/, so that waiting nodes start",
		Long: "Let nodes replace their missing or old registrations, and rebuild the ring if it is missing or old.\n\n" +
			rebuildConsequences + "\nWithout --confirm, the command changes nothing and lists the damage.",
		Example: "  ringlog admin repair-ring --bucket 's3://logs?endpoint=https://s3.eu-west-1.amazonaws.com' --confirm",
		Args:    cobra.NoArgs,
		RunE: f.runWithBucket(func(command *cobra.Command, store *bucket.Client) error {
			if err := checkNotMoved(command, store, !isConfirmed); err != nil {
				return err
			}
			return repairRing(command, store, forcesRebuild, isConfirmed)
		}),
	}
	f.addBucketFlags(command)
	command.Flags().BoolVar(&forcesRebuild, "rebuild", false, "rebuild the ring although only a node's data directory shows that it is missing or old")
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "change the bucket")
	return command
}

func repairRing(command *cobra.Command, store bucket.Bucket, forcesRebuild, isConfirmed bool) error {
	ctx, output := command.Context(), command.OutOrStdout()
	recoveryState, err := ring.ReadRecoveryState(ctx, store, nil)
	if err != nil {
		return err
	}
	for _, problem := range recoveryState.Problems {
		fmt.Fprintln(output, problem)
	}
	needsRebuild := forcesRebuild || recoveryState.IsRingDamaged()
	if !needsRebuild {
		fmt.Fprintf(output, "No object shows that %s is missing or old. If a node says so, pass --rebuild.\n", ring.Key)
	} else {
		fmt.Fprintln(output, rebuildConsequences)
	}
	if !isConfirmed {
		return errors.New("nothing was changed; pass --confirm to repair")
	}
	var repaired ring.Stored
	if needsRebuild {
		var clusterID string
		if clusterID, err = findClusterID(ctx, store); err != nil {
			return err
		}
		if err := backup.RecordMissingObjects(ctx, store, recoveryState, newReporter(command)); err != nil {
			return err
		}
		repaired, err = recoveryState.Rebuild(ctx, clusterID)
	} else {
		repaired, err = ring.Update(ctx, store, func(state *ring.State) error {
			state.RaiseGenerationFloor()
			return nil
		})
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Wrote ring version %d. Waiting nodes continue by themselves.\n", repaired.GetVersion())
	if clusterVersion := repaired.Ring.ClusterVersion; needsRebuild && clusterVersion < version.Supported.Max {
		fmt.Fprintf(output, "The cluster version is %d. If it was higher, repeat 'ringlog admin finalize-upgrade'.\n", clusterVersion)
	}
	return nil
}
