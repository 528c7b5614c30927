package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"ringlog/internal/bench"
	"ringlog/internal/bench/workload"
)

const defaultDuration = time.Minute

// minSearchGeneratorCount is the number of generators from which one only searches by default.
const minSearchGeneratorCount = 3

// openLoopSearches are the default search rates of an open loop. A closed loop measures only the write path.
var openLoopSearches = bench.SearchConfig{ReadsPerSecond: 2, ProbesPerSecond: 10, IncidentsPerSecond: 1, OthersPerSecond: 2}

// runFlags holds the flags of a run. Some defaults depend on other flags; buildConfig resolves them.
type runFlags struct {
	set            *pflag.FlagSet
	config         bench.Config
	presetName     string
	startTime      int64
	faults         []string
	externalFaults []string
	scale          float64
	maxDataSize    string
}

func addRunFlags(set *pflag.FlagSet) *runFlags {
	f := &runFlags{set: set}
	f.addScenarioFlags()
	f.addWorkloadFlags()
	f.addLoadFlags()
	f.addTargetFlags()
	set.IntVar(&f.config.VerifiedLineCount, "verify-lines", 200_000, "lines that each verification compares byte for byte; -1 for all, the default with --fault")
	set.BoolVar(&f.config.ChecksTargets, "check-targets", true, "fail an open loop that misses a latency target or has a push refused within 10x")
	set.BoolVar(&f.config.CompactsInBackground, "background-compaction", false,
		"backdate the lines and let the servers compact them by their timers (default in a closed loop on local servers, without --suite)")
	set.BoolVar(&f.config.VerifiesTotals, "verify-totals", false, "with several generators, count each tenant once for all of them, not by service")
	set.BoolVar(&f.config.VerifiesEachStage, "verify-each-stage", true, "verify after the load and the flush, as well as after compaction; off with --background-compaction")
	set.BoolVar(&f.config.SkipsCompaction, "skip-compaction", false, "end after the flush; cost and stored bytes then exclude compaction")
	set.BoolVar(&f.config.RunsSuite, "suite", false, "run the search suite after the load and after compaction (default with --workload wide)")
	set.DurationVar(&f.config.SuiteDuration, "suite-duration", time.Second, "how long each search of the suite is repeated")
	set.DurationVar(&f.config.Window, "window", 10*time.Second, "length of the time windows of the report")
	return f
}

func (f *runFlags) addScenarioFlags() {
	set, scenario := f.set, &f.config.Scenario
	set.StringVar(&scenario.Name, "scenario", "", "sets the defaults of other flags, and checks the targets in each minute: "+listScenarioNames())
	set.Float64Var(&f.scale, "scale", 1, "`factor` for --rate, --streams and --node-cores, to fit a run on a smaller machine")
	set.DurationVar(&scenario.Grace, "grace", 0, "time after the start of each fault in which the targets do not apply")
	set.BoolVar(&scenario.ExpectsOverload, "expect-overload", false, "let the servers refuse the bursting tenants, and check the goodput")
	set.BoolVar(&scenario.ForbidsUnavailable, "forbid-503", false, "fail for a 503 through a node without a fault, even if a retry succeeds")
	set.BoolVar(&scenario.RelaxesSearches, "relax-searches", false, "require only a p95 of 2 s of the incident searches")
	set.BoolVar(&scenario.ExpectsLostQuorum, "expect-lost-quorum", false, "after a 503 that names two stopped replicas, ask for a partial answer")
}

