package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bench/checker"
	"ringlog/internal/client"
)

// peerTimeout is how long another generator may be unreachable before the run fails.
const peerTimeout = time.Minute

// peer is another generator of the run. Generator 0 copies its history of checker.IncidentTenant, so that an incident
// search is checked against the lines of all generators. Generators also wait for each other between stages.
type peer struct {
	client *client.Client

	mutex      sync.Mutex // held during a synchronization
	eventCount int        // events that were copied
	syncTime   time.Time  // start of the last successful synchronization
}

// servePeers answers the other generators until stop is called.
func (r *run) servePeers(ctx context.Context) (stop func(), err error) {
	if r.load.GeneratorCount == 1 {
		return func() {}, nil
	}
	for index, address := range r.GeneratorAddresses {
		if index == r.load.GeneratorIndex || (index > 0 && !r.isCoordinator()) {
			continue
		}
		peerClient, err := client.New(client.Config{URL: "http://" + address,
			Retry: client.RetryPolicy{Timeout: peerTimeout, AttemptTimeout: metricsTimeout}})
		if err != nil {
			return nil, err
		}
		r.peers = append(r.peers, &peer{client: peerClient})
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", r.GeneratorAddresses[r.load.GeneratorIndex])
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	// A peer repeats a request whose response is not written.
	mux.HandleFunc("GET /events/{offset}", func(writer http.ResponseWriter, request *http.Request) {
		offset, _ := strconv.ParseUint(request.PathValue("offset"), 10, 31)
		_ = json.NewEncoder(writer).Encode(r.history.GetEvents(int(offset)))
	})
	mux.HandleFunc("GET /barrier", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(r.barrierPhase.Load())
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: peerTimeout}
	go func() { _ = server.Serve(listener) }() // ends with Close
	return func() { _ = server.Close() }, nil
}

func (p *peer) fetchJSON(ctx context.Context, path string, result any) error {
	body, err := p.client.Do(ctx, client.Request{Method: http.MethodGet, Path: path})
	if err != nil {
		return fmt.Errorf("ask another generator: %w", err)
	}
	return json.Unmarshal(body, result)
}

func (r *run) forEachPeer(ctx context.Context, call func(context.Context, *peer) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range r.peers {
		group.Go(func() error { return call(ctx, p) })
	}
	return group.Wait()
}

// syncHistory returns when the history has every event that a peer recorded before the call.
func (r *run) syncHistory(ctx context.Context) error {
	callTime := time.Now()
	return r.forEachPeer(ctx, func(ctx context.Context, p *peer) error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.syncTime.After(callTime) {
			return nil
		}
		startTime := time.Now()
		var events []checker.Event
		if err := p.fetchJSON(ctx, "/events/"+strconv.Itoa(p.eventCount), &events); err != nil {
			return err
		}
		for _, event := range events {
			r.history.RecordEvent(event.Push, event.State)
		}
		p.eventCount += len(events)
		p.syncTime = startTime
		return nil
	})
}

// runOnCoordinator is a barrier: generator 0 waits for all others and calls task, and they wait for it to return.
func (r *run) runOnCoordinator(ctx context.Context, task func() error) error {
	phase := r.barrierPhase.Load() + 1
	if !r.isCoordinator() {
		r.barrierPhase.Store(phase)
		return r.waitForPhase(ctx, phase)
	}
	if err := r.waitForPhase(ctx, phase); err != nil {
		return err
	}
	if err := task(); err != nil {
		return err
	}
	r.barrierPhase.Store(phase)
	return nil
}

func (r *run) waitForPhase(ctx context.Context, phase int64) error {
	return r.forEachPeer(ctx, func(ctx context.Context, p *peer) error {
		return waitUntil(ctx, func() (bool, error) {
			var peerPhase int64
			err := p.fetchJSON(ctx, "/barrier", &peerPhase)
			return peerPhase >= phase, err
		})
	})
}

// waitForPeersToExit keeps generator 0 reachable until the others no longer answer, and so have passed the last barrier.
func (r *run) waitForPeersToExit(ctx context.Context) error {
	return r.forEachPeer(ctx, func(ctx context.Context, p *peer) error {
		return waitUntil(ctx, func() (bool, error) {
			_, err := fetchStatus(ctx, p.client, "/barrier")
			return err != nil, nil
		})
	})
}
