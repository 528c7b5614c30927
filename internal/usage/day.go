package usage

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
)

const (
	// DayPrefix precedes the date in the key of a day's document.
	DayPrefix   = "usage/days/"
	dayDuration = 24 * time.Hour
)

var dayFormat = envelope.Format{Magic: "RUD", Version: 1}

// dayCodec writes version 2 for HasOmissionCounts or an account that requires it, and version 3 for the effects of rules.
var dayCodec = newMultiVersionCodec(dayFormat.Magic, 3, func(record dayRecord) byte {
	switch {
	case slices.ContainsFunc(record.Accounts, func(a account) bool { return len(a.Counters.RuleEffects) > 0 }):
		return 3
	case record.HasOmissionCounts || slices.ContainsFunc(record.Accounts, func(a account) bool { return a.requiresDayFormat2() }):
		return 2
	}
	return 1
})

// newMultiVersionCodec returns a codec that reads the format versions up to maxVersion, and writes the lowest one that
// a value needs, so that earlier releases read all that lacks their unknown fields.
func newMultiVersionCodec[Value any](magic string, maxVersion byte, selectVersion func(Value) byte) document.Codec[Value] {
	newCodec := func(formatVersion byte) document.Codec[Value] {
		return document.NewCBORCodec[Value](envelope.Format{Magic: magic, Version: formatVersion})
	}
	return document.Codec[Value]{
		Encode: func(value Value, version uint64) ([]byte, error) {
			return newCodec(selectVersion(value)).Encode(value, version)
		},
		Decode: func(data []byte) (value Value, version uint64, err error) {
			err = envelope.ErrUnsupportedVersion
			for formatVersion := maxVersion; formatVersion > 0 && errors.Is(err, envelope.ErrUnsupportedVersion); formatVersion-- {
				value, version, err = newCodec(formatVersion).Decode(data)
			}
			return value, version, err
		},
	}
}

// formatDay returns the UTC day of instant. The results sort in the order of time.
func formatDay(instant time.Time) string { return instant.UTC().Format(time.DateOnly) }

// account is the state of one tenant on one day.
type account struct {
	Tenant string `cbor:"1,keyasint"`
	// Latest is the latest measurement that succeeded.
	Latest Measurement `cbor:"2,keyasint"`
	// StartBytes is the part of Latest.TotalBytes that earlier days have counted.
	StartBytes int64    `cbor:"3,keyasint,omitempty"`
	Counters   counters `cbor:"4,keyasint"`
	// IsStale is set if the latest sample could not measure all bytes of the tenant.
	IsStale bool `cbor:"5,keyasint,omitempty"`
	// HasOmission is set if the day may lack ingested bytes that no later sample counts.
	HasOmission bool         `cbor:"6,keyasint,omitempty"`
	Dropped     droppedBytes `cbor:"7,keyasint,omitzero"`
}

func (a *account) requiresDayFormat2() bool {
	return a.Latest.Retained.Day != 0 || a.Latest.OmissionCount != 0 || a.Latest.AbandonedBytes != 0 || a.HasOmission || a.Dropped != droppedBytes{}
}

func (a *account) getIngestedBytes() int64 { return max(0, a.Latest.TotalBytes-a.StartBytes) }

func (s *Service) applyMeasurement(ctx context.Context, a *account, measurement Measurement) {
	// Format 1 has no record of what a rebuild has dropped.
	if a.Latest.ResetVersion != 0 && a.Dropped.Day == 0 {
		a.Dropped = droppedBytes{Day: measurement.Recent.Day, RecentBytes: unknownBytes, RetainedBytes: unknownBytes}
	}
	hasOmission := measurement.OmissionCount > a.Latest.OmissionCount
	if measurement.ResetVersion != a.Latest.ResetVersion {
		manifest, err := s.config.Store.ReadManifest(ctx, a.Tenant)
		isRecentIntact := err == nil && s.config.getFirstIntactDay(a.Tenant, manifest) < measurement.Recent.Day
		newBytes := a.Dropped.applyRebuild(a.Latest, measurement, isRecentIntact)
		// Both sizes of Recent include undecided bytes, so the totals must too. Those of a.Latest are never counted.
		a.StartBytes, hasOmission = measurement.TotalBytes+measurement.UndecidedBytes-a.getIngestedBytes()-newBytes, true
	} else if measurement.AbandonedBytes > a.Latest.AbandonedBytes {
		a.Dropped.addAbandonedBytes(measurement, measurement.AbandonedBytes-a.Latest.AbandonedBytes)
	}
	a.Latest, a.IsStale = measurement, measurement.UndecidedBytes > 0
	a.HasOmission = a.HasOmission || hasOmission
}

