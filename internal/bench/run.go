package bench

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/wait"
)

// run is the state of one execution of a Config.
type run struct {
	Config
	load    *workload.Workload
	history *checker.History
	system  system
	urls    []string
	nodes   []*client.Client // by index in urls
	local   *localServers    // nil if the servers are not started by this run
	monitor *monitor

	startTime time.Time
	// firstTimestamp precedes every line. Searches begin there, so that they exclude the data of earlier runs.
	firstTimestamp int64
	// groups holds the group under which each tenant's operations are reported.
	groups []string
	probes probeSchedule
	// totals is set at the end of the load, if VerifiesTotals is.
	totals []generatorTotals

	mutex  sync.Mutex // guards report and cells
	report *Report
	cells  map[CellKey]*Cell
}

// Run executes config. An error after the servers have started is in the Failures of the report.
func Run(ctx context.Context, config Config) (*Report, error) {
	r, err := newRun(config)
	if err != nil {
		return nil, err
	}
	if r.local != nil {
		if r.local.directory, err = os.MkdirTemp(config.Target.ParentDirectory, "ringlog-bench-"); err != nil {
			return nil, err
		}
		if !config.Target.KeepsData {
			defer os.RemoveAll(r.local.directory)
		}
		defer r.local.stopServers()
		r.Logger.Info("starting servers", "system", config.Target.System, "directory", r.local.directory)
		if err := r.local.startServers(ctx, r.nodes[0]); err != nil {
			return nil, err
		}
	}
	if err = r.runStages(ctx); err == nil && r.RunsSuite && r.isCoordinator() {
		err = r.runSuite(ctx)
	}
	r.report.Cells = sortCells(r.cells)
	if err != nil {
		r.report.Failures = []string{fmt.Sprintf("generator %d: %v", r.load.GeneratorIndex, err)}
	}
	return r.report, nil
}

func newRun(config Config) (*run, error) {
	load, err := workload.New(config.Workload)
	if err != nil {
		return nil, err
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	r := &run{Config: config, load: load, history: checker.NewHistory(load), cells: map[CellKey]*Cell{},
		report: &Report{Version: reportVersion, Config: config, GeneratorIndexes: []int{load.GeneratorIndex},
			FirstErrors: map[string]string{}}}
	urls := config.Target.URLs
	if len(urls) == 0 {
		urls = getLocalURLs(config.Target)
		r.local = &localServers{config: config, pids: map[string]int{}}
	}
	r.urls = urls
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: 30 * time.Second,
		DisableCompression: true, WriteBufferSize: 64 << 10}}
	if r.nodes, err = newClients(urls, "", httpClient); err != nil {
		return nil, err
	}
	operators, err := newClients(slices.Concat(urls, config.Target.ObjstoreURLs), config.Target.OperatorToken, httpClient)
	if err != nil {
		return nil, err
	}
	if config.Target.System == SystemVictoriaLogs {
		r.system = &victoriaLogsSystem{load, operators[0]}
	} else {
		r.system = &ringlogSystem{load, operators[:len(urls)], config.Logger}
	}
	monitored := map[string]*client.Client{}
	for index, server := range operators {
		if index < len(urls) {
			monitored[getNodeName(index)] = server
		} else {
			monitored[objstoreName+"-"+strconv.Itoa(index-len(urls))] = server
		}
	}
	if !r.isCoordinator() {
		clear(monitored)
	}
	r.monitor = newMonitor(r.local, monitored)
	return r, nil
}

// isCoordinator reports whether this generator is the one that measures, flushes and compacts the servers.
func (r *run) isCoordinator() bool { return r.load.GeneratorIndex == 0 }

// runStages runs the load, the flush and the compaction, and verifies the data after them.
func (r *run) runStages(ctx context.Context) error {
	isVerifiable := r.VerifiesEachStage && r.Target.System == SystemRinglog
	stages := []struct {
		name       string
		execute    func(context.Context) error
		isVerified bool
	}{
		{"load", r.runLoad, isVerifiable || !r.isCoordinator()},
		{"flush", r.system.flushData, isVerifiable || r.SkipsCompaction},
		{"compaction", r.system.compactData, true},
	}
	if !r.isCoordinator() {
		stages = stages[:1]
	} else if r.SkipsCompaction {
		stages = stages[:2]
	}
	wait.SleepUntil(ctx, r.Load.StartTime.Add(-statusTimeout))
	initial := r.monitor.takeSample(ctx)
	previous := initial
	for _, stage := range stages {
		r.Logger.Info("starting stage", "stage", stage.name)
		startTime := time.Now()
		if err := stage.execute(ctx); err != nil {
			return fmt.Errorf("%s: %w", stage.name, err)
		}
		duration := time.Since(startTime)
		if stage.isVerified {
			// Background work that ran during the verification would not be counted.
			r.monitor.waitUntilIdle(ctx)
		}
		current := r.monitor.takeSample(ctx)
		r.report.Stages = append(r.report.Stages, Stage{stage.name, duration, current.getCPUSince(previous)})
		r.report.PeakRSS, r.report.Level0Entries = current.peakRSS, int64(current.level0Entries-initial.level0Entries)
		previous = current
		if stage.isVerified {
			if err := r.verifyData(ctx, stage.name); err != nil {
				return fmt.Errorf("verification after %s: %w", stage.name, err)
			}
			previous = r.monitor.sampleCPU(ctx)
			r.report.VerificationCPUSeconds += sumValues(previous.getCPUSince(current))
		}
	}
	if r.local == nil {
		r.report.StoredBytes = previous.storedBytes - initial.storedBytes
		return nil
	}
	var err error
	r.report.StoredBytes, err = r.local.getStoredBytes()
	return err
}
