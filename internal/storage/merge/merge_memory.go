package merge

import "ringlog/internal/memory"

// restartHeadroom is the multiple of the needed size that the restart of a merge reserves, which bounds the restarts.
const restartHeadroom = 4

// mergeMemory is the reservation of a running merge. Nothing that describes a section gives the decoded size of its labels,
// so the reservation starts with an estimate for ordinary ones, and grows with the measured size.
type mergeMemory struct {
	reservation *memory.Reservation
	// baseBytes is the part of the estimate that labels may not use.
	baseBytes, reservedBytes, maxBytes int64
}

func newMergeMemory(reservation *memory.Reservation, estimatedBytes, maxBytes int64) mergeMemory {
	return mergeMemory{reservation: reservation, baseBytes: estimatedBytes / 2, reservedBytes: reservation.GetBytes(), maxBytes: maxBytes}
}

// reserveLabels accounts for labelBytes of decoded labels. Budget.KeyBytes and Budget.IndexBytes bound them.
func (m *mergeMemory) reserveLabels(labelBytes int64) error {
	if min(m.baseBytes+labelBytes, m.maxBytes) <= m.reservedBytes {
		return nil
	}
	m.reservedBytes = min(m.baseBytes+labelBytes+labelBytes/4, m.maxBytes)
	if !m.reservation.TryGrow(m.reservedBytes) {
		// An attempt with maxBytes is the last.
		return m.reservation.NewRestartError(min(restartHeadroom*m.reservedBytes, m.maxBytes), 0)
	}
	return nil
}
