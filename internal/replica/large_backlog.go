package replica

// AddLargeBacklogs adds the raw size of each large tenant's unpublished data to its element of backlogBytes. It does nothing and
// returns false if uploads are failing, since those sizes then say nothing about the load.
func (r *Replica) AddLargeBacklogs(backlogBytes map[string]int64) (isValid bool) {
	now := r.environment.Now()
	if failingTenants, _ := r.summarizeSlices(now); len(failingTenants) > 0 || r.flusher.summarize(now).IsFailing || r.largePublisher.summarize(now).IsFailing {
		return false
	}
	for tenant := range r.largeRecordCounts {
		var rawBytes int64
		for _, record := range r.tenantRecords[tenant] {
			if record.isLarge && record.futureLead <= largeFlushAge {
				rawBytes += int64(record.RawBytes)
			}
		}
		backlogBytes[tenant] += rawBytes
	}
	for _, notice := range r.notices {
		if notice.Object.ID.IsLargeTenantObject() {
			for _, section := range notice.Object.Sections {
				backlogBytes[section.Tenant] += section.RawBytes
			}
		}
	}
	return true
}
