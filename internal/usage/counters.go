package usage

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/ingestrules"
	"ringlog/internal/parallel"
)

const (
	// CounterPrefix precedes the date and a random name in the key of one process's counters.
	CounterPrefix       = "usage/counters/"
	maxParallelRequests = 16
)

// counters holds the sums of one tenant on one day.
type counters struct {
	ScannedBytes int64 `cbor:"1,keyasint,omitempty"`
	RefusedBytes int64 `cbor:"2,keyasint,omitempty"`
	// LimitedBytes counts the stored pushes while the tenant has max_bytes_per_day. No day's document has it.
	LimitedBytes int64 `cbor:"3,keyasint,omitempty" since:"3"`
	// RuleEffects is immutable, so that copies can share it.
	RuleEffects map[string]ingestrules.Effect `cbor:"4,keyasint,omitempty" since:"3"`
}

// combine returns the result of operation for each pair of sums in c and other.
func (c counters) combine(other counters, operation func(x, y int64) int64) counters {
	effects := c.RuleEffects
	if len(other.RuleEffects) > 0 {
		effects = make(map[string]ingestrules.Effect, len(c.RuleEffects))
		maps.Copy(effects, c.RuleEffects)
		for name, y := range other.RuleEffects {
			x := effects[name]
			effects[name] = ingestrules.Effect{LineCount: operation(x.LineCount, y.LineCount), ByteCount: operation(x.ByteCount, y.ByteCount)}
		}
	}
	return counters{
		ScannedBytes: operation(c.ScannedBytes, other.ScannedBytes), RefusedBytes: operation(c.RefusedBytes, other.RefusedBytes),
		LimitedBytes: operation(c.LimitedBytes, other.LimitedBytes), RuleEffects: effects,
	}
}

func (c counters) getMaximum(other counters) counters {
	return c.combine(other, func(x, y int64) int64 { return max(x, y) })
}

func (c counters) isEqual(other counters) bool {
	return c.ScannedBytes == other.ScannedBytes && c.RefusedBytes == other.RefusedBytes && c.LimitedBytes == other.LimitedBytes &&
		maps.Equal(c.RuleEffects, other.RuleEffects)
}

type countersByTenant map[string]counters

// countersCodec writes version 2 for the counters of limits that need cluster version 3.
var countersCodec = newMultiVersionCodec("RUC", 2, func(sums countersByTenant) byte {
	for _, current := range sums {
		if current.LimitedBytes > 0 || len(current.RuleEffects) > 0 {
			return 2
		}
	}
	return 1
})

func (c countersByTenant) addCounters(tenant string, added counters) {
	c[tenant] = c[tenant].combine(added, func(x, y int64) int64 { return x + y })
}

// dailyCounters holds all that this process has counted on one day. The process is the only writer of key, and writes running
// sums, so a repeated write counts nothing twice. The object is deleted when the day is final, so it has no version marker.
type dailyCounters struct {
	key     string
	sums    countersByTenant
	isSaved bool
	// changeCount counts the changes of sums.
	changeCount uint64
}

// CountScannedBytes adds to the tenant's sum of the current day.
func (s *Service) CountScannedBytes(tenant string, byteCount int64) {
	s.addCounters(tenant, counters{ScannedBytes: byteCount})
}

// CountRefusedBytes adds to the tenant's sum of the current day.
func (s *Service) CountRefusedBytes(tenant string, byteCount int64) {
	s.addCounters(tenant, counters{RefusedBytes: byteCount})
}

// CountRuleEffects adds to the tenant's sums of the current day.
func (s *Service) CountRuleEffects(tenant string, effects map[string]ingestrules.Effect) {
	s.addCounters(tenant, counters{RuleEffects: effects})
}

// CountLimitedBytes implements dailylimit.Store.
func (s *Service) CountLimitedBytes(tenant string, byteCount int64) {
	s.addCounters(tenant, counters{LimitedBytes: byteCount})
}

// ReadLimitedBytes implements dailylimit.Store.
func (s *Service) ReadLimitedBytes(ctx context.Context, tenant string, day time.Time) (int64, error) {
	sums, err := s.getRecentSums(ctx, day)
	return sums[tenant].LimitedBytes, err
}

