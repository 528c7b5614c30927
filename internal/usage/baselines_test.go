package usage

import (
	"testing"
	"time"
)

func TestSuggestedBaselineFollowsTheBusiestDay(t *testing.T) {
	const mebibyte = 1 << 20
	suggestion := BaselineSuggestion{CurrentRate: 9 * mebibyte}
	for _, step := range []struct {
		row          Row
		measuredTime time.Duration
		expectedDay  string
		expectedRate int64
	}{
		{Row{Day: "one byte", IngestedBytes: 1}, dayDuration, "one byte", baselineStepBytes},
		{Row{Day: "past", IngestedBytes: 86400 * mebibyte}, 5 * dayDuration, "past", 2 * mebibyte},
		{Row{Day: "lower", IngestedBytes: 1000}, dayDuration, "past", 2 * mebibyte},
		{Row{Day: "half", IngestedBytes: 86400 * mebibyte}, dayDuration / 2, "half", 4 * mebibyte},
		{Row{Day: "first second", IngestedBytes: 3 * 3600 * mebibyte}, time.Second, "first second", 6 * mebibyte},
		{Row{Day: "refused", RefusedBytes: 1}, dayDuration, "first second", 9 * mebibyte},
		{Row{Day: "later", IngestedBytes: 1}, dayDuration, "first second", 9 * mebibyte},
	} {
		suggestion.addRow(step.row, step.measuredTime)
		if suggestion.BusiestDay != step.expectedDay || suggestion.SuggestedRate != step.expectedRate {
			t.Errorf("after %q: expected %d from %q, actual %+v", step.row.Day, step.expectedRate, step.expectedDay, suggestion)
		}
	}
}
