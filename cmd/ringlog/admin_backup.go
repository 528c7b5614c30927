package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ringlog/internal/admin"
	"ringlog/internal/bucket"
	"ringlog/internal/status"
	"ringlog/internal/storage/backup"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/wait"
)

// secondBucket holds the flags of the bucket that a command uses beside that of --bucket.
type secondBucket struct {
	admin    *adminFlags
	flagName string
	config   bucket.Config
}

// addSecondBucket adds the flags --FLAGNAME and --FLAGNAME-credentials-file to command.
func (f *adminFlags) addSecondBucket(command *cobra.Command, flagName, usage string) *secondBucket {
	second := &secondBucket{admin: f, flagName: flagName}
	command.Flags().StringVar(&second.config.URL, flagName, "", usage)
	command.Flags().StringVar(&second.config.CredentialsFile, flagName+"-credentials-file", "",
		"credentials `file` of --"+flagName+" (default: --bucket-credentials-file, or the standard AWS sources)")
	return second
}

func (s *secondBucket) openBucket(ctx context.Context) (*bucket.Client, error) {
	if s.config.URL == "" {
		return nil, fmt.Errorf("--%s is required", s.flagName)
	}
	credentialsFile := cmp.Or(s.config.CredentialsFile, s.admin.bucket.CredentialsFile)
	store, err := openCheckedBucket(ctx, bucket.Config{URL: s.config.URL, CredentialsFile: credentialsFile})
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", s.flagName, err)
	}
	return store, nil
}

// runWithBucket adapts run, which gets the second bucket, to cobra.Command.RunE.
func (s *secondBucket) runWithBucket(run func(*cobra.Command, *bucket.Client) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		store, err := s.openBucket(command.Context())
		if err != nil {
			return err
		}
		command.SetContext(bucket.WithLongTimeouts(command.Context()))
		return run(command, store)
	}
}

// newReporter returns a reporter that prints to the standard error of command.
func newReporter(command *cobra.Command) *backup.Reporter {
	var mutex sync.Mutex
	return &backup.Reporter{Printf: func(format string, arguments ...any) {
		mutex.Lock()
		defer mutex.Unlock()
		command.PrintErrf(format+"\n", arguments...)
	}}
}

// startReporter is newReporter, and prints the counts after pastVerb every few seconds until stop is called.
func startReporter(command *cobra.Command, pastVerb string) (reporter *backup.Reporter, stop func()) {
	const progressInterval = 5 * time.Second
	reporter = newReporter(command)
	ctx, cancel := context.WithCancel(command.Context())
	var printer sync.WaitGroup
	printer.Go(func() {
		for wait.Sleep(ctx, progressInterval) {
			if count := reporter.ObjectCount.Load(); count > 0 {
				reporter.Printf("%s %s.", pastVerb, formatObjects(int(count), reporter.Bytes.Load()))
			}
		}
	})
	return reporter, func() {
		cancel()
		printer.Wait()
	}
}

func formatObjects(count int, bytes int64) string {
	return fmt.Sprintf("%d objects (%s)", count, humanize.IBytes(uint64(bytes)))
}

func describeBackup(summary backup.Summary) string {
	return fmt.Sprintf("backup %d from %s: %d tenants, %s", summary.Number, summary.StartTime.Format(time.RFC3339),
		summary.TenantCount, formatObjects(summary.ObjectCount, summary.Bytes))
}

// backupResult is the output of `ringlog admin backup`.
type backupResult struct {
	backup.Summary
	CopiedObjectCount int   `json:"copied_object_count"`
	CopiedBytes       int64 `json:"copied_bytes"`
}

func printBackupResult(output io.Writer, result backupResult) {
	fmt.Fprintf(output, "Finished %s. This run copied %s.\n", describeBackup(result.Summary),
		formatObjects(result.CopiedObjectCount, result.CopiedBytes))
}

func newBackupCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --to URL",
		Short: "Back up every acknowledged line, the tokens and the limits",
		Long: "Add a backup to the bucket or prefix at --to. It has every line that was acknowledged before the command began.\n" +
			"This process does the copy, so it needs credentials for both buckets. It copies only the objects that the\n" +
			"last backup lacks. If it fails or is interrupted, the earlier backups are intact, and a repetition continues.\n\n" +
			"The node at --url publishes the newest lines and names the cluster's bucket. With --bucket, a cluster\n" +
			"whose nodes have all stopped on SIGTERM needs no node.",
		Example: "  ringlog admin backup --to 's3://logs-backup?endpoint=https://s3.eu-west-1.amazonaws.com'",
		Args:    cobra.NoArgs,
	}
	destination := f.addSecondBucket(command, "to", "`URL` of the bucket or prefix that holds this cluster's backups")
	command.RunE = destination.runWithBucket(func(command *cobra.Command, target *bucket.Client) error {
		result, err := f.createBackup(command, target)
		return printResult(f, command, printBackupResult, result, err)
	})
	f.addBucketFlags(command)
	f.addJSONFlag(command)
	command.AddCommand(newBackupListCommand(f), newBackupVerifyCommand(f), newBackupPruneCommand(f))
	return command
}

