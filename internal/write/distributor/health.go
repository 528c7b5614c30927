package distributor

import (
	"maps"
	"sync"
	"time"
)

const (
	// loadLifetime is how long a reported load is trusted. An unknown load counts as 0, which attracts a request and
	// so a new report.
	loadLifetime = 3 * time.Second
	// avoidanceDuration covers the time that the transport needs to declare a silent node unhealthy.
	avoidanceDuration = 1500 * time.Millisecond
)

// healthTable holds what recent requests have shown about nodes or partitions. The zero value is ready for
// concurrent use.
type healthTable[ID comparable] struct {
	mutex   sync.Mutex
	entries map[ID]healthEntry
}

// healthEntry is a reported load, or a failure. Each replaces the other.
type healthEntry struct {
	load      float64
	isAvoided bool
	expiry    time.Time
}

func (t *healthTable[ID]) set(id ID, entry healthEntry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[ID]healthEntry{}
	}
	t.entries[id] = entry
}

func (t *healthTable[ID]) recordLoad(id ID, load float64) {
	t.set(id, healthEntry{load: load, expiry: time.Now().Add(loadLifetime)})
}

func (t *healthTable[ID]) recordFailure(id ID) {
	t.set(id, healthEntry{isAvoided: true, expiry: time.Now().Add(avoidanceDuration)})
}

func (t *healthTable[ID]) get(id ID, now time.Time) healthEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.entries[id]; now.Before(entry.expiry) {
		return entry
	}
	return healthEntry{}
}

func (t *healthTable[ID]) removeExpired(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.entries, func(_ ID, entry healthEntry) bool { return now.After(entry.expiry) })
}