func (f *runFlags) addWorkloadFlags() {
	set, shape := f.set, &f.config.Workload
	set.StringVar(&f.presetName, "workload", "mixed", "[varied-]mixed, [varied-]long, [varied-]bulk, wide, month, small, test-scale or dense; sets the defaults of the next 9 flags")
	set.IntVar(&shape.TenantCount, "tenants", 0, "number of tenants")
	set.Float64Var(&shape.TenantSkew, "tenant-skew", 0, "Zipf exponent of the tenants' sizes")
	set.IntVar(&shape.StreamCount, "streams", 0, "number of streams")
	set.Float64Var(&shape.ZipfFraction, "zipf-fraction", 0, "fraction of the lines that are Zipf-distributed over streams; the rest is uniform")
	set.IntVar(&shape.LineBytes, "line-bytes", 0, "mean length of a line")
	set.IntVar(&shape.LinesPerPush, "lines-per-push", 0, "lines in each push")
	set.Uint64Var(&shape.Seed, "seed", 0, "seed of the data")
	set.IntVar(&f.config.Load.LineCount, "lines", 0, "lines to push, over all generators")
	set.Float64Var(&f.config.Load.LinesPerSecond, "rate", 0, "lines per second of an open loop, over all generators; 0 for a closed loop")
	set.StringSliceVar(&f.config.GeneratorAddresses, "generator-addrs", nil, "`HOST:PORT` of each process that shares the load, at which it serves the others")
	set.BoolVar(&shape.HasSearchGenerator, "search-generator", false, "generator 0 sends no load (default with incident searches and at least 3 generators)")
	set.IntVar(&shape.GeneratorIndex, "generator-index", 0, "index of this process; 0 measures, flushes and compacts the servers")
}

func (f *runFlags) addLoadFlags() {
	set, load, searches, noise := f.set, &f.config.Load, &f.config.Searches, &f.config.Noise
	set.DurationVar(&load.Duration, "duration", 0, "length of the load (default 1m, if there is no number of lines)")
	set.IntVar(&load.Concurrency, "concurrency", 16, "clients of a closed loop")
	set.Int64Var(&f.startTime, "start-at", 0, "start the load at this Unix time in `seconds`")
	set.DurationVar(&load.AttemptTimeout, "attempt-timeout", 5*time.Second, "time after which a push or probe moves to another node")
	set.DurationVar(&load.RetryTimeout, "retry-timeout", time.Minute, "time after which a request is not retried")
	set.StringVar(&load.Agents.Backoff, "agent-backoff", "", "retry pushes as log agents do: `ignore-retry-after` waits 0.5 s to 5 minutes, and obey-retry-after 2.5 to 30 s")
	set.Lookup("agent-backoff").NoOptDefVal = bench.BackoffIgnoringRetryAfter
	set.IntVar(&load.Agents.QueueLength, "agent-queue", 0, "`pushes` that an agent queues, one a second, while it retries one; 0 retries each push by itself")
	set.BoolVar(&load.FollowsReadiness, "follow-ready", false, "send no request to a node whose /ready fails, as a load balancer would")
	set.Float64Var(&f.config.Load.ExtraResentFraction, "extra-resent-fraction", 0, "fraction of the pushes of varied lines that an open loop resends within 2m, besides 0.02")
	set.Float64Var(&searches.ReadsPerSecond, "read-rate", 0, "reads per second around random acknowledged pushes (default 2 in an open loop)")
	set.Float64Var(&searches.ProbesPerSecond, "probe-rate", 0, "freshness probes per second over all tenants (default 10 in an open loop)")
	set.Float64Var(&searches.IncidentsPerSecond, "incident-rate", 0, "incident searches of each kind per second (default 1 in an open loop of varied lines)")
	set.Float64Var(&searches.OthersPerSecond, "other-rate", 0, "searches per second by the other tenants (default 2 in an open loop)")
	set.DurationVar(&load.Preload, "preload", 0, "first push this much backdated traffic, with its burst; lifts the baselines")
	set.DurationVar(&load.Backlog, "backlog", 0, "from --noise-start on, also push this much backdated traffic as fast as it is accepted")
	set.IntSliceVar(&f.config.FaultyNodes, "faulty-nodes", nil, "`indexes` in --urls of the nodes that you will stop or disconnect")
	set.Float64Var(&noise.BurstMultiple, "burst", 0, "`multiple` of their ordinary rate that the bursting tenants send")
	set.IntVar(&noise.BurstTenantCount, "burst-tenants", 1, "number of bursting tenants, the largest first")
	set.IntVar(&noise.BurstTenant, "burst-tenant", 0, "`index` of the only bursting tenant; 0 is the largest")
	set.IntVar(&noise.HotStreamCount, "hot-streams", 3, "streams that carry a tenant's burst; 0 for all of its streams")
	set.IntVar(&searches.RuleCount, "rules", 0, "alerting rules, divided among the tenants and evaluated once a minute")
	set.IntVar(&noise.HeavyQueryCount, "heavy-queries", 0, "full-range queries that the heavy tenant keeps running")
	set.IntVar(&noise.HeavyTenant, "heavy-tenant", 1, "`index` of the heavy tenant; 0 is the largest")
	set.DurationVar(&noise.Start, "noise-start", 20*time.Second, "start of the burst and the heavy queries")
	set.DurationVar(&noise.Duration, "noise-duration", 0, "length of the burst and the heavy queries (default until the end)")
	set.StringArrayVar(&f.externalFaults, "external-fault", nil, "a `fault` as in --fault that you will inject into a node of --urls, so that --grace applies; may be repeated")
	set.StringArrayVar(&f.faults, "fault", nil, "`ACTION:NODE@START[+DURATION]` kills, stops, adds, pauses or slows a local node, as in kill:1@30s or cpu=10%:2@1m+20s; may be repeated")
}

