package catalog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// Period is the unit of time of a roll-up's totals. Period 2h is the first nanosecond of Unix hour h, and 2h+1 is the rest of that
// hour. The window of a metric includes its end and the interval of a volume includes its start, so both are unions of periods.
type Period int64

// GetPeriod returns the period that contains timestamp.
func GetPeriod(timestamp int64) Period {
	return Period(2*(timestamp/int64(time.Hour))) + Period(cmp.Compare(timestamp%int64(time.Hour), 0))
}

// GetTimeRange returns the timestamps of p.
func (p Period) GetTimeRange() model.TimeRange {
	start := int64(p>>1) * int64(time.Hour)
	if p&1 == 0 {
		return model.TimeRange{Min: start, Max: start}
	}
	timeRange := model.TimeRange{Min: start + 1, Max: start + int64(time.Hour) - 1}
	if p == GetPeriod(model.AllTime.Min) {
		timeRange.Min = model.AllTime.Min
	} else if p == GetPeriod(model.AllTime.Max) {
		timeRange.Max = model.AllTime.Max
	}
	return timeRange
}

// TotalKey selects the entries of one service in one period.
type TotalKey struct {
	Service string
	Period  Period
}

// Total sums the entries of a TotalKey.
type Total struct {
	// EntryCounts is indexed by model.Level.
	EntryCounts [model.LevelCount]int64
	RawBytes    int64
}

// Totals is the decoded form of Rollup.Totals.
type Totals map[TotalKey]*Total

// GetOrCreate returns the element of t with key.
func (t Totals) GetOrCreate(key TotalKey) *Total {
	total := t[key]
	if total == nil {
		total = new(Total)
		t[key] = total
	}
	return total
}

func (t Totals) addTotal(key TotalKey, added *Total) error {
	total := t.GetOrCreate(key)
	total.RawBytes += added.RawBytes
	for level, count := range added.EntryCounts {
		total.EntryCounts[level] += count
	}
	return nil
}

// SetTotals sets r.Totals. r.Services must have each service of totals.
func (r *Rollup) SetTotals(totals Totals) error {
	var encoded []byte
	var previousIndex int
	var previousPeriod Period
	for _, key := range slices.SortedFunc(maps.Keys(totals), func(a, b TotalKey) int {
		return cmp.Or(strings.Compare(a.Service, b.Service), cmp.Compare(a.Period, b.Period))
	}) {
		serviceIndex, isFound := slices.BinarySearch(r.Services, key.Service)
		if !isFound {
			return fmt.Errorf("service %q has a total, but the roll-up does not list it", key.Service)
		}
		total := totals[key]
		encoded = binary.AppendVarint(encoded, int64(serviceIndex-previousIndex))
		encoded = binary.AppendVarint(encoded, int64(key.Period-previousPeriod))
		encoded = binary.AppendVarint(encoded, total.RawBytes)
		for _, count := range total.EntryCounts {
			encoded = binary.AppendVarint(encoded, count)
		}
		previousIndex, previousPeriod = serviceIndex, key.Period
	}
	r.Totals = encoded
	return nil
}

// VisitTotals calls visit for each total, by service and then by period. The total is valid only during its call.
func (r *Rollup) VisitTotals(visit func(TotalKey, *Total) error) error {
	var fields [3 + model.LevelCount]int64
	var serviceIndex int64
	var period Period
	var total Total
	for encoded := r.Totals; len(encoded) > 0; {
		for index := range fields {
			value, length := binary.Varint(encoded)
			if length <= 0 {
				return fmt.Errorf("%w: the totals of a roll-up have an invalid integer at offset %d", document.ErrCorrupt, len(r.Totals)-len(encoded))
			}
			fields[index], encoded = value, encoded[length:]
		}
		if serviceIndex += fields[0]; uint64(serviceIndex) >= uint64(len(r.Services)) {
			return fmt.Errorf("%w: a total of a roll-up refers to service %d of %d", document.ErrCorrupt, serviceIndex, len(r.Services))
		}
		period += Period(fields[1])
		total.RawBytes = fields[2]
		copy(total.EntryCounts[:], fields[3:])
		if err := visit(TotalKey{r.Services[serviceIndex], period}, &total); err != nil {
			return err
		}
	}
	return nil
}
