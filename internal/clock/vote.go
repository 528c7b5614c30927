package clock

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ringlog/internal/wait"
)

const (
	// The weights of the votes.
	nodeWeight   = 2
	bucketWeight = 3

	voteInterval = 2 * time.Second
	// minVoteInterval limits the votes that Check starts.
	minVoteInterval = 200 * time.Millisecond
	sourceTimeout   = 2 * time.Second
	// maxBucketReadingAge applies while all clocks agree. The node's other requests then supply the readings.
	maxBucketReadingAge = time.Minute
)

// decision is the result of a vote.
type decision struct {
	// selected is the corrected time, and wall is the wall clock at the vote.
	selected, wall Reading
	// bucketOffset is the bucket's clock minus the corrected time, or 0 if they agree.
	bucketOffset time.Duration
	// minOffset and maxOffset bound, relative to the corrected time, every time that two clocks support, and every reading
	// that selectReadings has omitted. minOffset also bounds the second latest clock of a node.
	minOffset, maxOffset time.Duration
	// isConfirmed is false if some clock contradicts selected, and no second clock supports it.
	isConfirmed bool
	isUnanimous bool
	// lacksPeerReading is set if the node has peers, and has no reading of any.
	lacksPeerReading bool
}

// extendBounds makes minOffset and maxOffset include the time of reading.
func (d *decision) extendBounds(reading Reading) {
	if !reading.agreesWith(d.selected.earliest, d.selected.instant) {
		offset := reading.estimateTime(d.selected.instant).Sub(d.selected.earliest)
		d.minOffset, d.maxOffset = min(d.minOffset, offset), max(d.maxOffset, offset)
	}
}

// correctTime returns the corrected time at the instant of wall, a reading of the wall clock.
func (d *decision) correctTime(wall Reading) time.Time {
	if d.selected.agreesWith(wall.earliest, wall.instant) {
		return wall.earliest
	}
	return d.selected.estimateTime(wall.instant)
}

// isTrusted reports false after a step of the wall clock, until the next vote. Such a step is right if the machine was
// suspended, since the monotonic clock stood still meanwhile.
func (d *decision) isTrusted(wall Reading) bool {
	return d.isConfirmed && wall.hasMonotonicInstant() && d.wall.agreesWith(wall.earliest, wall.instant)
}

// getBounds returns the range of the corrected time, the bucket's time, every time that two clocks support and, until
// a vote has judged it, the wall clock.
func (d *decision) getBounds(wall Reading) (earliest, latest time.Time) {
	now := d.correctTime(wall)
	var wallOffset time.Duration
	if !d.isTrusted(wall) {
		wallOffset = wall.earliest.Sub(now)
	}
	return now.Add(min(d.minOffset, d.bucketOffset, wallOffset)), now.Add(max(d.maxOffset, d.bucketOffset, wallOffset))
}

// countVotes selects the time with the greatest weight. Among equals it prefers the most precise reading, which is
// wall. bucket may be the zero Reading.
func countVotes(wall, bucket Reading, peers []Reading) decision {
	type vote struct {
		Reading
		weight int
	}
	votes := []vote{{wall, nodeWeight}}
	for _, peer := range peers {
		votes = append(votes, vote{peer, nodeWeight})
	}
	instant := wall.instant
	hasNodeNearBucket := slices.ContainsFunc(votes, func(node vote) bool { return bucket.agreesWith(node.estimateTime(instant), instant) })
	if bucket.IsValid() {
		votes = append(votes, vote{bucket, bucketWeight})
	}
	slices.SortStableFunc(votes, func(a, b vote) int { return cmp.Compare(a.uncertainty, b.uncertainty) })

	result := decision{wall: wall}
	bestWeight := 0
	var supported []Reading
	for _, candidate := range votes {
		value := candidate.estimateTime(instant)
		var weight, supporterCount int
		for _, other := range votes {
			if other.agreesWith(value, instant) {
				weight += other.weight
				supporterCount++
			}
		}
		if supporterCount > 1 {
			supported = append(supported, candidate.Reading)
		}
		// The bucket's coarse reading supports the time of a node if it can. Its middle could join two nodes that disagree.
		if weight > bestWeight && (candidate.weight == nodeWeight || !hasNodeNearBucket) {
			bestWeight = weight
			result.selected = Reading{instant: instant, earliest: value}
			result.isUnanimous = supporterCount == len(votes)
			result.isConfirmed = supporterCount > 1 || result.isUnanimous
		}
	}
	for _, reading := range supported {
		result.extendBounds(reading)
	}
	if bucket.IsValid() && !bucket.agreesWith(result.selected.earliest, instant) {
		result.bucketOffset = bucket.estimateTime(instant).Sub(result.selected.earliest)
	}
	return result
}

