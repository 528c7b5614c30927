package bench

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// targetPeriod is the length of the parts of a load, each of which must meet the targets.
	targetPeriod = 5 * time.Minute

	maxFreshness         = 5 * time.Second
	maxFailoverFreshness = 30 * time.Second
	// maxCountDuration bounds a verification with Config.VerifiesTotals.
	maxCountDuration = 2 * time.Minute
)

// p99Targets holds the limit on the 99th percentile of the latency of each kind of operation in an open loop.
var p99Targets = map[string]time.Duration{
	operationPush:      250 * time.Millisecond,
	operationCommon:    300 * time.Millisecond,
	operationHistogram: 300 * time.Millisecond,
	operationRare:      time.Second,
	operationAbsent:    time.Second,
	operationTrace:     time.Second,
	operationFilter:    time.Second,
	operationNewFilter: 3 * time.Second,
	operationOther:     500 * time.Millisecond,
}

// ListProblems returns the reasons for which the run failed, or nothing if it succeeded.
func (r *Report) ListProblems() []string {
	problems := slices.Clone(r.Failures)
	if r.ViolationCount > 0 {
		problems = append(problems, fmt.Sprintf("%d answers were wrong", r.ViolationCount))
	}
	for _, name := range slices.Sorted(maps.Keys(r.MissingSamples)) {
		problems = append(problems, fmt.Sprintf("a measurement of %s is missing: %s", name, r.MissingSamples[name]))
	}
	totals := aggregateCells(r.Cells, func(key CellKey) CellKey { return CellKey{Operation: key.Operation, Group: key.Group} })
	for _, cell := range totals {
		refusalCount := cell.Refusals - cell.ExpectedRefusals
		if cell.Operation == operationPush && refusalCount > 0 && r.Config.checksTargets() {
			problems = append(problems, fmt.Sprintf("%d pushes of %s tenants were refused within %dx", refusalCount, cell.Group, maxBurstMultiple))
		}
		if failedCount := cell.Failed - cell.ExpectedFailures; failedCount > 0 {
			problems = append(problems, fmt.Sprintf("%s: %d operations of %s tenants failed", cell.Operation, failedCount, cell.Group))
		}
	}
	if r.Config.checksTargets() {
		problems = append(problems, r.listMissedTargets()...)
		problems = append(problems, r.listLateFailoverProbes()...)
		problems = append(problems, r.listSlowCounts()...)
		problems = append(problems, r.listForbiddenUnavailability()...)
		problems = append(problems, r.listLateRefusals()...)
		problems = append(problems, r.listRuleProblems()...)
		if r.Config.Scenario.ExpectsOverload {
			problems = append(problems, r.listGoodputDrops()...)
		}
	}
	return problems
}

// CheckComplete returns an error unless r covers all generators of its run.
func (r *Report) CheckComplete() error {
	if expected := r.Config.Workload.GeneratorCount; len(r.GeneratorIndexes) != expected {
		return fmt.Errorf("only %d of %d generators have a report", len(r.GeneratorIndexes), expected)
	}
	return nil
}

// getPeriod returns the length of the parts of the load, each of which must meet the targets.
func (c *Config) getPeriod() time.Duration {
	if c.isScenario() {
		return scenarioPeriod
	}
	return targetPeriod
}

// getPeriodWindowCount returns the number of windows that make up about one period.
func (r *Report) getPeriodWindowCount() int { return max(1, int(r.Config.getPeriod()/r.Config.Window)) }

// getTarget returns the limit on a percentile of the latency of the operations of kind, or 0 if there is none.
func (c *Config) getTarget(kind string) (percent float64, limit time.Duration) {
	switch {
	case kind == operationFreshness && !c.isScenario() && len(c.Faults)+len(c.FaultyNodes) > 0:
		return 100, maxFailoverFreshness
	case kind == operationFreshness:
		return 100, maxFreshness
	case c.Scenario.RelaxesSearches && slices.Contains(incidentKinds, kind):
		return relaxedPercent, relaxedIncidentLimit
	case c.isScenario() && slices.Contains(incidentKinds, kind):
		return 99, scenarioIncidentLimit
	}
	return 99, p99Targets[kind]
}

// listMissedTargets checks the operations that are not exempt, in each period.
func (r *Report) listMissedTargets() (problems []string) {
	cells := slices.DeleteFunc(slices.Clone(r.Cells), func(cell Cell) bool { return r.Config.isExempt(cell.CellKey) })
	for _, cell := range aggregateCells(cells, func(key CellKey) CellKey {
		return CellKey{Operation: key.Operation, Window: key.Window - key.Window%r.getPeriodWindowCount()}
	}) {
		percent, limit := r.Config.getTarget(cell.Operation)
		if latency := cell.Latency.GetPercentile(percent); limit > 0 && latency > limit {
			problems = append(problems, fmt.Sprintf("%s: p%v is %s ms in the period from %s; the limit is %s", cell.Operation,
				percent, formatMilliseconds(latency), time.Duration(cell.Window)*r.Config.Window, limit))
		}
	}
	return problems
}

// listLateFailoverProbes checks the freshness in the grace time of the faults, which listMissedTargets omits.
func (r *Report) listLateFailoverProbes() (problems []string) {
	for _, cell := range r.Cells {
		if cell.Operation == operationFreshness && r.Config.isInGrace(cell.Window) && !r.Config.isOverloaded(cell.CellKey) &&
			cell.Latency.Max > maxFailoverFreshness {
			return []string{fmt.Sprintf("freshness: p100 is %s ms in the grace time from %s; the limit is %s",
				formatMilliseconds(cell.Latency.Max), time.Duration(cell.Window)*r.Config.Window, maxFailoverFreshness)}
		}
	}
	return nil
}

func (r *Report) listSlowCounts() (problems []string) {
	for _, verification := range r.Verifications {
		if r.Config.VerifiesTotals && verification.Duration > maxCountDuration {
			problems = append(problems, fmt.Sprintf("the count of all tenants after %s took %s; the limit is %s",
				verification.AfterStage, verification.Duration.Round(time.Second), maxCountDuration))
		}
	}
	return problems
}
