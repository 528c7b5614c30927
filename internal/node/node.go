// Package node wires the services of one node together, and starts and stops them in order.
package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"ringlog/internal/api"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/httpserver"
	"ringlog/internal/memory"
	"ringlog/internal/ring"
	"ringlog/internal/ring/membership"
	"ringlog/internal/version"
	"ringlog/internal/wait"
	"ringlog/internal/write/ingester"
)

const (
	minStartRetryDelay = 100 * time.Millisecond
	maxStartRetryDelay = 2 * time.Second
)

// node holds what exists from the first moment of a process. The services follow once the bucket has answered.
type node struct {
	config   Config
	identity ring.Node
	access   api.Access
	registry *prometheus.Registry
	memory   *memory.Manager
	handler  atomic.Pointer[http.Handler]

	// hasDefaultID is set if --node-id is absent.
	hasDefaultID bool
	// exitedHolderToken is the start token of the process from which this one may take the ID over.
	exitedHolderToken string
	// lifetime ends when the shutdown begins. stop begins it, and Run then returns the cause.
	lifetime context.Context
	stop     context.CancelCauseFunc
	// runningServices is nil until the start is complete.
	runningServices atomic.Pointer[services]
	// finishStart is called when runningServices is set, or the start has failed or was canceled.
	finishStart func()
}

// Run runs a node until ctx ends or a service fails. It waits for an unreachable bucket, and answers 503 meanwhile.
func Run(ctx context.Context, config Config) error {
	hasDefaultID := config.NodeID == ""
	if hasDefaultID {
		config.NodeID = getDefaultNodeID(config.DataDirectory)
	}
	if err := config.validate(); err != nil {
		return err
	}
	hasFlushed := false
	defer func() {
		if !hasFlushed {
			WarnAboutUnflushedRecords(config)
		}
	}()
	rpcAddress, err := config.getAdvertisedRPCAddress()
	if err != nil {
		return err
	}
	manager := memory.NewManager(config.MemoryLimit)
	defer manager.Close()
	listener, err := config.listenHTTP(manager)
	if err != nil {
		return err
	}
	defer listener.Close()
	listenAddress := listener.Addr().(*net.TCPAddr)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	n := &node{
		config: config, hasDefaultID: hasDefaultID, lifetime: ctx, stop: stop,
		identity: ring.Node{
			ID: config.NodeID, Zone: config.Zone, Roles: config.Roles, Versions: version.Supported,
			RPCAddress: rpcAddress, HTTPAddress: getAdvertisedHTTPAddress(listenAddress, rpcAddress),
			HasUnflushedWAL: !config.Roles.Has(ring.RoleIngester) && config.DataDirectory != "" && ingester.MayHoldUnflushedRecords(config.DataDirectory),
		},
		registry: prometheus.NewRegistry(), memory: manager,
	}
	if n.access, err = config.loadAccess(listenAddress); err != nil {
		return err
	}
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	configureGarbageCollector(config.MemoryLimit)
	config.Logger.Info("starting", "node", config.NodeID, "zone", config.Zone, "roles", config.Roles, "http", listenAddress,
		"auth", n.access.Mode, "rpc", rpcAddress)
	n.setHandler(api.NewUnavailableHandler("the node is starting"))

	// The services outlive the HTTP server, so that the requests in progress can finish; see shutdown.go.
	flushCtx, cancelFlush := withGracePeriod(ctx, stopFlushTimeout)
	defer cancelFlush()
	replacementCtx, cancelReplacement := withGracePeriod(ctx, stopReplacementTimeout)
	defer cancelReplacement()
	drainCtx, cancelDrain := withGracePeriod(ctx, stopQueryTimeout)
	defer cancelDrain()
	servicesCtx, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	group, httpCtx := errgroup.WithContext(ctx)
	startFinished := make(chan struct{})
	n.finishStart = sync.OnceFunc(func() { close(startFinished) })
	group.Go(func() error {
		defer stopServices()
		err := httpserver.Serve(httpCtx, listener, n, config.Logger)
		<-startFinished
		if s := n.runningServices.Load(); s != nil && ctx.Err() != nil {
			s.waitForReplacement(replacementCtx)
			hasFlushed = s.flushAndRecordStop(flushCtx, config.DataDirectory)
			s.forwarding.WaitUntilIdle(drainCtx)
		}
		return err
	})
	group.Go(func() error {
		defer n.finishStart()
		return n.runServices(httpCtx, servicesCtx)
	})
	if err := group.Wait(); err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	if cause := context.Cause(ctx); errors.Is(cause, membership.ErrIDConflict) || errors.Is(cause, version.ErrUnsupportedCluster) {
		return cause
	}
	config.Logger.Info("stopped")
	return nil
}

func (n *node) setHandler(handler http.Handler) { n.handler.Store(&handler) }

func (n *node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if s := n.runningServices.Load(); s != nil && request.Method == http.MethodPost &&
		s.loadMonitor.CheckOutlier() != nil {
		httpserver.CloseOldConnection(writer, request)
	}
	(*n.handler.Load()).ServeHTTP(writer, request)
}

// retryStartStep repeats a step that needs the bucket until it succeeds, or fails in a way that needs an operator.
func (n *node) retryStartStep(ctx context.Context, description string, step func(context.Context) error) error {
	backoff := wait.Backoff{Min: minStartRetryDelay, Max: maxStartRetryDelay}
	for {
		err := step(ctx)
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, membership.ErrIDConflict), errors.Is(err, version.ErrUnsupportedCluster):
			return err
		case errors.Is(err, bucket.ErrUnsafe), errors.Is(err, bucket.ErrRejected):
			return fmt.Errorf("%s: %w", description, err)
		}
		n.config.Logger.Warn("waiting for the bucket", "step", description, "error", err)
		reason := "the node is waiting for the bucket, to " + description
		// The response needs no token, and other errors may name the bucket's address.
		if errors.Is(err, document.ErrDamaged) || errors.Is(err, envelope.ErrUnsupportedVersion) {
			reason += ": " + err.Error()
		}
		n.setHandler(api.NewUnavailableHandler(reason))
		if !wait.Sleep(ctx, backoff.NextWithJitter()) {
			return ctx.Err()
		}
	}
}
