package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// A scenario must meet the targets in each scenarioPeriod. All kinds of incident search then have the same limit.
	scenarioPeriod        = time.Minute
	scenarioIncidentLimit = time.Second
	// See ScenarioConfig.RelaxesSearches.
	relaxedPercent, relaxedIncidentLimit = 95, 2 * time.Second
	// maxRefusalLatency bounds the 99th percentile of the time until an expected refusal.
	maxRefusalLatency = time.Second

	// In an overload, the goodput of each goodputPeriod must be at least minGoodputFraction of the highest one.
	goodputPeriod      = 30 * time.Second
	minGoodputFraction = 0.9
	// maxRecoveryTime is the time from the end of an overload until the bursting tenants must meet the targets again.
	maxRecoveryTime = 30 * time.Second
)

// ScenarioConfig says how a run with slow nodes, failed nodes or overload is judged.
type ScenarioConfig struct {
	// Name is empty unless the run is a scenario.
	Name string `json:"name,omitempty"`
	// Grace is the time after the start of each fault in which the targets do not apply. It is rounded up to whole windows.
	Grace time.Duration `json:"grace,omitempty"`
	// ExpectsOverload means that the burst exceeds the capacity. The servers may then refuse the bursting tenants' requests.
	ExpectsOverload bool `json:"expects_overload,omitempty"`
	// ForbidsUnavailable fails the run for a 503 through a node without a fault, even if a retry succeeds.
	ForbidsUnavailable bool `json:"forbids_unavailable,omitempty"`
	// RelaxesSearches requires only that 95% of each kind of incident search take at most 2 s.
	RelaxesSearches bool `json:"relaxes_searches,omitempty"`
	// ExpectsLostQuorum means that the faults stop two replicas of a partition at once. See run.sendSearch.
	ExpectsLostQuorum bool `json:"expects_lost_quorum,omitempty"`
}

func (c *Config) isScenario() bool { return c.Scenario.Name != "" }

// overlapsWindow reports whether a part of window lies from start until end after the start of the load.
func (c *Config) overlapsWindow(window int, start, end time.Duration) bool {
	return max(start, time.Duration(window)*c.Window) < min(end, time.Duration(window+1)*c.Window)
}

// isOverloaded reports whether the operations of key are part of an expected overload, or of the recovery from it.
func (c *Config) isOverloaded(key CellKey) bool {
	return c.Scenario.ExpectsOverload && key.Group == groupBurst &&
		c.overlapsWindow(key.Window, c.Noise.Start, c.getOverloadEnd(c.getOpenLoopDuration())+maxRecoveryTime)
}

// getOverloadEnd returns the end of the burst, or the time at which the last node joins, if that is earlier.
func (c *Config) getOverloadEnd(loadDuration time.Duration) time.Duration {
	if joins := c.listJoins(); len(joins) > 0 {
		loadDuration = min(loadDuration, slices.MaxFunc(joins, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) }).Start)
	}
	return c.getNoiseEnd(loadDuration)
}

// isExempt reports whether the targets do not apply to the operations of key. They apply to a slow node if the clients
// follow /ready, because that node can then turn them away.
func (c *Config) isExempt(key CellKey) bool {
	isExemptNode := slices.Contains(c.FaultyNodes, key.Node) || slices.ContainsFunc(c.Faults, func(fault Fault) bool {
		return fault.NodeIndex == key.Node && (fault.stopsNode() || !c.Load.FollowsReadiness)
	})
	return isExemptNode || c.isOverloaded(key) || c.isInGrace(key.Window)
}

func (c *Config) isInGrace(window int) bool {
	return slices.ContainsFunc(c.Faults, func(fault Fault) bool {
		return c.overlapsWindow(window, fault.Start, fault.Start+c.Scenario.Grace)
	})
}

func (r *Report) listForbiddenUnavailability() []string {
	count := sumCells(r.Cells, func(key CellKey) bool { return !r.Config.isFaulty(key.Node) }).Unavailable
	if !r.Config.Scenario.ForbidsUnavailable || count == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d attempts through nodes without a fault got 503", count)}
}

// listLateRefusals checks the expected refusals of each kind of operation.
func (r *Report) listLateRefusals() (problems []string) {
	for _, cell := range aggregateCells(r.Cells, func(key CellKey) CellKey { return CellKey{Operation: key.Operation} }) {
		if latency := cell.RefusalLatency.GetPercentile(99); latency > maxRefusalLatency {
			problems = append(problems, fmt.Sprintf("%s: p99 of the refusals is %s ms; the limit is %s",
				cell.Operation, formatMilliseconds(latency), maxRefusalLatency))
		}
	}
	return problems
}

// measureGoodput returns the acknowledged lines and the answered searches per second, in each whole goodputPeriod of the burst.
func (r *Report) measureGoodput() (lineRates, searchRates []float64) {
	config := &r.Config
	periodCount := max(int((config.getOverloadEnd(r.LoadDuration)-config.Noise.Start)/goodputPeriod), 0)
	lineRates, searchRates = make([]float64, periodCount), make([]float64, periodCount)
	for _, cell := range r.Cells {
		offset := time.Duration(cell.Window)*config.Window - config.Noise.Start
		if period := int(offset / goodputPeriod); offset >= 0 && period < periodCount {
			lineRates[period] += float64(cell.Lines) / goodputPeriod.Seconds()
			if cell.Operation == operationOther || slices.Contains(incidentKinds, cell.Operation) {
				searchRates[period] += float64(cell.Succeeded) / goodputPeriod.Seconds()
			}
		}
	}
	return lineRates, searchRates
}

func (r *Report) listGoodputDrops() (problems []string) {
	checkRates := func(unit string, rates []float64, earlierRate float64) {
		if len(rates) > 0 && slices.Min(rates) <= minGoodputFraction*max(slices.Max(rates), earlierRate) {
			problems = append(problems, fmt.Sprintf("the goodput in each %s of the overload is %.1f %s/s; expected over %.0f%% of its peak",
				goodputPeriod, rates, unit, 100*minGoodputFraction))
		}
	}
	lineRates, searchRates := r.measureGoodput()
	// Before the burst, the goodput is the offered rate.
	searches := r.Config.Searches
	checkRates("lines", lineRates, r.Config.Load.LinesPerSecond)
	checkRates("searches", searchRates, searches.IncidentsPerSecond*float64(len(incidentKinds))+searches.OthersPerSecond)
	return problems
}
