package replica

import (
	"slices"
	"time"
)

// CollectPublicationLags raises the element of lags for each large tenant to the age of its oldest unpublished data. It does
// nothing and returns false if uploads are failing, since those ages then say nothing about the load.
func (r *Replica) CollectPublicationLags(lags map[string]time.Duration) (isValid bool) {
	now := r.environment.Now()
	if r.flusher.summarize(now).IsFailing || r.largePublisher.summarize(now).IsFailing {
		return false
	}
	isDue := func(record *Record) bool { return record.isLarge && record.futureLead <= largeFlushAge }
	for tenant, records := range r.tenantRecords {
		if index := slices.IndexFunc(records, isDue); index >= 0 {
			lags[tenant] = max(lags[tenant], now.Sub(records[index].storeTime))
		}
	}
	for _, notice := range r.notices {
		if notice.Object.ID.IsLargeTenantObject() {
			for _, section := range notice.Object.Sections {
				lags[section.Tenant] = max(lags[section.Tenant], largeFlushAge+now.Sub(notice.storeTime))
			}
		}
	}
	return true
}
