package transport

import "time"

// A failed link reconnects about once a second, so when a zone returns, all links to it perform their handshakes at once. While
// more than maxUnusedFailedLinks have failed, those that nobody has used for failedIdleTimeout are therefore removed.
const (
	maxUnusedFailedLinks = 8
	failedIdleTimeout    = 5 * time.Second
)

func (l *link) markUsed() {
	l.wasUsed.Store(true)
	l.wasUsedSinceFailure.Store(true)
}

// removeExcessFailedLink takes a link without a connection, and closes it if it is unused and too many links have failed.
func (c *Client) removeExcessFailedLink(l *link) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	failedCount := 0
	for other := range c.iterateLinks {
		if other.isUnhealthy.Load() {
			failedCount++
		}
	}
	if failedCount > maxUnusedFailedLinks && c.links[l.peer][l.class] == l && !l.wasUsedSinceFailure.Load() {
		c.removeLink(l)
	}
}
