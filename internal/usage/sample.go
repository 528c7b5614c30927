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
	// maxPublicationTime bounds how long a stalled publication delays the end of a day.
	maxPublicationTime   = 30 * time.Minute
	maxOmissionRetryTime = 2 * time.Minute
)

// openDay is the earliest day that is not final.
type openDay struct {
	day time.Time
	// snapshot has a value also if the document does not exist yet.
	snapshot document.Snapshot[dayRecord]
}

// readOpenDay returns today in a cluster without any document.
func (s *Service) readOpenDay(ctx context.Context, today time.Time) (openDay, error) {
	days, err := listDays(ctx, s.config.Store.Bucket())
	if err != nil || len(days) == 0 {
		return openDay{today, document.Snapshot[dayRecord]{Value: dayRecord{HasOmissionCounts: true}}}, err
	}
	day := days[len(days)-1]
	latest, err := s.getDayDocument(day).ReadAndMark(ctx, document.Snapshot[dayRecord]{})
	if document.IsDamage(err) {
		s.config.Logger.Warn("computing the usage of the latest day again", "error", err)
		if err = repairLatestDay(ctx, s.config.Store.Bucket(), s.config.Now()); err == nil {
			latest, err = s.getDayDocument(day).ReadAndMark(ctx, document.Snapshot[dayRecord]{})
		}
	}
	if latest.Value.IsFinal {
		return openDay{day.Add(dayDuration), document.Snapshot[dayRecord]{Value: latest.Value.newSuccessor()}}, err
	}
	return openDay{day, latest}, err
}

// writeDay stores the value of open. It returns document.ErrSuperseded if its document has changed since readOpenDay.
func (s *Service) writeDay(ctx context.Context, open openDay) error {
	_, err := s.getDayDocument(open.day).UpdateAndMark(ctx, open.snapshot, func(current document.Snapshot[dayRecord], _ bool) (*dayRecord, error) {
		if current.Version != open.snapshot.Version {
			return nil, document.ErrSuperseded
		}
		return &open.snapshot.Value, nil
	})
	return err
}

// finalizePastDays takes the last sample of each day that has ended, and creates the document of the next day, which it returns.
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
		if err != nil {
			return time.Time{}, err
		}
		if open.day.Before(today) {
			var omissions parallel.ErrorSummary
			if err := s.sampleTenants(ctx, &open, "", &omissions); err != nil {
				return time.Time{}, err
			}
			if err := s.acceptOmissions(open.day, omissions.Err()); err != nil {
				return time.Time{}, err
			}
			open.snapshot.Value.IsFinal, open.snapshot.Value.HasOmissionCounts = true, true
		} else if open.snapshot.Exists() {
			return open.day, s.deleteCountersBefore(ctx, open.day)
		}
		if err := s.writeDay(ctx, open); err != nil && !errors.Is(err, document.ErrSuperseded) {
			return time.Time{}, err
		}
	}
}

// acceptOmissions returns omissions, the failures of a day's last sample, unless they have persisted. A brief fault thus moves no
// bytes to a later day, and a damaged tenant does not delay the others for long.
func (s *Service) acceptOmissions(day time.Time, omissions error) error {
	if omissions == nil {
		return nil
	}
	if s.firstOmissionTime.Before(day.Add(dayDuration)) {
		s.firstOmissionTime = s.config.Now()
	}
	if s.config.Now().Sub(s.firstOmissionTime) < maxOmissionRetryTime {
		return omissions
	}
	s.config.Logger.Warn("some usage of a day is not measured, and counts on a later day", "day", formatDay(day), "error", omissions)
	return nil
}

// takeSample brings the current day up to date with every push that was acknowledged before the call. onlyTenant is empty for
// all tenants. If some tenants cannot be measured, it stores the others and returns an error.
func (s *Service) takeSample(ctx context.Context, onlyTenant string) error {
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
		var omissions parallel.ErrorSummary
		if err := s.sampleTenants(ctx, &open, onlyTenant, &omissions); err != nil {
			return err
		}
		if err := s.writeDay(ctx, open); !errors.Is(err, document.ErrSuperseded) {
			return errors.Join(err, omissions.Err())
		}
	}
}

// accountTable is the editable form of dayRecord.Accounts.
type accountTable map[string]*account

func (t accountTable) getOrCreate(tenant string) *account {
	if t[tenant] == nil {
		t[tenant] = &account{Tenant: tenant}
	}
	return t[tenant]
}

// sampleTenants updates the value of open. It adds to omissions the failures that leave that value valid but incomplete.
func (s *Service) sampleTenants(ctx context.Context, open *openDay, onlyTenant string, omissions *parallel.ErrorSummary) (err error) {
	accounts := accountTable{}
	for _, stored := range open.snapshot.Value.Accounts {
		accounts[stored.Tenant] = &stored
	}
	publicationCtx, cancel := context.WithTimeout(ctx, maxPublicationTime)
	defer cancel()
	omissions.Add(s.config.Cluster.PublishCluster(publicationCtx))
	tenants := []string{onlyTenant}
	if onlyTenant == "" {
		if tenants, err = s.listAllTenants(ctx, accounts); err != nil {
			return err
		}
	}
	omissions.Add(s.measureAccounts(ctx, accounts, tenants))
	if !open.snapshot.Value.HasOmissionCounts {
		_ = parallel.Runner{}.RunTasks(len(tenants), maxParallelBatches, func(index int) error {
			current := accounts[tenants[index]]
			current.IsStale = current.IsStale || s.mayHaveUncountedOmission(ctx, current.Tenant)
			return nil
		})
	}
	sums, err := s.sumCounters(ctx, open.day)
	for tenant := range sums {
		accounts.getOrCreate(tenant).applyCounters(sums[tenant])
	}
	open.snapshot.Value.Accounts = nil
	for _, tenant := range slices.Sorted(maps.Keys(accounts)) {
		open.snapshot.Value.Accounts = append(open.snapshot.Value.Accounts, *accounts[tenant])
	}
	return err
}

// listAllTenants includes those whose manifest is missing, so that their measurement reports the damage.
func (s *Service) listAllTenants(ctx context.Context, accounts accountTable) ([]string, error) {
	published, err := s.config.Store.ListTenants(ctx)
	for _, tenant := range published {
		accounts.getOrCreate(tenant)
	}
	return slices.Sorted(maps.Keys(accounts)), err
}

// measureAccounts updates the accounts of tenants, or marks them as stale.
func (s *Service) measureAccounts(ctx context.Context, accounts accountTable, tenants []string) error {
	nodeCount := max(s.config.Cluster.CountNodes(), 1)
	batches := slices.Collect(slices.Chunk(tenants, min(len(tenants)/nodeCount+1, tenantsPerBatch)))
	var mutex sync.Mutex
	return parallel.Runner{}.RunTasks(len(batches), min(2*nodeCount, maxParallelBatches), func(batchIndex int) error {
		result, err := s.config.Cluster.MeasureBatch(ctx, batches[batchIndex])
		mutex.Lock()
		defer mutex.Unlock()
		for index, tenant := range batches[batchIndex] {
			if err == nil && result.Measurements[index] != nil {
				s.applyMeasurement(ctx, accounts.getOrCreate(tenant), *result.Measurements[index])
			} else {
				accounts.getOrCreate(tenant).IsStale = true
			}
		}
		if result.Error != "" {
			return errors.New(result.Error)
		}
		return err
	})
}
