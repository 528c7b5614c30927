package usage

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/parallel"
)

const (
	scansPrefix         = "usage/scans/"
	maxParallelRequests = 64
)

// byteCounts holds sums by tenant.
type byteCounts map[string]int64

// dailyScans holds all that the queries of this process have scanned on one day. The process is the only writer of their
// document, and writes running sums, so a repeated write counts nothing twice.
type dailyScans struct {
	document document.Document[byteCounts]
	counts   byteCounts
	isSaved  bool
}

// CountScannedBytes adds to the tenant's sum of the current day.
func (s *Service) CountScannedBytes(tenant string, byteCount int64) {
	if byteCount == 0 {
		return
	}
	day := FormatDay(s.config.Now())
	s.scansMutex.Lock()
	defer s.scansMutex.Unlock()
	scans := s.scansByDay[day]
	if scans == nil {
		scans = &dailyScans{document: s.getScansDocument(scansPrefix + day + "/" + rand.Text()), counts: byteCounts{}}
		s.scansByDay[day] = scans
	}
	scans.counts[tenant] += byteCount
	scans.isSaved = false
}

func (s *Service) getScansDocument(key string) document.Document[byteCounts] {
	return document.NewJSON[byteCounts](s.config.Store.Bucket(), key, formatVersion)
}

// SaveScans writes the sums of CountScannedBytes that have changed.
func (s *Service) SaveScans(ctx context.Context) error {
	if err := s.saveLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.saveLock.Release(1)
	today := FormatDay(s.config.Now())
	s.scansMutex.Lock()
	maps.DeleteFunc(s.scansByDay, func(day string, scans *dailyScans) bool { return scans.isSaved && day != today })
	allScans := slices.Collect(maps.Values(s.scansByDay))
	s.scansMutex.Unlock()
	return parallel.Runner{}.RunTasks(len(allScans), 1, func(index int) error { return s.saveDailyScans(ctx, allScans[index]) })
}

func (s *Service) saveDailyScans(ctx context.Context, scans *dailyScans) error {
	s.scansMutex.Lock()
	if scans.isSaved {
		s.scansMutex.Unlock()
		return nil
	}
	counts := maps.Clone(scans.counts)
	scans.isSaved = true
	s.scansMutex.Unlock()
	_, err := scans.document.ReadAndUpdate(ctx, document.Snapshot[byteCounts]{}, func(document.Snapshot[byteCounts], bool) (*byteCounts, error) {
		return &counts, nil
	})
	if err != nil {
		s.scansMutex.Lock()
		scans.isSaved = false
		s.scansMutex.Unlock()
	}
	return err
}

// visitScans calls visit concurrently with the key of each document of scans below prefix.
func (s *Service) visitScans(ctx context.Context, prefix string, visit func(ctx context.Context, key string) error) error {
	var keys []string
	if err := s.config.Store.Bucket().List(ctx, prefix, func(info bucket.ObjectInfo) error {
		keys = append(keys, info.Key)
		return nil
	}); err != nil {
		return err
	}
	return parallel.Runner{}.RunUntilError(ctx, len(keys), maxParallelRequests, func(ctx context.Context, index int) error { return visit(ctx, keys[index]) })
}

// sumScans returns what all processes have saved for day.
func (s *Service) sumScans(ctx context.Context, day time.Time) (byteCounts, error) {
	var mutex sync.Mutex
	sums := byteCounts{}
	err := s.visitScans(ctx, scansPrefix+FormatDay(day)+"/", func(ctx context.Context, key string) error {
		stored, err := s.getScansDocument(key).Read(ctx, document.Snapshot[byteCounts]{})
		mutex.Lock()
		defer mutex.Unlock()
		for tenant, byteCount := range stored.Value {
			sums[tenant] += byteCount
		}
		return err
	})
	return sums, err
}

// deleteScansBefore deletes the documents of the days before day, which must be final.
func (s *Service) deleteScansBefore(ctx context.Context, day time.Time) error {
	return s.visitScans(ctx, scansPrefix, func(ctx context.Context, key string) error {
		if key >= scansPrefix+FormatDay(day) {
			return nil
		}
		return s.config.Store.Bucket().Delete(ctx, key)
	})
}
