package tail

import "time"

// lagMeter measures how much further a tail has fallen behind since it was closest to the pushes. It compares only
// differences of arrivals and of local times, so the two clocks need not agree.
type lagMeter struct {
	// closestTime is zero until the first batch.
	closestTime    time.Time
	closestArrival int64
	// newestArrival is that of all batches, which need not be in order.
	newestArrival int64
}

// measureGrowth records that batch is passed on now.
func (m *lagMeter) measureGrowth(batch Batch) time.Duration {
	if len(batch.Entries) == 0 {
		return 0
	}
	m.newestArrival = max(m.newestArrival, batch.Entries[len(batch.Entries)-1].GetLastArrival())
	growth := time.Since(m.closestTime) - time.Duration(m.newestArrival-m.closestArrival)*time.Microsecond
	if m.closestTime.IsZero() || growth < 0 {
		m.closestTime, m.closestArrival = time.Now(), m.newestArrival
		return 0
	}
	return growth
}
