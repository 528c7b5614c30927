package usage

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunFinalizesADayAfterMidnight(t *testing.T) {
	c := newFakeCluster(t)
	c.measurement = &Measurement{TotalBytes: 100}
	service := c.startService()
	service.config.Now = time.Now
	service.config.ReadConfirmedTime = func(context.Context) (time.Time, error) { return time.Now(), nil }
	synctest.Test(t, func(t *testing.T) {
		day := time.Now() // The time of synctest starts at midnight.
		time.Sleep(dayDuration - time.Minute)
		go service.Run(t.Context()) //nolint:errcheck // It returns nil.
		service.CountScannedBytes("acme", 5)
		time.Sleep(time.Minute + 2*finalizationPollInterval)
		synctest.Wait()
		rows, err := service.readRows(t.Context(), day, selection{})
		requireEqual(t, nil, err)
		requireEqual(t, []Row{{Day: formatDay(day), Tenant: "acme", IngestedBytes: 100, ScannedBytes: 5, IsFinal: true}}, rows)
		requireEqual(t, 1, c.measurementCount)
	})
}
