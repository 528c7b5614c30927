package quorum

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// ErrNoRing means that the node cannot route a request yet.
var ErrNoRing = status.Errorf(status.Unavailable, "the node has not read the ring yet")

const (
	// appendTimeout bounds the delivery of a record to one replica. It continues after the quorum has answered.
	appendTimeout = 10 * time.Second
	// deferralDuration is how long a rank stays deferred after the latest ErrFull.
	deferralDuration = 10 * time.Second
	// refusedSequenceOffset precedes, within each class of tenants, the sequences of records that a full replica will probably refuse.
	// In the usual series, each refused ID would add a range to the ID sets of every summary and listing.
	refusedSequenceOffset = model.LargeTenantSequence / 2
)

// Client writes to and reads from quorums of replicas. It is safe for concurrent use.
type Client struct {
	// OmitsThirdCopy sends each record to two replicas, and to the third only if one fails or is late. Zone is that of
	// this node. Set both before the first call.
	OmitsThirdCopy bool
	Zone           string

	// IsSlow, which may be nil, selects the nodes that a listing asks only if the others do not suffice. It is set
	// before the first use.
	IsSlow func(model.Peer) bool

	environment Environment
	rings       ring.Provider
	incarnation model.Incarnation
	retirements ring.Retirements
	excessLags  appendLags

	mutex      sync.Mutex
	partitions map[model.PartitionID]*partitionState
	// evictedSequence is the largest sequence of the evicted elements of partitions. New elements start at it, so that
	// a caller with an outdated ring cannot repeat a record ID.
	evictedSequence uint64
}

// sequenceCounters counts the record IDs of small tenants in sequence, and those of large ones in largeSequence.
type sequenceCounters struct{ sequence, largeSequence uint64 }

// partitionState is what a Client remembers about a partition between requests.
type partitionState struct {
	sequenceCounters
	// lastTenantIDs holds the last ID in the series of each large tenant.
	lastTenantIDs map[string]model.ID
	// refusedSources holds the sources whose last record a full replica has refused. refusedCounters counts their IDs.
	refusedSources  map[recordSource]bool
	refusedCounters sequenceCounters
	// deferredRank is appendQuorum.deferredRank until deferralExpiry.
	deferredRank   int
	deferralExpiry time.Time
	// readyGenerations holds what earlier reads have shown.
	readyGenerations replica.ReadyGenerations
}

// recordSource holds the fields of a Record by which a replica that is nearly full refuses it.
type recordSource struct {
	tenant          string
	isAboveBaseline bool
}

func (s *sequenceCounters) allocateSequence(isLargeTenant bool) uint64 {
	if isLargeTenant {
		s.largeSequence++
		return model.LargeTenantSequence + s.largeSequence
	}
	s.sequence++
	return s.sequence
}

// allocateTenantID returns the next ID in the series of a large tenant. Slices publish the records of one tenant, so a shared series
// would give the ID sets a range for each record. A series has its own writer: incarnation, offset by a sequence that never repeats.
func (s *partitionState) allocateTenantID(incarnation model.Incarnation, tenant string) model.ID {
	id, isKnown := s.lastTenantIDs[tenant]
	if !isKnown {
		id = model.ID{Writer: incarnation, Sequence: model.LargeTenantSequence}
		binary.BigEndian.PutUint64(id.Writer[8:], binary.BigEndian.Uint64(id.Writer[8:])+s.allocateSequence(true))
	}
	if s.lastTenantIDs == nil {
		s.lastTenantIDs = map[string]model.ID{}
	}
	id.Sequence++
	s.lastTenantIDs[tenant] = id
	return id
}

// NewClient returns the client of a production process, with a new writer incarnation.
func NewClient(transportClient *transport.Client, rings ring.Provider) *Client {
	client := NewClientWithEnvironment(systemEnvironment{transportClient}, rings, model.NewIncarnation())
	rings.Subscribe(client.retirements.Observe)
	return client
}

// NewClientWithEnvironment returns a client whose record IDs have incarnation, which no other client may have.
func NewClientWithEnvironment(environment Environment, rings ring.Provider, incarnation model.Incarnation) *Client {
	return &Client{
		environment: environment, rings: rings, incarnation: incarnation, partitions: map[model.PartitionID]*partitionState{},
	}
}

