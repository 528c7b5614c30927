package compactor

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
	"ringlog/internal/sched"
)

func TestStalledRequestsOfSomeTenantsDelayNoOtherRetention(t *testing.T) {
	const interval, quickCount = time.Minute, 5
	for name, test := range map[string]struct {
		stalled bucket.Operation
		// isOwnExpiryExpected is set if the slow tenants' entries must expire too.
		isOwnExpiryExpected bool
	}{"collection": {bucket.OperationList, true}, "merge": {bucket.OperationPut, false}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				var records []record
				for index := range sched.GetCoreCount() + quickCount {
					tenant := fmt.Sprint(map[bool]string{true: "quick-", false: "slow-"}[index < quickCount], index)
					records = append(records, f.newRecord(push{tenant, 1, 1, time.Second}))
				}
				f.publishRecords(records...)
				f.bucket.SetHook(func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
					if operation == test.stalled && strings.HasPrefix(key, "tenants/slow-") {
						<-ctx.Done()
						return ctx.Err()
					}
					return apply()
				})
				shorteningTime := time.Now().Add(20 * interval)
				node := f.newCompactorWithConfig(Config{
					CompactionInterval: interval, ReadRetention: func(context.Context, string) (time.Duration, error) {
						return map[bool]time.Duration{true: time.Second}[time.Now().After(shorteningTime)], nil
					},
				})
				f.runInBackground(23*interval, node)
				for tenant := range f.entries {
					if strings.HasPrefix(tenant, "quick-") || test.isOwnExpiryExpected {
						require.Equal(t, 0, len(f.listObjects(tenant)))
					}
				}
			})
		})
	}
}
