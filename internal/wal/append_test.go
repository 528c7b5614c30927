package wal

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/vfs/vfstest"
)

func TestCommitTimes(t *testing.T) {
	// Times are in milliseconds, and the commit interval is 10.
	type entry struct{ appendTime, delay, valueBytes, expectedCommitTime int64 }
	for name, test := range map[string]struct {
		followsConcurrentCommit bool
		entries                 []entry
	}{
		"single writer":      {false, []entry{{0, 0, 1, 0}, {1, 0, 1, 1}}},
		"delayed entries":    {false, []entry{{0, 100, 1, 60}, {50, 10, 1, 60}, {55, 100, 1, 60}, {61, 100, 1, 161}}},
		"shared sync":        {false, []entry{{0, 100, 1, 5}, {5, 0, 1, 5}, {6, 0, 1, 6}, {7, 100, 1, 107}}},
		"concurrent writers": {true, []entry{{0, 100, 1, 10}, {1, 0, 1, 10}, {9, 0, 1, 10}, {15, 0, 1, 20}, {21, 0, 1, 21}}},
		"full batch":         {true, []entry{{0, 0, 1, 1}, {1, 100, fullBatchBytes, 1}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			log, _, err := Open(Config{
				FS: vfstest.NewMemory(), Directory: "wal", SegmentBytes: 1000, CommitInterval: 10 * time.Millisecond, Logger: slog.New(slog.DiscardHandler),
			}, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer closeLog(t, log)
			synctest.Wait()
			start := time.Now()
			if test.followsConcurrentCommit {
				log.nextUrgentCommitTime = start.Add(log.config.CommitInterval)
			}
			expected, actual := make([]int64, len(test.entries)), make([]int64, len(test.entries))
			for index, appended := range test.entries {
				time.Sleep(time.Duration(appended.appendTime)*time.Millisecond - time.Since(start))
				expected[index] = appended.expectedCommitTime
				err := log.AppendWithDelay(nil, make([]byte, appended.valueBytes), time.Duration(appended.delay)*time.Millisecond, func(Location, error) {
					actual[index] = time.Since(start).Milliseconds()
				})
				if err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(time.Hour)
			synctest.Wait()
			if !slices.Equal(expected, actual) {
				t.Errorf("%s: expected commits at %v ms, actual %v", name, expected, actual)
			}
		})
	}
}
