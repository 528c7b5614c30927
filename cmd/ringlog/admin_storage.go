package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ringlog/internal/admin"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/ring"
	"ringlog/internal/storage/verify"
	"ringlog/internal/tenant"
	"ringlog/internal/version"
	"ringlog/internal/wait"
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
		Short:   "Flush all data, bring it to its final form, and apply retention",
		Long:    "Flush all data, bring it to its final form, and apply retention. The cluster does this by itself, at a lower priority.",
		Example: "  ringlog admin compact --deletion-delay 0s",
		Args:    cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			var requestedDelay *time.Duration
			if command.Flags().Changed("deletion-delay") {
				requestedDelay = &deletionDelay
			}
			if err := client.Compact(command.Context(), requestedDelay); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "Compacted.")
			return nil
		}),
	}
	command.Flags().DurationVar(&deletionDelay, "deletion-delay", 0, "how long replaced objects stay readable for running queries and backups (default: the node's --deletion-delay)")
	return command
}

func newVerifyCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Read and decode every object of the bucket",
		Long: "Read and decode every live object of the bucket, and change nothing. The cluster may be running.\n" +
			"This includes the cluster's identity, ring and settings.\n" +
			"The exit status is 1 if an object is missing, outdated or corrupt, and the output names it.\n\n" +
			"With --bucket, this process does the work instead of a node. It detects a missing level-0 object only\n" +
			"if a replica that knows of it has stopped cleanly, or a node has tried to publish it.",
		Example: "  ringlog admin verify\n  ringlog admin verify --json --bucket 's3://logs?endpoint=https://s3.eu-west-1.amazonaws.com&region=eu-west-1'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := f.verifyWithProgress(command)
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

// verification is a verification that has not started, on a node or in this process.
type verification struct {
	run         func(context.Context) (verify.Report, error)
	getProgress func(context.Context) (verify.Progress, error)
}

func (f *adminFlags) newVerification() (verification, error) {
	if f.bucket.URL == "" {
		client, err := f.newClient()
		id := rand.Text()
		return verification{
			run:         func(ctx context.Context) (verify.Report, error) { return client.Verify(ctx, id) },
			getProgress: func(ctx context.Context) (verify.Progress, error) { return client.GetVerifyProgress(ctx, id) },
		}, err
	}
	store, err := bucket.Open(f.bucket)
	var latest atomic.Pointer[verify.Progress]
	latest.Store(&verify.Progress{})
	return verification{
		run: func(ctx context.Context) (verify.Report, error) {
			// The verification reports any other error as a problem.
			if _, err := findClusterID(ctx, store); errors.Is(err, errNoCluster) {
				return verify.Report{}, errors.New("the bucket has no cluster: neither its ID nor its ring exists; check the name and the prefix in --bucket")
			}
			if _, err := ring.ReadClusterVersion(ctx, store); errors.Is(err, version.ErrUnsupportedCluster) {
				return verify.Report{}, err
			}
			manager := memory.NewManager(memory.DefaultLimitBytes)
			defer manager.Close()
			catalogStore := catalog.NewStore(catalog.Config{Bucket: store, ListRingPartitions: ring.NewPartitionLister(store)})
			return verify.Run(bucket.WithLongTimeouts(ctx), catalogStore, verify.Options{
				Memory:         manager,
				Cluster:        &verify.Cluster{Settings: tenant.NewRegistry(store), VerifyIdentity: identity.VerifyStored},
				ReportProgress: func(progress verify.Progress) { latest.Store(&progress) },
			})
		},
		getProgress: func(context.Context) (verify.Progress, error) { return *latest.Load(), nil },
	}, err
}

// verifyWithProgress prints the progress to standard error every progressInterval.
func (f *adminFlags) verifyWithProgress(command *cobra.Command) (verify.Report, error) {
	const progressInterval = 2 * time.Second
	pending, err := f.newVerification()
	if err != nil {
		return verify.Report{}, err
	}
	var printer sync.WaitGroup
	defer printer.Wait()
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	printer.Go(func() {
		for wait.Sleep(ctx, progressInterval) {
			if progress, err := pending.getProgress(ctx); err == nil && progress.TenantCount > 0 {
				command.PrintErrf("Verified %d of %d tenants, %s.\n", progress.VerifiedTenantCount, progress.TenantCount,
					humanize.IBytes(uint64(progress.VerifiedBytes)))
			}
		}
	})
	return pending.run(ctx)
}

func newRebuildCommand(f *adminFlags) *cobra.Command {
	return f.completeRepairCommand((*admin.Client).Rebuild, "Rebuilt.", &cobra.Command{
		Use:   "rebuild KEY [--confirm]",
		Short: "Rebuild a missing, outdated or corrupt manifest or ledger",
		Long: "Rebuild manifests/TENANT from the tenant's stored objects, or ledgers/PARTITION from its version marker.\n\n" +
			"A rebuild of a manifest also replaces its pages, and rewrites all of the tenant's data to remove duplicates.\n" +
			"It is safe to interrupt and to repeat. Without --confirm, the command changes nothing and states the consequences.",
		Example: "  ringlog admin rebuild manifests/acme --confirm",
	})
}

// completeRepairCommand makes command call repair with its one argument and with the flag --confirm.
func (f *adminFlags) completeRepairCommand(repair func(*admin.Client, context.Context, string, bool) error, successMessage string,
	command *cobra.Command,
) *cobra.Command {
	isConfirmed := command.Flags().Bool("confirm", false, "accept the consequences")
	command.Args = cobra.ExactArgs(1)
	command.RunE = f.runWithClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
		if err := repair(client, command.Context(), arguments[0], *isConfirmed); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), successMessage)
		return nil
	})
	return command
}

func newAbandonObjectCommand(f *adminFlags) *cobra.Command {
	return f.completeRepairCommand((*admin.Client).AbandonObject, "Abandoned.", &cobra.Command{
		Use:   "abandon-object KEY [--confirm]",
		Short: "Give up a missing or corrupt object, so that searches answer again",
		Long: "Remove an object that cannot be restored. 'ringlog admin verify' and the failing searches name its key.\n\n" +
			"Searches then answer WITHOUT its lines. The node verifies the object first, and refuses an intact one.\n" +
			"Without --confirm, the command changes nothing and states the consequences.",
		Example: "  ringlog admin abandon-object \"$KEY\"\n  ringlog admin abandon-object \"$KEY\" --confirm",
	})
}
