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

// A commit that expires entries records its cutoff in the root. Only a change that lengthens the retention reads that record;
// tenant/expired.go has the protocol.

const (
	// expiryArrivalMargin covers the lag of this node's corrected clock behind those that assign arrivals.
	expiryArrivalMargin = 5 * time.Second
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
		expired.IsRetention, expired.ArrivalEnd = false, now.Add(expiryArrivalMargin).UnixMicro()
		lastTimestamp := lastRemoved
		r.Expiries = slices.Clone(r.Expiries)
		if index := slices.IndexFunc(r.Expiries, func(other model.Expiry) bool { return other.Deletion.HasSameSelectors(expired) }); index >= 0 {
			lastTimestamp = max(lastTimestamp, r.Expiries[index].Deletion.TimeRange.Max)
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

// ReadExpiries is a tenant.ExpiryReader. It gives each root a new version first, so a commit in flight has either applied, or
// evaluates its Change.CheckPrecondition again.
func (s *Store) ReadExpiries(ctx context.Context, isSelected func(tenant string) bool) (map[string][]model.Expiry, error) {
	tenants, err := s.ListTenants(ctx)
	if err != nil {
		return nil, err
	}
	tenants = slices.DeleteFunc(tenants, func(tenant string) bool { return !isSelected(tenant) })
	expiries, isUnreadable := make([][]model.Expiry, len(tenants)), make([]bool, len(tenants))
	if err := s.environment.RunUntilError(ctx, len(tenants), maxParallelExpiryReads, func(ctx context.Context, index int) (err error) {
		expiries[index], err = s.readFinalExpiries(ctx, tenants[index])
		if isUnreadable[index] = IsDamage(err) || errors.Is(err, envelope.ErrUnsupportedVersion); err == nil || isUnreadable[index] {
			return nil
		}
		return fmt.Errorf("read the expiries of tenant %q: %w", tenants[index], err)
	}); err != nil {
		return nil, err
	}
	byTenant := map[string][]model.Expiry{}
	for index, tenant := range tenants {
		if len(expiries[index]) > 0 || isUnreadable[index] {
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
