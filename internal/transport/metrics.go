package transport

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/model"
)

type clientMetrics struct {
	openConnections         prometheus.Gauge
	failures, queueRefusals prometheus.Counter
	requests, bytes         *prometheus.CounterVec
}

func newClientMetrics(registerer prometheus.Registerer) clientMetrics {
	factory := promauto.With(registerer)
	return clientMetrics{
		openConnections: factory.NewGauge(prometheus.GaugeOpts{
			Name: "ringlog_rpc_connections", Help: "Open outgoing RPC connections."}),
		failures: factory.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_rpc_connection_failures_total", Help: "Outgoing RPC connections that failed or could not be opened."}),
		queueRefusals: factory.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_rpc_queue_refusals_total", Help: "Requests refused because a send queue was full."}),
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_rpc_requests_total", Help: "Requests to other nodes."}, []string{"method"}),
		bytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_rpc_bytes_total",
			Help: "Bytes of this node's requests and their replies, without TLS and TCP. zone is same or other.",
		}, []string{"method", "zone"}),
	}
}

// SetZoneCheck tells the metrics which peers are in another zone. Until it is called, none is.
func (c *Client) SetZoneCheck(isInOtherZone func(model.NodeID) bool) {
	c.isInOtherZone.Store(&isInOtherZone)
}

// countRequest counts the remote request r, and returns the counter of its bytes.
func (c *Client) countRequest(r *request) prometheus.Counter {
	method := strconv.Itoa(int(r.method.ID))
	c.metrics.requests.WithLabelValues(method).Inc()
	zone := "same"
	if isInOtherZone := c.isInOtherZone.Load(); isInOtherZone != nil && (*isInOtherZone)(r.peer.ID) {
		zone = "other"
	}
	return c.metrics.bytes.WithLabelValues(method, zone)
}
