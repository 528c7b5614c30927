package quorum

import "time"

const (
	// A client that pauses for more than MaxClientPause between its pushes loses little by a delay of BatchInterval. One that pauses
	// for less than minClientPause pushes early in each interval, and is recognized by that.
	MaxClientPause = 500 * time.Millisecond
	minClientPause = 10 * time.Millisecond
	// The gaps between independent pushes repeat minRepeatedPauses times in a row in under 0.1% of the cases.
	minRepeatedPauses = 6
	// A recognized client keeps its exemption through two different pauses.
	differentPausePenalty = 3
	maxPauseScore         = minRepeatedPauses + 2*differentPausePenalty
)

// PauseTracker recognizes a client that pauses for a constant time after each reply. The zero value has seen no push.
type PauseTracker struct {
	lastPause time.Duration
	score     int
}

// AddPause registers the time from a reply to the next push, and reports whether the client waits for its replies.
func (t *PauseTracker) AddPause(pause time.Duration) (isWaiting bool) {
	tolerance := 2*time.Millisecond + t.lastPause/32
	if t.score >= minRepeatedPauses {
		tolerance += minClientPause // A replica's measurement includes the sync, which is later for a held push.
	}
	if pause < minClientPause || pause > MaxClientPause || (pause-t.lastPause).Abs() > tolerance {
		if t.score -= differentPausePenalty; t.score < minRepeatedPauses {
			t.score = 0
		}
	} else if t.score++; t.score == minRepeatedPauses || t.score > maxPauseScore {
		t.score = maxPauseScore
	}
	t.lastPause = pause
	return t.score >= minRepeatedPauses
}
