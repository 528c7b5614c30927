package tenant

import (
	"context"
	"errors"
	"math"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/wait"
)

// A manifest that is damaged, was rebuilt after damage, or comes from an earlier release does not show what has expired. It shows
// only a time before which the unrecorded expiries were committed (model.NewUnknownExpiry). A longer retention then assumes the
// largest cutoffs that the previous one permitted at that time. That deletes entries, so it needs a confirmed time (I10).

// errUnconfirmedTime means that a longer retention must wait until the clocks confirm the time.
var errUnconfirmedTime = errors.New("its cutoff needs a time that the bucket and a second node confirm")

// shortening records that a tenant had PreviousRetention until at least Time, in Unix microseconds. It keeps a mistaken
// shortening reversible, if the unknown expiry precedes it.
type shortening struct {
	Time              int64    `json:"time,string"`
	PreviousRetention Duration `json:"previous_retention"`
}

// recordShortening does nothing unless t gives tenant a shorter retention than before, and confirmedTime is not zero.
func (t *transaction) recordShortening(before *registryContent, tenant string, confirmedTime time.Time) {
	if previous := before.getRetention(tenant); t.getRetention(tenant) < previous && !confirmedTime.IsZero() {
		expired := t.getExpiredEntries(tenant)
		expired.Shortening = shortening{Time: confirmedTime.UnixMicro(), PreviousRetention: previous}
		t.editPage(getPageIndex(tenant)).Expired[tenant] = expired
	}
}

// findNewUnknownEnd returns the end of the unknown expiry among expiries, unless e has its deletions.
func (e expiredEntries) findNewUnknownEnd(expiries []model.Expiry) (end int64, isFound bool) {
	for _, expiry := range expiries {
		if end, isUnknown := expiry.GetUnknownEnd(); isUnknown {
			return end, end != e.UnknownEnd || end == model.UnboundedEnd
		}
	}
	return 0, false
}

// assumeExpiries returns, for a new unknown expiry among expiries, the largest expiries that the retentions of tenant permitted.
// now is the corrected time.
func (c *registryContent) assumeExpiries(tenant string, expiries []model.Expiry, confirmedTime, now time.Time) (assumed []model.Expiry) {
	expired, policy := c.getExpiredEntries(tenant), c.getRetentionPolicy(tenant)
	end, isFound := expired.findNewUnknownEnd(expiries)
	if !isFound || confirmedTime.IsZero() {
		return nil
	}
	if end <= expired.Shortening.Time {
		policy.defaultPeriod = max(policy.defaultPeriod, expired.Shortening.PreviousRetention)
	}
	endTime := time.UnixMicro(min(end, confirmedTime.UnixMicro()))
	deletions := append(policy.ListDeletions(endTime), model.Deletion{
		Query: model.AllStreamsQuery, TimeRange: model.TimeRange{Min: math.MinInt64, Max: endTime.UnixNano() - int64(policy.getLongestPeriod()) - 1},
	})
	for _, deletion := range deletions {
		// The cutoff of unlimitedRetention is negative.
		if deletion.TimeRange.Max >= 0 {
			deletion.IsRetention, deletion.ArrivalEnd = false, now.Add(model.ExpiryArrivalMargin).UnixMicro()
			assumed = append(assumed, model.Expiry{Deletion: deletion, SettingsVersion: max(c.root.Version, expired.MinVersion)})
		}
	}
	return assumed
}

// confirmCurrentTime returns a confirmed time that no earlier one exceeds. The bucket tells its time in whole seconds, so the
// lag of the confirmed time varies, and this waits for up to a second.
func (r *Registry) confirmCurrentTime(ctx context.Context) (time.Time, error) {
	confirmedTime, err := r.readConfirmedTime(ctx)
	if err != nil {
		return time.Time{}, err
	}
	lag := min(r.getTime().Sub(confirmedTime), time.Second)
	if lag <= 0 {
		return confirmedTime, nil
	}
	wait.Sleep(ctx, lag)
	return confirmedTime.Add(lag), ctx.Err()
}
