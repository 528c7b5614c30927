// Package peerclock lets nodes read each other's wall clocks.
package peerclock

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

// maxPeerCount keeps the cost of a vote independent of the cluster's size.
const maxPeerCount = 4

type readResponse struct {
	UnixMicroseconds int64 `cbor:"1,keyasint"`
	// CorrectedMicroseconds is 0 unless the node trusts its time.
	CorrectedMicroseconds int64 `cbor:"2,keyasint,omitempty" since:"2"`
	// SlowestMicroseconds is 0 unless CorrectedMicroseconds is set, and the node has read an earlier corrected time from another.
	SlowestMicroseconds int64 `cbor:"3,keyasint,omitempty" since:"2"`
}

// LocalClock is implemented by *clock.Clock.
type LocalClock interface {
	ReadWallClock() time.Time
	ReadCorrectedClock() (now time.Time, isTrusted bool)
}

// Reader reads the clocks of a node's peers. It is not safe for concurrent use.
type Reader struct {
	nodeID model.NodeID
	client *transport.Client
	local  LocalClock
	// readings holds the last reading of each selected peer, so that a peer's outage does not change a vote.
	readings map[model.NodeID]clock.Reading
	// times has an element for each serving node that was read.
	times map[model.NodeID]peerTime
	// correctedTimes is the result of GetPeerTimes.
	correctedTimes []clock.Reading
	// slowest is the earliest peerTime.own of times.
	slowest atomic.Pointer[clock.Reading]
	// readVersion is the least ringVersion of times. votedVersion is the one that the clock's Lag reflects, or 0.
	readVersion  uint64
	votedVersion atomic.Uint64
}

// NewReader returns a Reader, and makes server answer the Readers of other nodes from local.
func NewReader(server *transport.Server, client *transport.Client, local LocalClock) *Reader {
	r := &Reader{
		nodeID: server.GetPeer().ID, client: client, local: local,
		times: map[model.NodeID]peerTime{}, correctedTimes: []clock.Reading{{}},
	}
	r.slowest.Store(&clock.Reading{})
	transport.HandleTyped(server, transport.MethodReadClock, r.serveRead)
	return r
}

func (r *Reader) serveRead(context.Context, struct{}) (readResponse, error) {
	response := readResponse{UnixMicroseconds: r.local.ReadWallClock().UnixMicro()}
	if now, isTrusted := r.local.ReadCorrectedClock(); isTrusted {
		response.CorrectedMicroseconds = now.UnixMicro()
		if slowest := *r.slowest.Load(); r.isBehind(slowest) {
			earliest, _ := slowest.GetBounds(time.Now())
			response.SlowestMicroseconds = earliest.UnixMicro()
		}
	}
	return response, nil
}

// GetPeerTimes implements clock.Config.GetPeerTimes.
func (r *Reader) GetPeerTimes() []clock.Reading { return r.correctedTimes }

// ReadPeers returns the readings of a few nodes of current, which may be nil. A peer that has never answered, or is
// not known yet, has the zero Reading.
func (r *Reader) ReadPeers(ctx context.Context, current *ring.Ring) []clock.Reading {
	if current == nil {
		return []clock.Reading{{}}
	}
	r.votedVersion.Store(r.readVersion)
	voters := selectPeers(current.GetServingNodes(), r.nodeID)
	peers := slices.Concat(voters, r.selectFurtherPeers(current, voters))
	readings, times := make([]clock.Reading, len(peers)), make([]peerTime, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		readings[index], times[index] = r.readings[peer.ID], peerTime{readTime: time.Now(), ringVersion: current.Version}
		if !r.client.IsHealthy(peer) {
			continue
		}
		calls.Go(func() {
			sendTime := time.Now()
			if response, err := transport.CallTyped[struct{}, readResponse](ctx, r.client, peer, transport.MethodReadClock, struct{}{}); err == nil {
				receiveTime := time.Now()
				newReading := func(microseconds int64) clock.Reading {
					return clock.NewReading(time.UnixMicro(microseconds), time.Microsecond, sendTime, receiveTime)
				}
				readings[index] = newReading(response.UnixMicroseconds).Narrow(readings[index])
				if response.CorrectedMicroseconds != 0 {
					times[index].own = newReading(response.CorrectedMicroseconds)
				}
				if response.SlowestMicroseconds != 0 {
					times[index].relayed = newReading(response.SlowestMicroseconds)
				}
			}
		})
	}
	calls.Wait()
	r.readings = map[model.NodeID]clock.Reading{}
	for index, peer := range peers {
		if r.times[peer.ID] = times[index]; index < len(voters) {
			r.readings[peer.ID] = readings[index]
		}
	}
	r.summarizeTimes(current, voters)
	return readings[:len(voters)]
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
