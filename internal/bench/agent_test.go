package bench

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/require"
	"ringlog/internal/status"
)

var errRefused = errors.New("injected refusal")

// scriptedSystem answers each push with the result of answerPush, and records when tenant 0 sent one.
type scriptedSystem struct {
	system
	answerPush func(tenant int) error

	mutex        sync.Mutex
	attemptTimes []time.Time
}

func (s *scriptedSystem) sendPush(_ context.Context, _ *client.Client, tenant int, _ client.Request) error {
	if tenant == 0 {
		s.mutex.Lock()
		s.attemptTimes = append(s.attemptTimes, time.Now())
		s.mutex.Unlock()
	}
	return s.answerPush(tenant)
}

// runScriptedLoad sends a push of one line at each of pushRate times a second. Tenant 0 is in the group of bursts.
func runScriptedLoad(t *testing.T, tenantCount int, pushRate float64, load LoadConfig, answerPush func(tenant int) error) (*Report, []time.Time) {
	shape := require.Value(workload.GetPreset("mixed")).Config
	shape.TenantCount, shape.LinesPerPush = tenantCount, 1
	load.LinesPerSecond, load.Concurrency, load.RetryTimeout = pushRate, 1, time.Hour
	r := require.Value(newRun(Config{Workload: shape, Window: time.Hour, Load: load, Target: TargetConfig{System: SystemRinglog},
		Noise: NoiseConfig{BurstMultiple: 1}, Logger: slog.New(slog.DiscardHandler)}))
	scripted := &scriptedSystem{answerPush: answerPush}
	r.system, r.groups, r.startTime = scripted, []string{groupBurst, groupQuiet}, time.Now()
	r.createAgents()
	r.runOpenLoop(t.Context())
	return require.Value(r.saveReport(nil)), scripted.attemptTimes
}

func sumGroup(report *Report, group string) Cell {
	return sumCells(report.Cells, func(key CellKey) bool { return key.Group == group })
}

func TestStalledTenantLosesPushesWithoutStretchingTheLoadOrDelayingOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 10 * time.Second
		report, attemptTimes := runScriptedLoad(t, 2, 1000, LoadConfig{Duration: duration}, func(tenant int) error {
			if tenant == 0 {
				time.Sleep(time.Minute)
			}
			return nil
		})
		stalled, other := sumGroup(report, groupBurst), sumGroup(report, groupQuiet)
		require.Equal(t, []int64{maxPendingPushes, 10_000, 0}, []int64{stalled.Succeeded, stalled.Succeeded + stalled.Dropped + other.Succeeded, other.Failed})
		require.Equal(t, time.Duration(0), other.Latency.Max)
		if span := attemptTimes[len(attemptTimes)-1].Sub(attemptTimes[0]); span > duration {
			t.Errorf("the pushes were sent over %s, expected at most %s", span, duration)
		}
	})
}

func TestAgentBackoffIgnoresOrObeysRetryAfter(t *testing.T) {
	for backoff, expected := range map[string]struct{ min, max time.Duration }{
		BackoffIgnoringRetryAfter: {500 * time.Millisecond, time.Second}, BackoffObeyingRetryAfter: {20 * time.Second, 20 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			report, attemptTimes := runScriptedLoad(t, 1, 1, LoadConfig{Duration: time.Second, Agents: AgentConfig{Backoff: backoff}},
				func(int) error {
					return &status.Error{Code: status.RateLimited, Cause: errRefused, RetryAfter: 20 * time.Second}
				})
			if delay := attemptTimes[1].Sub(attemptTimes[0]); delay < expected.min || delay > expected.max {
				t.Errorf("%s: the first retry came after %s, expected %v", backoff, delay, expected)
			}
			if report.LoadDuration > time.Second+maxDrainTime {
				t.Errorf("%s: the retries lasted %s", backoff, report.LoadDuration)
			}
		})
	}
}

func TestAgentQueuesItsPushesWhileItRetriesOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queueLength, retryAfter = 5, 10500 * time.Millisecond
		startTime := time.Now()
		agents := AgentConfig{Backoff: BackoffObeyingRetryAfter, QueueLength: queueLength}
		report, attemptTimes := runScriptedLoad(t, 1, 1, LoadConfig{Duration: 20 * time.Second, Agents: agents}, func(int) error {
			if time.Since(startTime) < retryAfter {
				return &status.Error{Code: status.RateLimited, Cause: errRefused, RetryAfter: retryAfter}
			}
			return nil
		})
		require.Equal(t, retryAfter, attemptTimes[1].Sub(attemptTimes[0]))
		// The pushes of the seconds 1 to 5 are queued, and those of 6 to 10 dropped.
		require.Equal(t, Outcomes{Succeeded: 15, Failed: 5, Dropped: 5, Refusals: 1}, sumGroup(report, groupBurst).Outcomes)
	})
}

// blockedSystem never returns from a flush, like a check that does not watch its context.
type blockedSystem struct {
	scriptedSystem
	flushStarted, testEnded chan struct{}
}

func (s *blockedSystem) flushData(context.Context) error {
	close(s.flushStarted)
	<-s.testEnded
	return context.Canceled
}

func TestInterruptedRunWritesItsReportInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := t.TempDir() + "/report.json"
		r := require.Value(newRun(Config{Workload: require.Value(workload.GetPreset("mixed")).Config, Window: time.Hour, ReportPath: path,
			Load: LoadConfig{LineCount: 240, Concurrency: 1}, Target: TargetConfig{System: SystemRinglog}, Logger: slog.New(slog.DiscardHandler)}))
		blocked := &blockedSystem{scriptedSystem{answerPush: func(int) error { return nil }}, make(chan struct{}), make(chan struct{})}
		defer close(blocked.testEnded)
		r.system, r.local, r.monitor = blocked, nil, newMonitor(nil, nil)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			<-blocked.flushStarted
			cancel()
		}()
		startTime := time.Now()
		require.Value(r.saveReport(r.runUntilInterrupted(ctx)))
		report := require.Value(ReadReport(path))
		require.Equal(t, interruptTimeout, time.Since(startTime))
		require.Equal(t, []string{"generator 0: context canceled"}, report.Failures)
		require.Equal(t, int64(240), report.GetAcknowledged().Lines)
	})
}
