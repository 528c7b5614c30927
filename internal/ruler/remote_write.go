package ruler

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/snappy"
	prometheusmodel "github.com/prometheus/common/model"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"ringlog/internal/logql"
	"ringlog/internal/model"
)

const (
	// writeRequestBytes is the uncompressed size at which a request ends. A rule's labels are repeated in each series.
	writeRequestBytes = 256 << 10
	// stalenessMarkerBits is the NaN by which Prometheus ends a series.
	stalenessMarkerBits = 0x7ff0000000000002
)

// The tenant reads these errors, so they do not name the operator's URL.
var (
	errNoRemoteWrite = errors.New("the samples are discarded, because the operator has not set --remote-write-url")
	errHeldSamples   = errors.New(
		"the samples are discarded, because the operator has not confirmed the restore of this cluster")
	errRemoteWrite = errors.New("the remote-write receiver did not accept the samples; the node's log has the cause")
	errSampleBytes = fmt.Errorf("the samples are discarded, because the group has over %d bytes", maxAccountBytes)
)

// recording is the result of a recording rule at Time.
type recording struct {
	Time time.Time `json:"time"`
	// Series holds the requests of that evaluation, each with a varint length before it.
	Series []byte `json:"series"`
}

// evaluateRecordingRules sets the outcomes of the recording rules, and returns the change of the group's state. An edit
// or a takeover repeats the last evaluation, but a receiver refuses a second value for a timestamp, so a rule that has
// recorded evaluationTime only runs its query.
func (g *groupRunner) evaluateRecordingRules(ctx context.Context, rules []Rule, evaluationTime time.Time,
	outcomes []ruleOutcome,
) (apply func(*groupDocument)) {
	previous, recordings := g.state.Recordings, cloneMap(g.state.Recordings)
	maps.DeleteFunc(recordings, func(key string, item recording) bool {
		return !slices.Contains(g.ruleKeys, key) && !item.Time.Equal(evaluationTime)
	})
	var requests []sampleRequest
	freeBytes := maxAccountBytes
	for index, rule := range rules {
		if rule.Record == "" || ctx.Err() != nil {
			continue
		}
		key := g.ruleKeys[index]
		outcomes[index] = g.evaluateRule(ctx, rule, evaluationTime, func(series []logql.Series, _ func()) error {
			if previous[key].Time.Equal(evaluationTime) {
				return nil
			}
			bodies, err := g.encodeSamples(ctx, rule, series, freeBytes)
			if err != nil {
				return err
			}
			item := recording{Time: evaluationTime}
			for _, body := range bodies {
				requests = append(requests, sampleRequest{RuleKey: key, Body: body})
				item.Series, freeBytes = protowire.AppendBytes(item.Series, body), freeBytes-len(body)
			}
			if recordings[key] = item; len(bodies) == 0 {
				delete(recordings, key)
			}
			return nil
		})
	}
	if len(previous)+len(recordings) == 0 {
		return func(*groupDocument) {}
	}
	timestamp := evaluationTime.Add(-time.Duration(g.group.QueryOffset))
	for _, body := range encodeStalenessMarkers(previous, recordings, timestamp) {
		requests = append(requests, sampleRequest{Body: body})
	}
	receivers, now := g.listReceiverIDs(g.getRemoteWriteURLs(g.tenant)), g.config.Clock.Now().UTC()
	return func(state *groupDocument) {
		state.Recordings = recordings
		state.addSamples(requests, receivers, now)
	}
}

// encodeSamples returns the bodies of the requests for series, or an error if they exceed maxBytes.
func (g *groupRunner) encodeSamples(ctx context.Context, rule Rule, series []logql.Series, maxBytes int,
) (bodies [][]byte, _ error) {
	if len(g.getRemoteWriteURLs(g.tenant)) == 0 {
		return nil, errNoRemoteWrite
	} else if !g.isDeliveryAllowed.Load() {
		return nil, errHeldSamples
	}
	isSeen := map[xxh3.Uint128]bool{}
	for len(series) > 0 {
		var body []byte
		if err := g.config.Scheduler.Run(ctx, getSlotRequest(g.tenant), func(func() error) (err error) {
			body, series, err = encodeWriteRequest(g.tenant, rule, series, isSeen)
			return err
		}); err != nil {
			return nil, err
		}
		if bodies, maxBytes = append(bodies, body), maxBytes-len(body); maxBytes < 0 {
			return nil, errSampleBytes
		}
	}
	return bodies, nil
}