func (f *runFlags) addTargetFlags() {
	set, target := f.set, &f.config.Target
	set.StringVar(&target.System, "system", bench.SystemRinglog, "ringlog or victorialogs")
	set.BoolVar(&target.ParsesMessages, "parse-messages", false, "let VictoriaLogs split the JSON lines of --workload wide into fields, as it does by default")
	set.StringSliceVar(&target.URLs, "urls", nil, "URLs of running nodes, which trust X-Scope-OrgID (default: start local servers)")
	set.StringSliceVar(&target.ObjstoreURLs, "objstore-urls", nil, "URLs of the object store processes behind --urls, for their CPU time and size")
	set.StringVar(&target.OperatorToken, "operator-token", "", "token for /admin and /metrics (default $RINGLOG_TOKEN)")
	set.StringVar(&target.Binary, "binary", "", "server program (default: ringlog beside this program, or victoria-logs in $PATH)")
	set.IntVar(&target.NodeCount, "nodes", 3, "nodes of the local cluster")
	set.IntVar(&target.BasePort, "base-port", 4100, "first port of the local servers")
	set.StringVar(&target.MemoryLimit, "memory-limit", "", "memory limit of each local node, as a `size` such as 1GiB")
	set.Float64Var(&target.NodeCores, "node-cores", 0, "`cores` of each local node; a fraction throttles it (default no limit)")
	set.StringVar(&f.maxDataSize, "max-data-size", "0", "`size` of the local servers' data at which the run fails; 0 for 3/4 of the free space")
	set.DurationVar(&target.ObjstoreLatency, "objstore-latency", 0, "latency of the local object store")
	set.StringVar(&target.ServerConfigFile, "config", "", "configuration `FILE` of the local cluster (default: the output of --print-config)")
	set.StringArrayVar(&target.ServeArguments, "serve-arg", nil, "extra `argument` for each local node; may be repeated")
	set.StringVar(&target.ParentDirectory, "data-dir", "", "`directory` under which the local servers get a new directory (default: the temporary directory)")
	set.BoolVar(&target.KeepsData, "keep-data", false, "keep the data and the log of the local servers")
}

// setDefault stores defaultValue in value unless the flag name was given.
func setDefault[Value any](set *pflag.FlagSet, name string, value *Value, defaultValue Value) {
	if !set.Changed(name) {
		*value = defaultValue
	}
}

