package query_test

import (
	"strings"
	"testing"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/tail"
)

func TestReplayReservesMemoryForItsObjects(t *testing.T) {
	for objectCount, expectedBytes := range map[int]int64{1000: 0, 1100: 1 << 20, 8000: 0} {
		c := newTenantWithObjects(t, objectCount)
		reservation := memorytest.NewManager(t, smallLimitBytes).NewReservation(memory.Tail, testTenant)
		request := newLogRequest(`{service_name="old"}`, logs.Backward, 1)
		follower := mustSucceed(tail.Resume(c.queriers[0].Services, request, tail.ResumePoint{Position: 1}, tail.Limits{ObjectReservation: reservation}))
		visit := func(tail.Batch) error { return nil }
		mustSucceed(0, follower.ReadRecords(t.Context(), visit))
		// The objects cannot be read, so the replay keeps its list.
		err := follower.ReadObjects(t.Context(), visit)
		isRefused := err != nil && strings.Contains(err.Error(), "no memory to list the objects")
		if isRefused != (objectCount == 8000) || reservation.GetBytes() != expectedBytes {
			t.Errorf("with %d objects, expected %d reserved bytes; actual %d and the error %v", objectCount, expectedBytes, reservation.GetBytes(), err)
		}
		reservation.Release()
	}
}

func TestFinishedReplayReleasesItsReservation(t *testing.T) {
	reservation := memorytest.NewManager(t, smallLimitBytes).NewReservation(memory.Tail, testTenant)
	if !reservation.TryGrow(1 << 10) {
		t.Fatal("the reservation was refused")
	}
	f := newFollowTestWithLimits(t, tail.Limits{ObjectReservation: reservation})
	f.resumeFollower()
	if f.requireLines(f.pushRange(0, 10, 1)...); reservation.GetBytes() != 0 {
		t.Errorf("the follower keeps %d bytes", reservation.GetBytes())
	}
}
