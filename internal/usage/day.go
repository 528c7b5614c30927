// Package usage records the bytes that each tenant ingests, stores and scans on each UTC day.
//
// The write path counts nothing: a counter there would be lost in a crash, and could not recognize a resent push. Instead, a
// sample measures each tenant's running total of distinct bytes from the stored data, and a day's ingestion is the growth of
// that total. The error of one sample therefore never accumulates; the next sample corrects it.
//
// Each day has one document. A sample updates the latest one by conditional PUT, and the first sample after midnight makes it
// final. A final document never changes, and is the only source of its successor's starting totals, so concurrent samplers
// cannot count a byte on two days.
package usage

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/status"
)

const (
	formatVersion = 1
	dayPrefix     = "usage/days/"
	dayDuration   = 24 * time.Hour
)

// ParseDay returns the start of a UTC day.
func ParseDay(text string) (time.Time, error) {
	day, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return day, status.Errorf(status.InvalidArgument, "day %.100q is not a date of the form YYYY-MM-DD", text)
	}
	return day, nil
}

// FormatDay returns the UTC day of instant. The results sort in the order of time.
func FormatDay(instant time.Time) string { return instant.UTC().Format(time.DateOnly) }

// account is the state of one tenant on one day.
type account struct {
	// Measurement is the latest one that succeeded.
	Measurement
	// StartBytes is the part of TotalBytes that earlier days have counted.
	StartBytes   int64 `json:"start_bytes,omitzero"`
	ScannedBytes int64 `json:"scanned_bytes,omitzero"`
	// IsStale is set if the latest sample could not measure the tenant.
	IsStale bool `json:"stale,omitzero"`
}

func (a account) getIngestedBytes() int64 { return max(0, a.TotalBytes-a.StartBytes) }

func (a account) applyMeasurement(measurement Measurement) account {
	if measurement.ResetVersion != a.ResetVersion {
		a.StartBytes = measurement.TotalBytes - a.getIngestedBytes()
	}
	a.Measurement = measurement
	a.IsStale = false
	return a
}

// dayRecord is the content of a day's document.
type dayRecord struct {
	SampledAt time.Time          `json:"sampled_at"`
	IsFinal   bool               `json:"final"`
	Accounts  map[string]account `json:"tenants"`
}

// newSuccessor returns the state of the next day before its first sample. If r has a total below its starting one, an earlier
// day has counted duplicates, and the next day is credited with them.
func (r dayRecord) newSuccessor() dayRecord {
	successor := dayRecord{SampledAt: r.SampledAt, Accounts: make(map[string]account, len(r.Accounts))}
	for tenant, previous := range r.Accounts {
		successor.Accounts[tenant] = account{Measurement: previous.Measurement, StartBytes: previous.StartBytes + previous.getIngestedBytes()}
	}
	return successor
}

func getDayDocument(store bucket.Bucket, day time.Time) document.Document[dayRecord] {
	return document.NewJSON[dayRecord](store, dayPrefix+FormatDay(day), formatVersion)
}

// Row is the usage of one tenant on one day.
type Row struct {
	Day           string `json:"day"`
	Tenant        string `json:"tenant"`
	IngestedBytes int64  `json:"ingested_bytes"`
	StoredBytes   int64  `json:"stored_bytes"`
	ScannedBytes  int64  `json:"scanned_bytes"`
	// IsFinal is set if the row never changes again.
	IsFinal bool `json:"final"`
	// IsStale is set if the day's latest sample could not measure the tenant. The missing bytes count at a later sample.
	IsStale bool `json:"stale"`
}

// ListDays returns the days that have a document, in order.
func (s *Service) ListDays(ctx context.Context) ([]string, error) {
	days := []string{}
	err := s.config.Store.Bucket().List(ctx, dayPrefix, func(info bucket.ObjectInfo) error {
		if day, err := ParseDay(strings.TrimPrefix(info.Key, dayPrefix)); err == nil {
			days = append(days, FormatDay(day))
		}
		return nil
	})
	return days, err
}

// ReadRows returns the rows of day that have any usage, by tenant. onlyTenant is empty for all tenants.
func (s *Service) ReadRows(ctx context.Context, day time.Time, onlyTenant string) ([]Row, error) {
	stored, err := getDayDocument(s.config.Store.Bucket(), day).Read(ctx, document.Snapshot[dayRecord]{})
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "read the usage of %s: %w", FormatDay(day), err)
	}
	if !stored.Exists() {
		return nil, status.Errorf(status.NotFound, "no usage is recorded for %s", FormatDay(day))
	}
	rows := []Row{}
	for _, tenant := range slices.Sorted(maps.Keys(stored.Value.Accounts)) {
		current := stored.Value.Accounts[tenant]
		row := Row{
			Day: FormatDay(day), Tenant: tenant, IngestedBytes: current.getIngestedBytes(), StoredBytes: current.StoredBytes,
			ScannedBytes: current.ScannedBytes, IsFinal: stored.Value.IsFinal, IsStale: current.IsStale,
		}
		if (onlyTenant == "" || onlyTenant == tenant) && (row.IngestedBytes+row.StoredBytes+row.ScannedBytes > 0 || row.IsStale) {
			rows = append(rows, row)
		}
	}
	return rows, nil
}
