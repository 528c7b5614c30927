package bench

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func newScenarioConfig() Config {
	return Config{
		Scenario: ScenarioConfig{Name: "test", Grace: 10 * time.Second}, ChecksTargets: true, Window: 10 * time.Second,
		Load:   LoadConfig{LinesPerSecond: 1, Duration: 3 * time.Minute, FollowsReadiness: true},
		Noise:  NoiseConfig{BurstMultiple: 10, Start: 30 * time.Second, Duration: time.Minute},
		Faults: []Fault{{Action: actionThrottle, NodeIndex: 1, Start: time.Minute}, {Action: actionKill, NodeIndex: 2, Start: time.Minute}},
	}
}

func newCell(key CellKey, count int64, latency time.Duration) Cell {
	cell := Cell{CellKey: key, Outcomes: Outcomes{Succeeded: count}}
	for range count {
		cell.Latency.addSample(latency)
	}
	return cell
}

func expectProblem(t *testing.T, config Config, cells []Cell, expected string) {
	t.Helper()
	problems := (&Report{Config: config, Cells: cells, LoadDuration: config.Load.Duration}).ListProblems()
	if len(problems) != min(len(expected), 1) || !strings.Contains(strings.Join(problems, ""), expected) {
		t.Errorf("the problems of %+v are %q; expected %q", cells[len(cells)-1].CellKey, problems, expected)
	}
}

func TestScenarioChecksTheTargetsInEachMinute(t *testing.T) {
	fastPushes := newCell(CellKey{operationPush, groupQuiet, 0, 0}, 1000, time.Millisecond)
	for key, expected := range map[CellKey]string{
		{operationPush, groupQuiet, 7, 0}:      "push: p99 is 6000.0 ms in the period from 1m0s",
		{operationPush, groupQuiet, 7, 1}:      "push: p99", // The slow node must make itself unready.
		{operationPush, groupQuiet, 6, 0}:      "",          // The grace time.
		{operationPush, groupQuiet, 7, 2}:      "",          // The dead node.
		{operationCommon, groupBurst, 7, 0}:    "the limit is 1s",
		{operationFreshness, groupQuiet, 7, 0}: "the limit is 5s",
	} {
		expectProblem(t, newScenarioConfig(), []Cell{fastPushes, newCell(key, 1, 6*time.Second)}, expected)
	}
	for _, window := range []int{6, 7} {
		refusal := Cell{CellKey: CellKey{operationPush, groupBurst, window, 1}, Outcomes: Outcomes{Refusals: 1}}
		expectProblem(t, newScenarioConfig(), []Cell{refusal}, "refused within 10x")
	}
	for latency, expected := range map[time.Duration]string{30 * time.Second: "", 31 * time.Second: "in the grace time from 1m0s"} {
		expectProblem(t, newScenarioConfig(), []Cell{newCell(CellKey{operationFreshness, groupQuiet, 6, 2}, 1, latency)}, expected)
	}
	for latency, expected := range map[time.Duration]string{3 * time.Second: "", 4 * time.Second: "the limit is 3s"} {
		expectProblem(t, newScenarioConfig(), []Cell{newCell(CellKey{operationNewFilter, groupBurst, 7, 0}, 1, latency)}, expected)
	}
}

func TestOperatorScenariosHaveTheirOwnTargets(t *testing.T) {
	config := newScenarioConfig()
	config.Scenario = ScenarioConfig{Name: "test", RelaxesSearches: true, ForbidsUnavailable: true}
	config.Faults = []Fault{{Action: actionStop, NodeIndex: 1, Start: time.Minute}}
	fastSearches := newCell(CellKey{operationRare, groupBurst, 6, 0}, 95, 1900*time.Millisecond)
	for expected, cell := range map[string]Cell{
		"":                         newCell(CellKey{operationRare, groupBurst, 7, 1}, 5, time.Minute),
		"p95 is 60000.0 ms":        newCell(CellKey{operationRare, groupBurst, 7, 1}, 6, time.Minute),
		"1 attempts through nodes": {CellKey: CellKey{operationRead, groupQuiet, 7, 0}, Outcomes: Outcomes{Unavailable: 1}},
	} {
		expectProblem(t, config, []Cell{fastSearches, cell}, expected)
	}
	config.Scenario, config.Noise.Duration = ScenarioConfig{Name: "test", ExpectsOverload: true}, 0
	config.Faults = []Fault{{Action: actionJoin, NodeIndex: 3, Start: time.Minute}}
	for window, expected := range map[int]bool{2: false, 3: true, 8: true, 9: false} {
		if actual := config.isOverloaded(CellKey{operationPush, groupBurst, window, 0}); actual != expected {
			t.Errorf("isOverloaded of window %d is %v, expected %v", window, actual, expected)
		}
	}
}

