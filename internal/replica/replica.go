package replica

import (
	"math"
	"time"

	"ringlog/internal/model"
)

// Policy holds the thresholds of flushing and publishing.
type Policy struct {
	// FlushAge is the age of a record at which it is flushed.
	FlushAge time.Duration
	// FlushBytes is the memory that merging the records of one flush may take.
	FlushBytes int64
	// FlushConcurrency is the number of flushes that may run at once. One alone leaves the CPU idle while it uploads.
	FlushConcurrency int
	// MinSliceAge is the age from which a large tenant's record may join a slice. By then all replicas have it, and live tails have read it.
	MinSliceAge time.Duration
	// PublishAge is the age of a notice, and PublishBytes the total size of the level-0 objects, at which they are
	// published.
	PublishAge   time.Duration
	PublishBytes int64
	// PublishSections, unless it is 0, is the number of sections at which they are published. Each takes memory until then.
	PublishSections int
	// PackAge, unless it is 0, lets the smallest tenants wait for that long in shared objects; see pack.go.
	PackAge time.Duration
}

// TickInterval is how often the environment calls Tick.
const TickInterval = 200 * time.Millisecond

// Config identifies a replica.
type Config struct {
	Rank int
	// Generation orders the incarnations of this node. It is larger after each restart.
	Generation uint64
	// CreationGenerations holds the generation of each replica's node when the partition was created.
	CreationGenerations [model.ReplicaCount]uint64
	// Writer makes the IDs of this incarnation's notices unique.
	Writer model.Incarnation
	Disk   Disk
	// PreviousMarker is the StopMarker with which the node's previous start ended, or nil.
	PreviousMarker *StopMarker
	// HasUnreadableFiles means that the start has skipped files with I/O errors. Disk is then not the same.
	HasUnreadableFiles bool
	// IsBusy, if not nil, reports whether the node has more work than its peers, and should leave flushes to them.
	IsBusy func() bool
	// IsOutlier, if not nil, reports whether the node is a slow machine, which leaves flushes even to busy peers.
	IsOutlier func() bool
	// UsesSlices, if not nil, reports whether large tenants are published in slices instead of through level 0. It never becomes false again.
	UsesSlices func() bool
	Policy     Policy
	// Packer is required by Policy.PackAge, and to publish the packs of peers.
	Packer Packer
}

// Replica is one replica of one partition.
type Replica struct {
	config      Config
	environment Environment

	// state is the latest state, and savedState the latest durable one. Peers are told only savedState.
	state, savedState             State
	isStateDirty                  bool
	isSavingState                 bool
	stateRetryTime, stateSaveTime time.Time

	// saveErrorTime is when a notice or the state last failed to be saved, or zero.
	saveErrorTime time.Time

	holdings
	// storingRecordCount is the number of records that are being written to the WAL.
	storingRecordCount int
	// publishCount increases whenever data may have moved from this replica to a manifest.
	publishCount uint32
	releases     releaseLog
	// position is the position of the node's WAL at the last Tick.
	position uint64
	// fence is the least placement that takes writes. It is math.MaxUint64 once the replica is retired.
	fence          uint64
	isReady        bool
	writePlacement writePlacement
	// ringVersion is that of the last applied ring. withdrawalVersion is as in GrantSummary.
	ringVersion, withdrawalVersion uint64
	request                        syncRequest
	requestCount                   uint64

	startTime, tickTime time.Time
	// resumeTime is when this process started or last resumed from a pause.
	resumeTime time.Time
	// resumeSequence is the Sequence of the first summary after the last pause, or 0.
	resumeSequence uint64
	// connectedTime is when a summary last showed that a peer receives this replica's summaries.
	connectedTime time.Time

	// peers holds the two other replicas, in the order of rank.
	peers []*peer
	exchange
	catchUp
	damageCheck
	stopState
	busyState
	sliceJobs
	flusher, publisher job
	// flushTurn is as in Summary.
	flushTurn uint64
	// noticeCount and largeNoticeCount count the flushes of small and of large tenants.
	noticeCount, largeNoticeCount uint64
	// packing is nil unless one waits for the replicas to store its packs. packingCount counts those that have started.
	packing         *packing
	packingCount    uint64
	packPublication packPublication
	// backlogCursor is the storeNumber at which the last batch of selectBacklogBatch started, or 0.
	backlogCursor uint64
	// rescanTime is the earliest time of the next scan for old records, or a full batch, of small tenants.
	rescanTime time.Time
}

