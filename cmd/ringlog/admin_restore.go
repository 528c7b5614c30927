package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"ringlog/internal/bucket"
	"ringlog/internal/storage/backup"
)

const salvageConsequences = "The copy has no inventory, so its completeness is unknown: searches may answer without the lines of " +
	"objects that it lacks, and lines that had expired return as far as its retention keeps them."

func newRestoreCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --from URL --bucket URL [--backup NUMBER]",
		Short: "Copy a backup to an empty bucket, and make that a cluster of its own",
		Long: "Check a backup against its inventory, and copy it to the empty bucket or prefix at --bucket. The backup is only read.\n" +
			"Three or more nodes with empty data directories then serve its lines, and never contact the original cluster.\n" +
			"Lines that were deleted after the backup stay deleted, as far as the original's bucket or a later backup shows that.\n" +
			"No node starts until the command has finished. If it is interrupted, repeat it.\n\n" +
			"With --salvage, --bucket is a copy of a bucket that another tool has made, and the command changes it in place.",
		Example: "  ringlog admin restore --from \"$BACKUPS\" --bucket 's3://logs-restored?endpoint=https://s3.eu-west-1.amazonaws.com'\n" +
			"  ringlog admin restore --salvage --confirm --bucket \"$COPY\"",
		Args: cobra.NoArgs,
	}
	f.addBucketFlags(command)
	origin := f.addSecondBucket(command, "from", backupSourceUsage)
	deletionSource := f.addSecondBucket(command, "deletions-from",
		"apply the deletions of the cluster, or of the newest backup, at this bucket `URL` "+
			"(default: the original cluster if its bucket answers, or else --from)")
	var options backup.RestoreOptions
	addBackupNumberFlag(command, &options.BackupNumber)
	flags := command.Flags()
	flags.BoolVar(&options.AllowsDamage, "allow-damage", false, "continue after a missing or corrupt data object, or with an "+
		"incomplete backup; the searches that may need the omitted lines fail")
	flags.BoolVar(&options.UndoesDeletions, "undo-deletions", false, "bring back the lines and tenants that were deleted "+
		"after the backup, and the tokens that were revoked")
	command.MarkFlagsMutuallyExclusive("undo-deletions", "deletions-from")
	isSalvage := flags.Bool("salvage", false, "restore a copy without an inventory in place")
	isConfirmed := flags.Bool("confirm", false, "with --salvage: accept that the completeness of the copy is unknown")
	isForced := flags.Bool("force", false, "with --salvage: accept a bucket that is in use, or not provably a copy; "+
		"the unflushed lines of its nodes are lost. Otherwise: accept a source of deletions that does not provably continue "+
		"the backup's cluster, or that has moved")
	for _, name := range []string{"from", "backup", "allow-damage", "deletions-from", "undo-deletions"} {
		command.MarkFlagsMutuallyExclusive("salvage", name)
	}
	command.RunE = f.runWithBucket(func(command *cobra.Command, target *bucket.Client) error {
		if *isSalvage {
			return salvageCopy(command, target, *isConfirmed, *isForced)
		}
		if origin.config.URL == "" {
			return errors.New("--from is required; if --bucket is a copy that another tool has made, pass --salvage --confirm instead")
		}
		options.IsDeletionSourceTrusted = *isForced
		source, err := origin.openBucket(command.Context())
		if err != nil {
			return err
		}
		if command.Flags().Changed("deletions-from") {
			if options.DeletionSource, err = deletionSource.openBucket(command.Context()); err != nil {
				return err
			}
		}
		reporter, stopReporter := startReporter(command, "Copied")
		defer stopReporter()
		summary, clusterID, err := backup.Restore(command.Context(), source, target, options, reporter)
		return reportNewCluster(command, "Restored "+describeBackup(summary)+".", clusterID, err)
	})
	return command
}

func salvageCopy(command *cobra.Command, copied *bucket.Client, isConfirmed, isForced bool) error {
	if _, err := findClusterID(command.Context(), copied); err != nil {
		return err
	}
	if !isConfirmed {
		return errors.New("nothing was changed. " + salvageConsequences + " To change the copy in place, pass --confirm")
	}
	clusterID, err := backup.Salvage(command.Context(), copied, isForced, newReporter(command))
	return reportNewCluster(command, salvageConsequences, clusterID, err)
}

// reportNewCluster prints outcome and the operator's next step, unless err is not nil.
func reportNewCluster(command *cobra.Command, outcome, clusterID string, err error) error {
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "%s\nThe bucket now belongs to cluster %s. Start at least 3 nodes with empty data "+
			"directories.\n", outcome, clusterID)
	}
	return err
}
