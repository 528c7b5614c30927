package bench

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
)

// emptySystem answers every search with no lines, and reports the node that was asked.
type emptySystem struct {
	system
	askedNodes chan *client.Client
}

func (s emptySystem) sendSearch(_ context.Context, node *client.Client, _ checker.Search) (client.Result, error) {
	s.askedNodes <- node
	return client.Result{}, nil
}

func TestFreshnessIsProbedThroughAnotherNode(t *testing.T) {
	preset, _ := workload.GetPreset("varied-bulk")
	r, err := newRun(Config{Workload: preset.Config, Window: time.Second, Load: LoadConfig{LineCount: 1, Concurrency: 1},
		Target: TargetConfig{System: SystemRinglog, NodeCount: 3}, Searches: SearchConfig{ProbesPerSecond: 1}, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	const probeCount = 30
	askedNodes := make(chan *client.Client)
	r.system = emptySystem{askedNodes: askedNodes}
	r.groups = []string{groupQuiet}
	r.startTime = time.Now()
	r.probes.lastTimes = make([]time.Time, 1)
	for index := range probeCount {
		o := &operation{lastNode: index % len(r.nodes), scheduledTime: r.startTime.Add(time.Duration(index+1) * time.Second)}
		push := workload.Push{Index: index, Timestamp: o.scheduledTime.UnixNano()}
		r.history.RecordEvent(push, checker.Sent)
		r.history.RecordEvent(push, checker.Acknowledged)
		r.startProbe(t.Context(), push, o)
		if <-askedNodes == r.nodes[o.lastNode] {
			t.Errorf("probe %d went to node %d, which acknowledged the push", index, o.lastNode)
		}
	}
	r.followUps.Wait()
	if r.report.ViolationCount != probeCount {
		t.Errorf("%d empty answers gave %d violations", probeCount, r.report.ViolationCount)
	}
}

// recordingSystem reports each search, and answers it with no lines.
type recordingSystem struct {
	system
	recordSearch func(checker.Search)
}

func (s recordingSystem) sendSearch(_ context.Context, _ *client.Client, search checker.Search) (client.Result, error) {
	s.recordSearch(search)
	return client.Result{}, nil
}

func TestReadsStayWithinTheRunOfAGeneratorThatStartedLate(t *testing.T) {
	preset, _ := workload.GetPreset("varied-bulk")
	r, err := newRun(Config{Workload: preset.Config, Window: time.Second, Load: LoadConfig{LineCount: 1, Concurrency: 1},
		Target: TargetConfig{System: SystemRinglog, NodeCount: 3}, Searches: SearchConfig{ReadsPerSecond: 1000}, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	r.groups = []string{groupQuiet}
	r.startTime = time.Now()
	r.firstTimestamp = r.toTimestamp(r.startTime) - r.load.GetPushSpan()
	// The second push represents one that generator 0 has copied from the history of another.
	for index, sendTime := range []time.Time{r.startTime, r.startTime.Add(-time.Second)} {
		push := workload.Push{Index: index, Timestamp: r.toTimestamp(sendTime)}
		r.history.RecordEvent(push, checker.Sent)
		r.history.RecordEvent(push, checker.Acknowledged)
	}
	scheduleContext, cancel := context.WithCancel(t.Context())
	defer cancel()
	var searchCount atomic.Int64
	r.system = recordingSystem{recordSearch: func(search checker.Search) {
		if search.Start < r.firstTimestamp || search.End < search.Start {
			t.Errorf("a read is from %d to %d, expected a range from %d or later", search.Start, search.End, r.firstTimestamp)
		}
		if searchCount.Add(1) == 50 {
			cancel()
		}
	}}
	r.runReaders(scheduleContext, t.Context())
}
