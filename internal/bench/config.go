package bench

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"ringlog/internal/bench/workload"
	"ringlog/internal/model"
)

// The systems under test.
const (
	SystemRinglog      = "ringlog"
	SystemVictoriaLogs = "victorialogs"
)

// closedLoopBaseline is the sum of the tenants' baselines in a closed loop, in bytes per second. Ten times as much
// is more than one machine accepts.
const closedLoopBaseline = 200e6

// variedMetadataBytes bounds the mean size of the structured metadata of a line of workload.ContentVaried.
const variedMetadataBytes = 20

// With Config.CompactsInBackground, lines are of a past day, and local nodes have these timers.
const (
	backdatedAge            = 48 * time.Hour
	shortPublishInterval    = 10 * time.Second
	shortCompactionInterval = 3 * time.Second
)

// Config describes one run. Rates and line counts are totals over all generators, unless stated otherwise.
type Config struct {
	Workload workload.Config `json:"workload"`
	Load     LoadConfig      `json:"load"`
	Noise    NoiseConfig     `json:"noise"`
	Searches SearchConfig    `json:"searches"`
	Target   TargetConfig    `json:"target"`
	Faults   []Fault         `json:"faults"`
	Scenario ScenarioConfig  `json:"scenario"`
	// FaultyNodes are the indexes of the nodes that something other than this run stops or disconnects.
	FaultyNodes []int `json:"faulty_nodes"`
	// GeneratorAddresses holds the HOST:PORT at which each generator serves the others.
	GeneratorAddresses []string `json:"generator_addresses"`
	// ChecksTargets fails an open loop that misses a latency target, or has a push refused within 10 times a baseline.
	ChecksTargets bool `json:"checks_targets"`
	// CompactsInBackground backdates the lines, shortens the timers of local nodes, and waits for the servers' own merges.
	CompactsInBackground bool `json:"compacts_in_background"`
	// Window is the length of the intervals by which results are reported.
	Window time.Duration `json:"window"`
	// VerifiedLineCount is the approximate number of lines that each verification compares byte for byte.
	VerifiedLineCount int `json:"verified_line_count"`
	// VerifiesEachStage adds verifications after the load and after the flush to the one after compaction.
	VerifiesEachStage bool `json:"verifies_each_stage"`
	// VerifiesTotals makes one generator count each tenant's lines for all generators, instead of each its own by service.
	VerifiesTotals bool `json:"verifies_totals"`
	// SkipsCompaction ends the run after the flush, so that cost and size exclude compaction.
	SkipsCompaction bool `json:"skips_compaction"`
	// RunsSuite adds the search suite.
	RunsSuite bool `json:"runs_suite"`
	// SuiteDuration is how long each search of the suite is repeated. CPU time is counted in ticks of 10 ms.
	SuiteDuration time.Duration `json:"suite_duration"`

	Logger *slog.Logger `json:"-"`
	// ReportPath, unless it is empty, gets the report after each stage and at the end, also that of an interrupted run.
	ReportPath string `json:"-"`
}

// LoadConfig describes the ordinary pushes. The load ends at LineCount or Duration, whichever is not 0 and first.
type LoadConfig struct {
	// LinesPerSecond selects an open loop, unless it is 0.
	LinesPerSecond float64 `json:"lines_per_second"`
	// ExtraResentFraction is the share of the pushes of an open loop that are resent besides the usual ones.
	ExtraResentFraction float64       `json:"extra_resent_fraction,omitempty"`
	LineCount           int           `json:"line_count"`
	Duration            time.Duration `json:"duration"`
	// Preload is the length of the backdated traffic, with its burst, that precedes an open loop.
	Preload time.Duration `json:"preload"`
	// Backlog is the length of the backdated ordinary traffic that all agents send from Noise.Start on, beside their live
	// lines, as after an outage of their network.
	Backlog time.Duration `json:"backlog,omitempty"`
	// SpansMonth spreads LineCount lines over the past 30 days, and selects the suite of long ranges.
	SpansMonth bool `json:"spans_month,omitempty"`
	// Concurrency is the number of clients in a closed loop.
	Concurrency int `json:"concurrency"`
	// StartTime, unless it is zero, delays the load, so that several generators start together.
	StartTime time.Time `json:"start_time"`
	// AttemptTimeout is the time after which a push or a freshness probe moves to another node.
	AttemptTimeout time.Duration `json:"attempt_timeout"`
	// RetryTimeout is the time after which a push or a search is not retried.
	RetryTimeout time.Duration `json:"retry_timeout"`
	// Agents applies to the pushes of an open loop.
	Agents AgentConfig `json:"agents,omitzero"`
	// FollowsReadiness sends no request to a node whose /ready fails, as a load balancer would.
	FollowsReadiness bool `json:"follows_readiness"`
}

