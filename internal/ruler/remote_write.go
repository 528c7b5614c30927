package ruler

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"net/url"
	"time"

	"github.com/klauspost/compress/snappy"
	prometheusmodel "github.com/prometheus/common/model"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
)

// writeRequestBytes is the uncompressed size at which a request ends. A rule's labels are repeated in each series.
const writeRequestBytes = 256 << 10

// The tenant reads these errors, so they do not name the operator's URL.
var (
	errNoRemoteWrite = errors.New("the samples are discarded, because the operator has not set --remote-write-url")
	errRemoteWrite   = errors.New("the remote-write receiver did not accept the samples; the node's log has the cause")
)

// remoteWriter sends the samples of one evaluation of a group, by version 1 of Prometheus's remote-write protocol.
type remoteWriter struct {
	*Ruler
	tenant        string
	endpoints     []*url.URL
	isUnavailable []bool
}

func (r *Ruler) newRemoteWriter(tenant string) *remoteWriter {
	endpoints, _ := cmp.Or(r.config.GetLimits(tenant).RemoteWriteURLs, r.config.RemoteWriteURLs).ParseURLs() // Both are validated.
	return &remoteWriter{r, tenant, endpoints, make([]bool, len(endpoints))}
}

func (w *remoteWriter) recordSeries(ctx context.Context, rule Rule, series []logql.Series) (deliveryErr error) {
	if len(w.endpoints) == 0 {
		return errNoRemoteWrite
	}
	isSeen := map[xxh3.Uint128]bool{}
	for len(series) > 0 {
		var body []byte
		if err := w.config.Scheduler.Run(ctx, getSlotRequest(w.tenant), func(func() error) (err error) {
			body, series, err = encodeWriteRequest(w.tenant, rule, series, isSeen)
			return err
		}); err != nil {
			return err
		}
		if w.sendRequest(ctx, body) != nil {
			deliveryErr = errRemoteWrite
		}
	}
	return deliveryErr
}

func (w *remoteWriter) sendRequest(ctx context.Context, body []byte) error {
	return parallel.Runner{}.RunTasks(len(w.endpoints), len(w.endpoints), func(index int) error {
		if w.isUnavailable[index] {
			return errUnavailableReceiver
		}
		err := w.deliver(ctx, "send_samples", w.tenant, w.endpoints[index], http.Header{
			"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}, "X-Prometheus-Remote-Write-Version": {"0.1.0"},
		}, body)
		w.isUnavailable[index] = errors.Is(err, errUnavailableReceiver)
		return err
	})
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
	return snappy.Encode(nil, request), series, nil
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
