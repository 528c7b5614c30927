package main

import (
	"github.com/spf13/cobra"

	"ringlog/internal/admin"
)

func newFinalizeUpgradeCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize-upgrade",
		Short: "Turn on the formats and features of a new release, once every node runs it",
		Long: "Raise the cluster version to the newest one that the nodes support. Until then, they write only what the previous\n" +
			"release reads, so any node can be rolled back. Afterwards that release no longer starts: this cannot be undone.\n\n" +
			"If a node that is not removed has an earlier release, the command names it and changes nothing. It may be repeated.",
		Example: "  ringlog admin finalize-upgrade",
		Args:    cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			result, err := client.FinalizeUpgrade(command.Context())
			return printResult(f, command, admin.PrintUpgradeResult, result, err)
		}),
	}
	f.addJSONFlag(command)
	return command
}
