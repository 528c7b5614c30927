package wal

import (
	"slices"
	"sync"
	"time"
)

const (
	syncSampleCount    = 8
	syncSampleLifetime = 3 * time.Second
)

// syncTimes holds the durations of the last syncs. The zero value is ready for concurrent use.
type syncTimes struct {
	mutex     sync.Mutex
	durations [syncSampleCount]time.Duration
	nextIndex int
	endTime   time.Time
}

func (s *syncTimes) addSample(start time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endTime = time.Now()
	s.durations[s.nextIndex] = s.endTime.Sub(start)
	s.nextIndex = (s.nextIndex + 1) % syncSampleCount
}

// GetMinSyncTime returns the shortest of the last syncs, which a brief stall does not raise. It is 0 if the log is idle.
func (l *Log) GetMinSyncTime() time.Duration {
	s := &l.syncTimes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.endTime) > syncSampleLifetime {
		return 0
	}
	return slices.Min(s.durations[:])
}
