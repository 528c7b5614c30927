package usage

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"
)

const (
	// baselineHeadroom is the assumed ratio of a day's busiest hours to its mean. Usage has no finer resolution than a day.
	baselineHeadroom = 2
	// A suggested baseline is a multiple of baselineStepBytes.
	baselineStepBytes = 64 << 10
	// minMeasuredTime keeps one push just after midnight from counting as a high rate.
	minMeasuredTime = time.Hour
)

// BaselineSuggestion compares the baseline of a tenant with its usage. The rates are in bytes per second.
type BaselineSuggestion struct {
	Tenant string `json:"tenant"`
	// BusiestDay has the highest mean rate of ingested bytes, which is MeanRate.
	BusiestDay    string `json:"busiest_day"`
	MeanRate      int64  `json:"mean_bytes_per_second"`
	CurrentRate   int64  `json:"current_bytes_per_second"`
	SuggestedRate int64  `json:"suggested_bytes_per_second"`
	// HasRefusals shows that the demand exceeded what was ingested. SuggestedRate is then at least CurrentRate.
	HasRefusals bool `json:"has_refusals"`
}

// addRow includes row, whose day has lasted for measuredTime.
func (b *BaselineSuggestion) addRow(row Row, measuredTime time.Duration) {
	rate := int64(math.Ceil(float64(row.IngestedBytes) / min(max(measuredTime, minMeasuredTime), dayDuration).Seconds()))
	if rate >= b.MeanRate {
		b.BusiestDay, b.MeanRate = row.Day, rate
	}
	b.SuggestedRate = (baselineHeadroom*b.MeanRate + baselineStepBytes - 1) / baselineStepBytes * baselineStepBytes
	if b.HasRefusals = b.HasRefusals || row.RefusedBytes > 0; b.HasRefusals {
		b.SuggestedRate = max(b.SuggestedRate, b.CurrentRate)
	}
}

// suggestBaselines returns a suggestion for each selected tenant that has pushed, in order.
func (s *Service) suggestBaselines(ctx context.Context, selected selection) ([]*BaselineSuggestion, error) {
	byTenant, now := map[string]*BaselineSuggestion{}, s.config.Now()
	err := s.visitRows(ctx, selected, func(rows []Row) error {
		for _, row := range rows {
			day, err := time.Parse(time.DateOnly, row.Day)
			if err != nil {
				return err
			}
			if row.IngestedBytes <= 0 && row.RefusedBytes == 0 {
				continue
			}
			if byTenant[row.Tenant] == nil {
				byTenant[row.Tenant] = &BaselineSuggestion{Tenant: row.Tenant, CurrentRate: int64(s.config.GetLimits(row.Tenant).BaselineBytesPerSecond)}
			}
			byTenant[row.Tenant].addRow(row, now.Sub(day))
		}
		return nil
	})
	suggestions := []*BaselineSuggestion{}
	for _, tenant := range slices.Sorted(maps.Keys(byTenant)) {
		suggestions = append(suggestions, byTenant[tenant])
	}
	return suggestions, err
}

func (s *Service) serveBaselines(writer http.ResponseWriter, request *http.Request) error {
	selected, err := s.parseSelection(request, request.URL.Query().Get("tenant"))
	if err != nil {
		return err
	}
	suggestions, err := s.suggestBaselines(request.Context(), selected)
	if err != nil {
		return err
	}
	setMediaType(writer, "application/json")
	return json.NewEncoder(writer).Encode(suggestions)
}
