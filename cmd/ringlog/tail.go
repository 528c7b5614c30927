package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"ringlog/internal/client"
)

func newTailCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tail LOGQL",
		Short: "Print the newest lines of a log query, and then each new one",
		Long: `Tail prints the newest lines that match a LogQL log query, and then each matching line as it is pushed, until it is
interrupted. If the connection ends, it reconnects and prints the lines that were pushed meanwhile.

Reconnections, and lines that the server dropped because the output was read too slowly, are reported on stderr.`,
		Example: `  ringlog tail '{service_name="checkout"} |= "timeout"'
  ringlog tail '{job="app"} | detected_level="error"' --limit 100 --output json | jq .line`,
		Args:              requireOneQuery,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	connection := addClientFlags(command)
	var request client.TailRequest
	var since string
	flags := command.Flags()
	flags.StringVar(&since, "since", "1h", "how far back to look for the first lines, as a `duration` such as 15m or 7d")
	flags.IntVarP(&request.Limit, "limit", "n", 10, "number of earlier lines to print first")
	flags.DurationVar(&request.Delay, "delay", 0, "how long to hold a line back, up to 5s, to print late lines in timestamp order")
	newPrinter := addOutputFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		age, err := parseSinceFlag(since)
		if err != nil {
			return err
		}
		if request.Limit < 1 || request.Limit > client.MaxPageSize {
			return fmt.Errorf("--limit is %d; it must be from 1 to %d (--since 0s prints no earlier lines)", request.Limit, client.MaxPageSize)
		}
		request.Expression, request.Start = arguments[0], max(0, time.Now().UnixNano()-int64(age))
		printer, err := newPrinter()
		if err != nil {
			return err
		}
		server, err := connection.newClient()
		if err != nil {
			return err
		}
		err = server.Tail(command.Context(), request, func(message client.TailMessage) error {
			if message.Interruption != nil {
				command.PrintErrf("ringlog: reconnecting after: %v\n", message.Interruption)
			}
			if message.DroppedCount > 0 {
				command.PrintErrf("ringlog: the server dropped %d lines; narrow the query, or use 'ringlog query'\n", message.DroppedCount)
			}
			return printer.PrintResult(client.Result{Entries: message.Entries})
		})
		if command.Context().Err() != nil {
			// An interrupt is the normal end.
			return nil
		}
		return err
	}
	return command
}
