package main

import (
	"errors"
	"net/url"

	"github.com/spf13/cobra"

	"ringlog/internal/admin"
)

func newUsageCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "usage",
		Short: "Show the bytes that each tenant ingested, stored, scanned and had refused, by UTC day",
		Long: "Show the bytes that each tenant ingested, stored, scanned and had refused, by UTC day.\n" +
			"For a range with today, the cluster first takes a sample: it publishes all lines, and measures the active tenants.",
		Example: "  ringlog admin usage --tenant acme\n  ringlog admin usage --from 2027-01-01 --to 2027-01-31 --csv",
		Args:    cobra.NoArgs,
	}
	sampleUsage := addUsageFlags(command)
	isCSV := command.Flags().Bool("csv", false, "print CSV")
	f.addJSONFlag(command)
	command.MarkFlagsMutuallyExclusive("csv", "json")
	command.RunE = f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
		selection, err := sampleUsage(client)
		if err != nil {
			return err
		}
		if !*isCSV {
			rows, err := client.ReadUsage(command.Context(), selection)
			return printResult(f, command, admin.PrintUsage, rows, err)
		}
		text, err := client.ReadUsageCSV(command.Context(), selection)
		if err == nil {
			_, err = command.OutOrStdout().Write(text)
		}
		return err
	})
	return command
}

// addUsageFlags adds the flags that select usage. Its result brings that usage up to date, and returns its parameters.
func addUsageFlags(command *cobra.Command) (sampleUsage func(*admin.Client) (url.Values, error)) {
	flags := command.Flags()
	flags.String("tenant", "", "only this `tenant`")
	flags.String("from", "", "first UTC `day`, as YYYY-MM-DD (default a range of 31 days)")
	flags.String("to", "", "last UTC `day`, inclusive (default today)")
	skipsSample := flags.Bool("no-sample", false, "read today as of its latest sample, instead of taking one")
	return func(client *admin.Client) (url.Values, error) {
		selection := url.Values{}
		for flagName, parameter := range map[string]string{"tenant": "tenant", "from": "start", "to": "end"} {
			if value := flags.Lookup(flagName).Value.String(); value != "" {
				selection.Set(parameter, value)
			} else if flags.Changed(flagName) {
				// An unset shell variable must not put all tenants on one invoice.
				return nil, errors.New("--" + flagName + " must not be empty")
			}
		}
		if *skipsSample {
			return selection, nil
		}
		return selection, client.TakeUsageSample(command.Context(), selection)
	}
}
