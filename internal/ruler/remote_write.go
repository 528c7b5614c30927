package ruler

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	prometheusmodel "github.com/prometheus/common/model"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"ringlog/internal/logql"
	"ringlog/internal/model"
)

// writeRequestBytes is the uncompressed size at which a request ends. A rule's labels are repeated in each series.
const writeRequestBytes = 256 << 10

// The tenant reads these errors, so they do not name the operator's URL.
var (
	errNoRemoteWrite = errors.New("the samples are discarded, because the operator has not set --remote-write-url")
	errHeldSamples   = errors.New("the samples are discarded, because the operator has not confirmed the restore of this cluster")
	errRemoteWrite   = errors.New("the remote-write receiver did not accept the samples; the node's log has the cause")
)

// evaluateRecordingRules sets the outcomes of the recording rules. An edit or a takeover repeats the last evaluation, but a receiver
// refuses a second value for a timestamp, so a rule that has recorded evaluationTime only runs its query.
func (g *groupRunner) evaluateRecordingRules(ctx context.Context, rules []Rule, evaluationTime time.Time, outcomes []ruleOutcome) {
	if !g.recordedTime.Equal(evaluationTime) {
		g.recordedTime, g.isRecorded = evaluationTime, map[string]bool{}
		g.undeliveredCounts.Clear()
	}
	counts, deliveredSamples := map[string]int{}, g.getHeldCopy(g.tenant).DeliveredSamples
	for index, rule := range rules {
		if rule.Record == "" || ctx.Err() != nil {
			continue
		}
		hash := hashValues(rule.Record, rule.Labels)
		counts[hash]++
		key, undeliveredCount := hash+strconv.Itoa(counts[hash]), new(atomic.Int64)
		samplesHash := g.hashSamples(key, evaluationTime)
		if _, isDelivered := slices.BinarySearch(deliveredSamples, samplesHash); isDelivered {
			g.isRecorded[key] = true
			g.undeliveredCounts.Store(samplesHash, undeliveredCount)
		}
		if g.isRecorded[key] {
			outcomes[index] = g.evaluateRule(ctx, rule, evaluationTime, func([]logql.Series, func()) error { return nil })
		} else if outcomes[index], g.isRecorded[key] = g.evaluateRecordingRule(ctx, rule, evaluationTime, undeliveredCount); g.isRecorded[key] {
			g.undeliveredCounts.Store(samplesHash, undeliveredCount)
		}
	}
}

// hashSamples identifies, on every node, the samples at evaluationTime of the rule that has key in isRecorded.
// initialETag distinguishes a group that was created again from the one in a held copy.
func (g *groupRunner) hashSamples(key string, evaluationTime time.Time) uint64 {
	return xxh3.HashStringSeed(g.deletionID+g.store.key+string(g.state.initialETag)+key, uint64(evaluationTime.UnixNano()))
}

// listDeliveredSamples returns encodedCopy.DeliveredSamples.
func (t *tenantRunner) listDeliveredSamples() (hashes []uint64) {
	for _, g := range t.getGroups() {
		for key, value := range g.undeliveredCounts.Range {
			if value.(*atomic.Int64).Load() == 0 {
				hashes = append(hashes, key.(uint64))
			}
		}
	}
	slices.Sort(hashes)
	return hashes
}

// evaluateRecordingRule queues the samples for each receiver. isRecorded is false after an error, or without series.
func (g *groupRunner) evaluateRecordingRule(ctx context.Context, rule Rule, evaluationTime time.Time, undeliveredCount *atomic.Int64,
) (outcome ruleOutcome, isRecorded bool) {
	failureCount, hasSeries := new(atomic.Int64), false
	outcome = g.evaluateRule(ctx, rule, evaluationTime, func(series []logql.Series, _ func()) error {
		hasSeries = len(series) > 0
		endpoints := g.getRemoteWriteURLs(g.tenant)
		if len(endpoints) == 0 {
			return errNoRemoteWrite
		} else if !g.isDeliveryAllowed.Load() {
			return errHeldSamples
		}
		isSeen := map[xxh3.Uint128]bool{}
		for len(series) > 0 {
			var body []byte
			if err := g.config.Scheduler.Run(ctx, getSlotRequest(g.tenant), func(func() error) (err error) {
				body, series, err = encodeWriteRequest(g.tenant, rule, series, isSeen)
				return err
			}); err != nil {
				return err
			}
			for _, endpoint := range endpoints {
				undeliveredCount.Add(1)
				g.queueSamples(ctx, endpoint, &sampleRequest{body: body, startTime: g.startTime, failureCount: failureCount, undeliveredCount: undeliveredCount})
			}
		}
		return nil
	})
	outcome.failedRequestCount = failureCount
	return outcome, hasSeries && outcome.err == nil
}

