// Package bench drives a workload against a Ringlog cluster or VictoriaLogs, checks every answer against the record
// of what was sent and acknowledged, and reports cost and latency. docs/benchmarking.md describes the method.
package bench

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"go.yaml.in/yaml/v3"

	"ringlog/internal/bench/workload"
)

// The systems under test.
const (
	SystemRinglog      = "ringlog"
	SystemVictoriaLogs = "victorialogs"
)

// closedLoopBaseline is the sum of the tenants' baselines in a closed loop, in bytes per second. Ten times as much
// is more than one machine accepts.
const closedLoopBaseline = 200e6

// Config describes one run. Rates and line counts are totals over all generators, except those in Searches.
type Config struct {
	Workload workload.Config `json:"workload"`
	Load     LoadConfig      `json:"load"`
	Noise    NoiseConfig     `json:"noise"`
	Searches SearchConfig    `json:"searches"`
	Target   TargetConfig    `json:"target"`
	Faults   []Fault         `json:"faults"`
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

	Logger *slog.Logger `json:"-"`
}

// LoadConfig describes the ordinary pushes. The load ends at LineCount or Duration, whichever is not 0 and first.
type LoadConfig struct {
	// LinesPerSecond selects an open loop, unless it is 0.
	LinesPerSecond float64       `json:"lines_per_second"`
	LineCount      int           `json:"line_count"`
	Duration       time.Duration `json:"duration"`
	// Concurrency is the number of clients in a closed loop.
	Concurrency int `json:"concurrency"`
	// StartTime, unless it is zero, delays the load, so that several generators start together.
	StartTime time.Time `json:"start_time"`
	// AttemptTimeout is the time after which a push or a freshness probe moves to another node.
	AttemptTimeout time.Duration `json:"attempt_timeout"`
	// RetryTimeout is the time after which a push or a search is not retried.
	RetryTimeout time.Duration `json:"retry_timeout"`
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
	// HeavyQueryCount is the number of full-range queries that HeavyTenant keeps running, for each generator.
	HeavyQueryCount int `json:"heavy_query_count"`
	HeavyTenant     int `json:"heavy_tenant"`
}

// SearchConfig holds the rates of the searches that each generator sends during the load.
type SearchConfig struct {
	ReadsPerSecond     float64 `json:"reads_per_second"`
	ProbesPerSecond    float64 `json:"probes_per_second"`
	IncidentsPerSecond float64 `json:"incidents_per_second"`
}

// TargetConfig describes the servers: those at URLs, or else local processes that the run starts and stops.
type TargetConfig struct {
	System       string   `json:"system"`
	URLs         []string `json:"urls"`
	ObjstoreURLs []string `json:"objstore_urls"`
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
	// ServeArguments are added to the command line of each node.
	ServeArguments []string `json:"serve_arguments"`
	// ServerConfigFile, unless it is empty, replaces the result of FormatServerConfig.
	ServerConfigFile string `json:"server_config_file"`
}

func (c *Config) isOpenLoop() bool { return c.Load.LinesPerSecond > 0 }

func (c *Config) hasBurst() bool { return c.Noise.BurstMultiple > 1 }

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
	case min(load.LinesPerSecond, searches.ReadsPerSecond, searches.ProbesPerSecond, searches.IncidentsPerSecond) < 0:
		return errors.New("a rate must not be negative")
	case c.hasBurst() && !c.isOpenLoop():
		return errors.New("a burst needs an open loop: set a rate")
	case c.hasBurst() && (noise.BurstTenantCount < 1 || noise.BurstTenantCount > c.Workload.TenantCount):
		return fmt.Errorf("burst tenant count %d must be from 1 to %d", noise.BurstTenantCount, c.Workload.TenantCount)
	case noise.HeavyQueryCount > 0 && (noise.HeavyTenant < 0 || noise.HeavyTenant >= c.Workload.TenantCount):
		return fmt.Errorf("heavy tenant %d must be from 0 to %d", noise.HeavyTenant, c.Workload.TenantCount-1)
	case c.VerifiesTotals && (c.Workload.GeneratorCount < 2 || load.StartTime.IsZero() || target.System != SystemRinglog):
		return errors.New("verifying totals needs Ringlog, at least two generators and a start time")
	case c.hasSearches() && target.System == SystemVictoriaLogs:
		return errors.New("searches during the load need Ringlog: VictoriaLogs acknowledges lines before they are searchable")
	}
	for _, fault := range c.Faults {
		if target.System != SystemRinglog || len(target.URLs) > 0 || fault.NodeIndex >= target.NodeCount {
			return fmt.Errorf("a fault of node %d needs a local Ringlog cluster with that node", fault.NodeIndex)
		}
	}
	return nil
}

// getBaseline returns the ordinary rate of tenant in bytes per second, over all generators.
func (c *Config) getBaseline(load *workload.Workload, tenant int) float64 {
	if !c.isOpenLoop() {
		return load.GetShare(tenant) * closedLoopBaseline
	}
	return load.GetShare(tenant) * c.Load.LinesPerSecond * float64(load.LineBytes)
}

// FormatServerConfig returns a Ringlog configuration file that sets each tenant's baseline to its ordinary rate,
// or in a closed loop to a rate that refuses nothing.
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
