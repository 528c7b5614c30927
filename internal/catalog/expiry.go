package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// A commit that expires entries records its cutoff in the root, for the usage and for tenant/cutoff_import.go. A root
// that has lost its record, or never had one, holds a model.NewUnknownExpiry instead.

const (
	// unknownEndMargin covers the tolerance of the corrected clocks.
	unknownEndMargin = time.Second
	// maxParallelExpiryReads bounds the manifests that ReadExpiries works on at once.
	maxParallelExpiryReads = 64
)

// addExpiries replaces r.Expiries, which it does not modify. No cutoff passes the newest timestamp of a removed object.
// now is the corrected time, like the arrivals. The confirmed time lags it by as much as the bucket's clock does.
func (r *root) addExpiries(change Change, settingsVersion uint64, now time.Time) {
	lastRemoved := int64(math.MinInt64)
	for index := range change.Remove {
		lastRemoved = max(lastRemoved, change.Remove[index].Section.TimeRange.Max)
	}
	for _, expired := range change.Expired {
		expired.IsRetention, expired.ArrivalEnd = false, now.Add(model.ExpiryArrivalMargin).UnixMicro()
		lastTimestamp := lastRemoved
		r.Expiries = slices.Clone(r.Expiries)
		if index := slices.IndexFunc(r.Expiries, func(other model.Expiry) bool { return other.Deletion.HasSameSelectors(expired) }); index >= 0 {
			previous := r.Expiries[index]
			lastTimestamp = max(lastTimestamp, previous.Deletion.TimeRange.Max)
			// A pass with an earlier cutoff can commit later. But after a longer retention, or clocks that were ahead, the previous
			// range may have unexpired entries.
			if previous.SettingsVersion == settingsVersion && previous.Deletion.ArrivalEnd <= expired.ArrivalEnd {
				expired.TimeRange.Max = max(expired.TimeRange.Max, previous.Deletion.TimeRange.Max)
			}
			r.Expiries = slices.Delete(r.Expiries, index, index+1)
		}
		expired.TimeRange.Max = min(expired.TimeRange.Max, lastTimestamp)
		r.Expiries = append(r.Expiries, model.Expiry{Deletion: expired, SettingsVersion: settingsVersion})
	}
	r.Expiries = r.Expiries[max(0, len(r.Expiries)-model.MaxExpiries):]
}

func (s *Store) getSettingsVersion() uint64 {
	if s.freshness.getSettingsVersion == nil {
		return 0
	}
	return s.freshness.getSettingsVersion()
}

// getUnknownEnd returns the end of an unknown expiry whose commits precede lastTime.
func getUnknownEnd(lastTime time.Time) int64 { return lastTime.Add(unknownEndMargin).UnixMicro() }

// boundUnknownExpiry gives end to the unknown expiry of a root that was decoded from an earlier format. It replaces r.Expiries.
func (r *root) boundUnknownExpiry(end int64) {
	if len(r.Expiries) == 0 {
		return
	}
	if current, isUnknown := r.Expiries[0].GetUnknownEnd(); isUnknown && current == model.UnboundedEnd {
		r.Expiries = append([]model.Expiry{model.NewUnknownExpiry(end)}, r.Expiries[1:]...)
	}
}

// ReadExpiries is a tenant.ExpiryReader. It gives each root a new version first, so a commit in flight has either applied, or
// evaluates its Change.CheckPrecondition again. It skips damaged manifests.
func (s *Store) ReadExpiries(ctx context.Context, tenants []string) (_ map[string][]model.Expiry, err error) {
	if tenants == nil {
		if tenants, err = s.ListTenants(ctx); err != nil {
			return nil, err
		}
	}
	expiries := make([][]model.Expiry, len(tenants))
	if err := s.environment.RunUntilError(ctx, len(tenants), maxParallelExpiryReads, func(ctx context.Context, index int) (err error) {
		tenant := tenants[index]
		expiries[index], err = s.readFinalExpiries(ctx, tenant)
		if err != nil && !IsDamage(err) && !errors.Is(err, envelope.ErrUnsupportedVersion) {
			return fmt.Errorf("read the expiries of tenant %q: %w", tenant, err)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	byTenant := map[string][]model.Expiry{}
	for index, tenant := range tenants {
		if len(expiries[index]) > 0 {
			byTenant[tenant] = expiries[index]
		}
	}
	return byTenant, nil
}

func (s *Store) readFinalExpiries(ctx context.Context, tenant string) ([]model.Expiry, error) {
	manifest, err := s.ReadManifest(ctx, tenant)
	if err != nil || manifest.Version() == 0 {
		return nil, err
	}
	if manifest, err = manifest.advanceVersion(ctx); err != nil {
		return nil, err
	}
	return manifest.snapshot.Value.Expiries, nil
}