func (f *adminFlags) createBackup(command *cobra.Command, target *bucket.Client) (backupResult, error) {
	ctx := command.Context()
	client, err := f.newClient()
	if err != nil {
		return backupResult{}, err
	}
	config := f.bucket
	if config.URL == "" {
		described, err := client.GetBucket(ctx)
		if err != nil {
			return backupResult{}, err
		}
		config.URL = described.URL
	}
	source, err := openCheckedBucket(ctx, config)
	if err != nil {
		return backupResult{}, fmt.Errorf("open the cluster's bucket: %w", err)
	}
	reporter, stopReporter := startReporter(command, "Copied")
	defer stopReporter()
	summary, err := backup.Create(ctx, source, target, func(ctx context.Context, clusterID string) error {
		return f.publishLines(ctx, client, source, clusterID)
	}, reporter)
	return backupResult{summary, int(reporter.ObjectCount.Load()), reporter.Bytes.Load()}, err
}

// publishLines needs no node if --bucket names the bucket of a stopped cluster.
func (f *adminFlags) publishLines(ctx context.Context, client *admin.Client, source bucket.Bucket, clusterID string) error {
	publishThroughNode := func() error {
		err := client.PublishCluster(ctx, clusterID)
		if err != nil && status.GetCode(err) == status.PreconditionFailed {
			return publicationDamageError{err}
		}
		return err
	}
	if f.bucket.URL == "" {
		return publishThroughNode()
	}
	stoppedErr := backup.PublishStopped(ctx, source)
	if stoppedErr == nil || errors.Is(stoppedErr, compactor.ErrSectionsDeferred) {
		return nil
	}
	if errors.Is(stoppedErr, compactor.ErrPublicationDamaged) {
		return stoppedErr
	}
	if err := publishThroughNode(); err != nil {
		return fmt.Errorf("without a node: %w; through the node at --url: %w", stoppedErr, err)
	}
	return nil
}

// publicationDamageError is a node's response for compactor.ErrPublicationDamaged, and already has the text of that.
type publicationDamageError struct{ error }

func (publicationDamageError) Is(target error) bool { return target == compactor.ErrPublicationDamaged }

const backupSourceUsage = "`URL` that 'ringlog admin backup' got as --to"

func addBackupNumberFlag(command *cobra.Command, number *uint64) {
	command.Flags().Uint64Var(number, "backup", backup.Newest, "`number` from 'ringlog admin backup list' (default: the newest)")
}

func newBackupListCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "list --from URL", Short: "List the finished backups", Args: cobra.NoArgs}
	source := f.addSecondBucket(command, "from", backupSourceUsage)
	command.RunE = source.runWithBucket(func(command *cobra.Command, store *bucket.Client) error {
		summaries, err := backup.List(command.Context(), store)
		if len(summaries) == 0 {
			return err
		}
		return errors.Join(printResult(f, command, printBackups, summaries, nil), err)
	})
	return command
}

func printBackups(output io.Writer, summaries []backup.Summary) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "BACKUP\tSTARTED\tTENANTS\tOBJECTS\tSIZE")
	for _, summary := range summaries {
		size := humanize.IBytes(uint64(summary.Bytes))
		if summary.OmittedRootCount > 0 {
			size += " (incomplete)"
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%s\n", summary.Number, summary.StartTime.Format(time.RFC3339), summary.TenantCount,
			summary.ObjectCount, size)
	}
}

func newBackupVerifyCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --from URL [--backup NUMBER]",
		Short: "Read every object of a backup, and compare it with its checksum",
		Args:  cobra.NoArgs,
	}
	var number uint64
	addBackupNumberFlag(command, &number)
	source := f.addSecondBucket(command, "from", backupSourceUsage)
	command.RunE = source.runWithBucket(func(command *cobra.Command, store *bucket.Client) error {
		reporter, stopReporter := startReporter(command, "Read")
		defer stopReporter()
		summary, err := backup.Verify(command.Context(), store, number, reporter)
		return printResult(f, command, func(output io.Writer, summary backup.Summary) {
			fmt.Fprintf(output, "Verified %s.\n", describeBackup(summary))
		}, summary, err)
	})
	return command
}

func newBackupPruneCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "prune --from URL --keep COUNT [--confirm]",
		Short: "Delete all but the newest backups",
		Long: "Delete all but the newest backups, and the objects that only the deleted ones or failed runs have stored.\n" +
			"It also keeps the last backup with a tenant that the newest one omits.\n" +
			"It is safe to interrupt, and to run beside a backup. Without --confirm, it states what it would delete.",
		Example: "  ringlog admin backup prune --from \"$BACKUPS\" --keep 7 --confirm",
		Args:    cobra.NoArgs,
	}
	keepCount := command.Flags().Int("keep", 0, "`count` of the newest backups to keep, at least 1")
	isConfirmed := command.Flags().Bool("confirm", false, "delete the backups")
	source := f.addSecondBucket(command, "from", backupSourceUsage)
	command.RunE = source.runWithBucket(func(command *cobra.Command, store *bucket.Client) error {
		plan, err := backup.PlanPrune(command.Context(), store, *keepCount)
		if err != nil {
			return err
		}
		effect := fmt.Sprintf("%d backups and %s; the oldest remaining backup is number %d", len(plan.DroppedNumbers),
			formatObjects(len(plan.Objects), plan.Bytes), plan.KeptNumbers[0])
		if !*isConfirmed {
			return fmt.Errorf("nothing was changed; pass --confirm to delete %s", effect)
		}
		return printResult(f, command, func(output io.Writer, _ *backup.PrunePlan) {
			fmt.Fprintf(output, "Deleted %s.\n", effect)
		}, plan, plan.DeleteObjects(command.Context()))
	})
	return command
}
