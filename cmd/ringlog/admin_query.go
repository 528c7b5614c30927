package main

import (
	"github.com/spf13/cobra"

	"ringlog/internal/admin"
)

func newRunningQueryCommand(f *adminFlags) *cobra.Command {
	list := &cobra.Command{
		Use:   "list",
		Short: "List the running queries of all nodes",
		Args:  cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			queries, err := client.ListQueries(command.Context())
			return printResult(f, command, admin.PrintQueries, queries, err)
		}),
	}
	f.addJSONFlag(list)
	cancel := &cobra.Command{
		Use:   "cancel ID",
		Short: "Stop a running query",
		Args:  cobra.ExactArgs(1),
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
			return f.reportChange(command, "Canceled the query.", client.CancelQuery(command.Context(), arguments[0]))
		}),
	}
	group := newCommandGroup("query", "List and cancel running queries", list, cancel)
	group.Aliases = []string{"queries"}
	return group
}
