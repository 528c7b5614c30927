package main

import (
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"ringlog/internal/client"
	"ringlog/internal/logql"
)

type queryFlags struct {
	rangeFlags
	direction                string
	limit, contextCount      int
	step                     time.Duration
	isInstant, allowsPartial bool
}

func newQueryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "query LOGQL",
		Short: "Search lines or compute metrics with LogQL",
		Long: `Query evaluates a LogQL log query or metric query, and prints one row for each line or sample.

A TIME is RFC 3339 (2027-01-07T13:04:05Z), a local date with an optional time (2027-01-07 13:04), or a duration
before now (90m, 2d). On a terminal, control characters are printed as \uXXXX.`,
		Example: `  ringlog query '{service_name="checkout"} |= "timeout"' --since 15m
  ringlog query '{job="app"}' --limit 0 --direction forward --output raw > app.log
  ringlog query 'sum by (detected_level) (count_over_time({job="app"}[5m]))' --instant`,
		Args:              requireOneQuery,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	connection := addClientFlags(command)
	var f queryFlags
	flags := command.Flags()
	f.addFlags(command, "1h")
	flags.IntVarP(&f.limit, "limit", "n", 100, "largest number of lines; 0 for all")
	flags.StringVar(&f.direction, "direction", "backward", "backward (newest first) or forward (oldest first)")
	newPrinter := addOutputFlag(command)
	setFlagChoices(command, "direction", "backward", "forward")
	flags.Var((*durationFlag)(&f.step), "step", "interval between the samples of a metric query (default 1/250 of the range, at most the window)")
	flags.BoolVar(&f.isInstant, "instant", false, "evaluate a metric query once, at --to")
	flags.BoolVar(&f.allowsPartial, "allow-partial", false, "if two replicas are down, answer from the remaining data and print a warning")
	flags.IntVarP(&f.contextCount, "context", "C", 0, "also print `N` lines of the same stream on each side of a line")
	command.MarkFlagsMutuallyExclusive("context", "instant")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		query, err := f.buildQuery(arguments[0], time.Now())
		if err != nil {
			return err
		}
		printer, err := newPrinter()
		if err != nil {
			return err
		}
		server, err := connection.newClient()
		if err != nil {
			return err
		}
		server = server.WithStoredBytes()
		if f.allowsPartial {
			server = server.WithPartialAnswers(newWarningPrinter(command))
		}
		if f.contextCount > 0 {
			if _, err := logql.ParseSelectingQuery(query.Expression); err != nil {
				return fmt.Errorf("cannot print context: %w", err)
			}
			contextPrinter := server.NewContextPrinter(query, f.contextCount, printer)
			return printPages(command, server, query, func(page client.Result) error { return contextPrinter.PrintMatches(command.Context(), page.Entries) })
		}
		if !f.isInstant {
			// The server reports an invalid query.
			parsed, parseError := logql.Parse(query.Expression)
			if parseError == nil && parsed.Metric != nil {
				return printSeries(command, server, query, parsed.Metric, printer)
			}
			return printPages(command, server, query, printer.PrintResult)
		}
		result, err := server.QueryInstant(command.Context(), query.Expression, query.End)
		if err != nil {
			return err
		}
		return printer.PrintResult(result)
	}
	return command
}

// newWarningPrinter returns a function that prints each distinct warning once, however many pages have it.
func newWarningPrinter(command *cobra.Command) func(warning string) {
	var printed sync.Map
	return func(warning string) {
		if _, isPrinted := printed.LoadOrStore(warning, true); !isPrinted {
			command.PrintErrln("ringlog:", warning)
		}
	}
}

func (f *queryFlags) buildQuery(expression string, now time.Time) (client.Query, error) {
	if f.direction != "backward" && f.direction != "forward" {
		return client.Query{}, fmt.Errorf("invalid --direction %q: expected backward or forward", f.direction)
	}
	if f.limit < 0 || f.step < 0 {
		return client.Query{}, fmt.Errorf("--limit %d and --step %s must not be negative", f.limit, f.step)
	}
	if f.contextCount < 0 || f.contextCount > client.MaxContextCount {
		return client.Query{}, fmt.Errorf("--context is %d; it must be from 0 to %d", f.contextCount, client.MaxContextCount)
	}
	query, err := f.buildRangeQuery(expression, now)
	query.Step, query.Limit, query.Forward = f.step, f.limit, f.direction == "forward"
	return query, err
}

// A page dies before the next one is read, so at the default the heap would be collected and returned several times for each.
const pagingGCPercent = 300

func printPages(command *cobra.Command, server *client.Client, query client.Query, printPage func(client.Result) error) error {
	defer debug.SetGCPercent(debug.SetGCPercent(pagingGCPercent))
	entryCount, isReordered := 0, false
	for page, err := range server.QueryPages(command.Context(), query, client.MaxPageSize) {
		if err != nil && entryCount > 0 {
			return fmt.Errorf("the output is incomplete after %d lines: %w", entryCount, err)
		}
		if err != nil {
			return err
		}
		if err := printPage(page); err != nil {
			return err
		}
		entryCount += len(page.Entries)
		if page.IsReordered && !isReordered {
			isReordered = true
			command.PrintErrln("A push has changed lines with equal timestamps during the query. Those may be out of order.")
		}
	}
	if entryCount == 0 {
		printEmptyResultNotice(command, query)
	} else if entryCount == query.Limit && !command.Flags().Changed("limit") {
		command.PrintErrf("Stopped at the default limit of %d lines. Use --limit 0 for all.\n", query.Limit)
	}
	return nil
}

func printEmptyResultNotice(command *cobra.Command, query client.Query) {
	command.PrintErrf("No results from %s to %s. Use --since or --from for a longer range.\n",
		time.Unix(0, query.Start).Format(time.RFC3339), time.Unix(0, query.End).Format(time.RFC3339))
}
