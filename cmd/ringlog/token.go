package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ringlog/internal/admin"
	"ringlog/internal/tenant"
)

// newTenantTokenCommand returns `ringlog token`, the counterpart of `ringlog admin token` for a tenant's administrator.
func newTenantTokenCommand() *cobra.Command {
	f, token := &adminFlags{}, &tokenFlags{}
	create := &cobra.Command{
		Use:   "create --scope SCOPES",
		Short: "Create a token with at most your own access, and print it",
		Long: "Create a token and print it to standard output. It cannot be shown again.\n" +
			"It has your tenant and, without --selector, your selectors.\n" +
			"If your token expires, --expires must not be later.",
		Example: `  ringlog token create --scope read --selector '{team="red"}' --expires 90d`,
		Args:    cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			request, err := token.buildRequest(command)
			if err != nil {
				return err
			}
			created, err := client.CreateTenantToken(command.Context(), request)
			if err != nil {
				return err
			}
			return f.printCreatedToken(command, created)
		}),
	}
	token.addFlags(create, "")
	list := &cobra.Command{
		Use:   "list",
		Short: "List the tokens that have at most your own access, without their secrets",
		Args:  cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			tokens, err := client.ListTenantTokens(command.Context())
			return printResult(f, command, admin.PrintTokens, tokens, err)
		}),
	}
	revoke := &cobra.Command{
		Use:   "revoke ID|TOKEN",
		Short: "Revoke a token that 'list' shows; on success, no node accepts it",
		Args:  cobra.ExactArgs(1),
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
			id := tenant.ResolveTokenID(arguments[0])
			return f.reportChange(command, fmt.Sprintf("Revoked token %s.", id),
				client.RevokeTenantToken(command.Context(), id))
		}),
	}
	group := newCommandGroup("token", "Manage the tokens of your tenant", create, list, revoke)
	f.addConnectionFlags(group, "`token` with the scope tokens")
	f.addJSONFlag(group)
	return group
}