func (g *groupRunner) queueSamples(ctx context.Context, endpoint *url.URL, request *sampleRequest) {
	key := endpoint.String()
	if g.sampleQueues[key] == nil {
		// Each receiver has its own account, so that one that hangs takes no memory from the others.
		shared, _ := g.sampleAccounts.LoadOrStore(key, &account{quota: &g.sampleQuota})
		g.sampleQueues[key] = &sampleQueue{
			endpoint: endpoint, account: shared.(*account), countDrop: g.operations.WithLabelValues(operationSendSamples, "missed").Inc,
		}
	}
	g.sampleQueues[key].addRequest(request)
	g.wakeSampleSender(ctx, g.sampleQueues[key])
}

func (g *groupRunner) wakeSampleSender(ctx context.Context, queue *sampleQueue) {
	g.workers.wakeWorker(ctx, workerID{operationSendSamples, queue.endpoint.String()}, func(ctx context.Context) (time.Duration, error) {
		return g.sendSamples(ctx, queue)
	})
}

// sendSamples sends the oldest request of queue, by version 1 of Prometheus's remote-write protocol.
func (g *groupRunner) sendSamples(ctx context.Context, queue *sampleQueue) (time.Duration, error) {
	if !containsURL(g.getRemoteWriteURLs(g.tenant), queue.endpoint) {
		queue.dropAfter(time.Time{})
	}
	request := queue.getOldest()
	if request == nil {
		return noRepetition, nil
	}
	if err := g.checkMayDeliver(ctx); err != nil {
		return 0, err
	}
	err := g.deliver(ctx, operationSendSamples, queue.endpoint, http.Header{
		"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}, "X-Prometheus-Remote-Write-Version": {"0.1.0"},
	}, request.body)
	if err == nil {
		request.undeliveredCount.Add(-1)
	}
	isRetried := errors.Is(err, errUnavailableReceiver)
	if queue.finishAttempt(request, err != nil, isRetried); isRetried {
		return 0, err
	}
	return 0, nil
}

func (r *groupResources) dropSamplesAfter(instant time.Time) {
	for _, queue := range r.sampleQueues {
		if queue.dropAfter(instant) {
			clear(r.isRecorded)
		}
	}
}

// encodeWriteRequest returns a compressed WriteRequest with a prefix of series, and adds the hashes of its label sets to isSeen.
func encodeWriteRequest(tenant string, rule Rule, series []logql.Series, isSeen map[xxh3.Uint128]bool) (body []byte, rest []logql.Series, _ error) {
	var request []byte
	for ; len(series) > 0 && len(request) < writeRequestBytes; series = series[1:] {
		item := series[0]
		values := item.Labels.Map()
		maps.Copy(values, rule.Labels)
		maps.DeleteFunc(values, func(_, value string) bool { return value == "" })
		values[prometheusmodel.MetricNameLabel] = rule.Record
		labels := model.LabelsFromMap(addTenantLabel(values, tenant))
		key := labels.String()
		hash := xxh3.HashString128(key)
		if isSeen[hash] {
			return nil, nil, newDuplicateError(key)
		}
		isSeen[hash] = true
		request = appendField(request, 1, encodeTimeSeries(labels, item.Points[0]))
	}
	// The result of Encode has the capacity of the worst case.
	return bytes.Clone(snappy.Encode(nil, request)), series, nil
}

// encodeTimeSeries returns {1: repeated {1: name, 2: value}, 2: {1: double value, 2: int64 milliseconds}}.
func encodeTimeSeries(labels model.Labels, point logql.Point) (message []byte) {
	for _, label := range labels {
		message = appendField(message, 1, appendField(appendField(nil, 1, []byte(label.Name)), 2, []byte(label.Value)))
	}
	sample := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), math.Float64bits(point.Value))
	sample = protowire.AppendVarint(protowire.AppendTag(sample, 2, protowire.VarintType), uint64(point.Timestamp/int64(time.Millisecond)))
	return appendField(message, 2, sample)
}

func appendField(message []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), value)
}
