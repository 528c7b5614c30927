// Package recent keeps the objects and manifests of recent entries in the nodes' disk caches, so that searches of those make no
// bucket request. It implements catalog.Peers; catalog/recent.go describes the protocol.
package recent

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	// replyTimeout is how long a commit waits for the nodes that get a copy or a receipt.
	replyTimeout = 500 * time.Millisecond
	// callTimeout bounds a call that continues after its commit has stopped waiting.
	callTimeout = 10 * time.Second
	// level0RetainInterval is well below the idle timeout of a cached level-0 object.
	level0RetainInterval = 5 * time.Second
)

// Replicas are those of this node. *ingester.Ingester implements it.
type Replicas interface {
	AddReceipt(model.CommitReceipt)
	GetNoticeIDs() map[model.PartitionID]model.IDSet
}

// Config configures a Service. Only DiskCache and ListFurtherHolders may be nil.
type Config struct {
	Client    *transport.Client
	Peers     *peer.Nodes
	Rings     ring.Provider
	Bucket    bucket.Bucket
	DiskCache *diskcache.Cache
	// ListFurtherHolders returns the nodes that keep copies of a tenant's manifest besides its workers, and are asked
	// first.
	ListFurtherHolders func(tenant string) []model.Peer
	// BufferBytes bounds the memory of the objects that are being prefetched. New copies take up to half as much.
	BufferBytes int64
	Logger      *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	// Replicas is nil on a node that is not an ingester. It must be set before RegisterMethods and Run.
	Replicas Replicas

	config  Config
	buffers *semaphore.Weighted
	// holders is apart from Config.Peers, in which a missing copy must not mark its node as slow.
	holders *peer.Table[model.Peer]
	// newCopies holds the latest copies of the tenants that have further holders. Those are replaced twice a second, and
	// read after each change, so no search may wait for the disk cache, which a burst can stall for seconds.
	newCopies *otter.Cache[string, []byte]
	// keyLocks serialize the accesses to each cached object, by the hash of its key.
	keyLocks [64]sync.RWMutex
}

// New returns a Service.
func New(config Config) *Service {
	return &Service{
		config: config, buffers: semaphore.NewWeighted(max(config.BufferBytes, prefetchChunkBytes)), holders: peer.NewTable(config.Peers.GetCondition),
		newCopies: otter.Must(&otter.Options[string, []byte]{
			MaximumWeight:    uint64(max(config.BufferBytes/2, 1)),
			Weigher:          func(_ string, data []byte) uint32 { return uint32(len(data)) },
			ExpiryCalculator: otter.ExpiryWriting[string, []byte](newCopyLifetime),
		}),
	}
}

// RegisterMethods serves the calls of the other nodes' services.
func (s *Service) RegisterMethods(server *transport.Server) {
	transport.HandleTyped(server, transport.MethodPrefetchObjects, s.handlePrefetch)
	transport.HandleTyped(server, transport.MethodStoreCopy, s.handleStoreCopy)
	transport.HandleTyped(server, transport.MethodReadCopy, s.handleReadCopy)
	if s.Replicas != nil {
		transport.HandleTyped(server, transport.MethodAddReceipts, s.handleReceipts)
	}
}

// Run keeps the unpublished flushes in the disk cache until ctx ends. Packs stay unpublished for much longer than they are recent.
func (s *Service) Run(ctx context.Context) error {
	for s.Replicas != nil && wait.Sleep(ctx, level0RetainInterval) {
		for partition, ids := range s.Replicas.GetNoticeIDs() {
			for id := range ids.All() {
				if !id.IsPack() {
					s.config.DiskCache.RestartIdleTimeout(catalog.Level0Key(partition, id))
				}
			}
		}
	}
	return nil
}

// SendReceipts implements catalog.Peers.
func (s *Service) SendReceipts(ctx context.Context, receipts []model.CommitReceipt) {
	current := s.config.Rings.Current()
	if current == nil {
		return
	}
	requests := map[model.Peer][]model.CommitReceipt{}
	for _, receipt := range receipts {
		partition, _ := current.GetPartition(receipt.Partition)
		for _, id := range partition.Replicas {
			if node, isListed := current.GetNode(id); isListed {
				requests[node.GetPeer()] = append(requests[node.GetPeer()], receipt)
			}
		}
	}
	callNodes[struct{}](ctx, s, transport.MethodAddReceipts, requests, replyTimeout)
}

func (s *Service) handleReceipts(_ context.Context, receipts []model.CommitReceipt) (struct{}, error) {
	for _, receipt := range receipts {
		s.Replicas.AddReceipt(receipt)
	}
	return struct{}{}, nil
}

// callNodes sends requests concurrently, and returns the responses that arrive within timeout, with zero values for errors. It does
// not wait for the nodes that are known to be slow.
func callNodes[Response, Request any](ctx context.Context, s *Service, method transport.Method, requests map[model.Peer]Request,
	timeout time.Duration,
) (responses []Response) {
	received, expectedCount := make(chan Response, len(requests)), 0
	for target, request := range requests {
		condition := s.config.Peers.GetCondition(target)
		if condition == peer.Unreachable {
			continue
		}
		isAwaited := condition < peer.Avoided
		if isAwaited {
			expectedCount++
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
			defer cancel()
			response, err := transport.CallTypedIfHealthy[Response](ctx, s.config.Client, target, method, request)
			if err != nil {
				s.config.Logger.Debug("recent searches may read the bucket", "peer", target.ID, "method", method.ID, "error", err)
			}
			if isAwaited {
				received <- response
			}
		}()
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for len(responses) < expectedCount && waitContext.Err() == nil {
		select {
		case response := <-received:
			responses = append(responses, response)
		case <-waitContext.Done():
		}
	}
	return responses
}