func (s *Service) addCounters(tenant string, added counters) {
	if added.isEqual(counters{}) {
		return
	}
	day := s.config.Now().UTC().Truncate(dayDuration)
	s.countersMutex.Lock()
	defer s.countersMutex.Unlock()
	daily := s.countersByDay[day]
	if daily == nil {
		daily = &dailyCounters{key: CounterPrefix + formatDay(day) + "/" + rand.Text(), sums: countersByTenant{}}
		s.countersByDay[day] = daily
	}
	// tenant may alias the memory of a request.
	daily.sums.addCounters(strings.Clone(tenant), added)
	daily.isSaved = false
	daily.changeCount++
}

// SaveCounters writes the sums of this process that have changed.
func (s *Service) SaveCounters(ctx context.Context) error {
	if err := s.saveLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.saveLock.Release(1)
	today := s.config.Now().Truncate(dayDuration)
	s.countersMutex.Lock()
	maps.DeleteFunc(s.countersByDay, func(day time.Time, daily *dailyCounters) bool { return daily.isSaved && !day.Equal(today) })
	allDays := slices.Collect(maps.Values(s.countersByDay))
	s.countersMutex.Unlock()
	return parallel.Runner{}.RunTasks(len(allDays), 1, func(index int) error { return s.saveDailyCounters(ctx, allDays[index]) })
}

func (s *Service) saveDailyCounters(ctx context.Context, daily *dailyCounters) error {
	s.countersMutex.Lock()
	if daily.isSaved {
		s.countersMutex.Unlock()
		return nil
	}
	sums := maps.Clone(daily.sums)
	daily.isSaved = true
	s.countersMutex.Unlock()
	data, err := countersCodec.Encode(sums, 1)
	if err == nil {
		err = s.config.Store.Bucket().Put(ctx, daily.key, data)
	}
	if err != nil {
		s.countersMutex.Lock()
		daily.isSaved = false
		s.countersMutex.Unlock()
	}
	return err
}

func readCounters(ctx context.Context, store bucket.Bucket, key string) (countersByTenant, error) {
	stored, err := document.Document[countersByTenant]{Bucket: store, Key: key, Codec: countersCodec}.Read(ctx, document.Snapshot[countersByTenant]{})
	return stored.Value, err
}

// visitCounterKeys calls visit concurrently with each result of ListCounterKeys.
func (s *Service) visitCounterKeys(ctx context.Context, visit func(ctx context.Context, key string) error) error {
	keys, err := ListCounterKeys(ctx, s.config.Store.Bucket())
	if err != nil {
		return err
	}
	return parallel.Runner{}.RunUntilError(ctx, len(keys), maxParallelRequests, func(ctx context.Context, index int) error {
		return visit(ctx, keys[index])
	})
}

// sumCounters returns what all processes have saved for day.
func (s *Service) sumCounters(ctx context.Context, day time.Time) (countersByTenant, error) {
	var mutex sync.Mutex
	sums := countersByTenant{}
	err := s.visitCounterKeys(ctx, func(ctx context.Context, key string) error {
		if !strings.HasPrefix(key, CounterPrefix+formatDay(day)) {
			return nil
		}
		stored, err := readCounters(ctx, s.config.Store.Bucket(), key)
		if errors.Is(err, document.ErrCorrupt) {
			s.config.Logger.Warn("the usage omits the scanned and refused bytes of one process", "error", err)
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		for tenant, added := range stored {
			sums.addCounters(tenant, added)
		}
		return err
	})
	return sums, err
}

// recentSums is a result of sumCounters.
type recentSums struct {
	day, readTime time.Time
	sums          countersByTenant
}

// getRecentSums keeps the requests of tenants from reading an object of each process more often than those are saved.
func (s *Service) getRecentSums(ctx context.Context, day time.Time) (countersByTenant, error) {
	if err := s.recentLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.recentLock.Release(1)
	if !s.recent.day.Equal(day) || time.Since(s.recent.readTime) > s.getSaveInterval() {
		sums, err := s.sumCounters(ctx, day)
		if err != nil {
			return nil, err
		}
		s.recent = recentSums{day, time.Now(), sums}
	}
	return s.recent.sums, nil
}

// deleteCountersBefore deletes the counters of the days before day, which must be final.
func (s *Service) deleteCountersBefore(ctx context.Context, day time.Time) error {
	return s.visitCounterKeys(ctx, func(ctx context.Context, key string) error {
		if key >= CounterPrefix+formatDay(day) {
			return nil
		}
		return s.config.Store.Bucket().Delete(ctx, key)
	})
}