// updateState calls update with the state of p, and returns the result. A new state evicts those of the partitions
// that r has retired.
func (c *Client) updateState(r *ring.Ring, p *ring.Partition, update func(*partitionState)) partitionState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.partitions[p.ID]
	if state == nil {
		maps.DeleteFunc(c.partitions, func(id model.PartitionID, other *partitionState) bool {
			if _, isListed := r.GetPartition(id); isListed || id >= r.NextPartitionID {
				return false
			}
			c.evictedSequence = max(c.evictedSequence, other.sequence, other.largeSequence, other.refusedCounters.sequence, other.refusedCounters.largeSequence)
			return true
		})
		counters := sequenceCounters{c.evictedSequence, c.evictedSequence}
		state = &partitionState{
			sequenceCounters: counters, refusedCounters: counters, refusedSources: map[recordSource]bool{}, readyGenerations: p.Generations,
		}
		c.partitions[p.ID] = state
	}
	update(state)
	return *state
}

func getPeer(r *ring.Ring, p *ring.Partition, rank int) model.Peer {
	node, _ := r.GetNode(p.Replicas[rank])
	return node.GetPeer()
}

// newReplyCallback returns a callback of Environment.Send. replies must have room for the reply.
func newReplyCallback(rank int, replies chan<- Reply) func([]byte, error) {
	return func(response []byte, err error) { replies <- Reply{rank, response, err} }
}

func (c *Client) waitForRing(ctx context.Context, version uint64) (*ring.Ring, error) {
	r, err := c.rings.WaitForVersion(ctx, version)
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "read ring version %d: %w", version, err)
	}
	return r, nil
}

// Append sends record to the replicas of p, and returns once two have synced it (I3). It does not retain
// record.Payload. After an error, the record may still be stored.
func (c *Client) Append(ctx context.Context, r *ring.Ring, p ring.Partition, record Record) error {
	id := model.ID{Writer: c.incarnation}
	source, wasRefused := recordSource{record.Tenant, record.IsAboveBaseline}, false
	state := c.updateState(r, &p, func(state *partitionState) {
		switch wasRefused = state.refusedSources[source]; {
		case wasRefused:
			id.Sequence = refusedSequenceOffset + state.refusedCounters.allocateSequence(record.IsLargeTenant)
		case record.IsLargeTenant:
			id = state.allocateTenantID(c.incarnation, record.Tenant)
		default:
			id.Sequence = state.allocateSequence(false)
		}
	})
	prefix := encodeAppendPrefix(r.Version, p.ID, id, &record)
	method := transport.MethodAppend
	if record.IsAboveBaseline {
		method = transport.MethodAppendExcess
	}
	method.Linger = record.Batching.GetLinger()
	machine := newAppendQuorum(&p)
	if c.environment.Now().Before(state.deferralExpiry) && !slices.Contains(p.Lost[:], true) {
		machine.deferredRank = state.deferredRank
	} else if record.IsAboveBaseline {
		machine.laggingRank = c.excessLags.findLaggingRank(p.Replicas, c.environment.Now())
	}
	hedgeDelay := laggingReplicaDelay
	if c.OmitsThirdCopy && machine.laggingRank == noRank && machine.deferredRank == noRank {
		machine.laggingRank, hedgeDelay = c.selectOmittedRank(r, &p), thirdCopyDelay
	}
	replies := make(chan Reply, model.ReplicaCount)
	for !machine.isDone {
		for rank := machine.popRank(); rank != noRank; rank = machine.popRank() {
			done := newReplyCallback(rank, replies)
			if record.IsAboveBaseline {
				done = c.excessLags.trackAppend(p.Replicas[rank], c.environment.Now(), done)
			}
			c.environment.Send(getPeer(r, &p, rank), method, appendTimeout, done, prefix, record.Payload)
		}
		var timeout time.Duration
		if machine.laggingRank != noRank {
			timeout = hedgeDelay
		}
		reply, isReceived := c.environment.Receive(ctx, replies, timeout)
		if !isReceived && ctx.Err() == nil && machine.laggingRank != noRank {
			machine.laggingRank = noRank
			continue
		}
		if !isReceived {
			return machine.outcomes.newError("write", ctx.Err())
		}
		machine.addReply(reply)
		if machine.ringVersion > r.Version {
			c.rings.Observe(machine.ringVersion)
		}
	}
	// A refusal needs no sync, so it usually arrives before the other two replicas have acknowledged the record.
	if isRefused := machine.outcomes.hasFullReplica(); isRefused && !wasRefused {
		c.updateState(r, &p, func(state *partitionState) { state.refusedSources[source] = true })
	} else if wasRefused && !isRefused && machine.err == nil {
		c.updateState(r, &p, func(state *partitionState) { delete(state.refusedSources, source) })
	}
	switch {
	case machine.err == nil:
		if record.IsTenantWaiting != nil {
			record.IsTenantWaiting.Store(machine.isTenantWaiting)
		}
		return nil
	case p.IsLost():
		// No reply would tell this client of the ring that replaces p.
		c.rings.Observe(r.Version + 1)
	case errors.Is(machine.err, ErrFenced):
		if _, err := c.waitForRing(ctx, machine.ringVersion); err != nil {
			return err
		}
	case errors.Is(machine.err, ErrFull):
		c.updateState(r, &p, func(state *partitionState) {
			state.deferredRank = machine.outcomes.findUnfailedRank()
			state.deferralExpiry = c.environment.Now().Add(deferralDuration)
		})
	}
	return machine.err
}

