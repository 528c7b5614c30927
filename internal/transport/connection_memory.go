package transport

import "ringlog/internal/memory"

// unreservedBytes is what a connection may buffer in each direction without a reservation, so that it always progresses.
const unreservedBytes = 256 << 10

// connectionMemory counts the bytes that one direction of a connection holds, against the node's total for all connections.
// Its owner serializes all calls.
type connectionMemory struct {
	heldBytes   int
	reservation *memory.Reservation
}

// newConnectionMemory treats each name as a tenant, so that one stalled peer cannot take the memory of the others.
func newConnectionMemory(manager *memory.Manager, name string) connectionMemory {
	return connectionMemory{reservation: manager.NewReservation(memory.RPC, name)}
}

// tryReserve reports whether the connection may take one more message, of any size.
func (m *connectionMemory) tryReserve() bool {
	return m.heldBytes <= unreservedBytes || m.reservation.TryGrow(int64(m.heldBytes-unreservedBytes))
}

func (m *connectionMemory) releaseBytes(size int) {
	if m.heldBytes > unreservedBytes {
		m.reservation.Shrink(int64(m.heldBytes - size - unreservedBytes))
	}
	m.heldBytes -= size
}
