package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ringlog/internal/admin"
)

// newLifecycleCommands returns the subcommands of `ringlog admin tenant` that show and change a tenant's state.
func newLifecycleCommands(f *adminFlags) []*cobra.Command {
	var isConfirmed, shouldWait bool
	newCommand := func(action, summary string) *cobra.Command {
		return &cobra.Command{
			Use: action + " TENANT", Short: summary, Args: cobra.ExactArgs(1),
			RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, arguments []string) (err error) {
				var lifecycle admin.Lifecycle
				if action == "status" {
					lifecycle, err = client.GetLifecycle(command.Context(), arguments[0])
				} else {
					lifecycle, err = client.ChangeLifecycle(command.Context(), arguments[0], action, isConfirmed)
				}
				if err == nil && shouldWait {
					fmt.Fprintln(command.ErrOrStderr(), "Waiting until the lines have left the bucket and all disks, for which every node must run.")
					lifecycle, err = client.WaitForErasure(command.Context(), arguments[0])
				}
				return printResult(f, command, admin.PrintLifecycle, lifecycle, err)
			}),
		}
	}
	status := newCommand("status", "Show whether a tenant is suspended or deleted, and its delete requests")
	deletion := newCommand("delete", "Erase a tenant")
	deletion.Long = "Refuse the requests of a tenant, revoke its tokens, and erase its lines, overrides and rules. This cannot be canceled.\n" +
		"Its usage stays, and so do backups. Once the status is processed, 'resume' makes the ID usable again."
	deletion.Flags().BoolVar(&isConfirmed, "confirm", false, "allow the deletion")
	reset := newCommand("reset-cutoff", "Accept lines that precede the cutoff of an earlier, shorter retention")
	reset.Long = "After a longer retention, the lines that had expired stay hidden, and pushes of their age are rejected.\n" +
		"This ends both, as for an import. Any remaining copies of expired lines become visible."
	reset.Flags().BoolVar(&isConfirmed, "confirm", false, "allow copies of expired lines to return")
	for _, command := range []*cobra.Command{status, deletion} {
		command.Flags().BoolVar(&shouldWait, "wait", false, "return when every delete request of the tenant is processed")
	}
	return []*cobra.Command{
		status, deletion, reset,
		newCommand("suspend", "Refuse all requests of a tenant with status 403, and keep its lines"),
		newCommand("resume", "Accept the requests of a suspended or deleted tenant again"),
	}
}
