package usage

import (
	"context"
	"fmt"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/model"
)

// measureAcrossRebuild returns the ingested lines of all days. 100 precede the last sample before a rebuild, dayCount days pass
// without a measurement, 30 precede the rebuild, and 7 follow it. Those 37 have timestamps of ageInDays before their arrival.
func (c *fakeCluster) measureAcrossRebuild(dayCount, ageInDays int) (lineCount int64) {
	t := c.t
	t.Helper()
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
			if actual := newFakeCluster(t).measureAcrossRebuild(dayCount, ageInDays); actual != expected {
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
		requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
	}
	c.getLastRemovedTimestamp = func(string) int64 { return start }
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
	for dayCount := range 2 {
		for _, retentionDays := range []int{0, 30} {
			c := newFakeCluster(t)
			if retentionDays > 0 {
				c.getLastRemovedTimestamp = func(string) int64 { return c.now.AddDate(0, 0, -retentionDays).UnixNano() }
			}
			requireEqual(t, int64(137), c.measureAcrossRebuild(dayCount, 29))
		}
	}
}

func TestRebuildAfterALongerRetentionCountsNoStoredLineAgain(t *testing.T) {
	c := newFakeCluster(t)
	start := c.now.AddDate(0, 0, -10).UnixNano()
	c.publishLines(start, start+25)
	for _, retentionDays := range []int{10, 30} {
		c.getLastRemovedTimestamp = func(string) int64 { return c.now.AddDate(0, 0, -retentionDays).UnixNano() }
		c.measurement = new(c.measureManifest(nil))
		requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
		requireEqual(t, nil, c.store.RebuildManifest(t.Context(), "acme", nil))
	}
	requireEqual(t, int64(25*lineBytes), c.readAllRows()[0].IngestedBytes)
}

// measureRebuildAfterExpiry returns the bytes that are counted for 25 lines. Their expired object awaits its deletion, like a late
// upload, and no setting selects its lines.
func measureRebuildAfterExpiry(t *testing.T, ageInDays int, recordsExpiry bool) int64 {
	c := newFakeCluster(t)
	start := c.now.AddDate(0, 0, -ageInDays).UnixNano()
	c.publishLines(start, start+25)
	transaction, err := c.store.Begin(t.Context(), "acme")
	requireEqual(t, nil, err)
	objects, err := transaction.ListObjects(t.Context(), model.AllTime)
	requireEqual(t, nil, err)
	change := catalog.Change{Remove: objects}
	if recordsExpiry {
		change.Expired = model.Deletions{{Query: model.AllStreamsQuery, TimeRange: model.TimeRange{Max: start + 25}}}
	}
	_, err = transaction.Commit(t.Context(), change)
	requireEqual(t, nil, err)
	c.sampleManifest()
	requireEqual(t, nil, c.startService().MeasureAroundRebuild(t.Context(), "acme", func() error {
		return c.store.RebuildManifest(t.Context(), "acme", func(_ context.Context, object *catalog.Object, targetKey string) error {
			data, _, _ := encodeLines(t, start, start+25)
			*object = objects[0]
			return c.store.Bucket().Put(t.Context(), targetKey, data)
		})
	}))
	c.sampleManifest()
	requireEqual(t, objects[0].Size, c.measurement.StoredBytes)
	return c.sumIngestedBytes()
}

func TestRebuildAfterALongerRetentionCountsNoExpiredLineAgain(t *testing.T) {
	for _, ageInDays := range []int{1, 5} {
		if actual := measureRebuildAfterExpiry(t, ageInDays, true); actual != 25*lineBytes {
			t.Errorf("ageInDays %d: %d bytes are counted, expected %d", ageInDays, actual, 25*lineBytes)
		}
	}
}

func TestRebuildCountsNoLineAgainWhoseExpiryIsNotRecorded(t *testing.T) {
	actual := measureRebuildAfterExpiry(t, 1, false)
	knownbug.Expect(t, "Usage can count removed lines twice", "bytes are counted", func() error {
		if actual > 25*lineBytes {
			return fmt.Errorf("%d bytes are counted, expected at most %d", actual, 25*lineBytes)
		}
		return nil
	})
}

func (c *fakeCluster) sampleManifest() {
	c.t.Helper()
	c.measurement = new(c.measureManifest(nil))
	requireEqual(c.t, nil, c.startService().takeSample(c.t.Context(), ""))
}

