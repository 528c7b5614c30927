package ingester

import (
	"math"
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/replica"
)

func TestListingOmitsRecordsWithoutTheService(t *testing.T) {
	c := newTestCluster(t, 0)
	c.waitUntilReady(0, 1, 2)
	api, web := model.NewServiceFilter(model.StreamKey("api")), model.NewServiceFilter(model.StreamKey("web"))
	filters := []model.ServiceFilter{api, api | web, 0, web}
	const repeatCount = 10
	for index := range repeatCount * len(filters) {
		record := quorum.Record{
			Tenant: testTenant, Placement: 1, EntryCount: int64(index % len(filters)), Services: filters[index%len(filters)], Payload: []byte("payload"),
		}
		c.check(c.client.Append(t.Context(), c.rings.Current(), c.partition, record))
	}
	listing, err := c.client.List(t.Context(), quorum.ListRequest{Tenant: testTenant, TimeRange: model.AllTime, Service: api, MaxRecords: math.MaxInt})
	c.check(err)
	counts := make([]int, len(filters))
	for _, record := range listing.Records {
		counts[record.EntryCount]++
	}
	// A repair may overtake an append, and a repaired record has no filter.
	if slices.Min(counts[:3]) != repeatCount || counts[3] == repeatCount {
		t.Errorf("expected all %d records of each filter but the last, actual %v", repeatCount, counts)
	}
}

func TestReleasedRecordKeepsItsWALEntriesForItsLifetime(t *testing.T) {
	now := time.Now()
	released := releasedRecords{lastRotation: now}
	expected := []model.WALLocation{{Offset: 1}, {Offset: 2}}
	for _, location := range expected {
		released.add(&replica.Record{Location: location})
	}
	if actual := released.removeExpired(now.Add(releasedRecordLifetime)); len(actual) > 0 || released.get(model.ID{}) == nil {
		t.Errorf("expected the record to outlast the first rotation, actual expired entries %v", actual)
	}
	if actual := released.removeExpired(now.Add(2 * releasedRecordLifetime)); !slices.Equal(actual, expected) || released.get(model.ID{}) != nil {
		t.Errorf("expected the entries %v to expire at the second rotation, actual %v", expected, actual)
	}
}
