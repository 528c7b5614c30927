package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ringlog/internal/client"
	"ringlog/internal/client/textinput"
)

// defaultExportPageSize is the largest limit that Loki accepts by default.
const defaultExportPageSize = 5000

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export LOGQL FILE",
		Short: "Save lines with their timestamps, labels and metadata",
		Long: `Export writes the lines of a log query to FILE, as JSON Lines. --url may be any server with the Loki API.
After an interruption, the same command continues FILE.partial.`,
		Example: `  ringlog export '{service_name=~".+"}' history.jsonl --since 30d --url http://loki:3100`,
		Args:    cobra.ExactArgs(2),
	}
	connection := addClientFlags(command)
	timeRange := addRangeFlags(command)
	command.MarkFlagsOneRequired("since", "from")
	pageSize := command.Flags().Int("page-size", defaultExportPageSize, "largest number of lines in one request")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *pageSize < 1 {
			return fmt.Errorf("--page-size is %d; it must be positive", *pageSize)
		}
		if arguments[1] == stdinPath {
			return errors.New("FILE must not be -; 'ringlog query --limit 0 --output json' writes to standard output")
		}
		query, err := timeRange.buildQuery(arguments[0], time.Now())
		if err != nil {
			return err
		}
		config := connection.getConfig()
		config.RequiresReceipt = false
		server, err := client.New(config)
		if err != nil {
			return err
		}
		return runWithProgress(command, "Exported", func(reportProgress func(int)) error {
			return server.Export(command.Context(), query, arguments[1], *pageSize, reportProgress)
		})
	}
	return command
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Store the lines of an export",
		Long: `Import pushes the rows that 'ringlog export' or 'ringlog query --output json' wrote. FILE may be compressed, or - for
standard input. Importing a file again stores nothing twice.`,
		Example: "  ringlog import history.jsonl --tenant acme",
		Args:    cobra.ExactArgs(1),
	}
	connection := addClientFlags(command)
	firstRowNumber := command.Flags().Int("from-row", 1, "row at which to continue an import that failed")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		server, err := connection.newClient()
		if err != nil {
			return err
		}
		input, err := openInput(command, arguments[0])
		if err != nil {
			return err
		}
		defer input.Close()
		return runWithProgress(command, "Imported", func(reportProgress func(int)) error {
			return server.Import(command.Context(), textinput.ReadLines(input, textinput.UTF8), *firstRowNumber, reportProgress)
		})
	}
	return command
}

func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == stdinPath {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return os.Open(path)
}

// runWithProgress prints the number of lines that run reports: at its end, and on a terminal also meanwhile.
func runWithProgress(command *cobra.Command, verb string, run func(reportProgress func(lineCount int)) error) error {
	text := verb + " 0 lines"
	defer func() { command.PrintErrln(text) }()
	return run(func(lineCount int) {
		text = fmt.Sprintf("%s %s lines", verb, humanize.Comma(int64(lineCount)))
		if isTerminal(command.ErrOrStderr()) {
			command.PrintErr(text, "\r")
		}
	})
}
