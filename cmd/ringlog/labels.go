package main

import (
	"bufio"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"ringlog/internal/client"
	"ringlog/internal/model"
)

func newLabelsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "labels [NAME]",
		Short:   "List the label names, or the values of one label",
		Example: "  ringlog labels\n" + `  ringlog labels pod --selector '{service_name="checkout"}' --since 24h`,
	}
	selector := command.Flags().String("selector", "", "stream `selector` (default all streams)")
	return addListAction(command, func(ctx context.Context, server *client.Client, query client.Query, name string) ([]string, error) {
		query.Expression = *selector
		if name == "" {
			return server.ListLabelNames(ctx, query)
		}
		return server.ListLabelValues(ctx, name, query)
	})
}

func newSeriesCommand() *cobra.Command {
	command := &cobra.Command{Use: "series [SELECTOR]", Short: "List the label sets of streams", Example: `  ringlog series '{service_name="checkout"}'`}
	return addListAction(command, func(ctx context.Context, server *client.Client, query client.Query, selector string) (rows []string, _ error) {
		query.Expression = selector
		series, err := server.ListSeries(ctx, query)
		for _, labels := range series {
			rows = append(rows, model.LabelsFromMap(labels).String())
		}
		return rows, err
	})
}

// addListAction makes command print the rows that list returns for a time range and the command's optional argument.
func addListAction(command *cobra.Command, list func(ctx context.Context, server *client.Client, query client.Query, argument string) ([]string, error)) *cobra.Command {
	command.Args = cobra.MaximumNArgs(1)
	command.ValidArgsFunction = cobra.NoFileCompletions
	connection := addClientFlags(command)
	var timeRange rangeFlags
	timeRange.addFlags(command, "1h")
	command.RunE = func(command *cobra.Command, _ []string) error {
		query, err := timeRange.buildRangeQuery("", time.Now())
		if err != nil {
			return err
		}
		server, err := connection.newClient()
		if err != nil {
			return err
		}
		rows, err := list(command.Context(), server, query, command.Flags().Arg(0))
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		needsEscapes := isTerminal(command.OutOrStdout())
		for _, row := range rows {
			if needsEscapes {
				row = string(client.AppendEscaped(nil, row))
			}
			fmt.Fprintln(output, row)
		}
		return output.Flush()
	}
	return command
}
