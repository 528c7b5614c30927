package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	connectivityCheckInterval = 2 * time.Second
	// idleConnectivityCheckInterval applies to a node without replicas, which has no summaries to show a block.
	idleConnectivityCheckInterval = 15 * time.Second
	// blockedCheckCount is the number of checks that must show a one-way block.
	blockedCheckCount = 3
	// connectivityPeerCount is the number of random nodes that one check asks.
	connectivityPeerCount = 6
	maxPeerReuseCount     = 10
)

var errNoOutboundRPC = errors.New("the ring controller reaches this node, but this node opens no RPC connection to it or to other peers; " +
	"check the outbound connections of this node, and the RPC port of the controller")

// connectivityDetector decides whether a node's RPC connections work in only one direction. The others see such a node
// alive, although it cannot do its work. A node that is cut off altogether cannot tell that from an outage of its peers.
type connectivityDetector struct {
	// pendingFault is the direction that the checks have shown since the last success, and pendingFaultCount their number.
	pendingFault      error
	pendingFaultCount int
	// pollCount is the argument of the previous call of observeCheck, and wasUnanswered reports that no peer answered then.
	pollCount     uint64
	wasUnanswered bool
	// peers is the last result of selectPeers. It was drawn from ringVersion, and reuseCount checks have reused it.
	peers       []ring.Node
	ringVersion uint64
	reuseCount  int
}

// selectPeers is selectConnectivityPeers, but repeats a result while nobody answers. The nodes of a zone that is cut off would
// otherwise soon dial every other node.
func (d *connectivityDetector) selectPeers(current *ring.Ring, self ring.Node, poller *ring.Node) []ring.Node {
	hasPoller := poller == nil || slices.ContainsFunc(d.peers, func(other ring.Node) bool { return other.GetPeer() == poller.GetPeer() })
	if d.reuseCount++; !d.wasUnanswered || !hasPoller || d.reuseCount > maxPeerReuseCount || d.ringVersion != current.Version {
		d.peers, d.reuseCount, d.ringVersion = selectConnectivityPeers(current, self, poller), 0, current.Version
	}
	return d.peers
}

// observeCheck takes the results of requestProbes, and that of Service.GetRemotePollCount from before. A check that
// shows neither a success nor a direction leaves an existing fault in place, since the controller stops polling a node that it
// has replaced.
func (d *connectivityDetector) observeCheck(reachedCount int, failures []error, pollCount uint64) {
	wasPolled := pollCount > d.pollCount
	isUnanswered := reachedCount+len(failures) == 0
	// The sender of a poll before the first unanswered check may have stopped since.
	isPollerUnreachable := wasPolled && d.wasUnanswered && isUnanswered
	d.pollCount, d.wasUnanswered = pollCount, isUnanswered
	switch {
	case reachedCount > 0:
		d.pendingFault, d.pendingFaultCount = nil, 0
	case len(failures) >= model.QuorumSize && !wasPolled:
		// One peer alone may be the blocked node.
		d.pendingFault = fmt.Errorf("this node accepts no RPC connection: %w", failures[0])
		d.pendingFaultCount++
	case isPollerUnreachable, isUnanswered && d.pendingFaultCount > 0 && errors.Is(d.pendingFault, errNoOutboundRPC):
		// One poll is enough, since those of a large cluster are rare.
		d.pendingFault = errNoOutboundRPC
		d.pendingFaultCount++
	case d.getFault() == nil:
		d.pendingFaultCount = max(d.pendingFaultCount-1, 0)
	}
}

// observeProbes is observeCheck for a node in zone. Once polls have ceased, a success within the zone does not outweigh the failures
// of two other zones: it comes from a former controller behind the same block. One zone alone may be the blocked one.
func (d *connectivityDetector) observeProbes(zone string, results []probeResult, pollCount uint64) {
	remoteResults := slices.DeleteFunc(slices.Clone(results), func(result probeResult) bool { return result.zone == zone })
	failedZones := map[string]bool{}
	for _, result := range remoteResults {
		if result.failure != nil {
			failedZones[result.zone] = true
		}
	}
	if len(failedZones) >= model.QuorumSize && pollCount <= d.pollCount {
		results = remoteResults
	}
	reachedCount, failures := countProbeResults(results)
	d.observeCheck(reachedCount, failures, pollCount)
}

func (d *connectivityDetector) getFault() error {
	if d.pendingFaultCount < blockedCheckCount {
		return nil
	}
	return d.pendingFault
}

