package usage

import (
	"os"
	"path/filepath"
	"testing"
)

func TestNextProcessSavesTheCountersOfACrashedOneOnce(t *testing.T) {
	c := newFakeCluster(t)
	c.measurement, c.counterDirectory = &Measurement{}, filepath.Join(t.TempDir(), "counters")
	c.advanceDays(0)
	requireBytesAfterStart := func(scannedBytes int64) {
		t.Helper()
		service := c.startService()
		files, err := os.ReadDir(c.counterDirectory)
		requireEqual(t, nil, err)
		for _, file := range files {
			requireEqual(t, nil, service.uploadCounterFile(t.Context(), file.Name()))
		}
		requireEqual(t, nil, os.Remove(c.counterDirectory))
		sums, err := service.sumCounters(t.Context(), c.now)
		requireEqual(t, nil, err)
		requireEqual(t, countersByTenant{"acme": {ScannedBytes: scannedBytes, RefusedBytes: 5}}, sums)
	}
	crashed := c.startService()
	crashed.CountScannedBytes("acme", 10)
	requireEqual(t, nil, crashed.SaveCounters(t.Context()))
	crashed.CountRefusedBytes("acme", 5)
	requireEqual(t, nil, crashed.writeCounterFiles(map[string]uint64{}))
	requireEqual(t, nil, os.WriteFile(filepath.Join(c.counterDirectory, "2027-01-01_TORN"), []byte("RUC"), 0o600))
	requireBytesAfterStart(10)

	// The file of an earlier state neither adds to the object nor lowers it.
	requireEqual(t, nil, crashed.writeCounterFiles(map[string]uint64{}))
	crashed.CountScannedBytes("acme", 1)
	requireEqual(t, nil, crashed.SaveCounters(t.Context()))
	requireBytesAfterStart(11)
}

func TestFileOfASavedPastDayIsRemoved(t *testing.T) {
	c := newFakeCluster(t)
	c.counterDirectory = t.TempDir()
	service, changeCounts := c.startService(), map[string]uint64{}
	service.CountScannedBytes("acme", 10)
	c.now = c.now.Add(dayDuration)
	for _, expectedCount := range []int{1, 0} {
		requireEqual(t, nil, service.SaveCounters(t.Context()))
		requireEqual(t, nil, service.writeCounterFiles(changeCounts))
		files, err := os.ReadDir(c.counterDirectory)
		requireEqual(t, nil, err)
		requireEqual(t, expectedCount, len(files))
	}
}
