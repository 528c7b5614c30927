package main

import (
	"errors"
	"fmt"
	"time"

	prometheus "github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"ringlog/internal/client"
)

// This file holds the arguments and flags of the commands that read lines.

func requireOneQuery(_ *cobra.Command, arguments []string) error {
	if len(arguments) != 1 {
		return fmt.Errorf(`expected one query in quotes, such as '{job="app"}', but found %d arguments`, len(arguments))
	}
	return nil
}

// addOutputFlag adds --output, and returns a function that creates the printer for its value.
func addOutputFlag(command *cobra.Command) (newPrinter func() (*client.Printer, error)) {
	format := command.Flags().StringP("output", "o", "text", "text, raw (only the lines), json (one object per row) or csv")
	setFlagChoices(command, "output", "text", "raw", "json", "csv")
	return func() (*client.Printer, error) {
		output := command.OutOrStdout()
		return client.NewPrinter(output, client.OutputFormat(*format), isTerminal(output))
	}
}

// setFlagChoices makes the shell complete the value of the flag name from choices.
func setFlagChoices(command *cobra.Command, name string, choices ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}

// rangeFlags selects a time range.
type rangeFlags struct{ since, from, to string }

func (f *rangeFlags) addFlags(command *cobra.Command, defaultSince string) {
	flags := command.Flags()
	flags.StringVar(&f.since, "since", defaultSince, "length of the range that ends at --to, as a `duration` such as 15m or 7d")
	flags.StringVar(&f.from, "from", "", "start of the range, inclusive, as a `TIME`")
	flags.StringVar(&f.to, "to", "", "end of the range, exclusive, as a `TIME` (default now)")
	command.MarkFlagsMutuallyExclusive("since", "from")
}

func (f *rangeFlags) buildRangeQuery(expression string, now time.Time) (client.Query, error) {
	since, err := parseSinceFlag(f.since)
	if err != nil {
		return client.Query{}, err
	}
	end, endError := parseTimeFlag("to", f.to, now, now)
	start, startError := parseTimeFlag("from", f.from, now, end.Add(-since))
	if err := errors.Join(startError, endError); err != nil {
		return client.Query{}, err
	}
	if start.After(end) {
		return client.Query{}, fmt.Errorf("--from %s is after --to %s", start.Format(time.RFC3339), end.Format(time.RFC3339))
	}
	// Sub saturates, where UnixNano is undefined for a time outside the years 1678 to 2262.
	epoch := time.Unix(0, 0)
	return client.Query{Expression: expression, Start: max(0, int64(start.Sub(epoch))), End: max(0, int64(end.Sub(epoch)))}, nil
}

func parseSinceFlag(value string) (time.Duration, error) {
	since, err := prometheus.ParseDuration(value)
	if err != nil {
		return 0, fmt.Errorf("invalid --since %q: expected a duration such as 90s, 15m, 1h30m or 7d", value)
	}
	return time.Duration(since), nil
}

var timeFlagLayouts = []string{time.RFC3339, "2006-01-02T15:04:05", time.DateTime, "2006-01-02T15:04", "2006-01-02 15:04", time.DateOnly}

func parseTimeFlag(name, value string, now, defaultTime time.Time) (time.Time, error) {
	if value == "" {
		return defaultTime, nil
	}
	if age, err := prometheus.ParseDuration(value); err == nil {
		return now.Add(-time.Duration(age)), nil
	}
	for _, layout := range timeFlagLayouts {
		if parsed, err := time.ParseInLocation(layout, value, now.Location()); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, fmt.Errorf("invalid --%s %q: expected a time such as 2027-01-07T13:04:05Z, 2027-01-07 or 90m", name, value)
}