// Connectivity finds out whether the RPC connections of a node work in both directions, by asking peers to probe it. It
// also performs the probes that peers ask for.
type Connectivity struct {
	rings           *Service
	self            ring.Node
	startToken      string
	client          *transport.Client
	checkLocalFault func() error
	// fault is set while RPC connections work in only one direction.
	fault atomic.Pointer[error]
	// probeFailures has the results of the probes that peers have asked for.
	probeFailures ProbeFailures
}

// NewConnectivity returns the Connectivity of the process with startToken that runs rings. checkLocalFault returns an
// error while the node refuses RPC connections on purpose.
func NewConnectivity(rings *Service, startToken string, checkLocalFault func() error) *Connectivity {
	return &Connectivity{
		rings: rings, self: rings.config.Node, startToken: startToken, client: rings.config.Client, checkLocalFault: checkLocalFault,
	}
}

// RegisterMethods registers the handler of the peers' requests for probes.
func (c *Connectivity) RegisterMethods(server *transport.Server) {
	transport.HandleTyped(server, transport.MethodProbeBack, c.serveProbeBack)
}

// GetFault returns an error while RPC connections work in only one direction.
func (c *Connectivity) GetFault() error {
	if fault := c.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}

// IsBlockedPeer implements Config.IsBlockedPeer.
func (c *Connectivity) IsBlockedPeer(id model.NodeID) bool { return c.probeFailures.IsBlocked(id) }

// Run maintains the result of GetFault until ctx ends. It sends nothing while a replica has a connected peer.
func (c *Connectivity) Run(ctx context.Context) error {
	var detector connectivityDetector
	for checkTime := time.Now(); wait.Sleep(ctx, connectivityCheckInterval); {
		isSuspect := detector.pendingFaultCount > 0 || detector.wasUnanswered
		if isSuspect || time.Since(checkTime) >= idleConnectivityCheckInterval || len(c.rings.config.GetStatuses()) > 0 {
			if now := time.Now(); c.checkConnectivity(ctx, &detector) {
				checkTime = now
			}
		}
	}
	return nil
}

// checkConnectivity runs one check, unless the node has no ring or has a local fault, during which it refuses probes on purpose.
func (c *Connectivity) checkConnectivity(ctx context.Context, detector *connectivityDetector) (hasRun bool) {
	current := c.rings.Current()
	if current == nil || c.checkLocalFault() != nil {
		return false
	}
	results, pollCount := []probeResult{{isReached: true}}, c.rings.GetRemotePollCount()
	if detector.getFault() != nil || !controller.HasConnectedPeer(c.rings.config.GetStatuses()) {
		results = c.collectProbeResults(ctx, detector.selectPeers(current, c.self, c.rings.GetLastPoller()))
	}
	detector.observeProbes(c.self.Zone, results, pollCount)
	if ctx.Err() == nil {
		c.setConnectivityFault(detector.getFault())
	}
	return true
}

func (c *Connectivity) setConnectivityFault(fault error) {
	if fault == nil {
		if c.fault.Swap(nil) != nil {
			c.rings.config.Logger.Info("RPC connections work in both directions again")
		}
	} else if c.fault.Swap(&fault) == nil {
		c.rings.config.Logger.Error("RPC connections work in only one direction, so the node counts as dead", "error", fault)
	}
}

// selectConnectivityPeers returns the nodes that one check of self asks. poller, which may be nil, is the only one that is known
// to have run lately. The others are in two or more other zones if possible, since a firewall often blocks a zone as a whole.
func selectConnectivityPeers(current *ring.Ring, self ring.Node, poller *ring.Node) []ring.Node {
	peers := selectRandomPeers(current, self.ID, len(current.Nodes))
	remotePeers := slices.DeleteFunc(slices.Clone(peers), func(other ring.Node) bool { return other.Zone == self.Zone })
	if len(remotePeers) >= model.QuorumSize {
		peers = remotePeers
	}
	if index := slices.IndexFunc(peers, func(other ring.Node) bool { return other.Zone != peers[0].Zone }); index > 0 {
		peers[1], peers[index] = peers[index], peers[1]
	}
	peers = peers[:min(len(peers), connectivityPeerCount)]
	if poller == nil || slices.ContainsFunc(peers, func(other ring.Node) bool { return other.GetPeer() == poller.GetPeer() }) {
		return peers
	}
	return append(peers, *poller)
}

// selectRandomPeers returns at most peerCount serving nodes other than id.
func selectRandomPeers(current *ring.Ring, id model.NodeID, peerCount int) []ring.Node {
	peers := slices.DeleteFunc(current.GetServingNodes(), func(other ring.Node) bool { return other.ID == id })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(len(peers), peerCount)]
}
