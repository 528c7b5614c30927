package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"
)

const reportVersion = 3

// The kinds of operation during the load.
const (
	operationPush       = "push"
	operationFreshness  = "freshness"
	operationRead       = "read"
	operationPreload    = "preload"
	operationBacklog    = "backlog push"
	operationResend     = "resent push"
	operationRecovery   = "resent failed push"
	operationCommon     = "incident common"
	operationRare       = "incident rare"
	operationAbsent     = "incident absent"
	operationTrace      = "incident trace"
	operationHistogram  = "incident histogram"
	operationFilter     = "incident filter"
	operationNewFilter  = "incident new filter"
	operationOther      = "other search"
	operationHeavyQuery = "heavy query"
)

// The groups of tenants.
const (
	groupBurst = "burst"
	groupHeavy = "heavy"
	// groupNeighbor holds the other tenants that share a partition with a bursting or heavy one.
	groupNeighbor = "neighbor"
	groupQuiet    = "quiet"
)

// Report is the result of one generator, or of several after MergeReports. Durations are in nanoseconds in JSON.
type Report struct {
	Version          int           `json:"version"`
	Config           Config        `json:"config"`
	GeneratorIndexes []int         `json:"generator_indexes"`
	LoadDuration     time.Duration `json:"load_duration"`
	Cells            []Cell        `json:"cells"`
	// StartTime is the start of the load, to which the windows are relative.
	StartTime  time.Time          `json:"start_time"`
	Generators []GeneratorSummary `json:"generators"`
	// BurstBaseline is the sum of the baselines of the bursting tenants, in bytes per second.
	BurstBaseline float64 `json:"burst_baseline"`

	CheckedAnswerCount int `json:"checked_answer_count"`
	ViolationCount     int `json:"violation_count"`
	// Violations describes the first violations.
	Violations    []string       `json:"violations"`
	Verifications []Verification `json:"verifications"`
	// Failures holds the error of each generator whose run did not finish.
	Failures []string `json:"failures"`
	// FirstErrors holds the first error of each kind of operation and status.
	FirstErrors map[string]string `json:"first_errors"`

	// Only generator 0 measures the servers.
	ServerMeasurements
}

// GeneratorSummary holds the times of one generator.
type GeneratorSummary struct {
	Index int `json:"index"`
	// LoadDuration lasts until its last push had ended, and CountDuration is that of its last verification, or 0.
	LoadDuration  time.Duration `json:"load_duration"`
	CountDuration time.Duration `json:"count_duration"`
	// LagP99 is the 99th percentile of Cell.Lag over all its pushes.
	LagP99 time.Duration `json:"lag_p99"`
}

// ServerMeasurements holds what was measured on the servers. Maps are by server name.
type ServerMeasurements struct {
	Stages []Stage `json:"stages"`
	// VerificationCPUSeconds is not part of any stage.
	VerificationCPUSeconds float64       `json:"verification_cpu_seconds"`
	Windows                []WindowUsage `json:"windows"`
	// MissingSamples holds an error of each healthy server that could not be measured.
	MissingSamples map[string]string `json:"missing_samples"`
	// ShardNodes are the nodes of the largest tenant's shard, in a run with noise.
	ShardNodes []string `json:"shard_nodes"`
	// PeakRSS is the highest resident memory before the last verification, in bytes.
	PeakRSS       map[string]int64 `json:"peak_rss"`
	StoredBytes   int64            `json:"stored_bytes"`
	Level0Entries int64            `json:"level0_entries"`
	Suite         []SuiteResult    `json:"suite"`
}

// WindowUsage is the work of the servers in one complete window.
type WindowUsage struct {
	CPUSeconds map[string]float64 `json:"cpu_seconds"`
	// Counters holds the increase of each of counterMetrics.
	Counters map[string]float64 `json:"counters"`
}

// Stage is the cost of the load, the flush or the compaction.
type Stage struct {
	Name       string             `json:"name"`
	Duration   time.Duration      `json:"duration"`
	CPUSeconds map[string]float64 `json:"cpu_seconds"`
	// Counters holds the increase of each of counterMetrics.
	Counters  map[string]float64 `json:"counters"`
	StartTime time.Time          `json:"start_time"`
}