// New returns a replica with the state and notices that its disk holds. The caller then passes the records in the
// WAL to Restore, and calls Tick.
func New(config Config, environment Environment, state State, notices []*Notice) *Replica {
	now := environment.Now()
	r := &Replica{
		config: config, environment: environment, state: state, savedState: state, holdings: newHoldings(),
		startTime: now, tickTime: now, resumeTime: now, connectedTime: now,
	}
	for rank := range model.ReplicaCount {
		if rank != config.Rank {
			p := &peer{rank: rank, receiveTime: now}
			if r.peers = append(r.peers, p); !r.isFirstGeneration() {
				p.setRequired() // An earlier process may have granted its request (T23).
			}
		}
	}
	r.mergeSeen(config.CreationGenerations)
	r.restorePeerPositions(state.PeerPositions)
	if config.PreviousMarker != nil {
		r.restorePeerPositions(config.PreviousMarker.PeerPositions)
		r.state.MarkerEpoch, r.isStateDirty = config.Disk.Epoch, true
	}
	for _, notice := range notices {
		r.addNotice(notice, now)
	}
	r.dropPublished()
	if r.isFirstGeneration() {
		r.becomeReady()
	}
	return r
}

// isFirstGeneration reports whether the partition was created during this incarnation of the node, so no other has voted in it.
func (r *Replica) isFirstGeneration() bool {
	return r.config.Generation == r.config.CreationGenerations[r.config.Rank]
}

// SetFence refuses records of placements below fence from now on, and drains those that the replica holds.
func (r *Replica) SetFence(fence uint64) {
	r.fence = max(r.fence, fence)
}

// Retire fences every placement. The replica publishes what it holds, and then stays silent.
func (r *Replica) Retire() { r.SetFence(math.MaxUint64) }

func (r *Replica) isRetired() bool { return r.fence == math.MaxUint64 }

// IsDrained reports whether the replica is retired, holds nothing and has no I/O in progress.
func (r *Replica) IsDrained() bool {
	return r.isRetired() && len(r.placementCounts) == 0 && !r.isSavingState && len(r.unreleasedRecords) == 0
}

// Tick advances time. position is the current position of the node's WAL.
func (r *Replica) Tick(position uint64) {
	now := r.environment.Now()
	if r.isTickOverdue(now) {
		r.resumeTime, r.connectedTime, r.resumeSequence = now, now, r.summarySequence+1
	}
	r.tickTime, r.position = now, position
	r.updateBusyState(now)
	r.isSummaryDue = r.isSummaryDue || r.hasNewRecords || now.Sub(r.summaryTime) >= heartbeatInterval
	r.advance()
}

// isTickOverdue reports whether the process was paused since the last Tick.
func (r *Replica) isTickOverdue(now time.Time) bool { return now.Sub(r.tickTime) > peerTimeout/2 }

// advance starts whatever the current state calls for. Every event except a writer's append ends with it.
func (r *Replica) advance() {
	if r.isSealed {
		return
	}
	now := r.environment.Now()
	r.advanceStop(now)
	r.advanceCatchUp(now)
	r.advanceGrants(now)
	r.advanceRepair(now)
	r.advanceDamageCheck(now)
	r.advanceSlices(now)
	r.advanceFlush(now)
	r.advancePack(now)
	r.advancePublish(now)
	r.saveState(now)
	r.sendSummaries(now)
}

// GetVote returns what a reply says about its sender.
func (r *Replica) GetVote() Vote {
	isReady := r.isReady && !r.isSealed
	return Vote{
		Rank: r.config.Rank, IsReady: isReady, Generation: r.config.Generation, Seen: r.state.Seen,
		Required: r.GetRequired(r.ringVersion), IsInSync: isReady && r.request.isInSync,
	}
}
