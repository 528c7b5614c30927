package main

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ringlog/internal/httpserver"
	"ringlog/internal/node"
	"ringlog/internal/oidcauth"
	"ringlog/internal/query/control"
	"ringlog/internal/query/metrics"
	"ringlog/internal/query/plan"
	"ringlog/internal/redact"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/sched"
	"ringlog/internal/storage/compactor"
)

func newServeCommand() *cobra.Command {
	config := node.Config{Controller: controller.Config{PartitionBytesPerSecond: controller.DefaultPartitionBytesPerSecond}}
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: "Run one node. Nodes that use the same bucket form a cluster, which needs at least 3 of them.\n" +
			"Bucket credentials come from --bucket-credentials-file, or from the standard AWS variables, files or web identity.",
		Example: "  ringlog serve --node-id a --zone eu-1a --data-dir /var/lib/ringlog \\\n" +
			"    --http-addr 10.0.0.1:3100 --rpc-addr 10.0.0.1:9095 \\\n" +
			"    --bucket 's3://logs?endpoint=https://s3.eu-west-1.amazonaws.com&region=eu-west-1'",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.Logger = slog.New(slog.NewTextHandler(redact.TokenWriter{Output: command.ErrOrStderr()}, &slog.HandlerOptions{Level: logLevel}))
			if !command.Flags().Changed("zone") && httpserver.IsLoopback(config.RPCAddress) {
				config.Zone = "default"
			}
			if !command.Flags().Changed("memory-limit") {
				config.MemoryLimit = node.GetDefaultMemoryLimit(config.IsLocalCluster)
			}
			if !command.Flags().Changed("pack-interval") && config.Policy.PublishAge == 0 {
				config.Policy.PackAge = compactor.DefaultPackInterval
			}
			// Operators send SIGHUP to reload files, which a node does by itself.
			signal.Ignore(syscall.SIGHUP)
			go sched.AdaptProcessorCount(command.Context())
			signals := make(chan os.Signal, 2)
			signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
			defer signal.Stop(signals)
			go exitOnSecondSignal(signals, config)
			return node.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	addNodeFlags(flags, &config)
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	return command
}

// stopTimeout ends a stop that hangs, as on a stalled disk, before an orchestrator sends SIGKILL at 30 s.
const stopTimeout = 29 * time.Second

// warningTimeout bounds the last warning, since the log may be blocked.
const warningTimeout = 900 * time.Millisecond

// exitOnSecondSignal lets the second of signals, or stopTimeout after the first, terminate the process after the warning
// that every exit needs.
func exitOnSecondSignal(signals <-chan os.Signal, config node.Config) {
	received := <-signals
	select {
	case received = <-signals:
	case <-time.After(stopTimeout):
	}
	signal.Reset(received)
	terminate := func() { _ = syscall.Kill(os.Getpid(), received.(syscall.Signal)) } // A process may always signal itself.
	time.AfterFunc(warningTimeout, terminate)
	node.WarnAboutUnflushedRecords(config)
	terminate()
}