// Verification is one completed check of the stored lines.
type Verification struct {
	AfterStage string `json:"after_stage"`
	// TotalCount is the number of tenants whose totals were checked; see Config.VerifiesTotals.
	TotalCount        int           `json:"total_count"`
	ComparedLineCount int64         `json:"compared_line_count"`
	Duration          time.Duration `json:"duration"`
	StartTime         time.Time     `json:"start_time"`
}

// SuiteResult is the cost of one search of the suite.
type SuiteResult struct {
	Name  string     `json:"name"`
	State string     `json:"state"`
	First SearchCost `json:"first"`
	Warm  SearchCost `json:"warm"`
}

// SearchCost is the latency of a search, and the CPU time of all servers for it.
type SearchCost struct {
	Latency    time.Duration `json:"latency"`
	CPUSeconds float64       `json:"cpu_seconds"`
	// ReadCount and ReadBytes count the GET requests of all nodes to the bucket. Only LoadConfig.SpansMonth measures them.
	ReadCount int64 `json:"read_count,omitempty"`
	ReadBytes int64 `json:"read_bytes,omitempty"`
}

// CellKey is the finest division of the operations during the load.
type CellKey struct {
	Operation string `json:"operation"`
	Group     string `json:"group"`
	// Window is the index of the time window.
	Window int `json:"window"`
	// Node is the index of the node that received the first attempt.
	Node int `json:"node"`
}

// Outcomes counts operations by their final result, and their failed attempts by cause.
type Outcomes struct {
	Succeeded int64 `json:"succeeded,omitempty"`
	Failed    int64 `json:"failed,omitempty"`
	// Refusals are attempts with status 429, Unavailable those with 503, and Errors all other failed attempts.
	Refusals    int64 `json:"refusals,omitempty"`
	Unavailable int64 `json:"unavailable,omitempty"`
	Errors      int64 `json:"errors,omitempty"`
	// Dropped is the part of Failed that was never sent, because too many pushes were pending or queued.
	Dropped int64 `json:"dropped,omitempty"`
	// ExpectedRefusals is the part of Refusals that the run allows. ExpectedFailures is the part of Failed that ended with
	// one, or was dropped in its place.
	ExpectedRefusals int64 `json:"expected_refusals,omitempty"`
	ExpectedFailures int64 `json:"expected_failures,omitempty"`
}

// Volume is an amount of acknowledged lines.
type Volume struct {
	Lines    int64 `json:"lines,omitempty"`
	RawBytes int64 `json:"raw_bytes,omitempty"`
}

// Cell holds the results of the operations with one key. Latency includes retries, and is infinite for a failure.
type Cell struct {
	CellKey
	Outcomes
	Volume
	Latency Histogram `json:"latency"`
	// Lag is the delay of the first attempts that the generator caused. The latency of a push includes it.
	Lag Histogram `json:"lag,omitzero"`
	// RefusalLatency has the expected refusals of a scenario, whose expected failures have no Latency.
	RefusalLatency Histogram `json:"refusal_latency,omitzero"`
}

func (o *Outcomes) addOutcomes(other Outcomes) {
	*o = Outcomes{o.Succeeded + other.Succeeded, o.Failed + other.Failed, o.Refusals + other.Refusals,
		o.Unavailable + other.Unavailable, o.Errors + other.Errors, o.Dropped + other.Dropped,
		o.ExpectedRefusals + other.ExpectedRefusals, o.ExpectedFailures + other.ExpectedFailures}
}

func (v *Volume) addVolume(other Volume) {
	*v = Volume{v.Lines + other.Lines, v.RawBytes + other.RawBytes}
}

