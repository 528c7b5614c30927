package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/version"
)

// Defaults of Config.
const (
	DefaultDeadTimeout             = 60 * time.Second
	DefaultPartitionBytesPerSecond = 8_000_000
)

const (
	// Rounds are frequent for fastRoundPeriod after a change. A large cluster adds delayPerNode to bound the poll rate.
	fastRoundDelay  = 100 * time.Millisecond
	slowRoundDelay  = 2 * time.Second
	fastRoundPeriod = 10 * time.Second
	delayPerNode    = 500 * time.Microsecond

	// probeCount is the number of nodes polled per round while the ring is stable. Probes find the failures that no
	// partition peer can report: a node without partitions, and the controller's own isolation.
	probeCount = 2
	// isolationTimeout is how long a controller may fail to reach most nodes before it should resign.
	isolationTimeout = 10 * time.Second
)

// Config configures a Controller.
type Config struct {
	// ClusterID names the cluster if this controller creates the first ring.
	ClusterID string
	// ExpectedNodeCount, if not 0, creates the first ring as soon as that many nodes have reported.
	ExpectedNodeCount int
	// DeadTimeout is how long a node stays unreachable before it is replaced.
	DeadTimeout time.Duration
	// PartitionBytesPerSecond is the most raw bytes that a bursting tenant should send to one partition. There is one
	// partition for each node, and the default takes about half of one core; see journal/decisions/burst-isolation.md.
	PartitionBytesPerSecond int64
	// GetTimeOfDay returns the time on which the bucket and the nodes agree (I11), or an error while there is none. If it
	// is nil, the time of the round is used.
	GetTimeOfDay func() (time.Time, error)
}

// NodeStatus is a node's reply to a poll.
type NodeStatus struct {
	// Node is the node's own description. Its state is ignored.
	Node ring.Node `cbor:"1,keyasint"`
	// ClusterID and RingVersion describe the node's current ring, and are zero if it has none.
	ClusterID   string               `cbor:"2,keyasint"`
	RingVersion uint64               `cbor:"3,keyasint"`
	Replicas    []ring.ReplicaStatus `cbor:"4,keyasint"`
	// HasRetiredData reports unpublished data of partitions that the ring does not list.
	HasRetiredData bool `cbor:"5,keyasint"`
	// ClusterVersion is the latest one that the node knows. It exceeds that of a ring that was rebuilt without any record of it.
	ClusterVersion version.Cluster `cbor:"6,keyasint,omitzero"`
	// IsStopping means that the node will soon exit; see stopping.go.
	IsStopping bool `cbor:"7,keyasint,omitzero" since:"3"`
	// IsLatestStart is set by the receiver; see SelectSurvivors.
	IsLatestStart bool `cbor:"-"`
}

// Controller holds what the lease holder remembers between rounds. It is not safe for concurrent use.
type Controller struct {
	config Config
	// candidates holds the nodes that asked to join, or to update their entry.
	candidates map[model.NodeID]candidate

	// stableVersion is the ring version, if any, at which a full round found nothing to do or to watch.
	stableVersion uint64
	// isFullRound, targets and hasNewReport describe the round in progress.
	isFullRound  bool
	targets      []ring.Node
	hasNewReport bool
	probeIndex   int
	lastChange   time.Time

	// holders holds the registrations that were read in this round, by node ID.
	holders map[model.NodeID]ring.Holder
	publications
	// previousReplies holds the replies and stop markers of the previous full round.
	previousReplies  replySet
	unreachableSince map[model.NodeID]time.Time
	// survivorSince holds the partitions that have a survivor, and unreleasedSince those for which hasUnreleasedReplica is true.
	survivorSince, unreleasedSince map[model.PartitionID]time.Time
	// dueSince holds the partitions that have been unwritable for their timeout.
	dueSince map[model.PartitionID]time.Time
	// hasCatchingUpPeer means that a survivor waits for a reachable peer, for at most catchUpTimeout.
	hasCatchingUpPeer bool
	// isolatedSince is zero while the controller reaches most nodes.
	isolatedSince time.Time
	pendingTimer  placementTimer
	fenceTimer    placementTimer
	// abandonedDuration sums the pending time of consecutive placements that were abandoned early. It counts toward
	// pairingTimeout, which a node that stalls repeatedly would otherwise restart forever. It expires unless the next placement
	// follows within pendingTimeout of abandonTime.
	abandonedDuration time.Duration
	abandonTime       time.Time
	// formerIngesters holds the nodes that are a replica, but have restarted without the ingester role.
	formerIngesters map[model.NodeID]bool
	lostDrains      map[model.PartitionID]drainProgress
}

