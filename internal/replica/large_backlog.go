package replica

// AddLargeBacklogs adds the raw size of each large tenant's records to its element of backlogBytes.
func (r *Replica) AddLargeBacklogs(backlogBytes map[string]int64) {
	for tenant := range r.largeRecordCounts {
		var rawBytes int64
		for _, record := range r.tenantRecords[tenant] {
			if record.isLarge && record.futureLead <= largeFlushAge {
				rawBytes += int64(record.RawBytes)
			}
		}
		backlogBytes[tenant] += rawBytes
	}
}
