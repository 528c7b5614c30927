package ring

import (
	"slices"
	"time"
)

const (
	// TimeCorrectionMargin is the uncertainty of a TimeCorrection. Nodes adopt one correction a few seconds apart.
	TimeCorrectionMargin = 10 * time.Second
	maxTimeCorrections   = 16
)

// TimeCorrection is a backward step of the cluster's time. The cluster then assigns the arrivals from To on a second time,
// so a tail's position from an earlier ring version no longer separates the sent entries from the new ones.
type TimeCorrection struct {
	// Version is the ring version that added the correction.
	Version uint64 `json:"version"`
	// From and To are the times before and after the step, in Unix microseconds.
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// IsUnbounded reports whether c stands for unknown steps, as after a rebuild of the ring. No earlier cursor is valid then.
func (c TimeCorrection) IsUnbounded() bool { return c.To == 0 }

// Union returns a correction that stands for both c and other.
func (c TimeCorrection) Union(other TimeCorrection) TimeCorrection {
	return TimeCorrection{Version: max(c.Version, other.Version), From: max(c.From, other.From), To: min(c.To, other.To)}
}

// AddTimeCorrection records a step that a node has observed. observed.Version is the first ring version with which that node
// has not used the old time, so an equal correction of an earlier version does not suffice.
func (s *State) AddTimeCorrection(observed TimeCorrection) {
	margin := TimeCorrectionMargin.Microseconds()
	if slices.ContainsFunc(s.TimeCorrections, func(recorded TimeCorrection) bool {
		return recorded.Version >= observed.Version && recorded.From+margin >= observed.From && recorded.To-margin/2 <= observed.To
	}) {
		return
	}
	observed.Version = s.Version
	if s.TimeCorrections = append(s.TimeCorrections, observed); len(s.TimeCorrections) > maxTimeCorrections {
		s.TimeCorrections = slices.Replace(s.TimeCorrections, 0, 2, s.TimeCorrections[0].Union(s.TimeCorrections[1]))
	}
}
