package membership

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/transport"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

const (
	bucketTimeout   = 5 * time.Second
	minRefreshDelay = 20 * time.Millisecond
	maxRefreshDelay = time.Second
)

// Config configures a Service.
type Config struct {
	Bucket bucket.Bucket
	// Node describes this node, with the generation that ring.Register returned.
	Node ring.Node
	// MinRingVersion is ring.Registration.RingVersion.
	MinRingVersion uint64
	Client         *transport.Client
	// Versions is the gate of Client. It may be nil.
	Versions *version.Gate
	// GetStatuses returns the status of each of the node's replicas. It may be nil on a node without the ingester role.
	GetStatuses func() []ring.ReplicaStatus
	// HasRetiredData supplies controller.NodeStatus.HasRetiredData. It may be nil too.
	HasRetiredData func() bool
	// CheckFault returns the node's local fault, during which it answers no poll and is not the controller. It may be nil.
	CheckFault func() error
	// IsStopping reports whether the node's shutdown has begun. It may be nil.
	IsStopping func() bool
	// Publish performs a publication for the controller, and returns the argument of controller.Controller.MarkPublished.
	Publish func(context.Context, controller.Publication) (latestTimestamp int64, err error)
	// RestoreRegistration calls ring.RestoreRegistration for this start. It may be nil.
	RestoreRegistration func(context.Context) error
	// CheckNotMoved precedes each ring write that adds a partition, and prevents it with an error. It may be nil.
	CheckNotMoved func(context.Context, bucket.Bucket) error
	// GetBaselines returns the baselines from which shards are sized. If it is nil, every shard has the minimum size.
	GetBaselines func() controller.Baselines
	// MeasureHealth serves GetStatus. If it is nil, the node reports the zero value.
	MeasureHealth func() NodeHealth
	// IsBlockedPeer is ProbeFailures.IsBlocked. It may be nil.
	IsBlockedPeer func(model.NodeID) bool
	// Clock is watched for backward steps, which the ring records. It may be nil.
	Clock Clock
	// DataDirectory keeps the last time of Clock across a restart. It may be empty.
	DataDirectory string
	// Controller applies while this node holds the lease. An empty ClusterID is replaced by a random one.
	Controller controller.Config
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service is a node's ring.Provider. While the bucket is unreachable, it provides the last ring, or a newer one of a peer.
type Service struct {
	config   Config
	provider *ring.StaticProvider
	// stored can be ahead of provider while subscribers run.
	stored atomic.Pointer[ring.Stored]

	// minVersion is the highest version that the lease, the controller or a poll has shown to exist.
	minVersion atomic.Uint64
	// observedVersion is the highest version passed to Observe since the last refresh started.
	observedVersion atomic.Uint64
	refreshSignal   wait.Signal
	// reportSignal makes the node report to the controller at once.
	reportSignal wait.Signal

	// term is not nil while this node runs the controller.
	term atomic.Pointer[term]

	// remotePollCount counts the polls that have arrived while another node ran the controller. lastPoller sent the last.
	remotePollCount atomic.Uint64
	lastPoller      atomic.Pointer[ring.Node]

	timeWatcher timeWatcher

	ringFormatFault, leaseFormatFault formatFault

	possibleLosses prometheus.Counter
}

var _ ring.Provider = (*Service)(nil)

// New returns a service without a ring. Call it after ring.Register, so that every ring that it provides was read
// after the registration (T5).
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Versions = cmp.Or(config.Versions, version.NewGate(config.Node.Versions))
	if config.GetStatuses == nil {
		config.GetStatuses = func() []ring.ReplicaStatus { return nil }
	}
	if config.HasRetiredData == nil {
		config.HasRetiredData = func() bool { return false }
	}
	if config.CheckFault == nil {
		config.CheckFault = func() error { return nil }
	}
	if config.GetBaselines == nil {
		config.GetBaselines = func() controller.Baselines { return controller.Baselines{} }
	}
	if config.MeasureHealth == nil {
		config.MeasureHealth = func() NodeHealth { return NodeHealth{} }
	}
	s := &Service{config: config, provider: ring.NewStaticProvider(nil), refreshSignal: wait.NewSignal(), reportSignal: wait.NewSignal()}
	s.stored.Store(&ring.Stored{})
	s.minVersion.Store(config.MinRingVersion)
	s.restoreLastTime()
	s.registerMetrics()
	return s
}

