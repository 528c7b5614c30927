package query_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/labels"
	"ringlog/internal/query/logs"
)

var errSettingsOutage = errors.New("the settings are unreachable")

// outdatedSettings has a retention that ends after testStart, until a refresh removes it.
type outdatedSettings struct{ isReachable, isCurrent atomic.Bool }

func (s *outdatedSettings) EnsureCurrent(context.Context) error {
	if !s.isReachable.Load() {
		return errSettingsOutage
	}
	s.isCurrent.Store(true)
	return nil
}

func (s *outdatedSettings) configure(config *query.Config) {
	config.Settings = s
	config.GetRetention = func(string) time.Duration {
		if s.isCurrent.Load() {
			return 0
		}
		return time.Since(time.Unix(0, testStart)) - 30*time.Minute
	}
}

func (c *testCluster) pushLineAt(timestamp int64) {
	c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{
		{Timestamp: timestamp, Arrival: time.Now().UnixMicro(), Line: []byte("line")},
	}})
}

func TestOutdatedRetentionHidesNoEntry(t *testing.T) {
	for name, countResults := range map[string]func(context.Context, *testNode) (int, error){
		"logs": func(ctx context.Context, node *testNode) (int, error) {
			result, err := node.Logs.QueryLogs(ctx, newLogRequest(`{app="web"}`, logs.Forward, 10))
			return len(result.Entries), err
		},
		"metrics": func(ctx context.Context, node *testNode) (int, error) {
			result, err := node.Metrics.QueryMetric(ctx, newInstantRequest(`count_over_time({app="web"}[2h])`))
			return len(result.Series), err
		},
		"labels": func(ctx context.Context, node *testNode) (int, error) {
			names, err := node.Labels.GetLabelNames(ctx, labels.Request{Tenant: testTenant, TimeRange: testRange})
			return len(names), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			settings := new(outdatedSettings)
			c := newTestCluster(t, 3, settings.configure)
			c.pushLineAt(testStart + 1)
			if count, err := countResults(t.Context(), c.queriers[0]); !errors.Is(err, errSettingsOutage) {
				t.Errorf("without the settings: %d results and error %v, expected %v", count, err, errSettingsOutage)
			}
			settings.isReachable.Store(true)
			if count, err := countResults(t.Context(), c.queriers[0]); count != 1 || err != nil {
				t.Errorf("with the settings: %d results and error %v, expected 1 result", count, err)
			}
		})
		for kind, expiry := range map[string]model.Deletion{
			"deletion": {Query: model.AllStreamsQuery, TimeRange: model.AllTime, ArrivalEnd: math.MaxInt64},
			"floor":    {Query: model.AllStreamsQuery, TimeRange: model.AllTime, IsRetention: true, IsFloor: true},
		} {
			t.Run(name+" of an entry that expired by a "+kind, func(t *testing.T) {
				settings := new(outdatedSettings)
				settings.isReachable.Store(true)
				expired := map[bool]model.Deletions{true: {expiry}}
				c := newTestCluster(t, 3, settings.configure, func(config *query.Config) {
					config.GetDeletions = func(string) model.Deletions { return expired[settings.isCurrent.Load()] }
				})
				c.pushLineAt(testStart + 1)
				if count, err := countResults(t.Context(), c.queriers[0]); count != 0 || err != nil {
					t.Errorf("%d results and error %v, expected none", count, err)
				}
			})
		}
	}
}

func TestRangeWithinAnOutdatedRetentionNeedsNoSettings(t *testing.T) {
	c := newTestCluster(t, 3, new(outdatedSettings).configure)
	c.pushLineAt(testRange.Max)
	request := newLogRequest(`{app="web"}`, logs.Forward, 10)
	request.TimeRange.Min = testRange.Max - 1
	if result, err := c.queriers[0].Logs.QueryLogs(t.Context(), request); len(result.Entries) != 1 || err != nil {
		t.Errorf("%d entries and error %v, expected 1 entry", len(result.Entries), err)
	}
}

// openFollowerWithoutBacklog opens a Follower on queriers that configure has changed.
func openFollowerWithoutBacklog(t *testing.T, configure func(*query.Config)) *followTest {
	f := &followTest{clock: &manualClock{Source: clock.System}, request: newLogRequest(`{app="web"}`, logs.Backward, 100)}
	f.clock.now.Store(time.Now().Add(-24 * time.Hour).UnixMicro())
	f.testCluster = newTestCluster(t, 3, configure, func(config *query.Config) { config.Clock = f.clock })
	f.request.TimeRange.Min = testRange.Max - 1
	f.openFollower()
	return f
}

func TestOutdatedRetentionHidesNoEntryFromATail(t *testing.T) {
	settings := new(outdatedSettings)
	settings.isReachable.Store(true)
	f := openFollowerWithoutBacklog(t, settings.configure)
	settings.isCurrent.Store(false)
	f.requireLines(f.pushRange(0, 1, 1)...)

	settings.isReachable.Store(false)
	settings.isCurrent.Store(false)
	expected := f.pushRange(0, 2, 1)
	if lines, err := f.readLines(); len(lines) > 0 || !errors.Is(err, errSettingsOutage) {
		t.Errorf("without the settings: lines %q and error %v, expected only %v", lines, err, errSettingsOutage)
	}
	settings.isReachable.Store(true)
	f.requireLines(expected...)
}

func TestTailReportsAnEntryThatExpiresAfterItsScan(t *testing.T) {
	var outcomes []string
	// The retention is shortened after each number of reads in turn, until that is too late to affect the entry.
	for readCount := int64(0); readCount < 100 && !slices.Contains(outcomes, "1"); readCount++ {
		var remainingReads atomic.Int64
		f := openFollowerWithoutBacklog(t, func(config *query.Config) {
			config.GetRetention = func(string) time.Duration {
				if remainingReads.Add(-1) >= 0 {
					return 0
				}
				return time.Since(time.Unix(0, testStart)) - 30*time.Minute
			}
		})
		f.pushRange(0, 1, 1)
		remainingReads.Store(readCount)
		outcomes = append(outcomes, mustSucceed(f.readLines())...)
	}
	if expected := []string{"1?", "1"}; !slices.Equal(slices.Compact(outcomes), expected) {
		t.Errorf("expected the outcomes %q, actual %q", expected, outcomes)
	}
}

func TestDeletionByArrivalSparesALaterEntry(t *testing.T) {
	c := newTestCluster(t, 3, func(config *query.Config) {
		config.GetDeletions = func(string) model.Deletions {
			return model.Deletions{{Query: model.AllStreamsQuery, TimeRange: model.AllTime, ArrivalEnd: -1}}
		}
	})
	c.pushLineAt(testStart + 1)
	result, err := c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Forward, 10))
	if len(result.Entries) != 1 || err != nil {
		t.Errorf("%d entries and error %v, expected 1 entry", len(result.Entries), err)
	}
}