func TestRebuiltManifestKeepsTheIngestionOfLinesBeforeADeletion(t *testing.T) {
	c := newFakeCluster(t)
	c.getLastRemovedTimestamp = func(string) int64 { return c.now.AddDate(0, 0, -5).UnixNano() }
	lineCount := c.measureAcrossRebuild(0, 6)
	requireEqual(t, true, lineCount <= 137)
	knownbug.Expect(t, "A rebuilt manifest loses the usage of backdated lines", "lines are counted", func() error {
		if lineCount < 137 {
			return fmt.Errorf("%d of 137 lines are counted", lineCount)
		}
		return nil
	})
}

func TestRebuildOfAnIntactManifestKeepsTheIngestionOfLinesBeforeADeletion(t *testing.T) {
	c := newFakeCluster(t)
	c.getLastRemovedTimestamp = func(string) int64 { return c.now.UnixNano() }
	c.advanceDays(0)
	start := c.now.AddDate(0, 0, -6).UnixNano()
	for range 2 {
		c.publishLines(start, start+20)
		c.publishLines(start+10, start+30)
		requireEqual(t, nil, c.startService().MeasureAroundRebuild(t.Context(), "acme", func() error {
			return c.store.RebuildManifest(t.Context(), "acme", nil)
		}))
		c.publishLines(start+25, start+37)
		start += 37
	}
	c.measurement = new(c.measureManifest(nil))
	requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
	requireEqual(t, int64(2*37*lineBytes), c.readAllRows()[0].IngestedBytes)
}

func TestBackfillAfterARebuildThatEmptiesTheManifestCounts(t *testing.T) {
	c := newFakeCluster(t)
	c.getLastRemovedTimestamp = func(string) int64 { return c.now.UnixNano() }
	start := c.now.AddDate(0, 0, -6).UnixNano()
	c.publishLines(start, start+25, markChecked)
	c.sampleManifest()
	manifest, err := c.store.ReadManifest(t.Context(), "acme")
	requireEqual(t, nil, err)
	objects, err := manifest.ListObjects(t.Context(), model.AllTime)
	requireEqual(t, nil, err)
	requireEqual(t, nil, c.store.Bucket().Delete(t.Context(), objects[0].Key()))
	requireEqual(t, nil, c.startService().MeasureAroundRebuild(t.Context(), "acme", func() error {
		return c.store.RebuildManifest(t.Context(), "acme", nil)
	}))
	c.publishLines(start+25, start+32)
	c.sampleManifest()
	requireEqual(t, int64(32*lineBytes), c.sumIngestedBytes())
}

// The objects are lost with the manifest, so nothing records them.
func TestResendAfterTheRebuildOfALostManifestCountsOnce(t *testing.T) {
	c := newFakeCluster(t)
	start := c.now.UnixNano()
	takeSample := func() {
		c.measurement = new(c.measureManifest(nil))
		requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
	}
	c.publishLines(start, start+25)
	takeSample()
	manifest, err := c.store.ReadManifest(t.Context(), "acme")
	requireEqual(t, nil, err)
	objects, err := manifest.ListObjects(t.Context(), model.AllTime)
	requireEqual(t, nil, err)
	for _, key := range []string{objects[0].Key(), catalog.ManifestKey("acme")} {
		requireEqual(t, nil, c.store.Bucket().Delete(t.Context(), key))
	}
	requireEqual(t, nil, c.startService().MeasureAroundRebuild(t.Context(), "acme", func() error {
		return c.store.RebuildManifest(t.Context(), "acme", nil)
	}))
	c.publishLines(start, start+25)
	takeSample()
	requireEqual(t, int64(25*lineBytes), c.readAllRows()[0].IngestedBytes)
}

func TestObjectThatOneRebuildDropsAndTheNextListsCountsOnce(t *testing.T) {
	for _, ageInDays := range []int{0, 5} {
		c := newFakeCluster(t)
		start := c.now.UnixNano()
		object, later := model.TimeRange{Min: c.now.AddDate(0, 0, -ageInDays).UnixNano()}, model.TimeRange{Min: start}
		// Each sample but the first follows a rebuild. The last one is on the next day.
		for resetVersion, sizes := range [][2]int64{{250, 0}, {0, 70}, {250, 70}} {
			c.measurement = new(c.measureManifest(nil))
			c.measurement.addEntries(object, sizes[0])
			c.measurement.addEntries(later, sizes[1])
			c.measurement.ResetVersion = uint64(resetVersion)
			requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
			c.now = c.now.AddDate(0, 0, resetVersion)
		}
		var actual int64
		for _, row := range c.readAllRows() {
			actual += row.IngestedBytes
		}
		requireEqual(t, int64(320), actual)
	}
}

