package transport

import (
	"context"
	"fmt"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// A ping waits behind the queued requests of its connection and their retransmissions, so the silence of one connection cannot
// distinguish congestion from a dead peer. A silent connection therefore also pings on the control connection, which has no backlog,
// and a frame on any connection shows that the peer is alive.
//
// Silence is counted in watchdog ticks, not in elapsed time, so a pause of this process does not count against a peer.
const (
	watchdogInterval = 200 * time.Millisecond
	// controlPingTicks gives the connection's own ping one tick, so that a slow handler opens no control connection.
	controlPingTicks = 2
	// unhealthyTicks and disconnectTicks apply to the silence of all connections to a peer. The latter is short because, after a
	// network partition heals, a new connection is faster than TCP's retransmission backoff.
	unhealthyTicks  = 5
	disconnectTicks = 20
	// stalledTicks bounds the silence of one connection to a live peer, such as one that a firewall has dropped.
	stalledTicks = 50

	// recoveryTimeout is the time that CallIfHealthy gives an unhealthy peer. It covers a handshake after Reconnect.
	recoveryTimeout = 200 * time.Millisecond
)

// watchdog detects the silence of one connection. It runs only while a reply is due. The link's mutex guards its fields.
type watchdog struct {
	timer   *time.Timer
	isArmed bool
	// silentTicks counts the consecutive ticks without a frame on this connection, and peerSilentTicks those of them without a frame on
	// any connection to the peer.
	silentTicks, peerSilentTicks int
	// receiveCount and peerReceiveCount are the link's receiveCount and the sum over all links to the peer, at the previous tick.
	receiveCount, peerReceiveCount uint64
	// hasAbandonedRequest keeps the watchdog running after a request whose timeout is shorter than a tick.
	hasAbandonedRequest bool
}

// IsHealthy reports false if a connection to peer has failed, or if all have been silent for a second while a reply was due. The
// client then probes the peer until it answers. A peer that was not used recently counts as healthy.
func (c *Client) IsHealthy(peer model.Peer) bool {
	links := c.getPeerLinks(peer)
	for class, l := range links {
		// Overload can fail a connection of ClassExcess, and its requests are the first to be shed.
		if l != nil && l.isUnhealthy.Load() && (Class(class) != ClassExcess || !links[ClassControl].isConnected()) {
			l.markUsed() // Keep probing while callers avoid the peer.
			return false
		}
	}
	return true
}

// CallIfHealthy is Call, but fails with status.Unavailable if peer is unhealthy both at the start and after recoveryTimeout. Any other
// call runs until its connection fails: a suspicion is no reason to discard work.
func (c *Client) CallIfHealthy(ctx context.Context, peer model.Peer, method Method, parts ...[]byte) ([]byte, error) {
	if c.IsHealthy(peer) {
		return c.Call(ctx, peer, method, parts...)
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	check := time.AfterFunc(recoveryTimeout, func() {
		if !c.IsHealthy(peer) {
			cancel()
		}
	})
	defer check.Stop()
	response, err := c.Call(callContext, peer, method, parts...)
	if err != nil && ctx.Err() == nil && callContext.Err() != nil {
		err = status.Errorf(status.Unavailable, "the node at %s does not respond", peer.Address)
	}
	return response, err
}

func (l *link) markReceived() {
	l.receiveCount.Add(1)
	l.markHealthy()
}

func (l *link) markHealthy() {
	if l.isUnhealthy.Load() && l.isUnhealthy.CompareAndSwap(true, false) {
		l.client.config.Logger.Info("RPC peer is reachable again", "peer", l.peer.ID, "address", l.peer.Address, "class", l.class)
	}
}

// markUnhealthy reports whether the link was healthy.
func (l *link) markUnhealthy(cause error) bool {
	changed := l.isUnhealthy.CompareAndSwap(false, true)
	if changed {
		l.client.config.Logger.Warn("RPC peer is unreachable",
			"peer", l.peer.ID, "address", l.peer.Address, "class", l.class, "error", cause)
	}
	return changed
}

// armWatchdog requires mutex.
func (l *link) armWatchdog(c *clientConnection) {
	w := &c.watchdog
	if w.isArmed {
		return
	}
	w.isArmed, w.receiveCount = true, l.receiveCount.Load()
	if w.timer == nil {
		w.timer = time.AfterFunc(watchdogInterval, func() { l.checkSilence(c) })
	} else {
		w.timer.Reset(watchdogInterval)
	}
}

// checkSilence is one watchdog tick. It locks the client's mutex only without the link's, which the client locks second.
func (l *link) checkSilence(c *clientConnection) {
	links := l.client.getPeerLinks(l.peer)
	var peerReceiveCount uint64
	for _, other := range links {
		if other != nil {
			peerReceiveCount += other.receiveCount.Load()
		}
	}
	if l.countSilentTicks(c, peerReceiveCount) < controlPingTicks || l.class == ClassControl {
		return
	}
	// A new connection has no backlog either, so its silence is no reason for a second handshake.
	if links[ClassControl] != nil || l.isConnected() {
		if control, err := l.client.getLink(l.peer, MethodProbeLoad); err == nil {
			control.sendPing()
		}
	}
}

// countSilentTicks acts on the silence of c, and returns its length.
func (l *link) countSilentTicks(c *clientConnection, peerReceiveCount uint64) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection != c {
		return 0
	}
	w, receiveCount := &c.watchdog, l.receiveCount.Load()
	switch {
	case receiveCount != w.receiveCount:
		w.silentTicks, w.peerSilentTicks = 0, 0
		l.markHealthy() // A frame that raced with the previous tick may have left the link marked unhealthy.
		if len(l.pending) == 0 && !w.hasAbandonedRequest {
			w.isArmed = false
			return 0
		}
		w.hasAbandonedRequest = false
	case w.silentTicks > 0 && peerReceiveCount != w.peerReceiveCount:
		w.silentTicks, w.peerSilentTicks = w.silentTicks+1, 0
		if l.isConnected() {
			l.markHealthy()
		}
	default:
		w.silentTicks, w.peerSilentTicks = w.silentTicks+1, w.peerSilentTicks+1
	}
	w.receiveCount, w.peerReceiveCount = receiveCount, peerReceiveCount
	switch {
	case w.silentTicks == 1: // A ping distinguishes a slow handler from an unreachable peer.
		c.queue.push(frameHeader{kind: kindPing})
	case w.silentTicks == stalledTicks:
		c.fail(fmt.Errorf("no reply on this connection for %v", stalledTicks*watchdogInterval))
	case w.peerSilentTicks == unhealthyTicks:
		l.markUnhealthy(fmt.Errorf("no reply for %v", unhealthyTicks*watchdogInterval))
	case w.peerSilentTicks == disconnectTicks:
		c.fail(fmt.Errorf("no reply for %v", disconnectTicks*watchdogInterval))
	}
	w.timer.Reset(watchdogInterval)
	return w.silentTicks
}

func (l *link) sendPing() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c := l.connection; c != nil {
		l.armWatchdog(c)
		c.queue.push(frameHeader{kind: kindPing})
	}
}
