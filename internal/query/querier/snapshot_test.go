package querier

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/write/ingester"
)

func TestOnlyReplansWithoutAMovedSourceAreLimited(t *testing.T) {
	const failureCount = maxIdleReplans + 1
	for movesSources, expectedAttempts := range map[bool]int{true: failureCount + 1, false: failureCount} {
		t.Run(fmt.Sprint("sources move: ", movesSources), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3)
			c.pushNumberedLines(1, 1)
			attemptCount := 0
			failRepeatedly := func(*snapshot) error {
				attemptCount++
				if attemptCount > failureCount {
					return nil
				}
				if movesSources {
					c.publishPartition(0)
					c.pushNumberedLines(1, 1)
					c.flushPartition(0, 300)
				}
				return &staleError{Message: "flushed"}
			}
			_, err := c.queriers[0].runQuery(t.Context(), logKind, testTenant, func(ctx context.Context, q *query) error {
				return mustSucceed(q.trackSources(ctx, cell{TimeRange: testRange})).runWithReplans(ctx, failRepeatedly)
			})
			if attemptCount != expectedAttempts || (err == nil) != movesSources {
				t.Errorf("%d attempts ended with error %v; expected %d, and success only if sources move", attemptCount, err, expectedAttempts)
			}
		})
	}
}

func TestNewRecordsAreKeptOnlyWhereASectionIsGone(t *testing.T) {
	for name, testCase := range map[string]struct {
		goneKey            string
		expectedPartitions []model.PartitionID
	}{
		"none":            {"", nil},
		"level-0 section": {"level0", []model.PartitionID{1}},
		"tenant object":   {"object", []model.PartitionID{1, 2}},
	} {
		previous := &snapshot{
			sections: map[string]*section{"level0": {}, "object": {}}, level0Partitions: map[string]model.PartitionID{"level0": 1},
		}
		next := &snapshot{
			sections: map[string]*section{"level0": {}, "object": {}}, records: []*ingester.ListedRecord{{Partition: 1}, {Partition: 2}},
		}
		delete(next.sections, testCase.goneKey)
		next.dropNewRecords(previous)
		var partitions []model.PartitionID
		for _, record := range next.records {
			partitions = append(partitions, record.Partition)
		}
		if !slices.Equal(partitions, testCase.expectedPartitions) {
			t.Errorf("%s: the records of partitions %v are kept; expected %v", name, partitions, testCase.expectedPartitions)
		}
	}
}
