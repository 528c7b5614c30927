package main

import (
	"github.com/spf13/cobra"

	"ringlog/internal/admin"
)

func newAdminRulesCommand(f *adminFlags) *cobra.Command {
	return newCommandGroup("rules", "Control the delivery of alerts and recorded samples", &cobra.Command{
		Use:   "confirm",
		Short: "Let a restored cluster send the alerts and samples of its rules",
		Long: "A restored cluster evaluates its rules but sends nothing, since its original may still use the same receivers.\n" +
			"Run this command once it replaces the original, and never in a drill.",
		Args: cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			return f.reportChange(command, "Confirmed the rules. Their deliveries begin within seconds.", client.ConfirmRules(command.Context()))
		}),
	})
}