// NoiseConfig describes the tenants that burst or run heavy queries, from Start for Duration.
type NoiseConfig struct {
	Start time.Duration `json:"start"`
	// Duration of 0 means until the end of the load.
	Duration time.Duration `json:"duration"`
	// BurstMultiple, if it exceeds 1, is the multiple of their ordinary rate that the largest BurstTenantCount
	// tenants send. The excess goes to HotStreamCount streams of each, or to all their streams if that is 0.
	BurstMultiple    float64 `json:"burst_multiple"`
	BurstTenantCount int     `json:"burst_tenant_count"`
	HotStreamCount   int     `json:"hot_stream_count"`
	// BurstTenant bursts instead of the largest tenant. It must be 0 unless BurstTenantCount is 1.
	BurstTenant int `json:"burst_tenant"`
	// HeavyQueryCount is the number of full-range queries that HeavyTenant keeps running, for each generator.
	HeavyQueryCount int `json:"heavy_query_count"`
	HeavyTenant     int `json:"heavy_tenant"`
}

// SearchConfig holds the rates of the searches during the load. Those of reads and probes are for each generator.
type SearchConfig struct {
	ReadsPerSecond  float64 `json:"reads_per_second"`
	ProbesPerSecond float64 `json:"probes_per_second"`
	// IncidentsPerSecond is the rate of each of the six kinds.
	IncidentsPerSecond float64 `json:"incidents_per_second"`
	OthersPerSecond    float64 `json:"others_per_second"`
	// RuleCount is the number of alerting rules, each of which is evaluated once a minute.
	RuleCount int `json:"rule_count,omitempty"`
}

// TargetConfig describes the servers: those at URLs, or else local processes that the run starts and stops.
type TargetConfig struct {
	System       string   `json:"system"`
	URLs         []string `json:"urls"`
	ObjstoreURLs []string `json:"objstore_urls"`
	// ParsesMessages lets VictoriaLogs split JSON lines into fields, as it does by default.
	ParsesMessages bool `json:"parses_messages"`
	// OperatorToken authorizes the calls of /admin and /metrics.
	OperatorToken string `json:"-"`

	// Binary is the path of ringlog or victoria-logs.
	Binary string `json:"binary"`
	// ParentDirectory holds the run's temporary data directory; "" selects the system's temporary directory.
	ParentDirectory string        `json:"parent_directory"`
	KeepsData       bool          `json:"keeps_data"`
	NodeCount       int           `json:"node_count"`
	BasePort        int           `json:"base_port"`
	MemoryLimit     string        `json:"memory_limit"`
	ObjstoreLatency time.Duration `json:"objstore_latency"`
	// NodeCores, unless it is 0, is the CPU capacity of each node. See getNodeSpeed.
	NodeCores float64 `json:"node_cores"`
	// MaxDataBytes is the size of the data directory at which the load fails. 0 means three quarters of the free space.
	MaxDataBytes int64 `json:"max_data_bytes"`
	// ServeArguments are added to the command line of each node.
	ServeArguments []string `json:"serve_arguments"`
	// ServerConfigFile, unless it is empty, replaces the result of FormatServerConfig.
	ServerConfigFile string `json:"server_config_file"`
}

