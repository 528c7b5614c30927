package transport

import "time"

// Class selects the connection that carries a method, so that large messages do not delay small ones.
type Class uint8

// The classes.
const (
	// ClassControl is for small messages.
	ClassControl Class = iota
	// ClassWrite is for the replication of records.
	ClassWrite
	// ClassBulk is for large requests or responses.
	ClassBulk
	// ClassQuery is for the listings and tasks of queries. It is a second connection of ClassBulk, on which they do not wait
	// behind records and objects.
	ClassQuery
	// ClassExcess is for the records and pushes of tenants above their baselines. It is a second connection of ClassWrite, so that those
	// of other tenants do not wait behind them.
	ClassExcess
	// ClassTable is for the calls that every slice of a large tenant waits for. It is a further connection of ClassControl, which
	// reserves no memory, and on which they do not wait behind objects.
	ClassTable
	classCount
)

// getWireClass returns the class in the preface of a connection of c.
func (c Class) getWireClass() Class {
	switch c {
	case ClassExcess:
		return ClassWrite
	case ClassTable:
		return ClassControl
	default:
		return min(c, ClassBulk)
	}
}

// Method identifies a remote procedure. methods.go lists all of them.
type Method struct {
	ID    uint16
	Class Class
	// Linger is how long a request may wait for others to the same peer, so that they share a write.
	Linger time.Duration
}

// MaxMessageBytes is the size limit of a request or a response.
const MaxMessageBytes = 128 << 20

// defaultMaxQueueBytes is the default limit of one connection's unsent bytes.
const defaultMaxQueueBytes = 16 << 20
