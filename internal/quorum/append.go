package quorum

import (
	"errors"
	"sync/atomic"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
)

// ErrFenced means that a record was routed by an outdated ring. The ring has been refreshed; route the record again.
var ErrFenced = replica.ErrFenced

// ErrFull means that a partition has no write quorum because a replica's disk or record index is full. That lasts
// until a flush succeeds.
var ErrFull = errors.New("no space until data is flushed to the bucket")

// Record is one tenant's entries for one partition.
type Record struct {
	Tenant string
	// Placement is the placement under which the partition was chosen.
	Placement            uint64
	TimeRange            model.TimeRange
	EntryCount, RawBytes int64
	// IsAboveBaseline makes a replica that is nearly full refuse the record, and omits the copy for a replica that lags.
	IsAboveBaseline bool
	// IsLargeTenant makes the replicas flush and publish the record within seconds.
	IsLargeTenant bool
	Batching      Batching
	// IsTenantWaiting, unless it is nil, receives the replicas' result of WaitingTenants.ObserveRecord.
	IsTenantWaiting *atomic.Bool
	// Payload is the result of block.AppendRecord.
	Payload []byte
}

const noRank = -1

// appendQuorum is the state machine of one record's write to one partition. The caller sends the record to each rank
// that popRank returns, and passes each reply to addReply, until isDone.
//
// Two successes are not enough: the replica that replied first may since have restarted on an empty disk and caught up
// without the record. The second reply then shows that restart, so every vote is kept whole (T1).
type appendQuorum struct {
	// deferredRank, unless it is noRank, gets the record only once another replica has stored it. It is the one replica
	// with space in a full partition, which would otherwise keep a copy from each retry, and flush them all.
	deferredRank int
	// laggingRank, unless it is noRank, gets the record only if the other two replicas form no quorum.
	laggingRank int
	isSent      [model.ReplicaCount]bool
	votes       []replica.Vote
	outcomes    outcomes
	// ringVersion is the latest version that a reply has named.
	ringVersion uint64
	// isTenantWaiting is set if it is in any reply.
	isTenantWaiting bool

	// Once isDone, the record is acknowledged with ack unless err is set.
	isDone bool
	err    error
}

func newAppendQuorum(p *ring.Partition) appendQuorum {
	q := appendQuorum{
		deferredRank: noRank, laggingRank: noRank, isSent: p.Lost, votes: make([]replica.Vote, 0, model.ReplicaCount), outcomes: newOutcomes(p),
	}
	if q.outcomes.isQuorumImpossible() {
		q.finish(q.outcomes.newError("write", nil))
	}
	return q
}

// popRank returns the next rank to which the record is due, or noRank.
func (q *appendQuorum) popRank() int {
	if q.outcomes.failureCount > 0 || len(q.votes) >= model.QuorumSize {
		q.laggingRank = noRank
	}
	for rank, isSent := range q.isSent {
		if !isSent && rank != q.laggingRank && (rank != q.deferredRank || len(q.votes) > 0) {
			q.isSent[rank] = true
			return rank
		}
	}
	return noRank
}

func (q *appendQuorum) addReply(reply Reply) {
	var response appendResponse
	if reply.err == nil {
		response, reply.err = decodeAppendResponse(reply.response, reply.rank)
	}
	q.ringVersion = max(q.ringVersion, response.RingVersion)
	q.isTenantWaiting = q.isTenantWaiting || response.IsTenantWaiting
	if response.IsFenced {
		q.finish(ErrFenced)
		return
	}
	q.outcomes.add(reply.rank, response.Vote, reply.err)
	if reply.err == nil {
		q.votes = append(q.votes, response.Vote)
	}
	switch {
	case replica.HasQuorum(q.votes):
		q.finish(nil)
	case q.outcomes.isQuorumImpossible() && q.outcomes.hasFullReplica():
		q.finish(q.outcomes.newError("write", ErrFull))
	case q.outcomes.isQuorumImpossible() || q.outcomes.answerCount == model.ReplicaCount:
		q.finish(q.outcomes.newError("write", nil))
	}
}

func (q *appendQuorum) finish(err error) {
	q.isDone = true
	q.err = err
}