// getNodeSpeed returns the fraction of the time for which a node runs. It has NodeCores processors, rounded up.
func (c *TargetConfig) getNodeSpeed() float64 {
	if c.NodeCores == 0 {
		return 1
	}
	return c.NodeCores / math.Ceil(c.NodeCores)
}

func (c *Config) isOpenLoop() bool { return c.Load.LinesPerSecond > 0 }

func (c *Config) hasBurst() bool { return c.Noise.BurstMultiple > 1 }

func (c *Config) checksTargets() bool { return c.ChecksTargets && c.isOpenLoop() }

// expectsRefusals reports whether operations of kind by the tenants of group exceed what the servers must accept.
func (c *Config) expectsRefusals(kind, group string) bool {
	return kind == operationBacklog || (kind == operationPush || kind == operationResend) && group == groupBurst && c.Noise.BurstMultiple > maxBurstMultiple
}

func (c *Config) isFaulty(nodeIndex int) bool {
	return slices.Contains(c.FaultyNodes, nodeIndex) ||
		slices.ContainsFunc(c.Faults, func(fault Fault) bool { return fault.NodeIndex == nodeIndex })
}

// toTimestamp returns the timestamp of a line that is written at eventTime.
func (c *Config) toTimestamp(eventTime time.Time) int64 {
	if c.CompactsInBackground {
		return eventTime.Add(-backdatedAge).UnixNano()
	}
	return eventTime.UnixNano()
}

func (c *Config) hasSearches() bool {
	return c.Searches != SearchConfig{} || c.Noise.HeavyQueryCount > 0
}

