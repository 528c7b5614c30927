package usage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/parallel"
)

const (
	tenantsPerBatch    = 128
	maxParallelBatches = 64
)

var errConcurrentSample = errors.New("another node has taken a sample meanwhile")

// openDay is the earliest day that is not final.
type openDay struct {
	day time.Time
	// snapshot has a value also if the document does not exist yet.
	snapshot document.Snapshot[dayRecord]
}

// readOpenDay returns today in a cluster without any document.
func (s *Service) readOpenDay(ctx context.Context, today time.Time) (openDay, error) {
	days, err := s.ListDays(ctx)
	if err != nil || len(days) == 0 {
		return openDay{today, document.Snapshot[dayRecord]{Value: dayRecord{}.newSuccessor()}}, err
	}
	day, err := ParseDay(days[len(days)-1])
	if err != nil {
		return openDay{}, err
	}
	latest, err := getDayDocument(s.config.Store.Bucket(), day).Read(ctx, document.Snapshot[dayRecord]{Version: 1})
	if latest.Value.IsFinal {
		return openDay{day.Add(dayDuration), document.Snapshot[dayRecord]{Value: latest.Value.newSuccessor()}}, nil
	}
	return openDay{day, latest}, err
}

// writeDay stores the value of open, unless its document has changed since readOpenDay.
func (s *Service) writeDay(ctx context.Context, open openDay) error {
	_, err := getDayDocument(s.config.Store.Bucket(), open.day).Update(ctx, open.snapshot, func(current document.Snapshot[dayRecord], _ bool) (*dayRecord, error) {
		if current.Version != open.snapshot.Version {
			return nil, errConcurrentSample
		}
		return &open.snapshot.Value, nil
	})
	return err
}

// finalizePastDays takes the last sample of each day that has ended, and creates the document of the next day, which it returns.
// A tenant that cannot be measured does not delay the others: its bytes count on a later day.
func (s *Service) finalizePastDays(ctx context.Context) (time.Time, error) {
	if err := s.sampleLock.Acquire(ctx, 1); err != nil {
		return time.Time{}, err
	}
	defer s.sampleLock.Release(1)
	now, err := s.config.ReadConfirmedTime(ctx)
	if err != nil {
		return time.Time{}, err
	}
	today := now.Truncate(dayDuration)
	for {
		open, err := s.readOpenDay(ctx, today)
		hasEnded := open.day.Before(today)
		if err != nil {
			return time.Time{}, err
		}
		if !hasEnded && open.snapshot.Exists() {
			return open.day, s.deleteScansBefore(ctx, open.day)
		}
		if hasEnded {
			omissions, err := s.sampleTenants(ctx, &open, "")
			if err != nil {
				return time.Time{}, err
			}
			if err := omissions.Err(); err != nil {
				s.config.Logger.Warn("some usage of a day is not measured, and counts on a later day", "day", FormatDay(open.day), "error", err)
			}
			open.snapshot.Value.IsFinal = true
		}
		if err := s.writeDay(ctx, open); err != nil && !errors.Is(err, errConcurrentSample) {
			return time.Time{}, err
		}
	}
}

// TakeSample brings the current day up to date with every push that was acknowledged before the call. onlyTenant is empty for
// all tenants. If some tenants cannot be measured, it stores the others and returns an error.
func (s *Service) TakeSample(ctx context.Context, onlyTenant string) error {
	today, err := s.finalizePastDays(ctx)
	if err != nil {
		return err
	}
	if err := s.sampleLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.sampleLock.Release(1)
	for {
		open, err := s.readOpenDay(ctx, today)
		if err != nil {
			return err
		}
		omissions, err := s.sampleTenants(ctx, &open, onlyTenant)
		if err != nil {
			return err
		}
		if err := s.writeDay(ctx, open); !errors.Is(err, errConcurrentSample) {
			return errors.Join(err, omissions.Err())
		}
	}
}

// sampleTenants updates the value of open. omissions holds the failures that leave that value valid but incomplete.
func (s *Service) sampleTenants(ctx context.Context, open *openDay, onlyTenant string) (omissions *parallel.ErrorSummary, err error) {
	omissions = &parallel.ErrorSummary{}
	record := &open.snapshot.Value
	record.SampledAt = s.config.Now().UTC()
	hasUnpublishedData, err := s.config.Cluster.PrepareSample(ctx)
	omissions.Add(err)
	tenants := []string{onlyTenant}
	if onlyTenant == "" {
		if tenants, err = s.listChangedTenants(ctx, record.Accounts, hasUnpublishedData, err == nil); err != nil {
			return nil, err
		}
	}
	omissions.Add(s.measureAccounts(ctx, record.Accounts, tenants))
	scans, err := s.sumScans(ctx, open.day)
	for tenant, byteCount := range scans {
		current := record.Accounts[tenant]
		current.ScannedBytes = byteCount
		record.Accounts[tenant] = current
	}
	maps.DeleteFunc(record.Accounts, func(_ string, current account) bool { return current == account{} })
	return omissions, err
}

// listChangedTenants omits the tenants whose measurement still holds, so an idle or expired tenant costs no request. That
// can be known only if hasUnpublishedData isComplete.
func (s *Service) listChangedTenants(ctx context.Context, accounts map[string]account, hasUnpublishedData map[string]bool, isComplete bool) ([]string, error) {
	published, err := s.config.Store.ListTenants(ctx)
	changed := map[string]bool{}
	maps.Copy(changed, hasUnpublishedData)
	for tenant := range accounts {
		changed[tenant] = true
	}
	for _, tenant := range published {
		if known := accounts[tenant.ID]; isComplete && !hasUnpublishedData[tenant.ID] && !known.IsStale && known.RootETag == tenant.RootETag {
			delete(changed, tenant.ID)
		} else {
			changed[tenant.ID] = true
		}
	}
	return slices.Sorted(maps.Keys(changed)), err
}

// measureAccounts updates the accounts of tenants, or marks them as stale.
func (s *Service) measureAccounts(ctx context.Context, accounts map[string]account, tenants []string) error {
	nodeCount := max(s.config.Cluster.CountNodes(), 1)
	batches := slices.Collect(slices.Chunk(tenants, min(len(tenants)/nodeCount+1, tenantsPerBatch)))
	var mutex sync.Mutex
	return parallel.Runner{}.RunTasks(len(batches), min(2*nodeCount, maxParallelBatches), func(batchIndex int) error {
		result, err := s.config.Cluster.MeasureBatch(ctx, batches[batchIndex])
		mutex.Lock()
		defer mutex.Unlock()
		for index, tenant := range batches[batchIndex] {
			current := accounts[tenant]
			current.IsStale = true
			if err == nil && result.Measurements[index] != nil {
				current = current.applyMeasurement(*result.Measurements[index])
			}
			accounts[tenant] = current
		}
		if result.Error != "" {
			return errors.New(result.Error)
		}
		return err
	})
}