// New returns a controller that has seen nothing yet.
func New(config Config) *Controller {
	config.DeadTimeout = cmp.Or(config.DeadTimeout, DefaultDeadTimeout)
	config.PartitionBytesPerSecond = cmp.Or(config.PartitionBytesPerSecond, DefaultPartitionBytesPerSecond)
	return &Controller{
		config: config, candidates: map[model.NodeID]candidate{}, lostDrains: map[model.PartitionID]drainProgress{},
		publications: publications{finishedPublications: map[publicationKey]int64{}, publishedNotices: map[model.PartitionID]model.IDSet{}},
	}
}

// SelectTargets starts a round on r, which is nil before the first ring, and returns the nodes to poll.
func (c *Controller) SelectTargets(now time.Time, r *ring.Ring) []ring.Node {
	c.expireCandidates(now, r)
	targets := map[model.NodeID]ring.Node{}
	c.formerIngesters = map[model.NodeID]bool{}
	if r != nil {
		for _, node := range r.Nodes {
			if !node.Roles.Has(ring.RoleIngester) && len(r.GetNodePartitions(node.ID)) > 0 {
				c.formerIngesters[node.ID] = true
			}
			mayHoldData := r.Recovering || len(r.GetNodePartitions(node.ID)) > 0
			if node.IsServing() || node.State == ring.StateDown && mayHoldData {
				targets[node.ID] = node
			}
		}
	}
	for id, candidate := range c.candidates {
		targets[id] = candidate.node
	}
	c.targets = slices.SortedFunc(maps.Values(targets), compareNodeIDs)
	c.isFullRound = r == nil || r.Version != c.stableVersion || c.hasNewReport
	c.hasNewReport = false
	c.holders = map[model.NodeID]ring.Holder{}
	if !c.isFullRound && len(c.targets) > probeCount {
		probes := make([]ring.Node, probeCount)
		for i := range probes {
			c.probeIndex = (c.probeIndex + 1) % len(c.targets)
			probes[i] = c.targets[c.probeIndex]
		}
		c.targets = probes
	}
	return c.targets
}

// Decide ends the round that SelectTargets started on r. statuses holds the replies, in any order. It returns the
// next ring, or nil if there is no change. An error means a bug: the decision was not a valid ring.
func (c *Controller) Decide(now time.Time, r *ring.Ring, statuses []NodeStatus, baselines Baselines) (*ring.Ring, error) {
	replies := newReplySet(r, statuses)
	if !c.isFullRound {
		written := r.GetWritePlacement()
		needsResizing := requiresResizing(written, c.sizeShards(baselines, len(written.Partitions)))
		if !c.haveAllAcknowledged(r, replies) || replies.hasRequirement(r) || needsResizing || c.hasDamagedRegistration(&r.State) {
			c.stableVersion, c.lastChange = 0, now
		}
		return nil, nil
	}
	if replies.hasNewerRing(r) {
		return nil, nil // Either r is stale, or the bucket has lost the newer version, whose number must not be reused.
	}
	d := &decision{Controller: c, now: now, replies: replies, repliesAndMarkers: c.addStopMarkers(r, replies), baselines: baselines}
	d.trackReachability(r)
	c.duePublications = nil
	var next *ring.Ring
	var err error
	if r == nil {
		next, err = d.createFirstRing()
	} else {
		next, err = r.Edit(d.editRing)
	}
	c.forgetObsoletePublications()
	c.previousReplies = d.repliesAndMarkers
	c.stableVersion = 0
	if next != nil {
		c.lastChange = now
	} else if r != nil && len(r.Placements) == 1 && len(c.duePublications) == 0 && len(c.candidates) == 0 &&
		len(c.survivorSince) == 0 && c.haveAllAcknowledged(r, replies) && !replies.hasRequirement(r) {
		c.stableVersion = r.Version
	}
	return next, err
}

