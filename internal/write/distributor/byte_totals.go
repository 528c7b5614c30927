package distributor

import dto "github.com/prometheus/client_model/go"

// GetByteTotals returns the bytes of all tenants that d has accepted and refused since its start.
func (d *Distributor) GetByteTotals() (acceptedBytes, refusedBytes int64) {
	getTotal := func(result outcome) int64 {
		var metric dto.Metric
		_ = d.metrics.bytes[result].Write(&metric) // A counter has a valid value type.
		return int64(metric.GetCounter().GetValue())
	}
	return getTotal(outcomeAccepted), getTotal(outcomeRateLimited)
}
