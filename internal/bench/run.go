package bench

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/model"
)

// interruptTimeout bounds the time from the cancellation of a run until its report.
const interruptTimeout = 5 * time.Second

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
	// isUnready, by index in urls, is set for the nodes that get no requests. See LoadConfig.FollowsReadiness.
	isUnready []atomic.Bool

	startTime time.Time
	// firstTimestamp precedes every line. Searches begin there, so that they exclude the data of earlier runs.
	firstTimestamp int64
	// groups holds the group under which each tenant's operations are reported.
	groups []string
	// killedMajorities holds, by tenant, the stopped replicas of each partition that is expected to lose its quorum.
	killedMajorities map[int][][]model.NodeID
	probes           probeSchedule
	// followUps are the probes and resends of acknowledged pushes.
	followUps       sync.WaitGroup
	preloadedCounts [flowCount]int
	usedFilters     sync.Map // the set of the LogQL of the rare and trace searches
	absentTextCount atomic.Int64
	newTextCount    atomic.Int64
	// newCommonFilters has the texts that newTextCount selects.
	newCommonFilters []workload.Filter
	// agents, by tenant, is nil unless AgentConfig.QueueLength applies.
	agents                                       []tenantAgents
	pendingBurstPushCount, pendingOtherPushCount atomic.Int64
	// peers are all other generators for generator 0, and generator 0 for the others.
	peers        []*peer
	barrierPhase atomic.Int64
	// totals is set at the end of the load, if VerifiesTotals is.
	totals []generatorTotals

	mutex  sync.Mutex // guards report and cells
	report *Report
	cells  map[CellKey]*Cell
}

// Run executes config. An error after the servers have started is in the Failures of the report, unless it is one of
// writing the report.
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
	stopServing, err := r.servePeers(ctx)
	if err != nil {
		return nil, err
	}
	defer stopServing()
	return r.saveReport(r.runUntilInterrupted(ctx))
}

// runUntilInterrupted is runStages, but returns at most interruptTimeout after ctx has ended. The checks of many large
// answers can take longer, and do not watch ctx.
func (r *run) runUntilInterrupted(ctx context.Context) error {
	result := make(chan error, 1)
	go func() { result <- r.runStages(ctx) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(interruptTimeout):
		return ctx.Err()
	}
}

// saveReport returns a copy of the results so far, with failure unless that is nil, and writes it to ReportPath.
func (r *run) saveReport(failure error) (*Report, error) {
	r.mutex.Lock()
	report := *r.report
	report.FirstErrors = maps.Clone(report.FirstErrors)
	report.Cells = aggregateCells(sortCells(r.cells), func(key CellKey) CellKey { return key })
	r.mutex.Unlock()
	report.MissingSamples = r.monitor.getMissingSamples()
	if failure != nil {
		report.Failures = []string{fmt.Sprintf("generator %d: %v", r.load.GeneratorIndex, failure)}
	}
	if report.LoadDuration == 0 && !report.StartTime.IsZero() {
		report.LoadDuration = time.Since(report.StartTime)
	}
	report.Generators = []GeneratorSummary{report.summarizeGenerator()}
	if r.ReportPath == "" {
		return &report, nil
	}
	return &report, report.WriteFile(r.ReportPath)
}

// summarizeGenerator requires the report of a single generator.
func (r *Report) summarizeGenerator() GeneratorSummary {
	summary := GeneratorSummary{Index: r.GeneratorIndexes[0], LoadDuration: r.LoadDuration,
		LagP99: sumCells(r.Cells, func(key CellKey) bool { return key.Operation == operationPush }).Lag.GetPercentile(99)}
	if count := len(r.Verifications); count > 0 {
		summary.CountDuration = r.Verifications[count-1].Duration
	}
	return summary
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
		newCommonFilters: workload.NewCommonFilters(load.Seed),
		report: &Report{Version: reportVersion, Config: config, GeneratorIndexes: []int{load.GeneratorIndex},
			FirstErrors: map[string]string{}}}
	urls := config.Target.URLs
	if len(urls) == 0 {
		urls = getLocalURLs(config.Target)
		r.local = &localServers{config: config, pids: map[string]int{}}
	}
	r.urls = urls
	r.isUnready = make([]atomic.Bool, len(urls))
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
		r.system = &victoriaLogsSystem{load, operators[0], config.Target.ParsesMessages}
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
