package main

import (
	"github.com/spf13/cobra"

	"ringlog/internal/admin"
	"ringlog/internal/tenant"
)

func newTenantCommand(f *adminFlags) *cobra.Command {
	var isConfirmed bool
	list := &cobra.Command{
		Use:   "list",
		Short: "List the default limits, and the tenants that have limits, tokens or lines",
		Args:  cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			tenants, err := client.ListTenants(command.Context())
			return printResult(f, command, admin.PrintTenants, tenants, err)
		}),
	}
	get := &cobra.Command{
		Use:   "get TENANT",
		Short: "Show the effective limits of a tenant",
		Args:  cobra.ExactArgs(1),
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
			described, err := client.GetTenant(command.Context(), arguments[0])
			return printResult(f, command, admin.PrintTenant, described, err)
		}),
	}
	set := &cobra.Command{
		Use:   "set TENANT KEY=VALUE...",
		Short: "Override limits of a tenant",
		Long: "Override limits of a tenant. The keys are those of the configuration file; 'get' lists them.\n" +
			"Overrides are stored in the bucket, take precedence over the file, and apply on every node once the command has succeeded.",
		Example: "  ringlog admin tenant set acme baseline_bytes_per_second=10MB retention=90d",
		Args:    cobra.MinimumNArgs(2),
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
			changes, err := tenant.ParseAssignments(arguments[1:])
			if err != nil {
				return err
			}
			described, err := client.SetLimits(command.Context(), arguments[0], changes, isConfirmed)
			return printResult(f, command, admin.PrintTenant, described, err)
		}),
	}
	unset := &cobra.Command{
		Use:     "unset TENANT [KEY...]",
		Short:   "Remove some overrides of a tenant, or all of them",
		Example: "  ringlog admin tenant unset acme baseline_bytes_per_second",
		Args:    cobra.MinimumNArgs(1),
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
			described, err := client.UnsetLimits(command.Context(), arguments[0], arguments[1:], isConfirmed)
			return printResult(f, command, admin.PrintTenant, described, err)
		}),
	}
	applyRetention := &cobra.Command{
		Use:   "apply-retention",
		Short: "Apply the retentions of a node's configuration file, shorter ones included",
		Long: "Replace the retentions that the bucket records by those of the configuration file of the node at --url.\n" +
			"By itself, a file only lengthens a retention, or sets that of a tenant without data. Overrides keep their precedence.\n" +
			"Update the file of every node first: a node that starts with a longer retention records it again.",
		Args: cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			return f.reportChange(command, "Applied the configured retentions.", client.ApplyRetentions(command.Context(), isConfirmed))
		}),
	}
	for _, command := range []*cobra.Command{set, unset, applyRetention} {
		addRetentionConfirmation(command, &isConfirmed)
	}
	group := newCommandGroup("tenant", "Show and change tenants' limits and states",
		list, get, set, unset, newApplyCommand(f), applyRetention, newSuggestBaselinesCommand(f))
	group.AddCommand(newLifecycleCommands(f)...)
	group.Aliases = []string{"tenants"}
	f.addJSONFlag(group)
	return group
}

func addRetentionConfirmation(command *cobra.Command, isConfirmed *bool) {
	command.Flags().BoolVar(isConfirmed, "confirm", false, "allow a change that shortens the retention, and so deletes lines")
}