// Run keeps the time corrected until ctx ends, and returns nil.
func (c *Clock) Run(ctx context.Context) error {
	// The bucket is read in the background, so that its outage delays no vote. The last reading counts meanwhile.
	bucket := c.readBucket(ctx, maxBucketReadingAge, Reading{})
	c.ApplyVote(bucket, []Reading{{}}) // No peer has been read yet.
	bucketReadings := make(chan Reading, 1)
	isReadingBucket := false
	for {
		c.recordForwardStep(c.readWallClock())
		peerCtx, cancel := context.WithTimeout(ctx, sourceTimeout/2)
		peers := c.config.ReadPeers(peerCtx)
		cancel()
		c.recordCorrectedTimes()
		maxAge := maxBucketReadingAge
		if !c.ApplyVote(bucket, peers) {
			maxAge = 0
		}
		if !isReadingBucket {
			isReadingBucket = true
			go func(previous Reading) { bucketReadings <- c.readBucket(ctx, maxAge, previous) }(bucket)
		}
		if !wait.Sleep(ctx, minVoteInterval) {
			return nil
		}
		select {
		case bucket = <-bucketReadings:
			isReadingBucket = false
			c.ApplyVote(bucket, peers)
		default:
		}
		wait.SleepInterruptibly(ctx, voteInterval, c.voteSignal)
	}
}

// readBucket returns previous if the bucket does not answer.
func (c *Clock) readBucket(ctx context.Context, maxAge time.Duration, previous Reading) Reading {
	if reading, err := c.config.ReadBucket(ctx, maxAge); err == nil {
		return reading
	}
	return previous
}

// recordForwardStep notes when the wall clock has advanced by more than the monotonic one, as it does in a suspension.
func (c *Clock) recordForwardStep(wall Reading) {
	if !wall.hasMonotonicInstant() {
		return
	}
	if wall.earliest.Sub(c.lastWall.estimateTime(wall.instant)) > tolerance {
		c.forwardStepInstant = wall.instant
	}
	c.lastWall = wall
}

// selectReadings omits the readings that a suspension may have left behind: those from before the last forward step,
// unless a later one agrees. isDecidable is false if that leaves none.
func (c *Clock) selectReadings(bucket Reading, peers []Reading) (selectedBucket Reading, selectedPeers []Reading, isDecidable bool) {
	present := slices.DeleteFunc(append(slices.Clone(peers), bucket), Reading.isAbsent)
	isCurrent := func(reading Reading) bool { return !reading.instant.Before(c.forwardStepInstant) }
	isOmitted := func(reading Reading) bool {
		return reading.isAbsent() || !isCurrent(reading) && !slices.ContainsFunc(present, func(other Reading) bool {
			return isCurrent(other) && reading.agreesWith(other.estimateTime(other.instant), other.instant)
		})
	}
	if !isOmitted(bucket) {
		selectedBucket = bucket
	}
	return selectedBucket, slices.DeleteFunc(slices.Clone(peers), isOmitted), len(present) == 0 || slices.ContainsFunc(present, isCurrent)
}

// ApplyVote is one step of Run. It adopts the result of a vote, unless that would replace a confirmed time by an
// unconfirmed one. A clock that has not answered has the zero Reading.
func (c *Clock) ApplyVote(bucket Reading, peers []Reading) (isUnanimous bool) {
	wall := c.readWallClock()
	c.recordForwardStep(wall)
	selectedBucket, selectedPeers, isDecidable := c.selectReadings(bucket, peers)
	if !isDecidable || !wall.hasMonotonicInstant() {
		return false
	}
	next := countVotes(wall, selectedBucket, selectedPeers)
	// An omitted reading is right if the step was no suspension.
	for _, reading := range append(slices.Clone(peers), bucket) {
		if !reading.isAbsent() && reading != selectedBucket && !slices.Contains(selectedPeers, reading) {
			next.extendBounds(reading)
		}
	}
	presentPeers := slices.DeleteFunc(slices.Clone(peers), Reading.isAbsent)
	compareTimes := func(a, b Reading) int { return a.estimateTime(wall.instant).Compare(b.estimateTime(wall.instant)) }
	if len(presentPeers) > 0 {
		// The store may share the clock of the latest node, so a line is old only by a time that a second node has reached.
		nodes := slices.SortedFunc(slices.Values(append(presentPeers, wall)), compareTimes)
		if secondLatest := nodes[len(nodes)-2]; compareTimes(secondLatest, next.selected) < 0 {
			next.extendBounds(secondLatest)
		}
	}
	next.lacksPeerReading = len(peers) > 0 && len(presentPeers) == 0
	next.isUnanimous = next.isUnanimous && selectedBucket.IsValid() == bucket.IsValid()
	if len(presentPeers) > 1 {
		slices.SortFunc(presentPeers, compareTimes)
		c.pauseDetector.recordVote(wall.instant, presentPeers[len(presentPeers)-2])
	}
	previous := c.decision.Load()
	if previous.isConfirmed && !next.isConfirmed {
		c.pauseDetector.checkSupport(previous.selected, append(selectedPeers, selectedBucket))
		c.disputeDetector.recordVote(previous.selected, bucket, peers)
		return next.isUnanimous
	}
	c.decision.Store(&next)
	c.pauseDetector.checkSupport(next.selected, append(selectedPeers, selectedBucket))
	c.disputeDetector.recordVote(next.selected, bucket, peers)
	wallOffset := next.wall.earliest.Sub(next.selected.earliest)
	previousWallOffset := previous.wall.earliest.Sub(previous.selected.earliest)
	if max((wallOffset-previousWallOffset).Abs(), (next.bucketOffset-previous.bucketOffset).Abs()) > tolerance {
		c.config.Logger.Warn("the offset of a clock from the corrected time has changed", "wall_clock", wallOffset.Round(time.Millisecond),
			"bucket_clock", next.bucketOffset.Round(time.Millisecond), "confirmed", next.isConfirmed)
	}
	return next.isUnanimous
}