// aggregateCells adds up the cells for which getKey returns the same key.
func aggregateCells(cells []Cell, getKey func(CellKey) CellKey) []Cell {
	sums := map[CellKey]*Cell{}
	for _, cell := range cells {
		key := getKey(cell.CellKey)
		if sums[key] == nil {
			sums[key] = &Cell{CellKey: key}
		}
		sums[key].addOutcomes(cell.Outcomes)
		sums[key].addVolume(cell.Volume)
		sums[key].Latency.addHistogram(cell.Latency)
		sums[key].Lag.addHistogram(cell.Lag)
		sums[key].RefusalLatency.addHistogram(cell.RefusalLatency)
	}
	return sortCells(sums)
}

// sumCells adds up the cells whose keys isSelected accepts.
func sumCells(cells []Cell, isSelected func(CellKey) bool) Cell {
	selected := slices.DeleteFunc(slices.Clone(cells), func(cell Cell) bool { return !isSelected(cell.CellKey) })
	return append(aggregateCells(selected, func(CellKey) CellKey { return CellKey{} }), Cell{})[0]
}

func sortCells(cellsByKey map[CellKey]*Cell) []Cell {
	cells := make([]Cell, 0, len(cellsByKey))
	for _, cell := range cellsByKey {
		cells = append(cells, *cell)
	}
	slices.SortFunc(cells, func(a, b Cell) int {
		return cmp.Or(cmp.Compare(a.Operation, b.Operation), cmp.Compare(a.Group, b.Group),
			cmp.Compare(a.Window, b.Window), cmp.Compare(a.Node, b.Node))
	})
	return cells
}

// GetAcknowledged returns the volume of all acknowledged pushes.
func (r *Report) GetAcknowledged() (total Volume) {
	for _, cell := range r.Cells {
		total.addVolume(cell.Volume)
	}
	return total
}

// WriteFile stores r as JSON at path.
func (r *Report) WriteFile(path string) error {
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}

// ReadReport reads a file that WriteFile wrote.
func ReadReport(path string) (*Report, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var report Report
	if err := json.Unmarshal(content, &report); err != nil {
		return nil, fmt.Errorf("decode report %s: %w", path, err)
	}
	if report.Version != reportVersion {
		return nil, fmt.Errorf("report %s has version %d; expected %d", path, report.Version, reportVersion)
	}
	return &report, nil
}

// MergeReports combines the reports of different generators of one run. reports must not be empty.
func MergeReports(reports []*Report) (*Report, error) {
	merged := &Report{Version: reportVersion, Config: reports[0].Config, BurstBaseline: reports[0].BurstBaseline,
		StartTime: reports[0].StartTime, FirstErrors: map[string]string{}}
	for _, report := range reports {
		for _, index := range report.GeneratorIndexes {
			if slices.Contains(merged.GeneratorIndexes, index) {
				return nil, fmt.Errorf("two reports are of generator %d; expected the generators of one run", index)
			}
			if merged.GeneratorIndexes = append(merged.GeneratorIndexes, index); index == 0 {
				merged.ServerMeasurements = report.ServerMeasurements
			}
		}
		merged.LoadDuration = max(merged.LoadDuration, report.LoadDuration)
		merged.Generators = append(merged.Generators, report.Generators...)
		merged.Cells = append(merged.Cells, report.Cells...)
		merged.CheckedAnswerCount += report.CheckedAnswerCount
		merged.ViolationCount += report.ViolationCount
		merged.Violations = append(merged.Violations, report.Violations...)
		merged.Failures = append(merged.Failures, report.Failures...)
		merged.addVerifications(report.Verifications)
		maps.Copy(merged.FirstErrors, report.FirstErrors)
	}
	merged.Cells = aggregateCells(merged.Cells, func(key CellKey) CellKey { return key })
	return merged, nil
}

func (r *Report) addVerifications(verifications []Verification) {
	for _, added := range verifications {
		index := slices.IndexFunc(r.Verifications, func(v Verification) bool { return v.AfterStage == added.AfterStage })
		if index < 0 {
			r.Verifications = append(r.Verifications, added)
			continue
		}
		r.Verifications[index].TotalCount += added.TotalCount
		r.Verifications[index].ComparedLineCount += added.ComparedLineCount
		r.Verifications[index].Duration = max(r.Verifications[index].Duration, added.Duration)
	}
}
