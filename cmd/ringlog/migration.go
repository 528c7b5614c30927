package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"runtime/debug"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"ringlog/internal/client"
	"ringlog/internal/client/migration"
)

const (
	stdoutPath = "-"
	// progressLogInterval is the time between the reports of progress if standard error is not a terminal.
	progressLogInterval = 10 * time.Second
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export LOGQL FILE",
		Short: "Save lines with their timestamps, labels and metadata",
		Long: `Export writes the lines of a log query to FILE as JSON Lines, oldest first, and compares their number with the server's count.
--url may be any server with the Loki API. After an interruption, the same command continues FILE.partial. FILE may be - for
standard output, which cannot be continued. A FILE that ends in .gz or .zst is compressed.`,
		Example: `  ringlog export '{service_name!=""}' history.jsonl --since 30d --url http://loki:3100`,
		Args:    cobra.ExactArgs(2),
	}
	connection := addClientFlags(command)
	var timeRange rangeFlags
	timeRange.addFlags(command, "0")
	command.MarkFlagsOneRequired("since", "from")
	report := addMigrationFlags(command, "exported")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		defer debug.SetGCPercent(debug.SetGCPercent(pagingGCPercent))
		// Loki counts only ranges of whole milliseconds.
		query, err := timeRange.buildRangeQuery(arguments[0], time.Now().Truncate(time.Millisecond).Add(time.Millisecond))
		if err != nil {
			return err
		}
		config := connection.getConfig()
		config.RequiresReceipt = false
		server, err := client.New(config)
		if err != nil {
			return err
		}
		address, _ := url.Parse(server.GetURL()) // client.New has parsed it.
		export := migration.Export{
			Server: server, Query: query, SkipsVerification: report.skipsVerification, ReportProgress: report.printProgress,
			Source: address.Redacted() + " " + cmp.Or(config.Tenant, config.Token),
			Range:  cmp.Or(timeRange.from, timeRange.since) + " to " + cmp.Or(timeRange.to, "now"),
		}
		var lineCount int64
		if arguments[1] != stdoutPath {
			lineCount, err = export.WriteFile(command.Context(), arguments[1])
		} else if output := command.OutOrStdout(); isTerminal(output) {
			err = errors.New("standard output is a terminal; redirect it, or use 'ringlog query'")
		} else {
			lineCount, err = export.WriteStream(command.Context(), output)
		}
		return report.printSummary(err, lineCount, !report.skipsVerification, "")
	}
	return command
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Store the lines of an export",
		Long: `Import pushes the rows that 'ringlog export' or 'ringlog query --output json' wrote, and compares them with the stored lines.
FILE may be compressed, or - for standard input. Importing a file again stores nothing twice.`,
		Example: "  ringlog import history.jsonl --tenant acme",
		Args:    cobra.ExactArgs(1),
	}
	connection := addClientFlags(command)
	firstRowNumber := command.Flags().Int("from-row", 1, "`number` of the row at which to continue, from the error of an earlier import")
	report := addMigrationFlags(command, "imported")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		server, err := connection.newClient()
		if err != nil {
			return err
		}
		input := command.InOrStdin()
		if arguments[0] != stdinPath {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			input = file
		}
		result, err := migration.Import{
			Server: server, FirstRowNumber: *firstRowNumber, SkipsVerification: report.skipsVerification, ReportProgress: report.printProgress,
		}.PushRows(command.Context(), input)
		var messageSuffix string
		if result.UnverifiedCause != "" {
			messageSuffix = ", since " + result.UnverifiedCause
		}
		return report.printSummary(err, result.LineCount, result.IsVerified, messageSuffix)
	}
	return command
}

// migrationReport prints the progress of an export or an import on standard error.
type migrationReport struct {
	command                    *cobra.Command
	verb                       string
	isQuiet, skipsVerification bool
	lastLogTime                time.Time
}

func addMigrationFlags(command *cobra.Command, verb string) *migrationReport {
	r := &migrationReport{command: command, verb: verb, lastLogTime: time.Now()}
	command.Flags().BoolVarP(&r.isQuiet, "quiet", "q", false, "print no progress and no summary")
	command.Flags().BoolVar(&r.skipsVerification, "no-verify", false, "do not compare the lines with those of the server")
	return r
}

func (r *migrationReport) printProgress(progress migration.Progress) {
	text := fmt.Sprintf("%s %s, up to %s", r.verb, formatLineCount(progress.LineCount), time.Unix(0, progress.Timestamp).Format(time.RFC3339))
	switch {
	case r.isQuiet:
	case isTerminal(r.command.ErrOrStderr()):
		r.command.PrintErr(eraseLine, text)
	case time.Since(r.lastLogTime) >= progressLogInterval:
		r.command.PrintErrln(text)
		r.lastLogTime = time.Now()
	}
}

// printSummary removes the progress, and returns err.
func (r *migrationReport) printSummary(err error, lineCount int64, isVerified bool, messageSuffix string) error {
	if r.isQuiet {
		return err
	}
	if isTerminal(r.command.ErrOrStderr()) {
		r.command.PrintErr(eraseLine)
	}
	verdict := "not verified"
	if isVerified {
		verdict = "verified"
	}
	if err == nil {
		r.command.PrintErrf("%s %s; the count is %s%s\n", r.verb, formatLineCount(lineCount), verdict, messageSuffix)
	}
	return err
}

func formatLineCount(count int64) string {
	return humanize.Comma(count) + " " + english.PluralWord(int(count), "line", "lines")
}
