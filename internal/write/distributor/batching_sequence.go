package distributor

import "time"

const (
	// minSequentialPushes consecutive pushes of one tenant show that a connection is not in the pool of a shared proxy.
	minSequentialPushes = 3
	// A client that pauses for more than maxConnectionGap between its pushes loses little by a delay of batchInterval.
	maxConnectionGap = 500 * time.Millisecond
)

// Connection describes the recent pushes of a client's connection. It shows at once that a client with its own connections waits
// for each reply, as an agent with a backlog does. quorum.WaitingTenants recognizes the others.
//
// The zero value is a new connection. Its first push is not held, since the client may connect for each push. batcher.mutex
// guards the fields.
type Connection struct {
	tenant  *tenantState
	endTime time.Time
	// missingPushCount is how many of minSequentialPushes are missing since the tenant changed.
	missingPushCount int
}

// beginPush registers a push, and reports whether it may be a reaction to the previous reply.
func (c *Connection) beginPush(tenant *tenantState) (isSequential bool) {
	isNew := c.tenant == nil
	c.missingPushCount = max(c.missingPushCount-1, 0)
	if !isNew && c.tenant != tenant {
		c.missingPushCount = minSequentialPushes
	}
	c.tenant = tenant
	return isNew || c.missingPushCount == 0 && time.Since(c.endTime) <= maxConnectionGap
}
