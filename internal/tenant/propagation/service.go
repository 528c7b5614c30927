package propagation

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

// Config configures a Service.
type Config struct {
	Self model.Peer
	// Generation is that of this process's registration.
	Generation uint64
	Settings   *tenant.Registry
	Rings      ring.Provider
	// GetRequired is that of ingester.Ingester, and FenceBySurvivors that of membership.Service.
	GetRequired      func(id model.PartitionID, ringVersion uint64) replica.RankSet
	FenceBySurvivors func(ctx context.Context, ids []model.PartitionID, isAccepted func(model.NodeID) bool) error
}

// network is the I/O between the services of different nodes.
type network interface {
	IsHealthy(peer model.Peer) bool
	// requestVote does not block. It calls done once, at the latest after timeout.
	requestVote(peer model.Peer, timeout time.Duration, done func(vote, error))
	requestCopy(ctx context.Context, peer model.Peer, request tenant.TransferRequest) (tenant.Transfer, error)
	requestVerification(ctx context.Context, peer model.Peer) (verification, error)
	sendAnnouncement(ctx context.Context, peer model.Peer, message announcement) error
}

// Service is one node's part of the protocol. It is safe for concurrent use.
type Service struct {
	config  Config
	network network
	// partitionOffset is the index from which selectVoters visits other partitions. It is constant, so hedges reuse connections.
	partitionOffset int

	catchUps, announcements wait.Coalescer
	ringChanges             wait.Signal
	lastOwnVote             atomic.Pointer[ownVote]

	mutex sync.Mutex
	// ring is the latest ring, which Rings.Current may not return yet. verifiedRing existed before a read of the settings
	// in the bucket whose result this node has. Both may be nil.
	ring, verifiedRing *ring.Ring
	// lastQuorum selects the peers that the next collection of votes asks first.
	lastQuorum quorum
}

// New returns a service. It must subscribe to config.Rings before the ingester does: once the ingester reports a
// partition's fence, this node must not vote for that partition.
func New(config Config, client *transport.Client) *Service {
	return newService(config, &transportNetwork{Client: client})
}

// RegisterMethods registers the RPC methods of s.
func (s *Service) RegisterMethods(server *transport.Server) {
	server.HandleAsync(transport.MethodSettingsVote, func(_ []byte, reply func([]byte, error)) { reply(s.getOwnVote().message, nil) })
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
	s := &Service{config: config, network: network, partitionOffset: rand.IntN(math.MaxUint16), ringChanges: wait.NewSignal()}
	s.catchUps.Run, s.announcements.Run = s.catchUp, s.announceVersion
	config.Rings.Subscribe(func(next *ring.Ring) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.ring = next
		s.ringChanges.Notify()
	})
	return s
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

type transportNetwork struct {
	*transport.Client
	lastVote atomic.Pointer[encodedVote]
}

func (n *transportNetwork) requestVote(peer model.Peer, timeout time.Duration, done func(vote, error)) {
	n.Send(peer, transport.MethodSettingsVote, timeout, func(response []byte, err error) {
		if err != nil {
			done(vote{}, err)
			return
		}
		done(n.decodeVote(response))
	})
}

// decodeVote retains message.
func (n *transportNetwork) decodeVote(message []byte) (vote, error) {
	received := n.lastVote.Load()
	if received == nil || !bytes.Equal(received.message, message) {
		received = &encodedVote{message: message}
		if err := transport.Unmarshal(message, &received.vote); err != nil {
			return vote{}, err
		}
		n.lastVote.Store(received)
	}
	return received.vote, nil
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
