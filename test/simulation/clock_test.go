package simulation

import (
	"context"
	"time"

	"ringlog/internal/clock"
)

// getWallTime returns what the clock of host shows.
func (w *world) getWallTime(host int) time.Time { return w.getTime().Add(w.clockErrors[host]) }

func (w *world) readClock(host int, resolution time.Duration) clock.Reading {
	now := w.getTime()
	return clock.NewReading(w.getWallTime(host).Truncate(resolution), resolution, now.Add(-5*time.Millisecond), now)
}

func (n *node) newClock() *clock.Clock {
	w := n.world
	return clock.New(clock.Config{
		ReadBucket: n.readBucketClock, ReadSystemClock: w.getTime, Logger: discardingLogger,
		GetWallClockError: func() time.Duration { return w.clockErrors[n.host] },
	})
}

func (n *node) readBucketClock(context.Context, time.Duration) (clock.Reading, error) {
	if !n.world.isConnected(n.host, bucketHost) {
		return clock.Reading{}, errTimeout
	}
	return n.world.readClock(bucketHost, time.Second), nil
}

// voteOnTime is one step of clock.Clock.Run.
func (n *node) voteOnTime() {
	w := n.world
	if reading, err := n.readBucketClock(context.Background(), 0); err == nil {
		n.bucketReading = reading
	}
	var peers []clock.Reading
	for _, peer := range w.getServingNodes() {
		if peer != n && n.stored.Ring != nil && w.isConnected(n.host, peer.host) {
			peers = append(peers, w.readClock(peer.host, time.Nanosecond))
		}
	}
	n.clock.ApplyVote(n.bucketReading, peers)
}

func (n *node) getTimeOfDay() (time.Time, error) { return n.clock.GetLatestTime(), n.clock.Check() }
