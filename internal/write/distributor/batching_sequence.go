package distributor

import (
	"hash/maphash"
	"time"

	"ringlog/internal/quorum"
)

const (
	// minSequentialPushes consecutive pushes of one tenant show that a connection is not in the pool of a shared proxy.
	minSequentialPushes = 3
	maxConnectionGap    = quorum.MaxClientPause
	// minReactions consecutive pushes, each within maxConnectionReactionTime after a batch, show a waiting client of several
	// tenants. Independent pushes cause that once in a thousand times.
	minReactions              = 8
	maxConnectionReactionTime = 25 * time.Millisecond
	// One in twenty independent pushes follows a gap of quietGapFactor times the mean.
	quietGapFactor = 3
)

// Connection describes the recent pushes of a client's connection. It shows that a client with its own connections waits for each
// reply, as an agent with a backlog does. quorum.WaitingTenants recognizes the others.
//
// The zero value is a new connection. Its first push is not held, since the client may connect for each push. batcher.mutex
// guards the fields.
type Connection struct {
	tenant  *tenantState
	endTime time.Time
	// missingPushCount is how many of minSequentialPushes are missing since the tenant changed.
	missingPushCount int
	reactionCount    int
	pauses           quorum.PauseTracker
}

// beginPush registers a push that arrives elapsed after the start of an interval, and reports whether it may be a reaction to the
// previous reply. quietTime is a result of arrivalCounter.addPush.
func (c *Connection) beginPush(tenant *tenantState, elapsed, quietTime time.Duration) (isSequential bool) {
	isNew, gap := c.tenant == nil, time.Since(c.endTime)
	c.missingPushCount = max(c.missingPushCount-1, 0)
	if !isNew && c.tenant != tenant {
		c.missingPushCount = minSequentialPushes
	}
	c.tenant = tenant
	// A pool reuses its newest connection, which then looks like a waiting client's, except that it pauses when all others do.
	continuesToWait := c.reactionCount >= minReactions && gap < min(maxConnectionReactionTime, quietTime)
	if c.reactionCount++; gap > maxConnectionGap || elapsed > maxConnectionReactionTime && !continuesToWait {
		c.reactionCount = 0
	}
	hasConstantPauses := c.pauses.AddPause(gap)
	return isNew || hasConstantPauses || c.missingPushCount == 0 && gap <= maxConnectionGap || c.reactionCount >= minReactions
}

var proxiedClientSeed = maphash.MakeSeed()

// proxiedClient is the last push of one of the clients that share an element of batcher.proxiedClients.
type proxiedClient struct {
	addressHash uint64
	pushTime    time.Time
}

// RegisterProxiedPush reports whether the client that a proxy names by address has pushed recently. It may then wait for each reply,
// so its push must not be held.
func (d *Distributor) RegisterProxiedPush(address string) (maybeWaiting bool) {
	current := proxiedClient{maphash.String(proxiedClientSeed, address), time.Now()}
	d.batcher.mutex.Lock()
	defer d.batcher.mutex.Unlock()
	last := &d.batcher.proxiedClients[current.addressHash%uint64(len(d.batcher.proxiedClients))]
	maybeWaiting = last.addressHash == current.addressHash && current.pushTime.Sub(last.pushTime) <= maxConnectionGap+batchInterval
	*last = current
	return maybeWaiting
}

// arrivalCounter measures the gaps between all pushes of a node.
type arrivalCounter struct {
	lastTime time.Time
	meanGap  time.Duration
}

// addPush registers a push. It returns quietGapFactor times the mean gap if the node got no push for that long, and otherwise
// maxConnectionGap.
func (a *arrivalCounter) addPush(now time.Time) (quietTime time.Duration) {
	const smoothingDivisor = 32
	gap := min(now.Sub(a.lastTime), batchInterval)
	if quietTime = quietGapFactor * a.meanGap; gap < quietTime {
		quietTime = maxConnectionGap
	}
	a.lastTime, a.meanGap = now, a.meanGap+(gap-a.meanGap)/smoothingDivisor
	return quietTime
}