func addNodeFlags(flags *pflag.FlagSet, config *node.Config) {
	flags.StringVar((*string)(&config.NodeID), "node-id", "", "unique name of the node (default the one that --data-dir records, or else the host name)")
	flags.StringVar(&config.Zone, "zone", "", "failure domain; the replicas of a partition are spread over zones (required unless --rpc-addr is on loopback)")
	flags.TextVar(&config.Roles, "roles", ring.AllRoles, "`roles` of the node: all, or a list of distributor, ingester, querier and compactor")
	flags.StringVar(&config.DataDirectory, "data-dir", "./data/node", "directory for the write-ahead log and the disk cache")
	flags.StringVar(&config.BucketURL, "bucket", "", "`URL` of the bucket: s3://NAME[/PREFIX]?endpoint=URL, gs://NAME[/PREFIX] or azblob://CONTAINER[/PREFIX]?endpoint=URL")
	flags.StringVar(&config.BucketCredentialsFile, "bucket-credentials-file", "", "file in the format of ~/.aws/credentials")
	flags.StringVar(&config.LimitsFile, "config", "", "YAML file with tenant limits")
	flags.StringVar(&config.HTTPAddress, "http-addr", "127.0.0.1:3100", "address of the HTTP API")
	flags.StringVar(&config.RPCAddress, "rpc-addr", "127.0.0.1:9095", "address for traffic between nodes, which uses mutual TLS")
	flags.StringVar(&config.AdvertiseAddress, "advertise-addr", "", "HOST[:PORT] at which other nodes reach --rpc-addr (default --rpc-addr, or the host name for a wildcard)")
	flags.Bool("rpc-tls", true, "")
	_ = flags.MarkDeprecated("rpc-tls", "nodes always use mutual TLS") // The flag exists.
	flags.StringVar(&config.TLSCertificateFile, "tls-cert-file", "", "PEM certificate chain; makes --http-addr serve HTTPS")
	flags.StringVar(&config.TLSKeyFile, "tls-key-file", "", "PEM private key of --tls-cert-file")
	flags.StringVar(&config.AuthMode, "auth", "", "token, or header to trust X-Scope-OrgID behind a gateway (default token)")
	flags.BoolVar(&config.IsLocalCluster, "local-cluster", false, "run as a child of 'ringlog cluster'")
	cobra.CheckErr(flags.MarkHidden("local-cluster"))
	flags.StringVar(&config.OperatorTokenFile, "operator-token-file", "", "file with a token that grants access to /admin, /metrics and /debug/pprof")
	flags.StringVar(&config.OIDC.Issuer, "oidc-issuer", "",
		"`URL` of an OpenID Connect provider whose tokens are accepted")
	flags.StringVar(&config.OIDC.ClientID, "oidc-client-id", "",
		"`ID` of the provider's public client with which the web page signs in")
	flags.StringSliceVar(&config.OIDC.Audiences, "oidc-audience", nil,
		"`values` of the claim aud that are accepted besides --oidc-client-id")
	flags.StringToStringVar(&config.OIDC.ClaimNames, "oidc-claims", nil,
		"claim `names`, by default tenant=ringlog_tenant,scopes=ringlog_scopes,selector=ringlog_selector,actor=email")
	flags.StringVar(&config.OIDC.RequestScopes, "oidc-request-scopes", oidcauth.DefaultRequestScopes,
		"OAuth `scopes` that the web page requests")
	flags.StringSliceVar(&config.AllowedHosts, "allowed-hosts", nil, "further Host `names` that --auth=header accepts on loopback, for a local gateway")
	flags.Var((*byteSize)(&config.MemoryLimit), "memory-limit", "limit on the resident memory, at least 256MiB (default the limit of the cgroup, or else 1GiB)")
	flags.Var((*byteSize)(&config.DiskLimit), "disk-limit", "limit on the unflushed data; 0 means the free disk space")
	flags.DurationVar(&config.Policy.FlushAge, "flush-interval", 0, "age at which data is flushed to the bucket (default 1m)")
	flags.DurationVar(&config.Policy.PublishAge, "publish-interval", 0, "age at which flushed data is split by tenant (default 30m)")
	flags.DurationVar(&config.Policy.PackAge, "pack-interval", 0, "further time for which the smallest tenants share objects (default 13h, or 0 if --publish-interval is set)")
	flags.BoolVar(&config.AppendsPromptly, "prompt-appends", false,
		"replicate each larger push at once, which saves about 10 ms and costs more CPU time on a busy node")
	flags.BoolVar(&config.OmitsThirdCopy, "omit-third-copy", false,
		"send a record to its third replica only if another fails or takes 100ms, which halves the traffic between zones")
	flags.DurationVar(&config.CompactionInterval, "compaction-interval", compactor.DefaultCompactionInterval, "mean time between passes of compaction and retention; the other maintenance timers are multiples of it")
	flags.DurationVar(&config.DeletionDelay, "deletion-delay", compactor.DefaultDeletionDelay, "how long replaced objects stay readable, which spares running queries a replan")
	flags.IntVar(&config.Controller.ExpectedNodeCount, "expected-nodes", 0, "number of nodes for which a new cluster's first ring waits")
	flags.DurationVar(&config.Controller.DeadTimeout, "dead-node-timeout", controller.DefaultDeadTimeout, "time after which an unreachable node is replaced")
	flags.Var((*byteSize)(&config.Controller.PartitionBytesPerSecond), "partition-rate", "raw bytes per second that one partition takes; sizes the tenants' shards")
	flags.DurationVar(&config.QueryTimeout, "query-timeout", plan.DefaultTimeout, "time limit of a query")
	flags.DurationVar(&config.SlowQueryThreshold, "slow-query-threshold", control.DefaultSlowThreshold, "log each query that takes at least this long; 0s logs all")
	flags.IntVar(&config.MaxQuerySeries, "max-query-series", metrics.DefaultMaxSeries, "limit on the series of a metric query")
	flags.Var((*urlListFlag)(&config.RuleDestinations.AlertmanagerURLs), "alertmanager-url", "base URLs of the Alertmanagers that get the tenants' alerts")
	flags.Var((*urlListFlag)(&config.RuleDestinations.RemoteWriteURLs), "remote-write-url", "Prometheus remote-write endpoints that get the samples of recording rules")
	flags.DurationVar(&config.WallClockError, "wall-clock-error", 0, "error to add to the wall clock, for fault tests")
	flags.Lookup("wall-clock-error").Hidden = true
}
