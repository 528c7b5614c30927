package bench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/widesuite"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/model"
)

// The states of the data in which the suite runs.
const (
	stateLoaded    = "after the load"
	stateCompacted = "compacted"
)

type suiteSearch struct {
	name string
	// send executes the search as o and checks its answer. repetition counts the earlier calls. It returns the CPU
	// time of a client program that it ran.
	send func(ctx context.Context, o *operation, repetition int) (clientTime time.Duration, err error)
}

func (r *run) listAcknowledgedPushes() []workload.Push {
	pushes := make([]workload.Push, r.history.GetMark())
	for index := range pushes {
		pushes[index] = r.history.GetAcknowledgedPush(index)
	}
	return pushes
}

func (r *run) checkWideAnswer(o *operation, query widesuite.Query, actual, expected widesuite.Answer) {
	var violation *checker.Violation
	if difference := widesuite.CheckAnswer(actual, expected); difference != nil {
		violation = &checker.Violation{Kind: checker.WrongCount, Detail: difference.Error()}
	}
	r.recordCheck(o, client.Query{Expression: query.Name}, violation)
}

// listWideSearches returns the suite of workload.ContentWide.
func (r *run) listWideSearches() (searches []suiteSearch) {
	pushes := r.listAcknowledgedPushes()
	end := time.Unix(r.toTimestamp(time.Now())/1e9+1, 0)
	for _, query := range widesuite.ListQueries(r.load, pushes) {
		if query.IsExport() && r.local == nil {
			continue // The program of a remote cluster is unknown.
		}
		expected := query.ComputeAnswer(r.load, pushes, r.Target.ParsesMessages)
		searches = append(searches, suiteSearch{query.Name, func(ctx context.Context, o *operation, repetition int) (clientTime time.Duration, _ error) {
			runCommand := func(ctx context.Context, arguments ...string) (output []byte, err error) {
				output, clientTime, err = r.runClientProgram(ctx, o.lastNode, arguments)
				return output, err
			}
			var actual widesuite.Answer
			err := r.executeOperation(ctx, o, func(ctx context.Context, node *client.Client) (err error) {
				// Each repetition also has another range, for a server that ignores the request to use no cached result.
				actual, err = query.FetchAnswer(ctx, widesuite.Target{Server: getTenantClient(node, 0).WithoutCachedResults(), RunCommand: runCommand,
					IsVictoriaLogs: r.Target.System == SystemVictoriaLogs, IsParsed: r.Target.ParsesMessages,
					Start: time.Unix(r.firstTimestamp/1e9-int64(1+repetition), 0), End: end})
				return err
			})
			if err != nil {
				return 0, err
			}
			r.checkWideAnswer(o, query, actual, expected)
			return clientTime, nil
		}})
	}
	return searches
}

// runClientProgram runs a command of ringlog as the largest tenant.
func (r *run) runClientProgram(ctx context.Context, node int, arguments []string) (output []byte, cpuTime time.Duration, err error) {
	command := exec.CommandContext(ctx, r.Target.Binary, append(arguments, "--url="+r.nodes[node].GetURL(), "--tenant="+workload.GetTenantName(0))...)
	var messages strings.Builder
	command.Stderr = &messages
	if output, err = command.Output(); err != nil {
		return nil, 0, fmt.Errorf("%s: %w: %s", command, err, &messages)
	}
	return output, command.ProcessState.UserTime() + command.ProcessState.SystemTime(), nil
}