func (f *runFlags) buildConfig() (bench.Config, error) {
	if name := f.config.Scenario.Name; name != "" {
		if err := applyScenario(f.set, name); err != nil {
			return bench.Config{}, err
		}
		f.config.Target.ServeArguments = slices.Concat(scenarioServeArguments, f.config.Target.ServeArguments)
	}
	preset, err := workload.GetPreset(f.presetName)
	if err != nil {
		return bench.Config{}, err
	}
	config := f.config
	f.applyPreset(&config, preset)
	if err := f.applyMachineLimits(&config); err != nil {
		return bench.Config{}, err
	}
	if config.Load.LinesPerSecond > 0 && config.Target.System == bench.SystemRinglog && !preset.IsWriteOnly {
		setDefault(f.set, "read-rate", &config.Searches.ReadsPerSecond, openLoopSearches.ReadsPerSecond)
		setDefault(f.set, "probe-rate", &config.Searches.ProbesPerSecond, openLoopSearches.ProbesPerSecond)
		setDefault(f.set, "other-rate", &config.Searches.OthersPerSecond, openLoopSearches.OthersPerSecond)
		if preset.Content == workload.ContentVaried {
			setDefault(f.set, "incident-rate", &config.Searches.IncidentsPerSecond, openLoopSearches.IncidentsPerSecond)
		}
	}
	setDefault(f.set, "search-generator", &config.Workload.HasSearchGenerator,
		config.Searches.IncidentsPerSecond > 0 && config.Workload.GeneratorCount >= minSearchGeneratorCount)
	f.applyStageDefaults(&config)
	if f.startTime != 0 {
		config.Load.StartTime = time.Unix(f.startTime, 0)
	}
	if config.VerifiedLineCount < 0 {
		config.VerifiedLineCount = math.MaxInt
	}
	for index, text := range slices.Concat(f.faults, f.externalFaults) {
		fault, err := bench.ParseFault(text)
		if err != nil {
			return bench.Config{}, err
		}
		fault.IsExternal = index >= len(f.faults)
		config.Faults = append(config.Faults, fault)
	}
	setDefault(f.set, "operator-token", &config.Target.OperatorToken, os.Getenv("RINGLOG_TOKEN"))
	defaultBinary := "victoria-logs"
	if config.Target.System == bench.SystemRinglog {
		executable, err := os.Executable()
		if err != nil {
			return bench.Config{}, fmt.Errorf("find the directory of this program: %w", err)
		}
		defaultBinary = filepath.Join(filepath.Dir(executable), "ringlog")
	}
	setDefault(f.set, "binary", &config.Target.Binary, defaultBinary)
	return config, nil
}

// applyMachineLimits applies --scale and --max-data-size.
func (f *runFlags) applyMachineLimits(config *bench.Config) error {
	if !(f.scale > 0) || math.IsInf(f.scale, 0) {
		return fmt.Errorf("--scale is %v; expected a positive number", f.scale)
	}
	config.Load.LinesPerSecond *= f.scale
	config.Workload.StreamCount = int(math.Ceil(float64(config.Workload.StreamCount) * f.scale))
	config.Target.NodeCores *= f.scale
	maxDataBytes, err := humanize.ParseBytes(f.maxDataSize)
	if err != nil {
		return fmt.Errorf("--max-data-size: %w", err)
	}
	config.Target.MaxDataBytes = int64(min(maxDataBytes, math.MaxInt64))
	return nil
}

func (f *runFlags) applyStageDefaults(config *bench.Config) {
	setDefault(f.set, "suite", &config.RunsSuite, config.Workload.Content == workload.ContentWide)
	setDefault(f.set, "background-compaction", &config.CompactsInBackground,
		config.Load.LinesPerSecond == 0 && len(config.Target.URLs) == 0 && !config.RunsSuite && !config.SkipsCompaction)
	setDefault(f.set, "verify-each-stage", &config.VerifiesEachStage, !config.CompactsInBackground)
	if len(f.faults) > 0 {
		setDefault(f.set, "verify-lines", &config.VerifiedLineCount, -1)
	}
	if config.Load.Preload > 0 {
		setDefault(f.set, "noise-start", &config.Noise.Start, 0)
	}
}

func (f *runFlags) applyPreset(config *bench.Config, preset workload.Preset) {
	shape, load := &config.Workload, &config.Load
	shape.Content, load.SpansMonth = preset.Content, preset.SpansMonth
	shape.GeneratorCount = max(1, len(config.GeneratorAddresses))
	setDefault(f.set, "tenants", &shape.TenantCount, preset.TenantCount)
	setDefault(f.set, "tenant-skew", &shape.TenantSkew, preset.TenantSkew)
	setDefault(f.set, "streams", &shape.StreamCount, preset.StreamCount)
	setDefault(f.set, "zipf-fraction", &shape.ZipfFraction, preset.ZipfFraction)
	setDefault(f.set, "line-bytes", &shape.LineBytes, preset.LineBytes)
	setDefault(f.set, "lines-per-push", &shape.LinesPerPush, preset.LinesPerPush)
	setDefault(f.set, "seed", &shape.Seed, preset.Seed)
	setDefault(f.set, "rate", &load.LinesPerSecond, preset.LinesPerSecond)
	if load.Duration == 0 {
		setDefault(f.set, "lines", &load.LineCount, preset.LineCount)
		if load.LineCount == 0 {
			load.Duration = defaultDuration
		}
	}
}
