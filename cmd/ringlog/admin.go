package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"ringlog/internal/admin"
	"ringlog/internal/bucket"
	"ringlog/internal/client"
	"ringlog/internal/status"
)

// adminFlags holds the flags that the subcommands of `ringlog admin` share.
type adminFlags struct {
	connection clientFlags
	bucket     bucket.Config
	isJSON     bool
}

func newAdminCommand() *cobra.Command {
	f := &adminFlags{}
	command := newCommandGroup("admin", "Inspect and operate a cluster",
		newRingCommand(f), newRemoveNodeCommand(f), newDeclareLostCommand(f), newRepairRingCommand(f), newFlushCommand(f), newCompactCommand(f),
		newVerifyCommand(f), newAbandonObjectCommand(f), newRebuildCommand(f), newTenantCommand(f), newTokenCommand(f),
		newBackupCommand(f), newRestoreCommand(f), newMoveCommand(f), newRebindCommand(f),
		newAdminRulesCommand(f), newUsageCommand(f), newAdminQueryCommand(f), newAuditCommand(f), newAuthCommand(f), newFinalizeUpgradeCommand(f), newRepairSettingsCommand(f))
	command.Long = "Inspect and operate a cluster, through any of its nodes.\n" +
		"Except with 'ringlog cluster', that needs an operator token; see 'ringlog admin token create --help'."
	command.Example = "  ringlog admin ring\n" +
		"  ringlog admin tenant set acme baseline_bytes_per_second=10MB\n" +
		"  RINGLOG_TOKEN=$(cat operator.token) ringlog admin flush --url https://logs.example.com"
	f.addConnectionFlags(command, "operator `token`")
	return command
}

func (f *adminFlags) addConnectionFlags(command *cobra.Command, tokenUsage string) {
	f.connection.command = command
	flags := command.PersistentFlags()
	flags.StringVar(&f.connection.url, "url", "", "base `URL` of a node (default $RINGLOG_URL, or "+defaultServerURL+")")
	flags.StringVar(&f.connection.token, "token", "", tokenUsage+" (default $RINGLOG_TOKEN)")
}

// newCommandGroup returns a command that prints its help, and refuses an unknown subcommand.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

// newClient returns a client that retries only if no node answered: an operator needs a node's own error at once.
func (f *adminFlags) newClient() (*admin.Client, error) {
	config := f.connection.getConfig()
	reportRetry := config.Retry.ShouldRetry
	config.Tenant, config.Retry.Timeout = "", defaultRetryTimeout
	config.Retry.ShouldRetry = func(err error) bool {
		response, hasResponse := errors.AsType[*status.Error](err)
		return (!hasResponse || response.Code == http.StatusBadGateway) && reportRetry(err)
	}
	httpClient, err := client.New(config)
	return admin.NewClient(httpClient), err
}

// runWithClient adapts run to cobra.Command.RunE.
func (f *adminFlags) runWithClient(run func(*cobra.Command, *admin.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		adminClient, err := f.newClient()
		if err != nil {
			return err
		}
		return run(command, adminClient, arguments)
	}
}

// addBucketFlags lets command and its subcommands work on the bucket instead of through a node.
func (f *adminFlags) addBucketFlags(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringVar(&f.bucket.URL, "bucket", "", "work directly on this bucket `URL`, as given to 'ringlog serve', instead of through a node")
	flags.StringVar(&f.bucket.CredentialsFile, "bucket-credentials-file", "", "`file` in the format of ~/.aws/credentials")
}

// encodeChangedFlags returns the value of each flag in parameterNames that was given, under its parameter's name.
func encodeChangedFlags(command *cobra.Command, parameterNames map[string]string) url.Values {
	parameters := url.Values{}
	for flagName, parameterName := range parameterNames {
		if flag := command.Flags().Lookup(flagName); flag.Changed {
			parameters.Set(parameterName, flag.Value.String())
		}
	}
	return parameters
}

func (f *adminFlags) addJSONFlag(command *cobra.Command) {
	command.PersistentFlags().BoolVar(&f.isJSON, "json", false, "print JSON")
}

// printResult prints result as JSON or with printText, unless err is not nil.
func printResult[Result any](f *adminFlags, command *cobra.Command, printText func(io.Writer, Result), result Result, err error) error {
	if err != nil {
		return err
	}
	if !f.isJSON {
		printText(command.OutOrStdout(), result)
		return nil
	}
	encoded, err := json.MarshalIndent(result, "", "  ")
	if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s\n", encoded)
	}
	return err
}
