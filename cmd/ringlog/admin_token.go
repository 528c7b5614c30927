package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"ringlog/internal/admin"
	"ringlog/internal/tenant"
)

func newTokenCommand(f *adminFlags) *cobra.Command {
	var tenantID string
	list := &cobra.Command{
		Use:   "list [--tenant TENANT]",
		Short: "List the tokens, without their secrets",
		Args:  cobra.NoArgs,
		RunE: f.readWithRegistry(func(command *cobra.Command, registry settingsRegistry, _ []string) error {
			if command.Flags().Changed("tenant") && tenantID == "" {
				return errors.New("--tenant is empty; omit it to list all tokens")
			}
			tokens, err := registry.ListTokens(command.Context(), tenantID)
			return printResult(f, command, admin.PrintTokens, tokens, err)
		}),
	}
	list.Flags().StringVar(&tenantID, "tenant", "", "list only the tokens of this tenant `ID`")
	confirm := &cobra.Command{
		Use:   "confirm",
		Short: "Allow tokens again after a restore or a repair of the settings",
		Long: "A restore or a repair of the settings can make a revoked token valid again, so requests with a token get 503 afterwards.\n" +
			"Review 'ringlog admin token list', revoke such tokens, and then run this command.\n" +
			"Those commands need --bucket, or the token of a node's --operator-token-file.",
		Args: cobra.NoArgs,
		RunE: f.runWithRegistry(func(command *cobra.Command, registry settingsRegistry, _ []string) error {
			return f.reportChange(command, "Confirmed the tokens.", registry.ConfirmTokens(command.Context()))
		}),
	}
	revoke := &cobra.Command{
		Use:     "revoke ID|TOKEN",
		Short:   "Revoke a token; on success, no node accepts it",
		Example: "  ringlog admin token revoke 3f9c2a7d41b08e65",
		Args:    cobra.ExactArgs(1),
		RunE: f.runWithRegistry(func(command *cobra.Command, registry settingsRegistry, arguments []string) error {
			id := tenant.ResolveTokenID(arguments[0])
			return f.reportChange(command, fmt.Sprintf("Revoked token %s.", id), registry.RevokeToken(command.Context(), id))
		}),
	}
	group := newCommandGroup("token", "Create, list and revoke access tokens", newTokenCreateCommand(f), list, revoke, confirm)
	group.Aliases = []string{"tokens"}
	f.addBucketFlags(group)
	f.addJSONFlag(group)
	return group
}
