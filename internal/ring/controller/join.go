package controller

import (
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

const (
	// Joining nodes are admitted together, when none has appeared for joinQuietPeriod or one has waited maxJoinDelay.
	joinQuietPeriod = time.Second
	maxJoinDelay    = 5 * time.Second
	// expectedNodesTimeout is how long the first ring waits for the next of ExpectedNodeCount nodes.
	expectedNodesTimeout = 10 * time.Second
	candidateTimeout     = 10 * time.Second
	// peerSilenceThreshold is the silence of a partition peer after which a node reports to the controller.
	peerSilenceThreshold = 3 * time.Second
	// maxDepartedNodes bounds the entries that record removed, replaced and lost nodes.
	maxDepartedNodes = 256
)

type candidate struct {
	node                    ring.Node
	firstReport, lastReport time.Time
}

// NeedsAdmission reports whether the controller has to add node to r, or update its entry. r may be nil.
func NeedsAdmission(r *ring.Ring, node ring.Node) bool {
	if r == nil {
		return true
	}
	known, found := r.GetNode(node.ID)
	isMarkedDown := known.Generation == node.Generation && known.State == ring.StateDown
	return !found || known.Generation < node.Generation || isMarkedDown
}

// HasSilentPeer reports whether a node with these replicas should report to the controller.
func HasSilentPeer(replicas []ring.ReplicaStatus) bool {
	return slices.ContainsFunc(replicas, func(status ring.ReplicaStatus) bool {
		return slices.Max(status.PeerSilence[:]) >= peerSilenceThreshold
	})
}

// HasConnectedPeer reports whether any of these replicas has recently had contact with a peer.
func HasConnectedPeer(replicas []ring.ReplicaStatus) bool {
	return slices.ContainsFunc(replicas, func(status ring.ReplicaStatus) bool {
		// The least silence is that of the replica itself.
		return slices.Sorted(slices.Values(status.PeerSilence[:]))[1] < peerSilenceThreshold
	})
}

// HandleReport records that node asked for attention: it needs admission or has a silent peer.
// The next round polls every node. A report alone changes nothing, since the controller acts only on replies to polls.
// The result is true if the next round should start early.
func (c *Controller) HandleReport(now time.Time, r *ring.Ring, node ring.Node) (isUrgent bool) {
	if node.Validate() != nil {
		return false
	}
	c.hasNewReport = true
	known := c.candidates[node.ID]
	if !NeedsAdmission(r, node) || node.Generation < known.node.Generation {
		return false
	}
	isUrgent = node.Generation > known.node.Generation
	if isUrgent {
		known.firstReport = now
		c.lastChange = now
	}
	// After the loss of a registration, a process at another address may have the same generation.
	known.node = node
	known.lastReport = now
	c.candidates[node.ID] = known
	return isUrgent
}

func (c *Controller) expireCandidates(now time.Time, r *ring.Ring) {
	maps.DeleteFunc(c.candidates, func(_ model.NodeID, candidate candidate) bool {
		return !NeedsAdmission(r, candidate.node) || now.Sub(candidate.lastReport) > candidateTimeout
	})
}

// updateNodes records the new addresses and generations of restarted nodes without delay. That includes a node that
// has stopped again, since its stop covers only the new partitions that are created under its generation, and the
// stop of a lost partition's survivor counts only with the listed generation.
func (d *decision) updateNodes() {
	for i, node := range d.next.Nodes {
		isUpdatable := node.IsServing() || node.State == ring.StateDown && d.isStopped(node.ID)
		if updated := d.repliesAndMarkers[node.ID].Node; isUpdatable && updated.Generation > node.Generation {
			updated.State, updated.StateVersion = node.State, node.StateVersion
			d.next.Nodes[i] = updated
		}
	}
}

// admitNodes activates, as one batch, the candidates that replied.
func (d *decision) admitNodes() {
	var joining []ring.Node
	var waits []time.Duration
	for _, target := range d.targets {
		candidate, isCandidate := d.candidates[target.ID]
		known, isKnown := d.next.GetNode(target.ID)
		reply := d.replies[target.ID]
		if isCandidate && !reply.IsStopping && reply.Node.Generation >= candidate.node.Generation && (!isKnown || !known.IsServing()) {
			joining = append(joining, reply.Node)
			waits = append(waits, d.now.Sub(candidate.firstReport))
		}
	}
	if len(joining) == 0 || !d.isBatchComplete(waits) {
		return
	}
	for _, node := range joining {
		node.State, node.StateVersion = ring.StateActive, d.next.Version
		if index, found := d.next.FindNode(node.ID); found {
			d.next.Nodes[index] = node
		} else {
			d.next.Nodes = slices.Insert(d.next.Nodes, index, node)
		}
	}
}

// isBatchComplete receives the time for which each joining node has waited.
func (d *decision) isBatchComplete(waits []time.Duration) bool {
	if d.next.Version == 1 && d.config.ExpectedNodeCount > 0 {
		return len(waits) >= d.config.ExpectedNodeCount || slices.Min(waits) >= expectedNodesTimeout
	}
	return slices.Min(waits) >= joinQuietPeriod || slices.Max(waits) >= maxJoinDelay
}

// finishRemovals marks the leaving nodes that hold no replica as removed, and forgets the oldest departed nodes.
// During a recovery, a node may hold data without being a replica.
func (d *decision) finishRemovals() {
	if d.next.Recovering {
		return
	}
	isReplica := map[model.NodeID]bool{}
	for _, partition := range d.next.Partitions {
		for _, id := range partition.Replicas {
			isReplica[id] = true
		}
	}
	hasDeparted := func(node ring.Node) bool { return !node.IsServing() && !isReplica[node.ID] }
	var departureVersions []uint64
	for i, node := range d.next.Nodes {
		if node.State == ring.StateLeaving && !isReplica[node.ID] {
			d.next.SetNodeState(i, ring.StateRemoved)
		}
		if hasDeparted(d.next.Nodes[i]) {
			departureVersions = append(departureVersions, d.next.Nodes[i].StateVersion)
		}
	}
	if excess := len(departureVersions) - maxDepartedNodes; excess > 0 {
		slices.Sort(departureVersions)
		d.next.Nodes = slices.DeleteFunc(d.next.Nodes, func(node ring.Node) bool {
			return hasDeparted(node) && node.StateVersion < departureVersions[excess]
		})
	}
}
