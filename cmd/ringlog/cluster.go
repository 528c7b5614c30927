package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"ringlog/internal/bench/workload"
	"ringlog/internal/localcluster"
)

func newClusterCommand() *cobra.Command {
	var config localcluster.Config
	var isDemo bool
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Run an object store and several nodes on this machine",
		Long: "Run one object store and several nodes as child processes, until SIGINT or SIGTERM.\n" +
			"It is for trials and tests: it listens only on loopback, and needs no token.\n" +
			"When every node is ready, DATA-DIR/cluster.json lists their process IDs, URLs and arguments.",
		Example: "  ringlog cluster --demo\n" +
			"  ringlog cluster --nodes 6 --data-dir six-nodes --base-port 4000 --memory-limit 512MiB",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			ctx := command.Context()
			if config.DataDirectory == "" {
				return errors.New("--data-dir must not be empty")
			}
			if config.Executable, err = os.Executable(); err != nil {
				return err
			}
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			cluster, err := localcluster.Start(ctx, config)
			if err != nil {
				if ctx.Err() != nil {
					// An interrupt is the normal end.
					return nil
				}
				return err
			}
			printClusterSummary(command.OutOrStdout(), cluster, isDemo)
			if isDemo {
				url := cluster.Nodes[0].HTTPURL
				printIncident := func() {
					fmt.Fprintf(command.OutOrStdout(), "A service has been flooding its log. Find the cause at %s/\n", url)
				}
				if err := workload.RunDemo(ctx, url, printIncident); err != nil {
					config.Logger.Warn("the demo traffic has stopped", "error", err)
				}
			}
			<-ctx.Done()
			return cluster.Stop()
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.NodeCount, "nodes", 3, "number of nodes, at least 3")
	flags.StringVar(&config.DataDirectory, "data-dir", "./data", "directory for the data and logs of all processes")
	flags.IntVar(&config.BasePort, "base-port", 3100, "HTTP port of node 0; the cluster uses the ports up to BASE-PORT + 2 * NODES")
	flags.StringVar(&config.ConfigFile, "config", "", "YAML file with tenant limits")
	flags.StringVar(&config.MemoryLimit, "memory-limit", "", "memory limit of each node, as a `size` such as 512MiB (default 1GiB)")
	flags.DurationVar(&config.ObjstoreLatency, "objstore-latency", 0, "delay of every object store request")
	flags.StringArrayVar(&config.ServeArguments, "serve-arg", nil, "`argument` for each node's 'ringlog serve', such as --flush-interval=10s; repeatable")
	flags.BoolVar(&isDemo, "demo", false, "also generate sample traffic")
	return command
}

func printClusterSummary(output io.Writer, cluster *localcluster.Cluster, isDemo bool) {
	fmt.Fprint(output, "Ringlog is ready. Press Ctrl-C to stop it.\n\n")
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, process := range append([]*localcluster.Process{cluster.Objstore}, cluster.Nodes...) {
		fmt.Fprintf(table, "  %s\t%s\tpid %d\t%s\n", process.ID, process.HTTPURL, process.PID, process.GetLogPath())
	}
	table.Flush()
	url, query := cluster.Nodes[0].HTTPURL, workload.DemoQuery
	fmt.Fprint(output, "\nTry:\n\n")
	if !isDemo {
		query = `{service_name=~".+"}`
		fmt.Fprintf(output, "  echo hello | %s push --url %s\n", os.Args[0], url)
	}
	fmt.Fprintf(output, "  %s query --url %s '%s'\n\n", os.Args[0], url, query)
}
