package usage

import (
	"fmt"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
)

// measureAcrossRebuild returns the ingested lines of all days. 100 precede the last sample before a rebuild, dayCount days pass
// without a measurement, 30 precede the rebuild, and 7 follow it. Those 37 have timestamps of ageInDays before their arrival.
func measureAcrossRebuild(t *testing.T, dayCount, ageInDays int) (lineCount int64) {
	t.Helper()
	c := newFakeCluster(t)
	takeSample := func() {
		c.measurement = new(c.measureManifest(nil))
		requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
	}
	for _, age := range []int{0, 1, 2, 3} {
		start := c.now.AddDate(0, 0, -age).UnixNano()
		c.publishLines(start-25, start)
	}
	takeSample()
	c.now = c.now.AddDate(0, 0, dayCount)
	start := c.now.AddDate(0, 0, -ageInDays).UnixNano()
	c.publishLines(start, start+20)
	c.publishLines(start+10, start+30)
	requireEqual(t, nil, c.store.RebuildManifest(t.Context(), "acme", nil))
	c.publishLines(start+25, start+37)
	takeSample()
	for _, row := range c.readAllRows() {
		lineCount += row.IngestedBytes / lineBytes
	}
	return lineCount
}

func TestRebuiltManifestKeepsTheIngestionOfItsDay(t *testing.T) {
	for dayCount := range 3 {
		for ageInDays := range 2 {
			expected := int64(137)
			if dayCount == 2 {
				// The 25 lines of the first sample's day might have had later timestamps.
				expected -= 25
			}
			if actual := measureAcrossRebuild(t, dayCount, ageInDays); actual != expected {
				t.Errorf("dayCount %d, ageInDays %d: %d lines are counted, expected %d", dayCount, ageInDays, actual, expected)
			}
		}
	}
}

// A rebuild lists removed entries again while their objects await deletion. The second publication stands for those.
func TestRebuiltManifestDoesNotCountEntriesThatMayHaveBeenRemoved(t *testing.T) {
	c := newFakeCluster(t)
	start := c.now.AddDate(0, 0, -1).UnixNano()
	takeSample := func() {
		c.measurement = new(c.measureManifest(nil))
		service := c.startService()
		service.config.MayHaveRemovedEntries = func(_ string, timeRange model.TimeRange) bool { return timeRange.Contains(start) }
		requireEqual(t, nil, service.takeSample(t.Context(), ""))
	}
	c.publishLines(start, start+25)
	takeSample()
	c.publishLines(start+25, start+50)
	requireEqual(t, nil, c.store.RebuildManifest(t.Context(), "acme", nil))
	takeSample()
	row := c.readAllRows()[0]
	requireEqual(t, int64(25*lineBytes), row.IngestedBytes)
	requireEqual(t, true, row.IsStale)
}

func TestRebuiltManifestKeepsTheIngestionOfBackdatedLines(t *testing.T) {
	lineCount := measureAcrossRebuild(t, 0, 2)
	requireEqual(t, true, lineCount <= 137)
	knownbug.Expect(t, "A rebuilt manifest loses the usage of backdated lines", func() error {
		if lineCount < 137 {
			return fmt.Errorf("%d of 137 lines are counted", lineCount)
		}
		return nil
	})
}
