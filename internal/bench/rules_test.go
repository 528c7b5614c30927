package bench

import (
	"testing"
	"time"
)

func TestVerdictRequiresTheEvaluationOfAllRules(t *testing.T) {
	for counts, expectedProblemCount := range map[[2]float64]int{{50, 50}: 0, {40, 40}: 1, {50, 51}: 1} {
		report := Report{Config: Config{Window: 30 * time.Second, Searches: SearchConfig{RuleCount: 100}}}
		report.Windows = []WindowUsage{{Counters: map[string]float64{ruleSuccessesMetric: counts[0], ruleOperationsMetric: counts[1]}}}
		if problems := report.listRuleProblems(); len(problems) != expectedProblemCount {
			t.Errorf("successes and operations %v: expected %d problems, actual %q", counts, expectedProblemCount, problems)
		}
	}
}
