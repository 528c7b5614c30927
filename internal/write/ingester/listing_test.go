package ingester

import (
	"math"
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
)

// A restarted replica copies no record that both peers hold, so a tail must not wait for that.
func TestListingShowsTheCopyOfAReplicaThatItDidNotAsk(t *testing.T) {
	c := newTestCluster(t, 0)
	c.nodes[1].stop()
	c.appendRecords(1)
	c.start(1)
	c.waitUntilReady(1)
	c.waitUntil("a listing shows one holder of a replicated record", func() bool {
		listing, err := c.client.List(t.Context(), testTenant, model.AllTime, math.MaxInt, quorum.Cursor{})
		return err == nil && slices.ContainsFunc(listing.Records, func(record quorum.ListedRecord) bool {
			return len(record.Holders) == 1 && record.IsReplicated()
		})
	})
}