// mayHaveUncountedOmission reports whether a commit before cluster version 2 may have omitted entries of tenant. Only a commit that
// follows or performs a removal or a rebuild omits any.
func (s *Service) mayHaveUncountedOmission(ctx context.Context, tenant string) bool {
	if s.config.HasIrrevocableDeletions != nil && s.config.HasIrrevocableDeletions(tenant) {
		return true
	}
	manifest, err := s.config.Store.ReadManifest(ctx, tenant)
	return err != nil || manifest.GetIngestionCounter().ResetVersion != 0 || !manifest.GetRemovalRecord().UnknownExpiryRange.IsEmpty()
}

// applyCounters takes the sums of all processes. Those only grow, unless an object is lost.
func (a *account) applyCounters(sums counters) {
	sums.LimitedBytes = 0
	a.Counters = a.Counters.getMaximum(sums)
}

// dayRecord is the content of a day's document.
type dayRecord struct {
	IsFinal bool `cbor:"1,keyasint"`
	// Accounts is sorted by tenant.
	Accounts []account `cbor:"2,keyasint"`
	// HasOmissionCounts is set if the manifests count every omission that a later sample of this day or the next one can find.
	HasOmissionCounts bool `cbor:"3,keyasint,omitempty"`
}

// newSuccessor returns the state of the next day before its first sample. If r has a total below its starting one, an earlier
// day has counted duplicates, and the next day is credited with them.
func (r dayRecord) newSuccessor() (successor dayRecord) {
	successor.HasOmissionCounts = r.HasOmissionCounts
	for _, previous := range r.Accounts {
		latest := previous.Latest
		if latest == (Measurement{Recent: RecentBytes{Day: latest.Recent.Day}, Retained: RecentBytes{Day: latest.Retained.Day}}) && previous.StartBytes == 0 {
			continue
		}
		successor.Accounts = append(successor.Accounts, account{
			Tenant: previous.Tenant, Latest: previous.Latest, StartBytes: previous.StartBytes + previous.getIngestedBytes(),
			Dropped: previous.Dropped,
		})
	}
	return successor
}

func (r dayRecord) getAccount(tenant string) account {
	index, exists := slices.BinarySearchFunc(r.Accounts, tenant, func(a account, tenant string) int { return cmp.Compare(a.Tenant, tenant) })
	if !exists {
		return account{Tenant: tenant}
	}
	return r.Accounts[index]
}

func newDayDocument(store bucket.Bucket, key string) document.Versioned[dayRecord] {
	day := document.NewVersioned[dayRecord](store, key, dayFormat)
	day.Codec = dayCodec
	day.RepairAdvice = "restore its latest version, or abandon that day's usage by deleting both it and " + day.Marker.Key
	return day
}

func (s *Service) getDayDocument(day time.Time) document.Versioned[dayRecord] {
	return newDayDocument(s.config.Store.Bucket(), DayPrefix+formatDay(day))
}

// listDays returns the days that have or had a document, in order.
func listDays(ctx context.Context, store bucket.Bucket) (days []time.Time, _ error) {
	keys, err := document.ListVersionedKeys(ctx, store, DayPrefix)
	for _, key := range keys {
		if day, err := time.Parse(time.DateOnly, strings.TrimPrefix(key, DayPrefix)); err == nil {
			days = append(days, day)
		}
	}
	return days, err
}

// repairLatestDay replaces the latest document, if it is damaged, by its state before any sample. The next sample restores the rest.
func repairLatestDay(ctx context.Context, store bucket.Bucket, now time.Time) error {
	keys, err := ListDayKeys(ctx, store)
	if err != nil || len(keys) == 0 {
		return err
	}
	latest := newDayDocument(store, keys[len(keys)-1])
	state, err := latest.ReadStoredState(ctx)
	if err != nil {
		return err
	}
	// This check follows the read of state, so the replacement cannot overwrite what another node has repaired.
	if _, _, err := latest.ReadVerified(ctx, document.Snapshot[dayRecord]{}); !document.IsDamage(err) {
		return err
	}
	var previous document.Snapshot[dayRecord]
	if len(keys) > 1 {
		if previous, _, err = newDayDocument(store, keys[len(keys)-2]).ReadVerified(ctx, previous); err != nil {
			return err
		}
	}
	return latest.ReplaceValue(ctx, state, latest.GetReplacementVersion(state, now), previous.Value.newSuccessor())
}
