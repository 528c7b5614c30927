// Package peerclock lets nodes read each other's wall clocks.
package peerclock

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
	"ringlog/internal/version"
)

// maxPeerCount keeps the cost of a vote independent of the cluster's size.
const maxPeerCount = 4

type readResponse struct {
	UnixMicroseconds int64 `cbor:"1,keyasint"`
	// CorrectedMicroseconds is 0 unless correctedTimeFeature is active and the node trusts its time.
	CorrectedMicroseconds int64 `cbor:"2,keyasint,omitempty" since:"2"`
}

var correctedTimeFeature = version.Feature{Name: "the corrected time of a peer", Version: 2}

// LocalClock is implemented by *clock.Clock.
type LocalClock interface {
	ReadWallClock() time.Time
	ReadCorrectedClock() (now time.Time, isTrusted bool)
}

// Reader reads the clocks of a node's peers. It is not safe for concurrent use.
type Reader struct {
	nodeID model.NodeID
	client *transport.Client
	// readings holds the last reading of each selected peer, so that a peer's outage does not change a vote.
	readings map[model.NodeID]clock.Reading
	// correctedTimes is the result of GetPeerTimes.
	correctedTimes []clock.Reading
}

// NewReader returns a Reader, and makes server answer the Readers of other nodes from local.
func NewReader(server *transport.Server, client *transport.Client, local LocalClock, versions *version.Gate) *Reader {
	transport.HandleTyped(server, transport.MethodReadClock, func(context.Context, struct{}) (readResponse, error) {
		response := readResponse{UnixMicroseconds: local.ReadWallClock().UnixMicro()}
		if now, isTrusted := local.ReadCorrectedClock(); isTrusted && versions.IsActive(correctedTimeFeature) {
			response.CorrectedMicroseconds = now.UnixMicro()
		}
		return response, nil
	})
	return &Reader{nodeID: server.GetPeer().ID, client: client, correctedTimes: []clock.Reading{{}}}
}

// GetPeerTimes implements clock.Config.GetPeerTimes.
func (r *Reader) GetPeerTimes() []clock.Reading { return r.correctedTimes }

// ReadPeers returns the readings of a few nodes of current, which may be nil. A peer that has never answered, or is
// not known yet, has the zero Reading.
func (r *Reader) ReadPeers(ctx context.Context, current *ring.Ring) []clock.Reading {
	if current == nil {
		return []clock.Reading{{}}
	}
	peers := selectPeers(current.GetServingNodes(), r.nodeID)
	readings := make([]clock.Reading, len(peers))
	r.correctedTimes = make([]clock.Reading, len(peers))
	if len(current.GetServingNodes()) > len(peers)+1 {
		r.correctedTimes = append(r.correctedTimes, clock.Reading{})
	}
	var calls sync.WaitGroup
	for index, peer := range peers {
		readings[index] = r.readings[peer.ID]
		if !r.client.IsHealthy(peer) {
			continue
		}
		calls.Go(func() {
			sendTime := time.Now()
			if response, err := transport.CallTyped[struct{}, readResponse](ctx, r.client, peer, transport.MethodReadClock, struct{}{}); err == nil {
				receiveTime := time.Now()
				reading := clock.NewReading(time.UnixMicro(response.UnixMicroseconds), time.Microsecond, sendTime, receiveTime)
				readings[index] = reading.Narrow(readings[index])
				if response.CorrectedMicroseconds != 0 {
					r.correctedTimes[index] = clock.NewReading(time.UnixMicro(response.CorrectedMicroseconds), time.Microsecond, sendTime, receiveTime)
				}
			}
		})
	}
	calls.Wait()
	r.readings = map[model.NodeID]clock.Reading{}
	for index, peer := range peers {
		r.readings[peer.ID] = readings[index]
	}
	return readings
}

// selectPeers spaces the peers evenly over the zones and within them, since the nodes of a zone, and those with adjacent
// IDs, often share a machine or a time server.
func selectPeers(nodes []ring.Node, ownID model.NodeID) []model.Peer {
	nodes = slices.SortedStableFunc(slices.Values(nodes), func(a, b ring.Node) int { return cmp.Compare(a.Zone, b.Zone) })
	ownIndex := max(0, slices.IndexFunc(nodes, func(node ring.Node) bool { return node.ID == ownID }))
	voterCount := min(len(nodes), maxPeerCount+1)
	var peers []model.Peer
	for voterIndex := range voterCount {
		if node := nodes[(ownIndex+voterIndex*len(nodes)/voterCount)%len(nodes)]; node.ID != ownID {
			peers = append(peers, node.GetPeer())
		}
	}
	return peers
}