// RegisterMethods registers the handlers of the ring protocol.
func (s *Service) RegisterMethods(server *transport.Server) {
	transport.HandleTyped(server, transport.MethodRingPoll, s.handlePoll)
	transport.HandleTyped(server, transport.MethodRingReport, s.handleReport)
	transport.HandleTyped(server, transport.MethodCopyRing, s.handleCopyRing)
	transport.HandleTyped(server, transport.MethodNodeHealth, func(context.Context, struct{}) (NodeHealth, error) {
		return s.config.MeasureHealth(), nil
	})
	transport.HandleTyped(server, transport.MethodIsBlockedPeer, func(_ context.Context, id model.NodeID) (bool, error) {
		return s.config.IsBlockedPeer != nil && s.config.IsBlockedPeer(id), nil
	})
}

func (s *Service) registerMetrics() {
	metrics := promauto.With(s.config.Registerer)
	s.possibleLosses = metrics.NewCounter(prometheus.CounterOpts{
		Name: "ringlog_possible_losses_total", Help: "Partitions found to have lost two disks that may have held unflushed lines."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "ringlog_cluster_version", Help: "Cluster version that this node knows."},
		func() float64 { return float64(s.config.Versions.GetActive()) })
	metrics.NewGauge(prometheus.GaugeOpts{Name: "ringlog_cluster_version_supported", Help: "Newest cluster version of this node's release."}).
		Set(float64(s.config.Node.Versions.GetMax()))
	ringVersion := metrics.NewGauge(prometheus.GaugeOpts{Name: "ringlog_ring_version", Help: "Version of this node's ring."})
	placements := metrics.NewGauge(prometheus.GaugeOpts{
		Name: "ringlog_ring_placements", Help: "Live placements. More than one means that a change is in progress."})
	partitions := metrics.NewGauge(prometheus.GaugeOpts{Name: "ringlog_ring_partitions", Help: "Live partitions."})
	nodes := metrics.NewGaugeVec(prometheus.GaugeOpts{Name: "ringlog_ring_nodes", Help: "Nodes in the ring, by state."}, []string{"state"})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "ringlog_ring_controller", Help: "1 if this node runs the ring controller."}, func() float64 {
		if s.term.Load() == nil {
			return 0
		}
		return 1
	})
	s.Subscribe(func(r *ring.Ring) {
		ringVersion.Set(float64(r.Version))
		placements.Set(float64(len(r.Placements)))
		partitions.Set(float64(len(r.Partitions)))
		var counts [ring.StateLost + 1]int
		for _, node := range r.Nodes {
			counts[node.State]++
		}
		for state, count := range counts {
			nodes.WithLabelValues(ring.NodeState(state).String()).Set(float64(count))
		}
	})
}

// ReportPossibleLoss logs and counts that partition may have lost acknowledged lines.
func (s *Service) ReportPossibleLoss(partition model.PartitionID, cause string) {
	s.possibleLosses.Inc()
	s.config.Logger.Error("acknowledged lines that were not flushed may have been lost", "partition", partition, "cause", cause)
}

// Run performs the background work until ctx ends, then releases the lease if it holds it, and returns nil.
func (s *Service) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	tasks.Go(func() { s.runRefresher(ctx) })
	tasks.Go(func() { (&follower{Service: s}).run(ctx) })
	if s.config.RestoreRegistration != nil {
		tasks.Go(func() { s.runRegistrationRestorer(ctx) })
	}
	if s.config.Clock != nil {
		tasks.Go(func() { s.runTimeWatcher(ctx) })
	}
	tasks.Wait()
	return nil
}

// Current implements ring.Provider.
func (s *Service) Current() *ring.Ring { return s.provider.Current() }

// Subscribe implements ring.Provider.
func (s *Service) Subscribe(notify func(*ring.Ring)) { s.provider.Subscribe(notify) }

// WaitForVersion implements ring.Provider.
func (s *Service) WaitForVersion(ctx context.Context, version uint64) (*ring.Ring, error) {
	if current := s.Current(); current != nil && current.Version >= version {
		return current, nil
	}
	s.Observe(version)
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	return s.provider.WaitForVersion(ctx, version)
}