func TestOnlyTheDayOfAnOmissionOrARebuildStaysStale(t *testing.T) {
	for _, measurement := range []Measurement{{StoredBytes: 1, OmissionCount: 1}, {StoredBytes: 1, ResetVersion: 1}} {
		c := newFakeCluster(t)
		c.measurement = &measurement
		for range 2 {
			requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
		}
		c.advanceDays(1)
		rows := c.readAllRows()
		requireEqual(t, [2]bool{true, false}, [2]bool{rows[0].IsStale, rows[1].IsStale})
	}
}

func TestObjectThatARebuildDropsAfterALongerRetentionCountsOnce(t *testing.T) {
	c := newFakeCluster(t)
	for resetVersion, rawBytes := range []int64{250, 0, 250} {
		retentionDays := min(10+20*resetVersion, 30)
		c.getLastRemovedTimestamp = func(string) int64 { return c.now.AddDate(0, 0, -retentionDays).UnixNano() }
		c.measurement = new(c.measureManifest(nil))
		c.measurement.addEntries(model.TimeRange{Min: c.now.AddDate(0, 0, -5).UnixNano()}, rawBytes)
		c.measurement.ResetVersion = uint64(resetVersion)
		requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
	}
	requireEqual(t, int64(250), c.readAllRows()[0].IngestedBytes)
}

// sampleSizes takes a sample of a manifest with resetVersion. Each of sizesByAge is that of the lines of an age in days.
func (c *fakeCluster) sampleSizes(resetVersion uint64, sizesByAge map[int]int64) {
	c.t.Helper()
	c.measurement = new(c.measureManifest(nil))
	for ageInDays, rawBytes := range sizesByAge {
		c.measurement.addEntries(model.TimeRange{Min: c.now.AddDate(0, 0, -ageInDays).UnixNano()}, rawBytes)
	}
	c.measurement.ResetVersion = resetVersion
	requireEqual(c.t, nil, c.startService().takeSample(c.t.Context(), ""))
}

func TestObjectThatARebuildDropsDuringACanceledRequestCountsOnce(t *testing.T) {
	c := newFakeCluster(t)
	c.sampleSizes(0, map[int]int64{5: 250})
	c.getLastRemovedTimestamp = func(string) int64 { return c.now.UnixNano() }
	c.sampleSizes(0, map[int]int64{5: 250})
	c.sampleSizes(1, nil)
	c.getLastRemovedTimestamp = nil
	c.sampleSizes(1, nil)
	c.sampleSizes(2, map[int]int64{5: 250})
	requireEqual(t, int64(250), c.readAllRows()[0].IngestedBytes)
}

func TestRebuildThatDropsNothingAfterADeletionOmitsNoLaterLines(t *testing.T) {
	c := newFakeCluster(t)
	c.sampleSizes(0, map[int]int64{10: 250})
	c.getLastRemovedTimestamp = func(string) int64 { return c.now.AddDate(0, 0, -4).UnixNano() }
	c.sampleSizes(1, map[int]int64{10: 250})
	c.sampleSizes(2, map[int]int64{10: 250, 0: 70})
	requireEqual(t, int64(320), c.sumIngestedBytes())
}

func (c *fakeCluster) sumIngestedBytes() (ingestedBytes int64) {
	for _, row := range c.readAllRows() {
		ingestedBytes += row.IngestedBytes
	}
	return ingestedBytes
}

func TestObjectThatARebuildDropsInTheFirstClusterVersionCountsOnce(t *testing.T) {
	for _, ageInDays := range []int{0, 5} {
		for finalizedSampleIndex := range 5 {
			c := newFakeCluster(t)
			for index, sample := range [][2]int64{{0, 250}, {1, 0}, {1, 0}, {2, 250}} {
				c.sampleSizes(uint64(sample[0]), map[int]int64{ageInDays: sample[1]})
				if index < finalizedSampleIndex {
					c.rewriteOpenDayInFormat1()
				}
			}
			requireEqual(t, int64(250), c.sumIngestedBytes())
		}
	}
}

