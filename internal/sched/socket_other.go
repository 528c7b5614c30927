//go:build !linux || race

package sched

import "net"

// Socket is an ordinary TCP connection here. The race detector learns of the order that a socket imposes only from ordinary reads
// and writes.
type Socket struct{ *net.TCPConn }

// NewSocket wraps connection, which must not be nil.
func NewSocket(connection *net.TCPConn) *Socket { return &Socket{connection} }
