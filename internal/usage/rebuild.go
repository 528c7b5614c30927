package usage

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/memory"
	"ringlog/internal/sched"
)

// rebuildMeasurementTimeout bounds how long each of its two measurements delays a rebuild.
const rebuildMeasurementTimeout = 10 * time.Second

// MeasureAroundRebuild returns the result of rebuild, which restarts the counter of tenant. It stores a measurement before and after
// that, so that only the bytes in between depend on droppedBytes.applyRebuild.
func (s *Service) MeasureAroundRebuild(ctx context.Context, tenant string, rebuild func() error) error {
	isMeasured := s.storeMeasurement(ctx, tenant, false)
	err := rebuild()
	// The rebuild of a damaged manifest does not record the lost objects, so the new counter includes the resends of their entries.
	if err == nil && isMeasured {
		s.storeMeasurement(ctx, tenant, true)
	}
	return err
}

// storeMeasurement reports whether it has updated the account of tenant in the open day. It publishes nothing.
func (s *Service) storeMeasurement(ctx context.Context, tenant string, allowsReset bool) bool {
	ctx, cancel := context.WithTimeout(ctx, rebuildMeasurementTimeout)
	defer cancel()
	if s.sampleLock.Acquire(ctx, 1) != nil {
		return false
	}
	defer s.sampleLock.Release(1)
	for {
		open, err := s.readOpenDay(ctx, time.Time{})
		if err != nil || !open.snapshot.Exists() {
			return false
		}
		record := &open.snapshot.Value
		updated := record.getAccount(tenant)
		measurement, err := meter{s.config, tenant, memory.Compaction, sched.Compaction}.measureTenant(ctx, false)
		lacksManifest := measurement.StoredBytes == 0 && measurement.TotalBytes == 0 && measurement.ResetVersion == 0
		// A rebuild loses the undecided bytes of the previous measurement, and a tenant without a manifest needs no account.
		if err != nil || measurement.UndecidedBytes > 0 || lacksManifest ||
			!allowsReset && measurement.ResetVersion != updated.Latest.ResetVersion {
			return false
		}
		wasStale := updated.IsStale
		s.applyMeasurement(ctx, &updated, measurement)
		updated.IsStale = wasStale
		record.Accounts = append(slices.DeleteFunc(record.Accounts, func(other account) bool { return other.Tenant == tenant }), updated)
		slices.SortFunc(record.Accounts, func(x, y account) int { return strings.Compare(x.Tenant, y.Tenant) })
		if err := s.writeDay(ctx, open); !errors.Is(err, document.ErrSuperseded) {
			return err == nil
		}
	}
}
