package machine

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"ringlog/internal/client"
	"ringlog/internal/wait"
)

const (
	sampleInterval = 5 * time.Second
	// stackInterval is longer, since the profile of 100,000 goroutines takes a fraction of a second.
	stackInterval     = 20 * time.Second
	readinessInterval = 200 * time.Millisecond
	// requestTimeout allows for a saturated server.
	requestTimeout = 20 * time.Second

	startTimeMetric = "process_start_time_seconds"
	// readyProcessKey has the start time of the server's process, at each moment when it has become ready.
	readyProcessKey = "ready_process_start_time_seconds"
)

type watcher struct {
	server *client.Client

	mutex      sync.Mutex
	compressor *zstd.Encoder
}

// Watch writes the samples of this machine to path until ctx ends. server is nil on a machine without one, and has the
// operator's token otherwise. isNode adds its readiness and the stacks of its requests. A server may be absent at any time.
func Watch(ctx context.Context, path string, server *client.Client, isNode bool) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	if err != nil {
		return errors.Join(err, file.Close())
	}
	w := &watcher{server: server, compressor: compressor}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return w.recordPeriodically(ctx, sampleInterval, readCounters) })
	if server != nil {
		group.Go(func() error {
			return w.recordPeriodically(ctx, sampleInterval, func() (map[string]float64, error) { return w.readMetrics(ctx), nil })
		})
	}
	if isNode {
		group.Go(func() error { return w.recordReadiness(ctx) })
		group.Go(func() error {
			// Nodes that took their samples together would see only one moment of each interval.
			wait.Sleep(ctx, rand.N(stackInterval))
			return w.recordPeriodically(ctx, stackInterval, func() (map[string]float64, error) { return w.readWaits(ctx), nil })
		})
	}
	return errors.Join(group.Wait(), compressor.Close(), file.Close())
}

func (w *watcher) recordPeriodically(ctx context.Context, interval time.Duration, read func() (map[string]float64, error)) error {
	for next := time.Now(); wait.SleepUntil(ctx, next); {
		next = time.Now().Add(interval)
		values, err := read()
		if err == nil {
			err = w.writeSample(time.Now(), values)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeSample flushes the sample, so that the file can be copied at any time.
func (w *watcher) writeSample(sampleTime time.Time, values map[string]float64) error {
	if len(values) == 0 {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(json.NewEncoder(w.compressor).Encode(Sample{sampleTime, values}), w.compressor.Flush())
}

// readMetrics returns nothing for a server that does not answer.
func (w *watcher) readMetrics(ctx context.Context) map[string]float64 {
	metrics, _ := FetchMetrics(ctx, w.server, requestTimeout)
	for key := range metrics {
		if strings.HasPrefix(key, "go_memstats_") {
			delete(metrics, key) // They would be a third of the file.
		}
	}
	return metrics
}

func (w *watcher) readWaits(ctx context.Context) map[string]float64 {
	profile, err := FetchPath(ctx, w.server, "/debug/pprof/goroutine?debug=1", requestTimeout)
	if err != nil {
		return nil
	}
	return countWaits(string(profile))
}

func (w *watcher) recordReadiness(ctx context.Context) error {
	for wasReady := false; wait.Sleep(ctx, readinessInterval); {
		_, err := FetchPath(ctx, w.server, "/ready", requestTimeout)
		if err != nil || wasReady {
			wasReady = err == nil
			continue
		}
		readyTime := time.Now()
		if startTime, isKnown := w.readMetrics(ctx)[startTimeMetric]; isKnown {
			if err := w.writeSample(readyTime, map[string]float64{readyProcessKey: startTime}); err != nil {
				return err
			}
			wasReady = true
		}
	}
	return nil
}
