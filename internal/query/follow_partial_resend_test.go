package query_test

import (
	"fmt"
	"slices"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/query/tail"
	"ringlog/internal/require"
	"ringlog/internal/sched"
)

func TestFollowerFindsTheArrivalOfAPartialResendInASpareObject(t *testing.T) {
	require.NoError(t, replayPartialResend(t, sched.Round))
}

// A dense publication drops the resend and its arrival, as a compaction does.
func TestFollowerSendsAPartialResendOnceWhenItsReplayReachesTheOriginal(t *testing.T) {
	err := replayPartialResend(t, sched.Publish)
	knownbug.Expect(t, "A tail can send resent lines twice after a pause", "had been sent", func() error { return err })
}

// replayPartialResend returns an error if a replay repeats lines whose resend a merge of resendClass has published.
func replayPartialResend(t *testing.T, resendClass sched.Class) error {
	f := newFollowTestWithLimits(t, tinyHistory)
	f.requireLines()
	// The Follower is paused while the original is published.
	f.pushLine(0, f.getArrivalOffset(), 1, 2, 3)
	f.publishDensely(0, sched.Round)
	f.pushLine(0, f.getArrivalOffset(), 2, 3)
	fillerLines := f.pushRange(0, 100, 40) // They evict the resend from the history.

	var sentLines []string
	visit := func(batch tail.Batch) error {
		for _, entry := range batch.Entries {
			sentLines = append(sentLines, string(entry.Line))
		}
		return nil
	}
	mustSucceed(0, f.follower.ReadRecords(t.Context(), visit))
	if expected := slices.Concat([]string{"2", "3"}, fillerLines); !slices.Equal(expected, sentLines) {
		t.Fatalf("expected the lines %q from the records, actual %q", expected, sentLines)
	}
	f.publishDensely(0, resendClass)
	replayedLines := mustSucceed(f.readLines())
	if !slices.Contains(replayedLines, "1") && !slices.Contains(replayedLines, "1?") {
		t.Fatalf("expected the replay to send or report line 1, actual %q", replayedLines)
	}
	if slices.Contains(replayedLines, "2") || slices.Contains(replayedLines, "3") {
		return fmt.Errorf("the replay sent %q, although the lines 2 and 3 had been sent", replayedLines)
	}
	return nil
}
