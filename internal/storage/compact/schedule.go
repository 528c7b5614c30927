package compact

import (
	"math"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/storage/merge"
)

// Schedule says when one version of a manifest needs its next background pass. The zero value is always due.
type Schedule struct {
	// mergeTime is in Unix seconds.
	mergeTime int64
	// earliestEnd is the timestamp with which the first object expires.
	earliestEnd int64
	interval    time.Duration
}

// NeverDue is the schedule of a manifest without objects.
var NeverDue = Schedule{mergeTime: math.MaxInt64, earliestEnd: math.MaxInt64}

func newSchedule(manifest *catalog.Manifest, interval time.Duration) Schedule {
	return Schedule{mergeTime: math.MaxInt64, earliestEnd: manifest.GetEarliestEnd(), interval: interval}
}

// addDay accounts for the unsealed runs of a day.
func (s *Schedule) addDay(runs []merge.SortedRun, day int64) {
	if len(runs) >= minMergedRuns || slices.ContainsFunc(runs, isLargeAndDense) {
		s.mergeTime = 0
	} else if !isFinalForm(runs) {
		s.mergeTime = min(s.mergeTime, getSettleTime(runs, day, s.interval).Unix())
	}
}

// IsDue reports whether a pass would find work. It expires nothing itself, so its arguments need not come from the bucket.
func (s Schedule) IsDue(now time.Time, retention time.Duration) bool {
	return now.Unix() >= s.mergeTime || s.isExpiryDue(now.UnixNano()-int64(retention), retention)
}

func (s Schedule) isExpiryDue(oldestRetained int64, retention time.Duration) bool {
	return retention > 0 && s.earliestEnd < oldestRetained-int64(getExpiryDelay(retention, s.interval))
}
