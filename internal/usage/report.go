package usage

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/ingestrules"
	"ringlog/internal/memory"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

// dayMemoryBytes is the memory of a decoded day of about 50,000 tenants.
const dayMemoryBytes = 8 << 20

// Row is the usage of one tenant on one day.
type Row struct {
	Day           string `json:"day"`
	Tenant        string `json:"tenant"`
	IngestedBytes int64  `json:"ingested_bytes"`
	StoredBytes   int64  `json:"stored_bytes"`
	ScannedBytes  int64  `json:"scanned_bytes"`
	RefusedBytes  int64  `json:"refused_bytes"`
	// RuleEffects has the lines that each ingestion rule has dropped or redacted, by its name.
	RuleEffects map[string]ingestrules.Effect `json:"ingestion_rules,omitempty"`
	// IsFinal is set if the row never changes again.
	IsFinal bool `json:"final"`
	// IsStale is set if the day's latest sample could not measure all bytes of the tenant, or if the day omits some permanently.
	IsStale bool `json:"stale"`
}

// appendRow omits an account without any usage.
func (r dayRecord) appendRow(rows []Row, day time.Time, a account) []Row {
	isStale := a.IsStale || a.HasOmission
	if a.getIngestedBytes() == 0 && a.Latest.StoredBytes == 0 && a.Counters.isEqual(counters{}) && !isStale {
		return rows
	}
	return append(rows, Row{
		Day: formatDay(day), Tenant: a.Tenant, IngestedBytes: a.getIngestedBytes(), StoredBytes: a.Latest.StoredBytes,
		ScannedBytes: a.Counters.ScannedBytes, RefusedBytes: a.Counters.RefusedBytes, IsFinal: r.IsFinal, IsStale: isStale,
		RuleEffects: a.Counters.RuleEffects,
	})
}

// selection names the rows of a report.
type selection struct {
	firstDay, lastDay time.Time
	// tenant is empty for all tenants.
	tenant string
	// measuresOpenDay makes the row of the open day reflect the tenant's current manifest and the saved counters.
	measuresOpenDay bool
}

// visitRows calls visit with the rows of each selected day, in order.
func (s *Service) visitRows(ctx context.Context, selected selection, visit func([]Row) error) error {
	days, err := listDays(ctx, s.config.Store.Bucket())
	if err != nil {
		return status.Errorf(status.Unavailable, "list the days with usage: %w", err)
	}
	if len(days) == 0 {
		days = append(days, s.config.Now().Truncate(dayDuration))
	}
	isExcluded := func(day time.Time) bool { return day.Before(selected.firstDay) || day.After(selected.lastDay) }
	for _, day := range slices.DeleteFunc(days, isExcluded) {
		rows, err := s.readRows(ctx, day, selected)
		if err != nil {
			return status.Errorf(status.Unavailable, "read the usage of %s: %w", formatDay(day), err)
		}
		if err := visit(rows); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) readRows(ctx context.Context, day time.Time, selected selection) (rows []Row, _ error) {
	record, err := s.readAccounts(ctx, day, selected.tenant)
	if err == nil && selected.measuresOpenDay && !record.IsFinal {
		current := &record.Accounts[0]
		err = s.refreshAccount(ctx, day, current)
		current.IsStale = current.IsStale || !record.HasOmissionCounts && s.mayHaveUncountedOmission(ctx, current.Tenant)
	}
	for _, current := range record.Accounts {
		rows = record.appendRow(rows, day, current)
	}
	return rows, err
}

// readAccounts returns the record of day. Unless tenant is empty, it has only that account, and is read at that tenant's expense.
func (s *Service) readAccounts(ctx context.Context, day time.Time, tenant string) (dayRecord, error) {
	reservation, err := s.config.Memory.Reserve(ctx, memory.Request{Class: memory.Aggregate, Tenant: tenant, Bytes: dayMemoryBytes})
	if err != nil {
		return dayRecord{}, err
	}
	defer reservation.Release()
	stored := s.getDayDocument(day)
	decode := stored.Codec.Decode
	stored.Codec.Decode = func(data []byte) (record dayRecord, version uint64, err error) {
		err = s.config.Scheduler.Run(ctx, sched.Request{Class: sched.Scan, Tenant: tenant}, func(func() error) (err error) {
			record, version, err = decode(data)
			return err
		})
		return record, version, err
	}
	snapshot, _, err := stored.ReadVerified(ctx, document.Snapshot[dayRecord]{})
	if tenant != "" {
		snapshot.Value.Accounts = []account{snapshot.Value.getAccount(tenant)}
	}
	return snapshot.Value, err
}

// refreshAccount is a sample of one tenant that publishes and writes nothing, so a tenant's request may cause it.
func (s *Service) refreshAccount(ctx context.Context, day time.Time, current *account) error {
	measurement, err := meter{s.config, current.Tenant, memory.Aggregate, sched.Scan}.measureTenant(ctx, true)
	if err != nil {
		return err
	}
	s.applyMeasurement(ctx, current, measurement)
	sums, err := s.getRecentSums(ctx, day)
	current.applyCounters(sums[current.Tenant])
	return err
}
