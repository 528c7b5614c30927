package distributor

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/status"
	"ringlog/internal/write/admission"
)

// maxExportedTenants bounds the cardinality of the metrics by tenant.
const maxExportedTenants = 500

// outcome is what happened to the bytes of a push.
type outcome int

const (
	outcomeAccepted outcome = iota
	// outcomeRateLimited is a 429, outcomeInvalid a 400 or 413, and outcomeFailed a 503 after admission.
	outcomeRateLimited
	outcomeInvalid
	outcomeFailed
	outcomeCount
)

var outcomeNames = [outcomeCount]string{"accepted", "refused", "rejected", "failed"}

// refusalCause is why a node has answered a push with 429 or 503.
type refusalCause string

// A full queue refuses a push before its body is read, and a timeout afterwards.
const (
	causeRate            refusalCause = "rate"
	causeDailyLimit      refusalCause = "daily_limit"
	causeCostlyRules     refusalCause = "costly_rules"
	causeBacklog         refusalCause = "backlog"
	causeBurstQueue      refusalCause = "burst_queue"
	causeBurstTimeout    refusalCause = "burst_timeout"
	causeBaselineQueue   refusalCause = "baseline_queue"
	causeBaselineTimeout refusalCause = "baseline_timeout"
	causeNotStored       refusalCause = "not_stored"
)

// windowMetrics describes the stored pushes of one window.
type windowMetrics struct {
	waitSeconds prometheus.Counter
	duration    prometheus.Observer
}

type metrics struct {
	// windows is indexed by admission.Burst.IsActive.
	windows                                         map[bool]windowMetrics
	bytes                                           [outcomeCount]prometheus.Counter
	acceptedEntries, rejectedEntries, batchedPushes prometheus.Counter
	alignedPushes                                   prometheus.Counter
	forwards, hedges, reroutedRecords, spreadRuns   prometheus.Counter
	renewals, refusals                              *prometheus.CounterVec
}

func newMetrics(d *Distributor) metrics {
	const prefix = "ringlog_distributor_"
	factory := promauto.With(d.config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newCounterVector := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	waitSeconds := newCounterVector("window_wait_seconds_total",
		"Time for which stored pushes have waited for the window.", "window")
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    prefix + "store_duration_seconds",
		Help:    "Time from the end of the wait for the window until a push is stored.",
		Buckets: []float64{0.025, 0.1, 0.25, 1},
	}, []string{"window"})
	windows := map[bool]windowMetrics{}
	for name, window := range map[string]*admission.Window{"burst": d.burstWindow, "baseline": d.baselineWindow} {
		labels := prometheus.Labels{"window": name}
		windows[window == d.burstWindow] = windowMetrics{waitSeconds.WithLabelValues(name),
			durations.WithLabelValues(name)}
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: prefix + "window_bytes", Help: "Bytes of pushes that this node may have in progress.", ConstLabels: labels,
		}, func() float64 {
			limitBytes, _ := window.GetUsage()
			return float64(limitBytes)
		})
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: prefix + "waiting_pushes", Help: "Pushes that wait for the window. It stays above 0 under overload.", ConstLabels: labels,
		}, func() float64 {
			_, waiterCount := window.GetUsage()
			return float64(waiterCount)
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "packet_loss_ratio",
		Help: "Recent fraction of the sent TCP segments that were lost. Bursts yield early from 0.003.",
	}, d.lossDetector.GetLossRatio)
	if d.config.Registerer != nil {
		d.config.Registerer.MustRegister(tenantCollector{d})
	}
	entries := newCounterVector("entries_total", "Entries of pushes that were answered with 2xx or 400.", "outcome")
	m := metrics{
		windows: windows,
		refusals: newCounterVector("refused_pushes_total",
			"Attempts to store a push that this node has ended with 429 or 503.", "cause"),
		acceptedEntries: entries.WithLabelValues(outcomeNames[outcomeAccepted]),
		rejectedEntries: entries.WithLabelValues(outcomeNames[outcomeInvalid]),
		batchedPushes:   newCounter("batched_pushes_total", "Small pushes that were held, to share messages and syncs."),
		alignedPushes:   newCounter("aligned_pushes_total", "Larger pushes whose records waited for others, to share messages and syncs."),
		forwards:        newCounter("forwarded_pushes_total", "Pushes sent on to another node."),
		hedges:          newCounter("hedged_pushes_total", "Forwarded pushes that this node also processed, because the other node failed or was late."),
		reroutedRecords: newCounter("rerouted_records_total", "Attempts to append a record that failed, were canceled or met a ring change."),
		spreadRuns:      newCounter("spread_runs_total", "Runs that were spread over several partitions."),
		renewals:        newCounterVector("lease_renewals_total", "Renewal messages sent to tenants' coordinators.", "result"),
	}
	bytes := newCounterVector("bytes_total", "Line and structured metadata bytes of all tenants. Refused bytes are estimated.", "outcome")
	for index, name := range outcomeNames {
		m.bytes[index] = bytes.WithLabelValues(name)
	}
	return m
}

