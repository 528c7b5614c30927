package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ringlog/internal/admin"
	"ringlog/internal/model"
	"ringlog/internal/ring/membership"
)

func newRingCommand(f *adminFlags) *cobra.Command {
	var showsAllPartitions bool
	command := &cobra.Command{
		Use:     "ring",
		Aliases: []string{"status"},
		Short:   "Show the nodes, with their load, backlog and health, and the degraded partitions",
		Example: "  ringlog admin ring --partitions\n  ringlog admin ring --json | jq '.nodes[] | select(.ready | not)'",
		Args:    cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			cluster, err := client.GetRing(command.Context())
			return printResult(f, command, func(output io.Writer, cluster membership.ClusterStatus) {
				admin.PrintRing(output, cluster, showsAllPartitions)
			}, cluster, err)
		}),
	}
	command.Flags().BoolVar(&showsAllPartitions, "partitions", false, "list healthy partitions too")
	f.addJSONFlag(command)
	return command
}

func newRemoveNodeCommand(f *adminFlags) *cobra.Command {
	var shouldWait bool
	command := &cobra.Command{
		Use:   "remove-node NODE...",
		Short: "Move the partitions of nodes to other nodes, so that they can be stopped",
		Long: "Move the partitions of nodes to other nodes. Pushes and searches continue. If one node is refused, none leaves.\n" +
			"Stop a node once its state is 'removed'. If it is started again, it rejoins the cluster.",
		Example: "  ringlog admin remove-node node-4 node-5 --wait",
		Args:    cobra.MinimumNArgs(1),
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, ids []string) error {
			if err := client.RemoveNode(command.Context(), model.NodeID(ids[0]), ids[1:]...); err != nil {
				return err
			}
			for _, id := range ids {
				fmt.Fprintf(command.OutOrStdout(), "%s is leaving.\n", id)
			}
			if !shouldWait {
				return nil
			}
			return waitForRemovals(command, client, ids)
		}),
	}
	command.Flags().BoolVar(&shouldWait, "wait", false, "return only when the nodes may be stopped")
	return command
}

func waitForRemovals(command *cobra.Command, client *admin.Client, ids []string) error {
	var lastProgress string
	printProgress := func(progress string) {
		if progress != lastProgress {
			command.PrintErrf("waiting: %s\n", progress)
		}
		lastProgress = progress
	}
	for _, id := range ids {
		if err := client.WaitForRemoval(command.Context(), model.NodeID(id), printProgress); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s is removed and may be stopped.\n", id)
	}
	return nil
}

func newDeclareLostCommand(f *adminFlags) *cobra.Command {
	var (
		node        string
		partition   uint32
		isConfirmed bool
	)
	command := &cobra.Command{
		Use:   "declare-lost (--node NODE | --partition ID) [--confirm]",
		Short: "Give up unflushed data whose disks will not return, so that searches answer again",
		Long: "Declare that the disk of a node, or the unreachable disks of a partition, will not return.\n\n" +
			"This is needed only if two replicas of a partition are gone for good; a single dead node is replaced\n" +
			"automatically. Searches then answer WITHOUT the acknowledged lines that only those replicas held and\n" +
			"had not flushed. Without --confirm, the command changes nothing and states the consequences.\n\n" +
			"If a partition has unflushed records that no replica can read, --partition gives up only those.",
		Example: "  ringlog admin declare-lost --node node-3\n  ringlog admin declare-lost --partition 17 --confirm",
		Args:    cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) (err error) {
			if command.Flags().Changed("node") {
				err = client.DeclareNodeLost(command.Context(), model.NodeID(node), isConfirmed)
			} else {
				err = client.DeclarePartitionLost(command.Context(), model.PartitionID(partition), isConfirmed)
			}
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "Declared lost. 'ringlog admin ring' shows the replacement of its partitions.")
			}
			return err
		}),
	}
	flags := command.Flags()
	flags.StringVar(&node, "node", "", "`ID` of an unreachable node")
	flags.Uint32Var(&partition, "partition", 0, "`ID` of a partition without a quorum")
	flags.BoolVar(&isConfirmed, "confirm", false, "accept the loss of data")
	command.MarkFlagsOneRequired("node", "partition")
	command.MarkFlagsMutuallyExclusive("node", "partition")
	return command
}