// Observe implements ring.Provider.
func (s *Service) Observe(version uint64) {
	if version > s.getVersion() && raiseTo(&s.observedVersion, version) {
		s.refreshSignal.Notify()
	}
}

// GetRemotePollCount returns a counter that grows while a controller on another node reaches this one.
func (s *Service) GetRemotePollCount() uint64 { return s.remotePollCount.Load() }

// GetLastPoller returns the sender of the last poll that GetRemotePollCount has counted, or nil.
func (s *Service) GetLastPoller() *ring.Node { return s.lastPoller.Load() }

// HasJoined reports whether the current ring lists this node at its current RPC address.
func (s *Service) HasJoined() bool {
	node, found := s.getOwnEntry()
	return found && node.RPCAddress == s.config.Node.RPCAddress && node.IsServing()
}

// getBucketTimeout allows more time until there is a ring, because the proof that an object is missing takes several requests in sequence.
func (s *Service) getBucketTimeout() time.Duration {
	const startFactor = 6
	if s.Current() == nil {
		return startFactor * bucketTimeout
	}
	return bucketTimeout
}

// Refresh reads the ring from the bucket. It succeeds if there is no ring yet. It returns document.ErrDamaged, and keeps
// the current ring, if the bucket lacks a version that is known to have existed.
func (s *Service) Refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.getBucketTimeout())
	defer cancel()
	lowerBounds := s.getLowerBounds()
	stored, err := ring.Read(ctx, s.config.Bucket, *s.stored.Load())
	s.ringFormatFault.observeRead(err)
	if err == nil {
		err = lowerBounds.CheckVersion(stored.GetVersion())
	}
	if err == nil {
		s.installRing(stored)
	}
	return err
}

// getLowerBounds returns what a ring that is read from now on must satisfy.
func (s *Service) getLowerBounds() ring.VersionLowerBounds {
	return ring.VersionLowerBounds{Source: "a running node", RingVersion: max(s.minVersion.Load(), s.getVersion())}
}

// requireVersion is Observe for a version that the bucket must have from now on.
func (s *Service) requireVersion(version uint64) {
	raiseTo(&s.minVersion, version)
	s.Observe(version)
}

// raiseTo sets variable to value if that is greater, and reports whether it did.
func raiseTo(variable *atomic.Uint64, value uint64) bool {
	for current := variable.Load(); current < value; current = variable.Load() {
		if variable.CompareAndSwap(current, value) {
			return true
		}
	}
	return false
}

func (s *Service) getVersion() uint64 { return s.stored.Load().GetVersion() }

func (s *Service) getOwnEntry() (ring.Node, bool) {
	if r := s.Current(); r != nil {
		return r.GetNode(s.config.Node.ID)
	}
	return ring.Node{}, false
}

// installRing returns when Current is at least as new as stored.
func (s *Service) installRing(stored ring.Stored) {
	if stored.Ring == nil {
		return
	}
	for {
		previous := s.stored.Load()
		// An equal version has the same content, but may have a new ETag, which the next write needs.
		if previous.GetVersion() > stored.GetVersion() || s.stored.CompareAndSwap(previous, &stored) {
			break
		}
	}
	s.provider.Set(stored.Ring)
}

// runRefresher serves Observe with one read at a time. A version that the bucket does not have is forgotten.
func (s *Service) runRefresher(ctx context.Context) {
	backoff := wait.Backoff{Min: minRefreshDelay, Max: maxRefreshDelay}
	for {
		select {
		case <-s.refreshSignal:
		case <-ctx.Done():
			return
		}
		version := s.observedVersion.Swap(0)
		if version <= s.getVersion() {
			continue
		}
		if err := s.loadVersion(ctx, version); err != nil {
			s.logFailure(ctx, "cannot refresh the ring", err)
			s.Observe(version)
		}
		if version <= s.getVersion() {
			backoff.Reset()
			continue
		}
		wait.Sleep(ctx, backoff.Next())
	}
}

// logFailure is silent during shutdown, which cancels every operation.
func (s *Service) logFailure(ctx context.Context, message string, err error) {
	if ctx.Err() == nil {
		s.config.Logger.Warn(message, "error", err)
	}
}