// GetRoundDelay returns the time to wait before the next round. A report or a new ring version may shorten it to
// GetMinRoundDelay.
func (c *Controller) GetRoundDelay(now time.Time) time.Duration {
	if c.stableVersion == 0 && now.Sub(c.lastChange) < fastRoundPeriod {
		return c.GetMinRoundDelay()
	}
	return slowRoundDelay + c.GetMinRoundDelay()
}

// GetMinRoundDelay returns the least time between two rounds.
func (c *Controller) GetMinRoundDelay() time.Duration {
	return fastRoundDelay + time.Duration(len(c.targets))*delayPerNode
}

// ShouldResign reports whether most nodes have been unreachable for so long that another node should get the lease.
func (c *Controller) ShouldResign(now time.Time) bool {
	timeout := isolationTimeout
	if c.hasCatchingUpPeer {
		// A successor would restart catchUpTimeout, and resign before its end too. The factor leaves time for the rounds.
		timeout += 2 * catchUpTimeout
	}
	return !c.isolatedSince.IsZero() && now.Sub(c.isolatedSince) >= timeout
}

// haveAllAcknowledged reports whether every target replied, with the version of r.
func (c *Controller) haveAllAcknowledged(r *ring.Ring, replies replySet) bool {
	return !slices.ContainsFunc(c.targets, func(node ring.Node) bool { return replies[node.ID].RingVersion < r.Version })
}

// decision is the working state of one full round.
type decision struct {
	*Controller
	now time.Time
	// repliesAndMarkers is replies, and a status for each node that has recorded its stop.
	replies, repliesAndMarkers replySet
	baselines                  Baselines
	unwritablePartitions       []ring.Partition
	// next is the ring being edited. It already has its new version.
	next *ring.State
}

func (d *decision) createFirstRing() (*ring.Ring, error) {
	d.next = &ring.State{ClusterID: d.config.ClusterID, Version: 1, Fence: 1}
	d.admitNodes()
	partitions := ring.PlanPartitions(d.next.Nodes, nil, d.replies.has)
	if partitions == nil {
		return nil, nil
	}
	oldest := slices.MinFunc(d.next.Nodes, func(a, b ring.Node) int { return cmp.Compare(a.Versions.Max, b.Versions.Max) })
	d.next.ClusterVersion = oldest.Versions.GetMax()
	// No querier can have an older ring, so the first placement is writable at once.
	placement := d.sizeShards(d.baselines, len(partitions))
	placement.Writable = true
	d.next.AddPlacement(*placement, partitions)
	return ring.New(*d.next)
}

func (d *decision) editRing(next *ring.State) error {
	d.next = next
	for _, reply := range d.replies {
		next.ClusterVersion = max(next.ClusterVersion, reply.ClusterVersion)
	}
	d.updateNodes()
	d.admitNodes()
	d.findUnwritablePartitions()
	d.replaceDeadNodes()
	d.replaceStoppingNodes()
	d.recoverLostPartitions()
	// The steps run in reverse order of a placement's life, so that each takes one step per version.
	d.retirePlacements()
	d.raiseFence()
	d.resolvePendingPlacement()
	d.dropUnusedPartitions()
	d.addPlacement()
	d.finishRemovals()
	d.repairRegistrations()
	d.finishRecovery()
	return nil
}

func compareNodeIDs(a, b ring.Node) int { return cmp.Compare(a.ID, b.ID) }
