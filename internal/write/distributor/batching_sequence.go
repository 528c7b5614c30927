package distributor

import "time"

const (
	// minSequentialPushes consecutive pushes show that a client waits for each acknowledgement.
	minSequentialPushes = 3
	// A client that pauses for more than maxConnectionGap between its pushes loses little by a delay of batchInterval.
	maxConnectionGap = 500 * time.Millisecond
)

// pushSource is the tenant and the connection of a push.
type pushSource struct {
	tenant     *pushSequence
	connection string
}

// pushSequence describes the recent pushes of a tenant. batcher.mutex guards it.
type pushSequence struct {
	activeCount int
	endTime     time.Time
	// length counts the consecutive pushes that began within batchInterval after the end of the previous one.
	length int
}

// connectionSequence describes the recent pushes of a connection.
type connectionSequence struct {
	tenant  *pushSequence
	endTime time.Time
	// length counts the consecutive pushes of tenant that began within maxConnectionGap after the end of the previous one.
	length int
}

// sequenceTable recognizes a client that sends each push soon after the acknowledgement of the previous one, such as an agent
// with a backlog. Such a client is not held, however many pushes of others are.
//
// A client with its own connection shows as consecutive pushes of one tenant on that connection. A client behind a proxy's pool,
// or one that connects for each push, shows only if it is its tenant's single client on this node.
type sequenceTable struct {
	// current replaces previous after each maxConnectionGap, which discards closed connections.
	current, previous map[string]connectionSequence
	rotationTime      time.Time
}

// beginPush registers a push, and reports whether it is sequential. The caller must call endPush.
func (t *sequenceTable) beginPush(source pushSource) (isSequential bool) {
	now, tenant := time.Now(), source.tenant
	tenant.length++
	if tenant.activeCount > 0 || now.Sub(tenant.endTime) > batchInterval {
		tenant.length = 0
	}
	tenant.activeCount++

	if now.Sub(t.rotationTime) > maxConnectionGap {
		t.previous, t.current, t.rotationTime = t.current, map[string]connectionSequence{}, now
	}
	connection := t.getConnection(source.connection)
	connection.length++
	if connection.tenant != tenant || now.Sub(connection.endTime) > maxConnectionGap {
		connection = connectionSequence{}
	}
	t.current[source.connection] = connection
	return max(tenant.length, connection.length) >= minSequentialPushes
}

func (t *sequenceTable) endPush(source pushSource) {
	now := time.Now()
	source.tenant.activeCount--
	source.tenant.endTime = now
	t.current[source.connection] = connectionSequence{source.tenant, now, t.getConnection(source.connection).length}
}

func (t *sequenceTable) getConnection(name string) connectionSequence {
	if connection, isCurrent := t.current[name]; isCurrent {
		return connection
	}
	return t.previous[name]
}