// encodeWriteRequest returns a compressed WriteRequest with a prefix of series, and adds the hashes of its label sets
// to isSeen.
func encodeWriteRequest(tenant string, rule Rule, series []logql.Series, isSeen map[xxh3.Uint128]bool,
) (body []byte, rest []logql.Series, _ error) {
	var request, encodedLabels []byte
	for ; len(series) > 0 && len(request) < writeRequestBytes; series = series[1:] {
		item := series[0]
		values := item.Labels.Map()
		maps.Copy(values, rule.Labels)
		maps.DeleteFunc(values, func(_, value string) bool { return value == "" })
		values[prometheusmodel.MetricNameLabel] = rule.Record
		labels := model.LabelsFromMap(addTenantLabel(values, tenant))
		encodedLabels = encodedLabels[:0]
		for _, label := range labels {
			encodedLabel := appendField(appendField(nil, 1, []byte(label.Name)), 2, []byte(label.Value))
			encodedLabels = appendField(encodedLabels, 1, encodedLabel)
		}
		hash := xxh3.Hash128(encodedLabels)
		if isSeen[hash] {
			return nil, nil, newDuplicateError(labels.String())
		}
		isSeen[hash] = true
		point := item.Points[0]
		request = appendTimeSeries(request, encodedLabels, math.Float64bits(point.Value), time.Unix(0, point.Timestamp))
	}
	return compressRequest(request), series, nil
}

// compressRequest copies the result of snappy.Encode, which has the capacity of the worst case.
func compressRequest(request []byte) []byte { return bytes.Clone(snappy.Encode(nil, request)) }

// appendTimeSeries appends {1: {1: repeated {1: name, 2: value}, 2: {1: double value, 2: int64 milliseconds}}}.
func appendTimeSeries(request, encodedLabels []byte, valueBits uint64, timestamp time.Time) []byte {
	sample := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), valueBits)
	sample = protowire.AppendVarint(protowire.AppendTag(sample, 2, protowire.VarintType), uint64(timestamp.UnixMilli()))
	return appendField(request, 1, appendField(slices.Clip(encodedLabels), 2, sample))
}

func appendField(message []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), value)
}

// encodeStalenessMarkers returns the requests that end, at timestamp, each series of previous that no rule of current
// has.
func encodeStalenessMarkers(previous, current map[string]recording, timestamp time.Time) (bodies [][]byte) {
	isSeen := map[xxh3.Uint128]bool{}
	visitSeries(current, func(encodedLabels []byte) { isSeen[xxh3.Hash128(encodedLabels)] = true })
	var request []byte
	visitSeries(previous, func(encodedLabels []byte) {
		if hash := xxh3.Hash128(encodedLabels); !isSeen[hash] {
			isSeen[hash], request = true, appendTimeSeries(request, encodedLabels, stalenessMarkerBits, timestamp)
		}
		if len(request) >= writeRequestBytes {
			bodies, request = append(bodies, compressRequest(request)), request[:0]
		}
	})
	if len(request) > 0 {
		bodies = append(bodies, compressRequest(request))
	}
	return bodies
}

// visitSeries calls visit with the encodedLabels of each series of recordings. It ignores malformed bytes.
func visitSeries(recordings map[string]recording, visit func(encodedLabels []byte)) {
	for _, key := range slices.Sorted(maps.Keys(recordings)) {
		for rest := recordings[key].Series; len(rest) > 0; {
			var body, series []byte
			body, rest = cutBytes(rest)
			request, _ := snappy.Decode(nil, body)
			// Each tag has one byte. The sample is the last field of a series.
			for len(request) > 0 {
				series, request = cutBytes(request[1:])
				sample := series
				for len(sample) > 0 && sample[0] == byte(protowire.EncodeTag(1, protowire.BytesType)) {
					_, sample = cutBytes(sample[1:])
				}
				visit(series[:len(series)-len(sample)])
			}
		}
	}
}

// cutBytes splits data after a value with a varint length.
func cutBytes(data []byte) (value, rest []byte) {
	value, size := protowire.ConsumeBytes(data)
	if size < 0 {
		return nil, nil
	}
	return value, data[size:]
}
