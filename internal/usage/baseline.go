package usage

import (
	"math"
	"time"
)

// minRatePeriod keeps the first pushes after midnight from passing for the rate of a day.
const minRatePeriod = time.Hour

// SuggestBaselines returns, for each tenant that has ingested anything in rows, factor times the mean rate of its busiest day, and
// at least minBytesPerSecond. The rows of the day of now cover the time up to now.
func SuggestBaselines(rows []Row, now time.Time, factor float64, minBytesPerSecond int64) map[string]int64 {
	today := FormatDay(now)
	baselines := map[string]int64{}
	for _, row := range rows {
		period := dayDuration
		if row.Day == today {
			period = max(now.Sub(now.Truncate(dayDuration)), minRatePeriod)
		}
		if row.IngestedBytes > 0 {
			rate := int64(math.Ceil(factor * float64(row.IngestedBytes) / period.Seconds()))
			baselines[row.Tenant] = max(baselines[row.Tenant], rate, minBytesPerSecond)
		}
	}
	return baselines
}
