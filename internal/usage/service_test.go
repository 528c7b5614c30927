package usage

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunFinalizesADayAfterMidnight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.measurement = &Measurement{TotalBytes: 100}
		service := c.startService()
		service.config.Now = time.Now
		service.config.ReadConfirmedTime = func(context.Context) (time.Time, error) { return time.Now(), nil }
		day := time.Now()           // The time of synctest starts at midnight.
		go service.Run(t.Context()) //nolint:errcheck // It returns nil.
		service.CountScannedBytes("acme", 5)
		time.Sleep(dayDuration + 2*finalizationPollInterval)
		synctest.Wait()
		rows, err := service.ReadRows(t.Context(), day, "")
		requireEqual(t, nil, err)
		requireEqual(t, []Row{{Day: FormatDay(day), Tenant: "acme", IngestedBytes: 100, ScannedBytes: 5, IsFinal: true}}, rows)
		requireEqual(t, 1, c.measurementCount)
	})
}
