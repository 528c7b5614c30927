package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

const probeTimeout = 2 * time.Second

type probeResponse struct {
	StartToken string `cbor:"1,keyasint"`
	IsStopping bool   `cbor:"2,keyasint"`
}

type probeBackRequest struct {
	NodeID     model.NodeID `cbor:"1,keyasint"`
	Address    string       `cbor:"2,keyasint"`
	StartToken string       `cbor:"3,keyasint"`
}

type probeBackResponse struct {
	IsReached bool   `cbor:"1,keyasint"`
	Failure   string `cbor:"2,keyasint"`
}

// ServeProbes answers the probes for the process with startToken. Call it before ring.Register, since another start of
// the same node ID probes the process from the moment of its registration.
func ServeProbes(server *transport.Server, startToken string, isStopping func() bool) {
	transport.HandleTyped(server, transport.MethodProbe, func(context.Context, struct{}) (probeResponse, error) {
		return probeResponse{StartToken: startToken, IsStopping: isStopping()}, nil
	})
}

// probeProcess succeeds if the process with startToken answers as peer. Its error wraps transport.ErrPeerAbsent if
// no process or another one listens there.
func probeProcess(ctx context.Context, client *transport.Client, peer model.Peer, startToken string) (probeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := transport.CallTyped[struct{}, probeResponse](ctx, client, peer, transport.MethodProbe, struct{}{})
	if err == nil && response.StartToken != startToken {
		err = fmt.Errorf("another process has the ID %q at %s: %w", peer.ID, peer.Address, transport.ErrPeerAbsent)
	}
	return response, err
}

func (c *Connectivity) serveProbeBack(ctx context.Context, request probeBackRequest) (probeBackResponse, error) {
	sender := model.Peer{ID: request.NodeID, Address: request.Address}
	_, err := probeProcess(ctx, c.client, sender, request.StartToken)
	c.probeFailures.RecordProbe(sender.ID, err == nil)
	if err == nil && !c.client.IsHealthy(sender) {
		err = errors.New("not all connections are established yet")
	}
	if fault := c.fault.Load(); err != nil && fault != nil {
		return probeBackResponse{}, *fault // The failure says nothing about the sender.
	}
	if err != nil {
		return probeBackResponse{Failure: err.Error()}, nil //nolint:nilerr // The sender must tell it from a failed RPC.
	}
	return probeBackResponse{IsReached: true}, nil
}

// CheckAdvertisedAddress returns nil if the peers of this node in current reach this process at its advertised address.
func (c *Connectivity) CheckAdvertisedAddress(ctx context.Context, current *ring.Ring) error {
	return c.checkReachedByPeers(ctx, selectProbingPeers(current, c.self.ID))
}

// selectProbingPeers returns the other replicas of the partitions of id, or a few random nodes if it has none.
func selectProbingPeers(current *ring.Ring, id model.NodeID) []ring.Node {
	partitions := current.GetNodePartitions(id)
	if len(partitions) == 0 {
		return selectRandomPeers(current, id, model.ReplicaCount)
	}
	return slices.DeleteFunc(current.GetServingNodes(), func(other ring.Node) bool {
		return other.ID == id || !slices.ContainsFunc(partitions, func(partition ring.Partition) bool { return partition.GetRank(other.ID) >= 0 })
	})
}

// checkReachedByPeers asks peers to probe this node. At least one must answer, and all that do must succeed, unless they
// know that they reach nobody. A dead or blocked peer therefore does not keep the node from starting.
func (c *Connectivity) checkReachedByPeers(ctx context.Context, peers []ring.Node) error {
	reachedCount, failures := c.requestProbes(ctx, peers)
	if reachedCount+len(failures) == 0 {
		return fmt.Errorf("no peer has reached this node at its advertised address %s", c.self.RPCAddress)
	}
	return errors.Join(failures...)
}

// requestProbes asks peers to probe this node. It returns how many have reached it, and an error for each other one that has answered.
func (c *Connectivity) requestProbes(ctx context.Context, peers []ring.Node) (reachedCount int, failures []error) {
	return countProbeResults(c.collectProbeResults(ctx, peers))
}

// probeResult is the outcome of one peer's probe of this node. A peer that has not answered has neither isReached nor failure.
type probeResult struct {
	zone      string
	isReached bool
	failure   error
}

func countProbeResults(results []probeResult) (reachedCount int, failures []error) {
	for _, result := range results {
		if result.isReached {
			reachedCount++
		} else if result.failure != nil {
			failures = append(failures, result.failure)
		}
	}
	return reachedCount, failures
}

func (c *Connectivity) collectProbeResults(ctx context.Context, peers []ring.Node) []probeResult {
	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	request := probeBackRequest{NodeID: c.self.ID, Address: c.self.RPCAddress, StartToken: c.startToken}
	results := make([]probeResult, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		calls.Go(func() {
			response, err := transport.CallTypedIfHealthy[probeBackResponse](ctx, c.client, peer.GetPeer(), transport.MethodProbeBack, request)
			results[index] = probeResult{zone: peer.Zone, isReached: err == nil && response.IsReached}
			if err == nil && !response.IsReached {
				results[index].failure = fmt.Errorf("node %s does not reach this node at its advertised address %s: %s", peer.ID, request.Address, response.Failure)
			}
		})
	}
	calls.Wait()
	return results
}