const (
	// hedgeDelay is how long a read waits for two replicas before it also asks the third.
	hedgeDelay = 25 * time.Millisecond
	// firstRoundTimeout bounds the first round of a read. Each later round may take twice as long.
	firstRoundTimeout = time.Second
	// quorumTimeout is how long a read keeps starting new rounds, to outlast a catch-up. See also outageDetector.
	quorumTimeout   = 5 * time.Second
	roundRetryDelay = 50 * time.Millisecond
)

// readPartition returns the responses of a read quorum of p, in rank order. Under WithPartialListings, it may return fewer.
// It asks the replica on the node preferred first, if there is one.
func (c *Client) readPartition(ctx context.Context, r *ring.Ring, p *ring.Partition, request listRequest,
	preferred model.NodeID,
) ([]listResponse, error) {
	encoded, err := transport.Marshal(request)
	if err != nil {
		return nil, err
	}
	deadline := c.environment.Now().Add(quorumTimeout)
	timeout := firstRoundTimeout
	var outage outageDetector
	var survivorError error
	for {
		known := c.updateState(r, p, func(*partitionState) {}).readyGenerations
		machine := newReadQuorum(r.Version, p, known, func(rank int) bool {
			outage.isUnhealthy[rank] = !c.environment.IsHealthy(getPeer(r, p, rank))
			return !outage.isUnhealthy[rank]
		})
		machine.sortHealthyRanks(func(rank int) int {
			switch {
			case p.Replicas[rank] == preferred:
				return -1
			case c.IsSlow != nil && c.IsSlow(getPeer(r, p, rank)):
				return 1
			}
			return 0
		})
		machine.survivorError = survivorError
		getTimeout := func(rank int) time.Duration { return outage.getTimeout(rank, timeout) }
		roundStart := c.environment.Now()
		if err := c.runReadRound(ctx, r, &machine, encoded, getTimeout); err != nil {
			return nil, err
		}
		state := c.updateState(r, p, func(state *partitionState) {
			for _, vote := range machine.votes {
				state.readyGenerations.Observe(vote)
			}
		})
		if responses, isComplete := machine.getResponses(); isComplete {
			return responses, nil
		}
		if state.readyGenerations != known {
			continue
		}
		if response := machine.getSurvivorResponse(); response != nil {
			if survivorError = c.confirmSurvivor(ctx, r, p, response.Listing.Vote); survivorError == nil {
				return []listResponse{*response}, nil
			}
			continue
		}
		now := c.environment.Now()
		if outage.addRound(&machine.outcomes) || now.After(deadline) {
			return machine.finishWithoutQuorum(GetGaps(ctx))
		}
		for rank := range p.Replicas {
			if outage.needsReconnect(rank) {
				c.environment.Reconnect(getPeer(r, p, rank))
			}
		}
		if now.Sub(roundStart) >= timeout {
			timeout *= 2
		}
		c.environment.Receive(ctx, nil, roundRetryDelay)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

func (c *Client) runReadRound(ctx context.Context, r *ring.Ring, machine *readQuorum, request []byte, getTimeout func(rank int) time.Duration) error {
	replies := make(chan Reply, model.ReplicaCount)
	hedgeTime := c.environment.Now().Add(hedgeDelay)
	for !machine.isDone() {
		for rank := machine.popRank(); rank != noRank; rank = machine.popRank() {
			c.environment.Send(getPeer(r, machine.outcomes.partition, rank), transport.MethodList, getTimeout(rank), newReplyCallback(rank, replies), request)
		}
		var receiveTimeout time.Duration
		if machine.canHedge() {
			receiveTimeout = max(hedgeTime.Sub(c.environment.Now()), time.Nanosecond)
		}
		reply, isReceived := c.environment.Receive(ctx, replies, receiveTimeout)
		switch {
		case isReceived:
			if err := machine.addReply(reply); err != nil {
				return err
			}
		case ctx.Err() != nil:
			return ctx.Err()
		default:
			machine.hedge()
		}
	}
	return nil
}
