package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"ringlog/internal/admin"
)

// readFileArgument reads the file at path, or standard input if path is "-".
func readFileArgument(command *cobra.Command, path string) ([]byte, error) {
	if path == "-" {
		return io.ReadAll(command.InOrStdin())
	}
	return os.ReadFile(path)
}

func newApplyCommand(f *adminFlags) *cobra.Command {
	var isConfirmed, isDryRun bool
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Create or change all tenants of a file",
		Long: "Store the section 'tenants' of a configuration file, or 'overrides' of Loki's runtime file, as overrides.\n" +
			"All tenants change at once, or none. Tenants and keys that the file omits stay as they are. '-' reads standard input.",
		Example: "  ringlog admin tenant apply tenants.yaml\n  ringlog admin tenant apply loki-overrides.yaml --dry-run",
		Args:    cobra.ExactArgs(1),
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
			content, err := readFileArgument(command, arguments[0])
			if err != nil {
				return err
			}
			result, err := client.ApplyTenantFile(command.Context(), content, isConfirmed, isDryRun)
			return printResult(f, command, admin.PrintApplyResult, result, err)
		}),
	}
	addRetentionConfirmation(command, &isConfirmed)
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "check the file and report its effect, but change nothing")
	return command
}

func newSuggestBaselinesCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "suggest-baselines",
		Short: "Print a file for 'apply' with baselines that fit the tenants' usage",
		Long: "Suggest twice the mean rate of each tenant's busiest day, rounded up to 64 KiB/s.\n" +
			"A tenant whose pushes were refused keeps at least its baseline. Nothing is changed.",
		Example: "  ringlog admin tenant suggest-baselines > baselines.yaml",
		Args:    cobra.NoArgs,
	}
	sampleUsage := addUsageFlags(command)
	command.RunE = f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
		selection, err := sampleUsage(client)
		if err != nil {
			return err
		}
		suggestions, err := client.SuggestBaselines(command.Context(), selection)
		return printResult(f, command, admin.PrintBaselineSuggestions, suggestions, err)
	})
	return command
}
