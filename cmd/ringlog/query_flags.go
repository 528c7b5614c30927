package main

import (
	"fmt"
	"time"

	prometheus "github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"ringlog/internal/client"
)

// This file holds the arguments and flags of the commands query and tail.

func requireOneQuery(_ *cobra.Command, arguments []string) error {
	if len(arguments) != 1 {
		return fmt.Errorf(`expected one query in quotes, such as '{job="app"}', but found %d arguments`, len(arguments))
	}
	return nil
}

// addOutputFlag adds --output, and returns a function that creates the printer for its value.
func addOutputFlag(command *cobra.Command) (newPrinter func() (*client.Printer, error)) {
	format := command.Flags().StringP("output", "o", "text", "text, raw (only the lines) or json (one object per row)")
	setFlagChoices(command, "output", "text", "raw", "json")
	return func() (*client.Printer, error) {
		output := command.OutOrStdout()
		return client.NewPrinter(output, client.OutputFormat(*format), isTerminal(output))
	}
}

// setFlagChoices makes the shell complete the value of the flag name from choices.
func setFlagChoices(command *cobra.Command, name string, choices ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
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
