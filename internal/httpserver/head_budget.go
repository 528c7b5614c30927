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

// headPollCount polls, a second in all, let handlers claim the input that was the body of an HTTP/2 stream. Unlike a deadline,
// a count does not expire while the process is suspended.
const headPollCount = 200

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
	// hasTenant is set once AdmitTenant has admitted a request of the connection.
	hasTenant bool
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

func (l *limitedListener) getHeadBudgetBytes() int64 { return l.maxByMemory * headBytesPerConnection }

func (l *limitedListener) isOverHeadBudget() bool { return l.headBytes.Load() > l.getHeadBudgetBytes() }

// waitForHeadBudget blocks while the connection has a large head and all heads exceed their budget. The bodies of HTTP/2
// streams count as heads until their handlers run, so only what stays charged throughout such a wait is evicted.
func (c *connection) waitForHeadBudget() {
	listener := c.listener
	waitStart := getUptime()
	for pollCount := 0; listener.isOverHeadBudget(); pollCount++ {
		var isLarge, isConfirmed bool
		c.updateHead(func(head *headCounter) {
			isLarge, isConfirmed = head.chargedBytes > headBytesPerConnection, listener.isConfirmedHead(head)
		})
		if !isLarge {
			return
		}
		if pollCount >= headPollCount {
			listener.headConfirmationTime.Store(max(listener.headConfirmationTime.Load(), int64(waitStart)))
			isConfirmed, pollCount, waitStart = true, 0, getUptime()
		}
		if isConfirmed {
			listener.enforceHeadBudget()
		} else {
			time.Sleep(capacityPollInterval)
		}
	}
}

func (l *limitedListener) isConfirmedHead(head *headCounter) bool {
	return int64(head.start) <= l.headConfirmationTime.Load()
}

// enforceHeadBudget closes the connections with the oldest large confirmed heads while all heads exceed their budget.
func (l *limitedListener) enforceHeadBudget() {
	budgetBytes := l.getHeadBudgetBytes()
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
			if head.chargedBytes > headBytesPerConnection && l.isConfirmedHead(head) {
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
