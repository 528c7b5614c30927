package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"ringlog/internal/admin"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/verify"
)

func newFlushCommand(f *adminFlags) *cobra.Command {
	var isNodeOnly bool
	command := &cobra.Command{
		Use:     "flush",
		Short:   "Write every acknowledged line to the bucket",
		Long:    "Return when every line that was acknowledged before the call is in the bucket. One replica of each partition may be down.",
		Example: "  ringlog admin flush\n  ringlog admin flush --node-only --url http://10.0.0.7:3100",
		Args:    cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			if !isNodeOnly {
				result, err := client.FlushCluster(command.Context())
				return printResult(f, command, admin.PrintFlushResult, result, err)
			}
			if err := client.FlushNode(command.Context()); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "Flushed the node.")
			return nil
		}),
	}
	command.Flags().BoolVar(&isNodeOnly, "node-only", false, "flush only the node at --url")
	return command
}

func newCompactCommand(f *adminFlags) *cobra.Command {
	var deletionDelay time.Duration
	command := &cobra.Command{
		Use:     "compact",
		Short:   "Bring all flushed data to its final form, and apply retention",
		Long:    "Bring all flushed data to its final form, and apply retention. The cluster does both by itself, at a lower priority.",
		Example: "  ringlog admin flush && ringlog admin compact --deletion-delay 0s",
		Args:    cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			if err := client.Compact(command.Context(), deletionDelay); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "Compacted.")
			return nil
		}),
	}
	command.Flags().DurationVar(&deletionDelay, "deletion-delay", compactor.DefaultDeletionDelay, "how long replaced objects stay readable for running queries")
	return command
}

func newVerifyCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Read and decode every object of the bucket",
		Long: "Read and decode every live object of the bucket, and change nothing. The cluster may be running.\n" +
			"The exit status is 1 if an object is missing or corrupt, and the output names it.\n\n" +
			"With --bucket, this process does the work instead of a node. It cannot detect a missing level-0 object,\n" +
			"since only the replicas know of those.",
		Example: "  ringlog admin verify\n  ringlog admin verify --json --bucket 's3://logs?endpoint=https://s3.eu-west-1.amazonaws.com&region=eu-west-1'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := f.verifyBucket(command.Context())
			if err := printResult(f, command, admin.PrintReport, report, err); err != nil || report.ProblemCount == 0 {
				return err
			}
			return fmt.Errorf("verification failed; problem 1 of %d: %s", report.ProblemCount, report.Problems[0])
		},
	}
	f.addBucketFlags(command)
	f.addJSONFlag(command)
	return command
}

func (f *adminFlags) verifyBucket(ctx context.Context) (verify.Report, error) {
	if f.bucket.URL == "" {
		client, err := f.newClient()
		if err != nil {
			return verify.Report{}, err
		}
		return client.Verify(ctx)
	}
	store, err := bucket.Open(f.bucket)
	if err != nil {
		return verify.Report{}, err
	}
	return verify.Run(ctx, catalog.NewStore(catalog.Config{Bucket: store}), verify.Options{})
}

func newAbandonObjectCommand(f *adminFlags) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "abandon-object KEY [--confirm]",
		Short: "Give up a missing or corrupt object, so that searches answer again",
		Long: "Remove an object that cannot be restored. 'ringlog admin verify' and the failing searches name its key.\n\n" +
			"Searches then answer WITHOUT its lines. The node verifies the object first, and refuses an intact one.\n" +
			"Without --confirm, the command changes nothing and states the consequences.",
		Example: "  ringlog admin abandon-object \"$KEY\"\n  ringlog admin abandon-object \"$KEY\" --confirm",
		Args:    cobra.ExactArgs(1),
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
			if err := client.AbandonObject(command.Context(), arguments[0], isConfirmed); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "Abandoned.")
			return nil
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "accept the loss of data")
	return command
}