func TestObjectThatARebuildDropsBeforeTheEndOfACanceledRequestCountsOnce(t *testing.T) {
	c := newFakeCluster(t)
	c.getLastRemovedTimestamp = func(string) int64 { return c.now.AddDate(0, 0, -4).UnixNano() }
	c.sampleSizes(0, map[int]int64{10: 250})
	c.sampleSizes(1, nil)
	c.getLastRemovedTimestamp = nil
	c.sampleSizes(1, nil)
	c.sampleSizes(2, map[int]int64{10: 250})
	requireEqual(t, int64(250), c.sumIngestedBytes())
}

// The first rebuild lists removed entries of yesterday again, and drops as many bytes of today.
func TestObjectWhoseLossRemovedEntriesMaskCountsOnce(t *testing.T) {
	c := newFakeCluster(t)
	removedTimestamp := c.now.AddDate(0, 0, -1).UnixNano()
	c.getLastRemovedTimestamp = func(string) int64 { return removedTimestamp }
	c.sampleSizes(0, map[int]int64{0: 250})
	c.sampleSizes(1, map[int]int64{1: 250})
	c.now = c.now.AddDate(0, 0, 1)
	c.sampleSizes(2, map[int]int64{1: 250})
	requireEqual(t, int64(250), c.sumIngestedBytes())
}

func TestDroppedObjectReducesNoUsageOfLaterDays(t *testing.T) {
	c := newFakeCluster(t)
	c.sampleSizes(0, map[int]int64{0: 250})
	c.sampleSizes(1, nil)
	c.now = c.now.AddDate(0, 0, 3)
	c.sampleSizes(1, nil)
	c.sampleSizes(2, map[int]int64{0: 70})
	requireEqual(t, int64(320), c.sumIngestedBytes())
}

func TestRowsAreStaleAfterARebuildUntilTheManifestsCountOmissions(t *testing.T) {
	c := newFakeCluster(t)
	start := c.now.UnixNano()
	c.publishLines(start, start+25)
	c.measurement = new(c.measureManifest(nil))
	c.advanceDays(0)
	c.advanceDays(1)
	requireEqual(t, nil, c.store.RebuildManifest(t.Context(), "acme", nil))
	c.rewriteOpenDayInFormat1()
	c.advanceDays(1)
	c.advanceDays(1)
	var staleDays []string
	for _, row := range c.readAllRows() {
		if row.IsStale {
			staleDays = append(staleDays, row.Day)
		}
	}
	requireEqual(t, "[2027-01-02]", fmt.Sprint(staleDays))
}

func TestAbandonedObjectThatReturnsBeforeARebuildCountsOnce(t *testing.T) {
	for _, ageInDays := range []int{0, 5} {
		c := newFakeCluster(t)
		takeSample := func() {
			c.measurement = new(c.measureManifest(nil))
			requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
		}
		start := c.now.AddDate(0, 0, -ageInDays).UnixNano()
		c.publishLines(start, start+25)
		takeSample()
		transaction, err := c.store.Begin(t.Context(), "acme")
		requireEqual(t, nil, err)
		objects, err := transaction.ListObjects(t.Context(), model.AllTime)
		requireEqual(t, nil, err)
		_, err = transaction.Commit(t.Context(), catalog.Change{Remove: objects, IsDataLoss: true})
		requireEqual(t, nil, err)
		requireEqual(t, nil, c.store.Bucket().Delete(t.Context(), objects[0].Key()))
		takeSample()
		takeSample()
		c.publishLines(start, start+32)
		requireEqual(t, nil, c.store.RebuildManifest(t.Context(), "acme", nil))
		takeSample()
		requireEqual(t, int64(32*lineBytes), c.sumIngestedBytes())
	}
}

// rewriteOpenDayInFormat1 removes from the open day what cluster version 1 did not store.
func (c *fakeCluster) rewriteOpenDayInFormat1() {
	service := c.startService()
	open, err := service.readOpenDay(c.t.Context(), c.now)
	requireEqual(c.t, nil, err)
	open.snapshot.Value.HasOmissionCounts = false
	for index := range open.snapshot.Value.Accounts {
		stored := &open.snapshot.Value.Accounts[index]
		stored.Latest.Retained, stored.HasOmission, stored.Dropped = RecentBytes{}, false, droppedBytes{}
	}
	requireEqual(c.t, nil, service.writeDay(c.t.Context(), open))
}
