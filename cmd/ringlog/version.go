package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ringlog/internal/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "ringlog", formatVersion())
		},
	}
}

func formatVersion() string {
	info := version.GetInfo()
	return fmt.Sprintf("%s (revision %s, %s, cluster versions %s)", info.Version, info.Revision, info.GoVersion, version.Supported)
}
