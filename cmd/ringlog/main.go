// Command ringlog runs the nodes, the simulated object store and the command-line client of Ringlog.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"ringlog/internal/redact"
)

func main() {
	// The first signal cancels the command's context. A second one terminates the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		printError(os.Stderr, err)
		os.Exit(1)
	}
}

// printError redacts tokens, since an error may quote a misplaced argument.
func printError(output io.Writer, err error) {
	fmt.Fprintln(output, "ringlog:", redact.Tokens(err.Error()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "ringlog",
		Short: "A replicated, multi-tenant log store with the Loki API",
		Example: "  ringlog cluster --demo\n" +
			"  ringlog push app.log\n" +
			`  ringlog query '{job="app"} |= "timeout"'`,
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetVersionTemplate("ringlog {{.Version}}\n")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(newAdminCommand(), newClusterCommand(), newObjstoreCommand(), newPushCommand(), newQueryCommand(),
		newRulesCommand(), newServeCommand(), newTailCommand(), newVersionCommand())
	root.AddCommand(newExportCommand(), newImportCommand(), newLabelsCommand(), newSeriesCommand(),
		newTenantTokenCommand(), newIngestionPreviewCommand())
	return root
}