func (c *Config) validate() error {
	load, noise, searches, target := c.Load, c.Noise, c.Searches, c.Target
	switch {
	case target.System != SystemRinglog && target.System != SystemVictoriaLogs:
		return fmt.Errorf("unknown system %q: expected %s or %s", target.System, SystemRinglog, SystemVictoriaLogs)
	case load.LineCount <= 0 && load.Duration <= 0:
		return errors.New("the load needs a positive line count or duration")
	case load.Concurrency < 1 || c.Window <= 0:
		return fmt.Errorf("concurrency %d and window %s must be positive", load.Concurrency, c.Window)
	case min(load.LinesPerSecond, load.ExtraResentFraction, searches.ReadsPerSecond, searches.ProbesPerSecond, searches.IncidentsPerSecond, searches.OthersPerSecond) < 0:
		return errors.New("a rate must not be negative")
	case c.Workload.GeneratorCount > 1 && (len(c.GeneratorAddresses) != c.Workload.GeneratorCount || len(target.URLs) == 0):
		return fmt.Errorf("%d generators need the URLs of the nodes and one address each; got %d addresses", c.Workload.GeneratorCount, len(c.GeneratorAddresses))
	case searches.IncidentsPerSecond > 0 && c.Workload.Content != workload.ContentVaried:
		return fmt.Errorf("incident searches need varied lines; the workload has %s lines", c.Workload.Content)
	case c.Workload.GeneratorCount > 1 && c.RunsSuite:
		return errors.New("the search suite needs a single generator")
	case c.Workload.Content == workload.ContentWide && (!c.RunsSuite || c.hasSearches() || c.Workload.TenantCount > 1):
		return errors.New("wide lines need one tenant, no searches during the load, and the search suite, which verifies them")
	case load.SpansMonth && (target.System != SystemRinglog || len(target.URLs)+len(c.Faults) > 0 || load.Duration > 0 || c.isOpenLoop() ||
		c.CompactsInBackground || c.SkipsCompaction):
		return errors.New("the month workload needs a local Ringlog cluster, and takes no duration, rate, fault or compaction flag")
	case target.ParsesMessages && (target.System != SystemVictoriaLogs || c.Workload.Content != workload.ContentWide):
		return errors.New("parsing messages needs VictoriaLogs and wide lines")
	case (c.hasBurst() || load.Preload > 0 || load.Backlog > 0) && !c.isOpenLoop():
		return errors.New("a burst, a preload or a backlog needs an open loop: set a rate")
	case c.hasBurst() && (noise.BurstTenantCount < 1 || noise.BurstTenantCount > c.Workload.TenantCount):
		return fmt.Errorf("burst tenant count %d must be from 1 to %d", noise.BurstTenantCount, c.Workload.TenantCount)
	case noise.BurstTenant < 0 || noise.BurstTenant >= c.Workload.TenantCount || noise.BurstTenant > 0 && noise.BurstTenantCount > 1:
		return fmt.Errorf("burst tenant %d must be from 0 to %d, and 0 if several tenants burst", noise.BurstTenant, c.Workload.TenantCount-1)
	case noise.HeavyQueryCount > 0 && (noise.HeavyTenant < 0 || noise.HeavyTenant >= c.Workload.TenantCount):
		return fmt.Errorf("heavy tenant %d must be from 0 to %d", noise.HeavyTenant, c.Workload.TenantCount-1)
	case c.VerifiesTotals && (c.Workload.GeneratorCount < 2 || load.StartTime.IsZero() || target.System != SystemRinglog):
		return errors.New("verifying totals needs Ringlog, at least two generators and a start time")
	case !(target.NodeCores >= 0) || target.NodeCores > 0 && (target.System != SystemRinglog || len(target.URLs) > 0):
		return fmt.Errorf("a limit of %v cores for each node must be positive, and needs a local Ringlog cluster", target.NodeCores)
	case c.Workload.HasSearchGenerator && !c.isOpenLoop():
		return errors.New("a generator that only searches needs an open loop: set a rate")
	case c.Scenario.ExpectsOverload && !c.hasBurst():
		return errors.New("an expected overload needs a burst")
	case c.hasSearches() && target.System == SystemVictoriaLogs:
		return errors.New("searches during the load need Ringlog: VictoriaLogs acknowledges lines before they are searchable")
	}
	for _, fault := range c.Faults {
		if fault.Action == actionJoin && (fault.IsRank || fault.NodeIndex < max(target.NodeCount-len(c.listJoins()), model.ReplicaCount)) {
			return fmt.Errorf("node %d cannot join: only the last nodes can, after the first %d", fault.NodeIndex, model.ReplicaCount)
		}
		if fault.IsExternal && (fault.IsRank || fault.NodeIndex >= len(target.URLs)) {
			return fmt.Errorf("an external fault of node %d needs the index of one of the %d URLs", fault.NodeIndex, len(target.URLs))
		}
		if !fault.IsExternal && (target.System != SystemRinglog || len(target.URLs) > 0 || fault.NodeIndex >= target.NodeCount) {
			return fmt.Errorf("a fault of node %d needs a local Ringlog cluster with that node", fault.NodeIndex)
		}
	}
	return load.Agents.validate()
}

// getBaseline returns the ordinary rate of tenant in bytes per second, over all generators.
func (c *Config) getBaseline(load *workload.Workload, tenant int) float64 {
	if !c.isOpenLoop() || c.Load.Preload > 0 {
		return load.GetShare(tenant) * closedLoopBaseline
	}
	lineBytes := float64(load.LineBytes)
	if load.Content == workload.ContentVaried {
		lineBytes = (lineBytes + variedMetadataBytes) * (1 + resentFraction + c.Load.ExtraResentFraction)
	}
	return load.GetShare(tenant) * c.Load.LinesPerSecond * lineBytes
}

// FormatServerConfig returns a Ringlog configuration file that sets each tenant's baseline to its ordinary rate,
// or in a closed loop or with a preload to a rate that refuses nothing.
func FormatServerConfig(config Config) ([]byte, error) {
	load, err := workload.New(config.Workload)
	if err != nil {
		return nil, err
	}
	tenants := map[string]map[string]int64{}
	for tenant := range load.TenantCount {
		baseline := int64(math.Ceil(config.getBaseline(load, tenant)))
		tenants[workload.GetTenantName(tenant)] = map[string]int64{"baseline_bytes_per_second": baseline}
	}
	return yaml.Marshal(map[string]any{"tenants": tenants})
}