// listSuiteSearches returns the searches of the suite. Each covers all lines of the largest tenant.
func (r *run) listSuiteSearches() ([]suiteSearch, error) {
	if r.load.Content == workload.ContentWide {
		return r.listWideSearches(), nil
	}
	timestamps := r.history.GetPushTimestamps(0)
	// rareLine is near the middle of the time range.
	var rareLine *workload.Line
	for index := range int(r.history.GetMark()) {
		if push := r.history.GetAcknowledgedPush(index); push.Tenant == 0 && (rareLine == nil || push.Timestamp <= timestamps[len(timestamps)/2]) {
			rareLine = new(r.load.GetLine(push, 0))
		}
	}
	if rareLine == nil {
		return nil, errors.New("the largest tenant has no acknowledged line")
	}
	all := checker.Search{Start: r.firstTimestamp, End: timestamps[len(timestamps)-1]}
	newCount := func(filter workload.Filter, groupBy string) checker.Search {
		search := all.WithStep(0)
		search.Filter, search.GroupBy = filter, groupBy
		return search
	}
	newLogSearch := func(filter workload.Filter) checker.Search {
		search := all
		search.Filter, search.Limit = filter, searchLimit
		return search
	}
	newSearch := func(name string, search checker.Search) suiteSearch {
		return suiteSearch{name, func(ctx context.Context, o *operation, _ int) (time.Duration, error) {
			_, err := r.executeSearch(ctx, o, search)
			return 0, err
		}}
	}
	return []suiteSearch{
		newSearch("substring", newCount(workload.SubstringFilter, "")),
		newSearch("regex", newCount(workload.RegexFilter, "")),
		newSearch("newest 1,000", newLogSearch(workload.Filter{})),
		newSearch("JSON field filter", newCount(workload.JSONFieldFilter, "")),
		newSearch("count by label", newCount(workload.Filter{}, model.ServiceNameLabel)),
		newSearch("rare word", newLogSearch(workload.NewRequestFilter(*rareLine))),
	}, nil
}

// runSuite measures the first execution of each search after stage, and then its repetitions. On compacted data other
// than wide lines, local servers are restarted before each first execution.
func (r *run) runSuite(ctx context.Context, stage string) error {
	if r.Load.SpansMonth {
		return r.runMonthSuite(ctx)
	}
	searches, err := r.listSuiteSearches()
	if err != nil {
		return fmt.Errorf("search suite: %w", err)
	}
	state := stateLoaded
	if stage == stageCompaction {
		state = stateCompacted
	}
	for _, search := range searches {
		r.Logger.Info("measuring search", "search", search.name)
		if r.local != nil && state == stateCompacted && r.load.Content != workload.ContentWide {
			if err := r.restartServers(ctx); err != nil {
				return err
			}
		}
		first, err := r.measureRepetitions(ctx, search, 0, 0)
		if err != nil {
			return err
		}
		warm, err := r.measureRepetitions(ctx, search, 1, r.SuiteDuration)
		if err != nil {
			return err
		}
		r.report.Suite = append(r.report.Suite, SuiteResult{search.name, state, first, warm})
	}
	return nil
}

func (r *run) restartServers(ctx context.Context) error {
	r.local.stopServers()
	if err := r.local.startServers(ctx, r.nodes[0]); err != nil {
		return err
	}
	r.monitor.waitUntilIdle(ctx)
	return nil
}

// measureRepetitions repeats search until minDuration has passed, and returns its median latency and mean CPU time.
func (r *run) measureRepetitions(ctx context.Context, search suiteSearch, firstRepetition int, minDuration time.Duration) (SearchCost, error) {
	var latencies []time.Duration
	var cpuSeconds float64
	before := r.monitor.sampleCPU(ctx)
	startTime := time.Now()
	for len(latencies) == 0 || time.Since(startTime) < minDuration {
		o := r.newOperation(search.name, 0, time.Now())
		clientTime, err := search.send(ctx, o, firstRepetition+len(latencies))
		if err != nil {
			return SearchCost{}, fmt.Errorf("search suite: %s: %w", search.name, err)
		}
		cpuSeconds += clientTime.Seconds()
		latencies = append(latencies, o.endTime.Sub(o.scheduledTime))
	}
	cpuSeconds += sumValues(r.monitor.sampleCPU(ctx).getCPUSince(before))
	slices.Sort(latencies)
	return SearchCost{Latency: latencies[len(latencies)/2], CPUSeconds: cpuSeconds / float64(len(latencies))}, nil
}
