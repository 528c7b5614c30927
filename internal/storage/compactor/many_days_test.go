package compactor

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/model"
)

func TestRoundOverManyDaysWritesOneObjectForEachDay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const dayCount, streamCount, entryCount = 200, 8, 300
		f.sequence = model.LargeTenantSequence
		imported := f.newRecord(push{largeTenant, streamCount, entryCount, dayCount * day})
		objects := []model.Level0Object{f.flushRecords(1, imported), f.flushRecords(2, imported)}
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		f.requireEntries(1)
		// The windows around the median divide its days further.
		if actual, limit := len(f.listObjects(largeTenant)), dayCount+6; actual > limit {
			t.Errorf("the round wrote %d objects, expected at most %d", actual, limit)
		}
		if actual := testutil.ToFloat64(f.flusher.metrics.published.Duplicates); actual != streamCount*entryCount {
			t.Errorf("the round counted %v duplicates, expected %d", actual, streamCount*entryCount)
		}
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}