func TestOverloadMayOnlyRefuseTheBurstQuickly(t *testing.T) {
	config := newScenarioConfig()
	config.Faults, config.Scenario.ExpectsOverload = nil, true
	var steady []Cell
	for window := 3; window < 9; window++ {
		steady = append(steady, newCell(CellKey{operationRare, groupBurst, window, 0}, 10, 3*time.Second),
			Cell{CellKey: CellKey{operationPush, groupBurst, window, 0}, Volume: Volume{Lines: 100}})
	}
	newRefusal := func(latency time.Duration) Cell {
		cell := Cell{CellKey: CellKey{operationPush, groupBurst, 3, 1}, Outcomes: Outcomes{Failed: 1, Refusals: 1, ExpectedRefusals: 1, ExpectedFailures: 1}}
		cell.RefusalLatency.addSample(latency)
		return cell
	}
	for expected, cell := range map[string]Cell{
		"":                       newRefusal(time.Second),
		"p99 of the refusals":    newRefusal(2 * time.Second),
		"refused within 10x":     {CellKey: CellKey{operationPush, groupQuiet, 3, 0}, Outcomes: Outcomes{Refusals: 1}},
		"push: p99":              newCell(CellKey{operationPush, groupQuiet, 3, 0}, 1, time.Second),
		"the period from 2m0s":   newCell(CellKey{operationRare, groupBurst, 12, 0}, 1, 2*time.Second),
		"[2.0 1.0] searches/s":   newCell(CellKey{operationRare, groupBurst, 3, 1}, 30, time.Second),
		"[20.0 10.0] lines/s; e": {CellKey: CellKey{operationPush, groupBurst, 3, 1}, Volume: Volume{Lines: 300}},
	} {
		expectProblem(t, config, append(steady, cell), expected)
	}
}

// readinessTransport fails the requests to the host node-1 while isUnready is set.
type readinessTransport struct{ isUnready atomic.Bool }

func (r *readinessTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Hostname() == "node-1" && r.isUnready.Load() {
		return nil, errors.New("not ready")
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(""))}, nil
}

func TestClientsAvoidAnUnreadyNodeUntilItIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var transport readinessTransport
		nodes, err := newClients([]string{"http://node-0", "http://node-1", "http://node-2"}, "", &http.Client{Transport: &transport})
		if err != nil {
			t.Fatal(err)
		}
		r := &run{Config: newScenarioConfig(), nodes: nodes, isUnready: make([]atomic.Bool, len(nodes))}
		r.Logger = slog.New(slog.DiscardHandler)
		go r.followReadiness(t.Context(), 1)
		transport.isUnready.Store(true)
		time.Sleep(2 * readinessInterval)
		for range 100 {
			if drawn, next := r.drawNode(0), r.findNextNode(0); drawn != 2 || next != 2 {
				t.Fatalf("drew node %d, and the next one is %d; expected 2 for both", drawn, next)
			}
		}
		transport.isUnready.Store(false)
		time.Sleep(2 * readinessInterval)
		if next := r.findNextNode(0); next != 1 {
			t.Errorf("the next node is %d; expected 1", next)
		}
	})
}

func TestDiskGuardFailsAboveItsLimit(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "object"), make([]byte, 2048), 0o600); err != nil {
		t.Fatal(err)
	}
	for maxBytes, isExceeded := range map[int64]bool{2047: true, 2048: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*diskCheckInterval)
			defer cancel()
			servers := localServers{directory: directory, config: Config{Target: TargetConfig{MaxDataBytes: maxBytes}}}
			if err := servers.guardDisk(ctx); (err != nil) != isExceeded {
				t.Errorf("a limit of %d bytes gave the error %v", maxBytes, err)
			}
		})
	}
}