func describeResult(err error) string {
	if err != nil {
		return "failure"
	}
	return "success"
}

func (d *Distributor) countRefusal(cause refusalCause) {
	d.metrics.refusals.WithLabelValues(string(cause)).Inc()
}

// countBytes counts one attempt at j in the metrics.
func (d *Distributor) countBytes(j *pushJob, result outcome, byteCount int64) {
	j.state.byteCounts[result].Add(byteCount)
	d.metrics.bytes[result].Add(float64(byteCount))
	if result == outcomeRateLimited || result == outcomeInvalid {
		j.refusedBytes = byteCount
	}
}

// countRefusedBytes counts the result of j in the usage. One node calls it for each push of a client.
func (d *Distributor) countRefusedBytes(j *pushJob, err error) {
	if (err == nil || isFinal(status.GetCode(err))) && j.refusedBytes > 0 && d.config.CountRefusedBytes != nil {
		d.config.CountRefusedBytes(j.state.id, j.refusedBytes)
	}
}

var (
	tenantBytesDescription = prometheus.NewDesc("ringlog_tenant_bytes_total",
		"Line and structured metadata bytes that this node processed. Refused bytes are estimated.", []string{"tenant", "outcome"}, nil)
	tenantUsageDescription = prometheus.NewDesc("ringlog_tenant_baseline_usage_ratio",
		"This node's estimate of the tenant's cluster-wide admitted rate, divided by its baseline.", []string{"tenant"}, nil)
)

// tenantCollector exports the maxExportedTenants tenants that use the most of their baselines.
type tenantCollector struct{ distributor *Distributor }

func (tenantCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- tenantBytesDescription
	descriptions <- tenantUsageDescription
}

func (c tenantCollector) Collect(samples chan<- prometheus.Metric) {
	type tenantUsage struct {
		state *tenantState
		usage float64
	}
	var tenants []tenantUsage
	now := time.Now()
	for _, state := range c.distributor.listTenants() {
		c.distributor.withLimiter(state, now, func(limiter *admission.Limiter) {
			tenants = append(tenants, tenantUsage{state, limiter.GetBaselineMultiple()})
		})
	}
	slices.SortFunc(tenants, func(a, b tenantUsage) int { return cmp.Compare(b.usage, a.usage) })
	for _, current := range tenants[:min(len(tenants), maxExportedTenants)] {
		samples <- prometheus.MustNewConstMetric(tenantUsageDescription, prometheus.GaugeValue, current.usage, current.state.id)
		for index, name := range outcomeNames {
			samples <- prometheus.MustNewConstMetric(tenantBytesDescription, prometheus.CounterValue,
				float64(current.state.byteCounts[index].Load()), current.state.id, name)
		}
	}
}
