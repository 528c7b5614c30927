package simulation

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/ring"
)

// A drain may also raise the marks of the remaining replicas. Here only the ring's version changes.
func TestT3RingVersionAloneRefreshesTheManifest(t *testing.T) {
	s := newTrap(t, 3)
	s.publishEntry()
	s.learnMarks()
	readCount := 0
	s.interceptBucket = func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
		if s.current.owner == s.client.process && key == catalog.ManifestKey("a") {
			readCount++
		}
		return apply()
	}
	s.runQuery()
	cachedReadCount := readCount
	_, err := ring.Update(context.Background(), s.bucket, func(state *ring.State) error {
		state.RaiseGenerationFloor()
		return nil
	})
	s.checkError(err)
	s.checkError(s.runTask(s.client.process, time.Second, s.client.refreshRing))
	s.runQuery()
	if cachedReadCount != 0 || readCount != 1 {
		t.Errorf("the manifest was read %d times before the ring changed and %d times in all, expected 0 and 1", cachedReadCount, readCount)
	}
}
