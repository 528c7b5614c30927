package compactor

import (
	"context"
	"fmt"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/storage/verify"
)

func TestVerificationOfSmallTenantsTakesFewRoundTripsAndReportsProgress(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const tenantCount, maxRoundTrips = 60, 6
		for index := range tenantCount {
			f.publishRecords(f.newRecord(push{fmt.Sprint("tenant-", index), 1, 1, time.Minute}))
		}
		// The fixture's clock is virtual, so each second is one round trip.
		f.bucket.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
			time.Sleep(time.Second)
			return apply()
		})
		var startTime time.Time
		var actual verify.Progress
		report, err := verify.Run(t.Context(), f.newCompactor().store, verify.Options{ReportProgress: func(progress verify.Progress) {
			if actual = progress; startTime.IsZero() {
				startTime = time.Now()
			}
		}})
		requireNoError(t, err)
		if roundTrips := int(time.Since(startTime).Seconds()); roundTrips > maxRoundTrips {
			t.Errorf("the tenants took %d round trips; expected at most %d", roundTrips, maxRoundTrips)
		}
		expected := verify.Progress{VerifiedTenantCount: tenantCount, TenantCount: tenantCount, VerifiedBytes: report.StoredBytes}
		if actual != expected || report.DistinctEntries != tenantCount || report.ProblemCount > 0 {
			t.Errorf("the last progress is %+v, and the report %+v; expected %+v and one entry for each tenant", actual, report, expected)
		}
	})
}
