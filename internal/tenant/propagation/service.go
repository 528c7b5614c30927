package propagation

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

// Config configures a Service.
type Config struct {
	Self model.Peer
	// Generation is that of this process's registration.
	Generation uint64
	Settings   *tenant.Registry
	Rings      ring.Provider
	Versions   *version.Gate
	Registerer prometheus.Registerer
	// GetRequired is that of ingester.Ingester, and FenceBySurvivors that of membership.Service.
	GetRequired      func(id model.PartitionID, ringVersion uint64) replica.RankSet
	FenceBySurvivors func(ctx context.Context, ids []model.PartitionID, isAccepted func(model.NodeID) bool) error
}

// network is the I/O between the services of different nodes.
type network interface {
	IsHealthy(peer model.Peer) bool
	// requestVote does not block. It calls done once, at the latest after timeout. With a holder, it asks for a lease.
	requestVote(peer model.Peer, holder *leaseHolder, timeout time.Duration, done func(vote, error))
	requestCopy(ctx context.Context, peer model.Peer, request tenant.TransferRequest) (tenant.Transfer, error)
	requestVerification(ctx context.Context, peer model.Peer) (verification, error)
	sendAnnouncement(ctx context.Context, peer model.Peer, message announcement) error
	sendLeaseUpdate(ctx context.Context, peer model.Peer, update leaseUpdate) error
}

// Service is one node's part of the protocol. It is safe for concurrent use.
type Service struct {
	config  Config
	network network
	// partitionOffset is the index from which selectVoters visits other partitions. It is constant, so hedges reuse connections.
	partitionOffset int

	catchUps, announcements wait.Coalescer
	ringChanges             wait.Signal
	// leaseStart precedes the request for this node's last lease. It is nil before the first.
	leaseStart           atomic.Pointer[time.Time]
	requestsWithoutLease prometheus.Counter
	startTime            time.Time

	mutex sync.Mutex
	// ring is the latest ring, which Rings.Current may not return yet. verifiedRing existed before a read of the settings
	// in the bucket whose result this node has. Both may be nil.
	ring, verifiedRing *ring.Ring
	// lastQuorum selects the peers that the next collection of votes asks first.
	lastQuorum quorum
	// leaseExpiries holds the leases that this node has granted.
	leaseExpiries map[leaseHolder]time.Time
	// partitionEndTime is when this node last learned that a partition has ended.
	partitionEndTime time.Time
}

// New returns a service. It must subscribe to config.Rings before the ingester does: once the ingester reports a
// partition's fence, this node must not vote for that partition.
func New(config Config, client *transport.Client) *Service {
	return newService(config, &transportNetwork{Client: client})
}

// RegisterMethods registers the RPC methods of s.
func (s *Service) RegisterMethods(server *transport.Server) {
	server.HandleAsync(transport.MethodSettingsVote, func(_ []byte, reply func([]byte, error)) { reply(transport.Marshal(s.getVote())) })
	transport.HandleTyped(server, transport.MethodGrantSettingsLease, func(_ context.Context, holder leaseHolder) (vote, error) {
		return s.grantLease(holder), nil
	})
	transport.HandleTyped(server, transport.MethodUpdateLeaseHolder, func(ctx context.Context, update leaseUpdate) (struct{}, error) {
		return struct{}{}, s.handleLeaseUpdate(ctx, update)
	})
	transport.HandleTyped(server, transport.MethodCopySettings, func(_ context.Context, request tenant.TransferRequest) (tenant.Transfer, error) {
		return s.config.Settings.ExportCopy(request)
	})
	transport.HandleTyped(server, transport.MethodGetVerification, func(context.Context, struct{}) (verification, error) {
		return s.getVerification(), nil
	})
	transport.HandleTyped(server, transport.MethodAnnounceSettings, func(ctx context.Context, message announcement) (struct{}, error) {
		return struct{}{}, s.handleAnnouncement(ctx, message)
	})
}

func newService(config Config, network network) *Service {
	s := &Service{
		config: config, network: network, partitionOffset: rand.IntN(math.MaxUint16), ringChanges: wait.NewSignal(),
		startTime: time.Now(), leaseExpiries: map[leaseHolder]time.Time{},
		requestsWithoutLease: promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "ringlog_settings_lease_misses_total", Help: "Authorizations that had to wait for a peer or the bucket."}),
	}
	s.catchUps.Run, s.announcements.Run = s.runCatchUp, s.announceVersion
	config.Rings.Subscribe(func(next *ring.Ring) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if countEndedPartitions(next) != countEndedPartitions(s.ring) {
			s.partitionEndTime = time.Now()
		}
		s.ring = next
		s.ringChanges.Notify()
	})
	return s
}

// Run keeps this node's vote and lease valid until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var renewal sync.WaitGroup
	renewal.Go(func() { s.renewLeases(ctx) })
	s.verifyRings(ctx)
	renewal.Wait()
	return nil
}

// GetVersion returns the version of the settings that this node has.
func (s *Service) GetVersion() uint64 { return s.config.Settings.GetVersion() }

// importCopy adopts the settings of peer.
func (s *Service) importCopy(ctx context.Context, peer model.Peer) error {
	return s.config.Settings.ImportCopy(func(request tenant.TransferRequest) (tenant.Transfer, error) {
		return s.network.requestCopy(ctx, peer, request)
	})
}

// loadVersion calls load unless this node has version, and fails unless it has that version afterwards.
func (s *Service) loadVersion(version uint64, load func() error) error {
	if s.config.Settings.GetVersion() >= version {
		return nil
	}
	if err := load(); err != nil {
		return err
	}
	if actual := s.config.Settings.GetVersion(); actual < version {
		return fmt.Errorf("read version %d of the settings, expected at least %d", actual, version)
	}
	return nil
}

type transportNetwork struct{ *transport.Client }

func (n *transportNetwork) requestVote(peer model.Peer, holder *leaseHolder, timeout time.Duration, done func(vote, error)) {
	method, request := transport.MethodSettingsVote, []byte(nil)
	if holder != nil {
		method = transport.MethodGrantSettingsLease
		request, _ = transport.Marshal(holder) // Strings and integers always have an encoding.
	}
	n.Send(peer, method, timeout, func(response []byte, err error) {
		var received vote
		if err == nil {
			err = transport.Unmarshal(response, &received)
		}
		done(received, err)
	}, request)
}

func (n *transportNetwork) requestCopy(ctx context.Context, peer model.Peer, request tenant.TransferRequest) (tenant.Transfer, error) {
	return transport.CallTyped[tenant.TransferRequest, tenant.Transfer](ctx, n.Client, peer, transport.MethodCopySettings, request)
}

func (n *transportNetwork) requestVerification(ctx context.Context, peer model.Peer) (verification, error) {
	return transport.CallTyped[struct{}, verification](ctx, n.Client, peer, transport.MethodGetVerification, struct{}{})
}

func (n *transportNetwork) sendAnnouncement(ctx context.Context, peer model.Peer, message announcement) error {
	n.Reconnect(peer)
	_, err := transport.CallTyped[announcement, struct{}](ctx, n.Client, peer, transport.MethodAnnounceSettings, message)
	return err
}

func (n *transportNetwork) sendLeaseUpdate(ctx context.Context, peer model.Peer, update leaseUpdate) error {
	_, err := transport.CallTyped[leaseUpdate, struct{}](ctx, n.Client, peer, transport.MethodUpdateLeaseHolder, update)
	return err
}
