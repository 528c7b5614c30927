package httpserver

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// headBytesPerConnection is what each permitted connection adds to the budget for request heads that are being read. The
// parsed form of a head can be 15 times as large.
const headBytesPerConnection = 4 << 10

// headCounter counts what a connection has read since a handler last consumed its input. net/http keeps that in memory, up to
// 1 MiB for each connection, before anything can authenticate it.
type headCounter struct {
	mutex     sync.Mutex
	readBytes int64
	// exemptBytes is what the bodies of the running requests may explain.
	exemptBytes int64
	// chargedBytes is the connection's part of limitedListener.headBytes, and start the uptime since which it is positive.
	chargedBytes int64
	start        time.Duration
	isClosed     bool
}

// updateHead calls update with the counter's mutex held, and charges the result to the listener.
func (c *connection) updateHead(update func(*headCounter)) {
	head := &c.head
	head.mutex.Lock()
	defer head.mutex.Unlock()
	update(head)
	chargedBytes := max(head.readBytes-head.exemptBytes, 0)
	if head.isClosed {
		chargedBytes = 0
	}
	if chargedBytes == head.chargedBytes {
		return
	}
	if head.chargedBytes == 0 {
		head.start = getUptime()
	}
	c.listener.headBytes.Add(chargedBytes - head.chargedBytes)
	head.chargedBytes = chargedBytes
}

// resetHead records that the input is consumed, and adds addedExemptBytes, which may be negative, to exemptBytes.
func (c *connection) resetHead(addedExemptBytes int64) {
	c.updateHead(func(head *headCounter) {
		head.readBytes = 0
		head.exemptBytes += addedExemptBytes
	})
}

// enforceHeadBudget closes the connections with the oldest large heads while all heads exceed their budget.
func (l *limitedListener) enforceHeadBudget() {
	budgetBytes := l.maxByMemory * headBytesPerConnection
	if l.headBytes.Load() <= budgetBytes {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.headBytes.Load() <= budgetBytes {
		return
	}
	type largeHead struct {
		connection *connection
		start      time.Duration
	}
	var heads []largeHead
	for candidate := range l.connections {
		candidate.updateHead(func(head *headCounter) {
			if head.chargedBytes > headBytesPerConnection {
				heads = append(heads, largeHead{candidate, head.start})
			}
		})
	}
	slices.SortFunc(heads, func(a, b largeHead) int { return cmp.Compare(a.start, b.start) })
	for _, oldest := range heads {
		if l.headBytes.Load() <= budgetBytes-budgetBytes/evictionDivisor {
			break
		}
		l.evictConnection(oldest.connection)
	}
}
