// Command ringlog-bench generates load for Ringlog or VictoriaLogs, checks every answer, and reports cost and
// latency. docs/benchmarking.md describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"regexp"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ringlog/internal/bench"
)

// gcPercent trades memory for generator CPU: the live heap is small, and every push allocates its body.
const gcPercent = 400

// reportTimeout is the time after a signal in which the report is written.
const reportTimeout = 10 * time.Second

func main() {
	debug.SetGCPercent(gcPercent)
	// The first signal stops the run and its servers. A later one terminates the process, once the report has had its
	// time: a supervisor often signals both a script and its children.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { time.AfterFunc(reportTimeout, stop) })
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "ringlog-bench:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ringlog-bench",
		Short: "Load generator and history checker for Ringlog",
		Long: `ringlog-bench pushes a seeded workload to a local cluster that it starts, or to the nodes at --urls. It then
flushes and compacts, checks every answer against the record of what was sent and acknowledged, and prints cost and
latency. It exits with status 1 if an answer was wrong, a request failed, a measurement is missing or a target was missed.`,
		Example: `  ringlog-bench --workload wide
  ringlog-bench --workload wide --system victorialogs
  ringlog-bench --workload test-scale --rate 1000 --burst 10 --preload 15m --duration 30s
  ringlog-bench --workload test-scale --nodes 10 --burst 10 --duration 2m --fault kill:1@1m --by-window`,
		Args:          cobra.NoArgs,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	command.Flags().SortFlags = false
	flags := addRunFlags(command.Flags())
	printOptions := addPrintFlags(command.Flags())
	reportPath := command.Flags().String("report", "", "also write the report as JSON to `FILE`")
	printsConfig := command.Flags().Bool("print-config", false, "print the server configuration with the tenants' baselines, and exit")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := flags.buildConfig()
		if err != nil {
			return err
		}
		if *printsConfig {
			content, err := bench.FormatServerConfig(config)
			if err == nil {
				_, err = command.OutOrStdout().Write(content)
			}
			return err
		}
		config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		config.ReportPath = *reportPath
		report, err := bench.Run(command.Context(), config)
		if report == nil {
			return err
		}
		return errors.Join(err, printReport(command, report, *printOptions))
	}
	command.AddCommand(newReportCommand(), newCompareCommand(), newWatchCommand())
	command.CompletionOptions.DisableDefaultCmd = true
	return command
}

func newReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "report FILE...",
		Short:   "Merge and print the JSON reports of the generators of one run, with the records of its machines",
		Example: "  ringlog-bench report generator-*.json *.machine.zst --from 1m --to 2m --exclude-nodes 3",
		Args:    cobra.MinimumNArgs(1),
	}
	printOptions := addPrintFlags(command.Flags())
	metricPattern := command.Flags().String("metrics", "", "also print the nodes' metrics whose names match this regular `expression`")
	command.RunE = func(command *cobra.Command, paths []string) (err error) {
		if *metricPattern != "" {
			if printOptions.MetricPattern, err = regexp.Compile(*metricPattern); err != nil {
				return fmt.Errorf("--metrics: %w", err)
			}
		}
		if printOptions.Machines, paths, err = readMachineRecords(paths); err != nil {
			return err
		}
		if len(paths) == 0 {
			return errors.New("no file is the report of a generator")
		}
		reports, err := readReports(paths)
		if err != nil {
			return err
		}
		merged, err := bench.MergeReports(reports)
		if err != nil {
			return err
		}
		return errors.Join(printReport(command, merged, *printOptions), merged.CheckComplete())
	}
	return command
}

func newCompareCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "compare FILE PEER_FILE",
		Short: "Compare the cost, size and search suite of two runs of one workload",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			reports, err := readReports(paths)
			if err != nil {
				return err
			}
			return bench.PrintComparison(command.OutOrStdout(), reports[0], reports[1])
		},
	}
}

func readReports(paths []string) (reports []*bench.Report, err error) {
	reports = make([]*bench.Report, len(paths))
	for index, path := range paths {
		if reports[index], err = bench.ReadReport(path); err != nil {
			return nil, err
		}
	}
	return reports, nil
}

func addPrintFlags(flags *pflag.FlagSet) *bench.PrintOptions {
	var options bench.PrintOptions
	flags.BoolVar(&options.ByWindow, "by-window", false, "also print the operations by time window")
	flags.BoolVar(&options.ByNode, "by-node", false, "also print the operations by the node of their first attempt")
	flags.DurationVar(&options.From, "from", 0, "print only the windows from this time after the start of the load")
	flags.DurationVar(&options.To, "to", 0, "print only the windows before this time")
	flags.IntSliceVar(&options.ExcludedNodes, "exclude-nodes", nil, "omit the operations whose first attempt went to these node `indexes`")
	return &options
}

// printReport prints report, and returns an error if the run failed.
func printReport(command *cobra.Command, report *bench.Report, options bench.PrintOptions) error {
	if err := report.PrintText(command.OutOrStdout(), options); err != nil {
		return err
	}
	if problems := report.ListProblems(); len(problems) > 0 {
		return errors.New(strings.Join(problems, "\n"))
	}
	return nil
}
