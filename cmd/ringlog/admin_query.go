package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"ringlog/internal/admin"
)

func newAdminQueryCommand(f *adminFlags) *cobra.Command {
	list := &cobra.Command{
		Use:   "list [--tenant TENANT]",
		Short: "List the running queries of all nodes, oldest first",
		Args:  cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			queries, err := client.ListQueries(command.Context(), encodeChangedFlags(command, map[string]string{"tenant": "tenant"}))
			return printResult(f, command, admin.PrintQueries, queries, err)
		}),
	}
	list.Flags().String("tenant", "", "only the queries of this tenant `ID`")
	f.addJSONFlag(list)
	cancel := &cobra.Command{
		Use:     "cancel ID...",
		Short:   "Cancel running queries; their clients get 409",
		Example: "  ringlog admin query cancel node-2.3f9c2a7d41b08e65",
		Args:    cobra.MinimumNArgs(1),
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, ids []string) (failures error) {
			for _, id := range ids {
				if err := client.CancelQuery(command.Context(), id); err != nil {
					failures = errors.Join(failures, err)
				} else {
					fmt.Fprintf(command.OutOrStdout(), "Canceled query %s.\n", id)
				}
			}
			return failures
		}),
	}
	group := newCommandGroup("query", "List and cancel running queries", list, cancel)
	group.Aliases = []string{"queries"}
	return group
}
