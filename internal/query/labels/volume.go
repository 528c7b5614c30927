package labels

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/labelpolicy"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/wire"
)

// VolumeGrouping says which streams are summed into one series.
type VolumeGrouping struct {
	// LabelNames lists the labels that tell series apart. If it is empty, all labels do.
	LabelNames []string `cbor:"1,keyasint"`
	// RequiresLabels omits the streams that lack one of LabelNames.
	RequiresLabels bool `cbor:"2,keyasint"`
	// IgnoresValues gives one series for each label name, and not for each combination of values.
	IgnoresValues bool `cbor:"3,keyasint"`
}

// VolumeRequest asks for the Limit largest series of bytes. The bytes are those of lines and structured metadata, and
// each entry counts once.
type VolumeRequest struct {
	Tenant   string
	Selector model.Selector
	// Steps covers Start <= timestamp < End, in intervals of Step. A Step of 0 makes the range one interval.
	Steps    logql.Steps
	Grouping VolumeGrouping
	Limit    int
	// Restriction limits the streams, but does not change Grouping.
	Restriction labelpolicy.Restriction
}

// volumeParameters completes the valueParameters of projectVolume.
type volumeParameters struct {
	Grouping  VolumeGrouping  `cbor:"1,keyasint"`
	Intervals block.Intervals `cbor:"2,keyasint"`
}

// A value of projectVolume is the names and values of its series, each terminated by model.KeySeparator, and then the
// index of its interval in intervalIndexBytes. That suffices because logql.Steps.Validate allows fewer than 65,536 steps.
const intervalIndexBytes = 2

// GetVolume returns the series, largest first, with a point at the end of each interval that has entries.
func (s *Service) GetVolume(ctx context.Context, request VolumeRequest) ([]logql.Series, wire.Statistics, error) {
	steps := request.Steps
	if steps.Step != 0 {
		if err := steps.Validate(); err != nil {
			return nil, wire.Statistics{}, err
		}
	}
	timeRange := model.TimeRange{Min: steps.Start, Max: steps.End - 1}
	streams := Request{request.Tenant, []model.Selector{request.Selector}, timeRange, request.Restriction}
	set, statistics, err := s.queryStreams(ctx, "volume", streams, valueParameters{
		Projection: projectVolume, Volume: volumeParameters{request.Grouping, block.Intervals{Start: steps.Start, Length: steps.Step}},
	})
	if err != nil {
		return nil, statistics, err
	}
	largest := selectLargestSeries(set.values, request.Limit)
	series, indexes := make([]logql.Series, len(largest)), make(map[string]int, len(largest))
	for index, key := range largest {
		series[index].Labels, indexes[key] = decodeVolumeLabels(key), index
	}
	for value, byteCount := range set.values {
		key, intervalIndex := splitVolumeValue(value)
		if index, isSelected := indexes[key]; isSelected {
			point := logql.Point{Timestamp: steps.End, Value: float64(byteCount)}
			if intervalStart := steps.Start + intervalIndex*steps.Step; steps.Step > 0 && steps.End-intervalStart > steps.Step {
				point.Timestamp = intervalStart + steps.Step
			}
			series[index].Points = append(series[index].Points, point)
		}
	}
	for _, selected := range series {
		slices.SortFunc(selected.Points, func(a, b logql.Point) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	}
	return series, statistics, nil
}

func splitVolumeValue(value string) (seriesKey string, intervalIndex int64) {
	keyLength := len(value) - intervalIndexBytes
	return value[:keyLength], int64(binary.BigEndian.Uint16([]byte(value[keyLength:])))
}

// selectLargestSeries returns the keys of up to limit series, by descending sum over all intervals.
func selectLargestSeries(values map[string]int64, limit int) []string {
	type total struct {
		key       string
		byteCount int64
	}
	totals, indexes := make([]total, 0, len(values)), make(map[string]int, len(values))
	for value, byteCount := range values {
		key, _ := splitVolumeValue(value)
		if index, isKnown := indexes[key]; isKnown {
			totals[index].byteCount += byteCount
		} else {
			indexes[key], totals = len(totals), append(totals, total{key, byteCount})
		}
	}
	slices.SortFunc(totals, func(a, b total) int {
		return cmp.Or(cmp.Compare(b.byteCount, a.byteCount), strings.Compare(a.key, b.key))
	})
	keys := make([]string, min(limit, len(totals)))
	for index := range keys {
		keys[index] = totals[index].key
	}
	return keys
}

func decodeVolumeLabels(seriesKey string) model.Labels {
	var labels model.Labels
	fields := strings.Split(seriesKey, string([]byte{model.KeySeparator}))
	for pair := range slices.Chunk(fields[:len(fields)-1], 2) {
		labels = append(labels, model.Label{Name: pair[0], Value: pair[1]})
	}
	labels.Sort()
	return labels
}

// addStream adds the bytes of stream, which lies in one interval, to its series in set. It returns the empty buffer for reuse.
func (p *volumeParameters) addStream(set *valueSet, buffer []byte, stream block.StreamStats) []byte {
	grouping := &p.Grouping
	if grouping.RequiresLabels && slices.ContainsFunc(grouping.LabelNames, func(name string) bool { return stream.Key.Get(name) == nil }) {
		return buffer
	}
	finishValue := func() {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(p.Intervals.GetIndex(stream.TimeRange.Min)))
		addValue(set, buffer, stream.RawBytes)
		buffer = buffer[:0]
	}
	for name, value := range stream.Key.All() {
		if len(grouping.LabelNames) > 0 && !slices.Contains(grouping.LabelNames, string(name)) {
			continue
		}
		buffer = append(append(buffer, name...), model.KeySeparator)
		if grouping.IgnoresValues {
			buffer = append(buffer, model.KeySeparator)
			finishValue()
		} else {
			buffer = append(append(buffer, value...), model.KeySeparator)
		}
	}
	if !grouping.IgnoresValues {
		finishValue()
	}
	return buffer
}
