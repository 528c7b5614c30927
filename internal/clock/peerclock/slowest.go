package peerclock

import (
	"maps"
	"slices"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// Groups of nodes with different voters can keep different times, and a tail's position must follow the slowest one. Each node
// therefore knows the corrected time of every other. The monotonic clock carries a reading forward, so it is repeated only if it is
// behind, as all are after a forward step of this node, or if the ring has a new backward step.

const (
	// maxAgreedLag exceeds the difference between two nodes that use one time.
	maxAgreedLag = 2 * time.Second
	// maxReadingAge bounds the drift of two clocks since a reading.
	maxReadingAge = time.Hour
	// failedReadInterval spaces the reads of a node that has not reported its time.
	failedReadInterval = 10 * time.Second
	// maxFurtherPeerCount bounds the nodes that one vote reads besides its voters.
	maxFurtherPeerCount = 16
)

// peerTime is the result of the last read of a node's corrected time.
type peerTime struct {
	// own is that of the node, and relayed that of the slowest node that it has read. Either may be the zero Reading.
	own, relayed clock.Reading
	readTime     time.Time
	// ringVersion is the one of this node before the read.
	ringVersion uint64
}

// isBehind reports whether reading is certainly over maxAgreedLag behind this node's corrected time.
func (r *Reader) isBehind(reading clock.Reading) bool {
	now, _ := r.local.ReadCorrectedClock()
	_, latest := reading.GetBounds(time.Now())
	return reading.IsValid() && now.Sub(latest) > maxAgreedLag
}

func getCorrectionVersion(current *ring.Ring) (ringVersion uint64) {
	for _, correction := range current.TimeCorrections {
		ringVersion = max(ringVersion, correction.Version)
	}
	return ringVersion
}

// selectFurtherPeers returns the nodes other than voters whose time must be read, the least recently read ones first.
func (r *Reader) selectFurtherPeers(current *ring.Ring, voters []model.Peer) (peers []model.Peer) {
	correctionVersion := getCorrectionVersion(current)
	for _, node := range current.GetServingNodes() {
		known, maxAge := r.times[node.ID], maxReadingAge
		if !known.own.IsValid() {
			maxAge = failedReadInterval
		}
		isDue := time.Since(known.readTime) > maxAge || known.ringVersion < correctionVersion || r.isBehind(known.own) || r.isBehind(known.relayed)
		if isDue && node.ID != r.nodeID && !slices.Contains(voters, node.GetPeer()) {
			peers = append(peers, node.GetPeer())
		}
	}
	slices.SortStableFunc(peers, func(a, b model.Peer) int { return r.times[a.ID].readTime.Compare(r.times[b.ID].readTime) })
	return peers[:min(len(peers), maxFurtherPeerCount)]
}

// summarizeTimes derives correctedTimes, slowest and readVersion from times.
func (r *Reader) summarizeTimes(current *ring.Ring, voters []model.Peer) {
	serving := map[model.NodeID]bool{}
	for _, node := range current.GetServingNodes() {
		serving[node.ID] = true
	}
	maps.DeleteFunc(r.times, func(id model.NodeID, _ peerTime) bool { return !serving[id] })
	r.correctedTimes = nil
	for _, voter := range voters {
		r.correctedTimes = append(r.correctedTimes, r.times[voter.ID].own)
	}
	if len(serving) > len(voters)+1 {
		r.correctedTimes = append(r.correctedTimes, clock.Reading{})
	}
	var own, relayed []clock.Reading
	r.readVersion = current.Version
	for _, known := range r.times {
		own, relayed = append(own, known.own), append(relayed, known.relayed)
		r.readVersion = min(r.readVersion, known.ringVersion)
	}
	// Only direct readings are relayed, so that a time which no node has any longer cannot circulate.
	r.slowest.Store(new(clock.SelectEarliest(own)))
	if slowest := clock.SelectEarliest(slices.Concat(own, relayed)); r.isBehind(slowest) {
		r.correctedTimes = append(r.correctedTimes, slowest)
	}
}

// ExtendLag returns lag with each backward step in current that the last vote has not examined: only the node that has recorded it
// may have taken it. It is safe for concurrent use.
func (r *Reader) ExtendLag(lag clock.Lag, current *ring.Ring) clock.Lag {
	votedVersion := r.votedVersion.Load()
	if current == nil || votedVersion == 0 {
		return lag
	}
	now, _ := r.local.ReadCorrectedClock()
	for _, correction := range current.TimeCorrections {
		if step := now.Sub(time.UnixMicro(correction.To)); correction.Version > votedVersion && !correction.IsUnbounded() && step > ring.TimeCorrectionMargin {
			lag = clock.Lag{Current: max(lag.Current, step), Recent: max(lag.Recent, step)}
		}
	}
	return lag
}
