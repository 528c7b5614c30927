package catalog

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestPeriodsDivideAllTimestamps(t *testing.T) {
	const hour = int64(time.Hour)
	for _, timestamp := range []int64{model.AllTime.Min, -hour - 1, -hour, -hour + 1, -1, 0, 1, hour - 1, hour, hour + 1, model.AllTime.Max} {
		period := GetPeriod(timestamp)
		timeRange := period.GetTimeRange()
		if !timeRange.Contains(timestamp) || GetPeriod(timeRange.Min) != period || GetPeriod(timeRange.Max) != period ||
			timestamp != model.AllTime.Max && GetPeriod(timeRange.Max+1) != period+1 {
			t.Errorf("timestamp %d has period %d, with the range %v", timestamp, period, timeRange)
		}
	}
}

func FuzzVisitTotals(f *testing.F) {
	seed := Rollup{Services: []string{"", "web"}}
	require.NoError(f, seed.SetTotals(Totals{{"", -1}: {RawBytes: 7}, {"web", 999_999}: {EntryCounts: [model.LevelCount]int64{1, 300}}}))
	f.Add(seed.Totals)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		rollup := Rollup{Services: seed.Services, RollupDetails: RollupDetails{Totals: encoded}}
		expected, actual := Totals{}, Totals{}
		if rollup.VisitTotals(expected.addTotal) != nil {
			return
		}
		require.NoError(t, rollup.SetTotals(expected))
		require.NoError(t, rollup.VisitTotals(actual.addTotal))
		if difference := cmp.Diff(expected, actual); difference != "" {
			t.Errorf("-expected +actual:\n%s", difference)
		}
	})
}
