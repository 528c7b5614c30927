package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ringlog/internal/tenant"
)

// tokenFlags holds the flags that describe a new token.
type tokenFlags struct {
	request    tenant.TokenRequest
	scopeNames []string
	expiryText string
}

func (t *tokenFlags) addFlags(command *cobra.Command, scopeUsage string) {
	flags := command.Flags()
	flags.StringSliceVar(&t.scopeNames, "scope", nil,
		"`scopes`: any of read, write, rules, delete and tokens"+scopeUsage)
	flags.StringArrayVar((*[]string)(&t.request.Selectors), "selector", nil,
		"limit the token to the streams that match this `selector`; if repeated, to those that match any")
	flags.StringVar(&t.request.Description, "description", "", "`text` that 'list' shows")
	flags.StringVar(&t.expiryText, "expires", "",
		"`lifetime` such as 90d, or the RFC 3339 time at which the token expires (default never)")
	cobra.CheckErr(command.MarkFlagRequired("scope"))
}

func (t *tokenFlags) buildRequest(command *cobra.Command) (request tenant.TokenRequest, err error) {
	request = t.request
	for _, name := range t.scopeNames {
		request.Scopes = append(request.Scopes, tenant.Scope(name))
	}
	if command.Flags().Changed("expires") {
		request.Expires, err = parseExpiry(t.expiryText, time.Now())
	}
	return request, err
}

func (f *adminFlags) printCreatedToken(command *cobra.Command, created tenant.CreatedToken) error {
	return printResult(f, command, func(output io.Writer, token tenant.CreatedToken) {
		command.PrintErrf("Created token %s. It cannot be shown again.\n", token.ID)
		fmt.Fprintln(output, token.Credential)
	}, created, nil)
}

func newTokenCreateCommand(f *adminFlags) *cobra.Command {
	var (
		token         tokenFlags
		filePath      string
		skipsExisting bool
	)
	command := &cobra.Command{
		Use:   "create --scope SCOPES [--tenant TENANT | --tenants-from FILE]",
		Short: "Create a token, or one for each tenant of a file, and print it",
		Long: "Create a token and print it to standard output. Only its hash is stored, so it cannot be shown again.\n" +
			"Create the first operator token of a cluster with --bucket, which needs the bucket's credentials and no node.",
		Example: "  ringlog admin token create --tenant acme --scope write --description 'log agents'\n" +
			"  ringlog admin token create --tenant acme --scope read,write --expires 90d\n" +
			"  ringlog admin token create --tenant acme --scope read --selector '{team=\"red\"}'\n" +
			"  ringlog admin token create --tenants-from tenants.yaml --scope write > tokens.jsonl\n" +
			"  ringlog admin token create --scope operator \\\n" +
			"    --bucket 's3://logs?endpoint=https://s3.eu-west-1.amazonaws.com&region=eu-west-1' > operator.token",
		Args: cobra.NoArgs,
		RunE: f.runWithRegistry(func(command *cobra.Command, registry settingsRegistry, _ []string) error {
			request, err := token.buildRequest(command)
			if err != nil {
				return err
			}
			if command.Flags().Changed("tenants-from") {
				return f.createTokensOfFile(command, registry, filePath, request, skipsExisting)
			}
			if skipsExisting {
				return errors.New("--skip-existing requires --tenants-from")
			}
			created, err := registry.CreateTokens(command.Context(), []tenant.TokenRequest{request})
			if err != nil {
				return err
			}
			return f.printCreatedToken(command, created[0])
		}),
	}
	token.addFlags(command, " for a tenant; metrics for /metrics; operator for that, /admin and /debug/pprof")
	flags := command.Flags()
	flags.StringVar(&token.request.Tenant, "tenant", "", "tenant `ID`; an operator or metrics token has none")
	flags.StringVar(&filePath, "tenants-from", "", "create a token for each tenant of this `file` of 'tenant apply', and print each as a line of JSON")
	flags.BoolVar(&skipsExisting, "skip-existing", false,
		"omit the tenants of --tenants-from that have a valid token with the same scopes and selectors")
	command.MarkFlagsMutuallyExclusive("tenant", "tenants-from")
	return command
}

func parseExpiry(text string, now time.Time) (time.Time, error) {
	var lifetime tenant.Duration
	if err := lifetime.UnmarshalText([]byte(text)); err == nil && lifetime > 0 {
		return now.Add(time.Duration(lifetime)), nil
	}
	expiry, err := time.Parse(time.RFC3339, text)
	if err != nil || !expiry.After(now) {
		return time.Time{}, fmt.Errorf("--expires is %q; expected a positive duration such as 90d, or a future time such as 2040-01-31T00:00:00Z", text)
	}
	return expiry, nil
}

// createTokensOfFile creates a token like template for each tenant of the file at path.
func (f *adminFlags) createTokensOfFile(command *cobra.Command, registry settingsRegistry, path string, template tenant.TokenRequest, skipsExisting bool) error {
	content, err := readFileArgument(command, path)
	if err != nil {
		return err
	}
	file, err := tenant.ParseTenantFile(content)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if skipsExisting {
		tokens, err := registry.ListTokens(command.Context(), "")
		if err != nil {
			return err
		}
		for _, token := range tokens {
			if token.CheckValid(time.Now) == nil && slices.Equal(token.Scopes, template.GetSortedScopes()) &&
				slices.Equal(token.Selectors, template.Selectors) {
				delete(file.Tenants, tenant.ID(token.Tenant))
			}
		}
	}
	requests := []tenant.TokenRequest{}
	for _, id := range slices.Sorted(maps.Keys(file.Tenants)) {
		template.Tenant = string(id)
		requests = append(requests, template)
	}
	created, err := registry.CreateTokens(command.Context(), requests)
	if err != nil || f.isJSON {
		return printResult(f, command, nil, created, err)
	}
	command.PrintErrf("Created %d tokens. They cannot be shown again.\n", len(created))
	encoder := json.NewEncoder(command.OutOrStdout())
	for _, token := range created {
		if err := encoder.Encode(token); err != nil {
			return err
		}
	}
	return nil
}
