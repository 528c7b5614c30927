package ingester

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// ErrFenced means that a record was routed by an outdated ring. The ring has been refreshed; route the record again.
var ErrFenced = replica.ErrFenced

// ErrFull means that a partition has no write quorum because a replica's disk or record index is full. That lasts
// until a flush succeeds.
var ErrFull = errors.New("no space until data is flushed to the bucket")

// deferralDuration is how long a deferral lasts after the latest refusal.
const deferralDuration = 10 * time.Second

// deferral follows a write that two replicas refused, at least one of them as full. The third, rank, then gets a record
// only once another has stored it. Otherwise it would keep a copy from each retry, and flush them all.
type deferral struct {
	rank   int
	expiry time.Time
}

// appendTimeout bounds the delivery of a record to one replica. It continues after the quorum has answered.
const appendTimeout = 10 * time.Second

// Client writes to and reads from quorums of replicas. It is safe for concurrent use.
type Client struct {
	transport   *transport.Client
	rings       ring.Provider
	incarnation model.Incarnation

	mutex     sync.Mutex
	sequences map[model.PartitionID]uint64
	deferrals map[model.PartitionID]deferral
	// readyGenerations holds what earlier reads have shown about each partition.
	readyGenerations map[model.PartitionID]replica.ReadyGenerations
}

// NewClient returns a client with a new writer incarnation.
func NewClient(transportClient *transport.Client, rings ring.Provider) *Client {
	return &Client{
		transport: transportClient, rings: rings, incarnation: model.NewIncarnation(),
		sequences: map[model.PartitionID]uint64{}, deferrals: map[model.PartitionID]deferral{},
		readyGenerations: map[model.PartitionID]replica.ReadyGenerations{},
	}
}

// Record is one tenant's entries for one partition.
type Record struct {
	Tenant string
	// Placement is the placement under which the partition was chosen.
	Placement            uint64
	TimeRange            model.TimeRange
	EntryCount, RawBytes int64
	// IsAboveBaseline makes a replica that is nearly full refuse the record.
	IsAboveBaseline bool
	// Payload is the result of block.AppendRecord.
	Payload []byte
}

// Ack acknowledges a record.
type Ack struct {
	// Load is the highest CPU utilization, from 0 to 1, among the replicas that have answered.
	Load float64
}

// replicaReply is one replica's answer to a request.
type replicaReply struct {
	rank     int
	response []byte
	err      error
}

// send sends a request to one replica of p. The reply goes to replies, which must have room for it.
func (c *Client) send(r *ring.Ring, p *ring.Partition, rank int, method transport.Method, timeout time.Duration, replies chan<- replicaReply, parts ...[]byte) {
	node, _ := r.GetNode(p.Replicas[rank])
	c.transport.Send(node.GetPeer(), method, timeout, func(response []byte, err error) { replies <- replicaReply{rank, response, err} }, parts...)
}

func (c *Client) allocateID(partition model.PartitionID) model.ID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sequences[partition]++
	return model.ID{Writer: c.incarnation, Sequence: c.sequences[partition]}
}

const noRank = -1

func (c *Client) getDeferredRank(partition model.PartitionID) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current, isDeferred := c.deferrals[partition]; isDeferred && time.Now().Before(current.expiry) {
		return current.rank
	}
	return noRank
}

func (c *Client) deferRank(partition model.PartitionID, rank int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deferrals[partition] = deferral{rank, time.Now().Add(deferralDuration)}
}

// Append sends record to the replicas of p, and returns once two have synced it (I3). It does not retain
// record.Payload. After an error, the record may still be stored.
func (c *Client) Append(ctx context.Context, r *ring.Ring, p ring.Partition, record Record) (Ack, error) {
	header := replica.Header{
		ID: c.allocateID(p.ID), Tenant: record.Tenant, Placement: record.Placement, TimeRange: record.TimeRange,
		EntryCount: uint32(record.EntryCount), RawBytes: uint32(record.RawBytes), Size: uint32(len(record.Payload)),
	}
	prefix := appendRecordKey(binary.LittleEndian.AppendUint64(make([]byte, 0, 128), r.Version), p.ID, &header)
	replies := make(chan replicaReply, model.ReplicaCount)
	method := appendMethod
	if record.IsAboveBaseline {
		method = appendExcessMethod
	}
	deferredRank := c.getDeferredRank(p.ID)
	for rank := range p.Replicas {
		if rank != deferredRank {
			c.send(r, &p, rank, method, appendTimeout, replies, prefix, record.Payload)
		}
	}

	var ack Ack
	votes := make([]replica.Vote, 0, model.ReplicaCount)
	outcomes := quorumOutcomes{partition: &p}
	for range p.Replicas {
		var reply replicaReply
		select {
		case reply = <-replies:
		case <-ctx.Done():
			return Ack{}, outcomes.newError("write", ctx.Err())
		}
		var response appendResponse
		if reply.err == nil {
			response, reply.err = decodeAppendResponse(reply.response, reply.rank)
		}
		if response.RingVersion > r.Version {
			c.rings.Observe(response.RingVersion)
		}
		if response.IsFenced {
			if _, err := c.rings.WaitForVersion(ctx, response.RingVersion); err != nil {
				return Ack{}, status.Errorf(status.Unavailable, "read ring version %d: %w", response.RingVersion, err)
			}
			return Ack{}, ErrFenced
		}
		outcomes.add(reply.rank, response.Vote, reply.err)
		if reply.err == nil {
			votes, ack.Load = append(votes, response.Vote), max(ack.Load, response.Load)
			if deferredRank != noRank {
				c.send(r, &p, deferredRank, method, appendTimeout, replies, prefix, record.Payload)
				deferredRank = noRank
			}
		}
		if replica.HasQuorum(votes) {
			return ack, nil
		}
		if outcomes.isQuorumImpossible() {
			break
		}
	}
	if outcomes.hasFullReplica() && outcomes.isQuorumImpossible() {
		c.deferRank(p.ID, slices.Index(outcomes.failures[:], nil))
		return Ack{}, outcomes.newError("write", ErrFull)
	}
	return Ack{}, outcomes.newError("write", nil)
}
