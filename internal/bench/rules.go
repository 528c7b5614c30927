package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/parallel"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	ruleNamespacePath = "/loki/api/v1/rules/ringlog-bench"
	// ruleGroupFormat takes the group's number and a matcher. The alert never fires, so no receiver gets a request.
	ruleGroupFormat = `
name: group-%d
interval: 1m
rules:
  - alert: Errors
    expr: sum(count_over_time({%s} |= "error" [5m])) > 0
    for: 30d
`
	maxParallelRuleChanges = 64
	// minEvaluatedFraction allows for the uneven phases of the groups in a run that is no whole number of minutes.
	minEvaluatedFraction = 0.9

	ruleOperationsMetric = "ringlog_ruler_operations_total"
	ruleSuccessesMetric  = ruleOperationsMetric + `{outcome="ok"}`
)

// addRuleStages puts load between the creation and the deletion of the rules, if the run has any.
func (r *run) addRuleStages(load stage) []stage {
	if r.Searches.RuleCount <= 0 {
		return []stage{load}
	}
	return []stage{{name: "rule creation", execute: r.createRules}, load, {name: "rule deletion", execute: r.deleteRules}}
}

// createRules gives each rule a group of its own, and divides those evenly among the tenants.
func (r *run) createRules(ctx context.Context) error {
	return r.changeRules(ctx, r.Searches.RuleCount, http.MethodPost, func(index int) []byte {
		return fmt.Appendf(nil, ruleGroupFormat, index/r.load.TenantCount, workload.AllStreamsMatcher)
	})
}

func (r *run) deleteRules(ctx context.Context) error {
	return r.changeRules(ctx, min(r.Searches.RuleCount, r.load.TenantCount), http.MethodDelete, func(int) []byte { return nil })
}

func (r *run) changeRules(ctx context.Context, count int, method string, formatBody func(index int) []byte) error {
	return parallel.Runner{}.RunUntilError(ctx, count, maxParallelRuleChanges, func(ctx context.Context, index int) (err error) {
		request := client.Request{Method: method, Path: ruleNamespacePath, Body: formatBody(index)}
		backoff := wait.Backoff{Min: 10 * time.Millisecond, Max: time.Second}
		for nodeIndex, startTime := index, time.Now(); ; nodeIndex++ {
			_, err = getTenantClient(r.nodes[nodeIndex%len(r.nodes)], index%r.load.TenantCount).Do(ctx, request)
			// A failed attempt may have deleted the rules.
			if err == nil || method == http.MethodDelete && status.GetCode(err) == status.NotFound {
				return nil
			}
			if !client.IsRetryable(err) || time.Since(startTime) > r.Load.RetryTimeout || !wait.Sleep(ctx, backoff.Next()) {
				return err
			}
		}
	})
}

// measureRuleRates returns the evaluations per minute that succeeded, and those that failed or were missed.
func (r *Report) measureRuleRates() (successRate, failureRate float64) {
	minutes := float64(len(r.Windows)) * r.Config.Window.Minutes()
	for _, window := range r.Windows {
		successRate += window.Counters[ruleSuccessesMetric] / minutes
		failureRate += (window.Counters[ruleOperationsMetric] - window.Counters[ruleSuccessesMetric]) / minutes
	}
	return successRate, failureRate
}

func (r *Report) printRuleRates(table io.Writer) {
	if successRate, failureRate := r.measureRuleRates(); r.Config.Searches.RuleCount > 0 {
		fmt.Fprintf(table, "rule evaluations a minute\t%s, and %s failed or missed\n", formatCount(successRate), formatCount(failureRate))
	}
}

func (r *Report) listRuleProblems() []string {
	successRate, failureRate := r.measureRuleRates()
	ruleCount, hasFaults := r.Config.Searches.RuleCount, len(r.Config.Faults)+len(r.Config.FaultyNodes) > 0
	if ruleCount <= 0 || successRate >= minEvaluatedFraction*float64(ruleCount) && (failureRate == 0 || hasFaults) {
		return nil
	}
	return []string{fmt.Sprintf("of %d rule evaluations a minute, %.0f succeeded and %.1f failed or were missed", ruleCount, successRate, failureRate)}
}
