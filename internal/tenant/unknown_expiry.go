package tenant

import "time"

// A manifest that is damaged, was rebuilt after damage, or comes from an earlier release does not show what has expired
// (model.NewUnknownExpiry). A longer retention then deletes nothing, and returns a late copy of an expired entry.
//
// A node of the previous release assumes instead that everything had expired. The record here limits that, during a rolling
// upgrade and after a rollback.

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
