package usage

import (
	"errors"
	"fmt"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/sched"
)

const (
	lineBytes       = 10
	testObjectLimit = 32
)

// encodeLines returns an object with one line of lineBytes at each timestamp from start to end, exclusive.
func encodeLines(t *testing.T, start, end int64) (data []byte, section model.Section, key model.StreamKey) {
	t.Helper()
	run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: model.ServiceNameLabel, Value: "api"}})}
	for timestamp := start; timestamp < end; timestamp++ {
		run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp, Line: fmt.Appendf(nil, "%*d", lineBytes, timestamp%1e9)})
	}
	writer := block.NewObjectWriter(nil, block.WriterOptions{})
	writeError := writer.WriteRun(run)
	info, sectionError := writer.EndSection("acme")
	data, _, err := writer.Finish()
	requireEqual(t, nil, errors.Join(writeError, sectionError, err))
	return data, info.Section, run.Key
}

// publishLines commits the result of encodeLines as a sorted run, after each of modifiers has changed its description.
func (c *fakeCluster) publishLines(start, end int64, modifiers ...func(*catalog.Object)) {
	c.t.Helper()
	transaction, err := c.store.Begin(c.t.Context(), "acme")
	requireEqual(c.t, nil, err)
	data, section, key := encodeLines(c.t, start, end)
	object := transaction.NewObject()
	object.Section, object.Size, object.SortedRun = section, int64(len(data)), transaction.Version()+1
	object.SetKeyBounds(key, key)
	for _, modify := range modifiers {
		modify(&object)
	}
	requireEqual(c.t, nil, c.store.Bucket().Put(c.t.Context(), object.Key(), data))
	_, err = transaction.Commit(c.t.Context(), catalog.Change{Add: []catalog.Object{object}})
	requireEqual(c.t, nil, err)
}

func markChecked(object *catalog.Object) { object.IsChecked = true }

// measureManifest measures "acme" with so little memory that a merge has at most a few inputs.
func (c *fakeCluster) measureManifest(level0 []quorum.ListedObject) Measurement {
	c.t.Helper()
	config := c.startService().config
	config.Memory, config.maxObjectCount = memory.NewManager(32<<20), testObjectLimit
	manifest, err := c.store.ReadManifest(c.t.Context(), "acme")
	requireEqual(c.t, nil, err)
	measurement, err := meter{config, "acme", memory.Compaction, sched.Compaction}.measureManifest(c.t.Context(), manifest, level0)
	requireEqual(c.t, nil, err)
	return measurement
}

// measureTotals is measureManifest with only TotalBytes and UndecidedBytes.
func (c *fakeCluster) measureTotals(level0 []quorum.ListedObject) Measurement {
	c.t.Helper()
	measurement := c.measureManifest(level0)
	return Measurement{TotalBytes: measurement.TotalBytes, UndecidedBytes: measurement.UndecidedBytes}
}

func TestCopiesCountOnceIfTheirMergeExceedsTheMemory(t *testing.T) {
	c := newFakeCluster(t)
	c.publishLines(0, 50, markChecked)
	var packs []quorum.ListedObject
	for index := range int64(12) {
		c.publishLines(10*index, 10*index+100)
		data, section, _ := encodeLines(t, 150+10*index, 250+10*index)
		packs = append(packs, quorum.ListedObject{ID: model.ID{Sequence: model.NewPackBlock(model.Incarnation{}, uint64(index)).From}, Section: section})
		requireEqual(t, nil, c.store.Bucket().Put(t.Context(), catalog.Level0Key(packs[index].Partition, packs[index].ID), data))
	}
	requireEqual(t, Measurement{TotalBytes: 210 * lineBytes}, c.measureTotals(nil))
	requireEqual(t, Measurement{TotalBytes: 360 * lineBytes}, c.measureTotals(packs))
}

func TestCopiesInUncheckedJoinedObjectsCountOnce(t *testing.T) {
	c := newFakeCluster(t)
	markJoined := func(object *catalog.Object) { object.IsJoined = true }
	c.publishLines(0, 20, markChecked)
	c.publishLines(10, 30, markJoined)
	c.publishLines(20, 40, markJoined)
	c.publishLines(30, 50)
	requireEqual(t, Measurement{TotalBytes: 50 * lineBytes}, c.measureTotals(nil))
}

func TestObjectsBeyondTheLimitsOfASearchAreUndecided(t *testing.T) {
	for name, test := range map[string]struct {
		objectCount int
		modify      func(*catalog.Object)
		expected    Measurement
	}{
		"maxDecodedBytes": {
			1, func(object *catalog.Object) { object.Section.RawBytes = maxDecodedBytes },
			Measurement{TotalBytes: 3 * testObjectLimit * lineBytes, UndecidedBytes: maxDecodedBytes},
		},
		"maxObjectCount of checked objects": {
			2 * testObjectLimit, markChecked,
			Measurement{TotalBytes: 2 * testObjectLimit * lineBytes, UndecidedBytes: 3 * testObjectLimit * lineBytes},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newFakeCluster(t)
			c.store = catalog.NewStore(catalog.Config{Bucket: c.store.Bucket(), PageLimits: catalog.PageLimits{RootObjects: 2, LeafObjects: 3, Children: 2}})
			c.publishLines(0, 3*testObjectLimit)
			c.commitWithoutData(test.objectCount, test.modify)
			requireEqual(t, test.expected, c.measureTotals(nil))
		})
	}
	t.Run("maxObjectCount of unchecked objects", func(t *testing.T) {
		c := newFakeCluster(t)
		c.commitWithoutData(testObjectLimit+2, func(*catalog.Object) {})
		requireEqual(t, Measurement{TotalBytes: testObjectLimit * lineBytes, UndecidedBytes: 2 * lineBytes}, c.measureTotals(nil))
	})
}

// commitWithoutData lists objectCount objects of 1 MiB, with one line at consecutive timestamps. A read of one fails.
func (c *fakeCluster) commitWithoutData(objectCount int, modify func(*catalog.Object)) {
	c.t.Helper()
	transaction, err := c.store.Begin(c.t.Context(), "acme")
	requireEqual(c.t, nil, err)
	_, section, key := encodeLines(c.t, 0, 1)
	var change catalog.Change
	for timestamp := range int64(objectCount) {
		object := transaction.NewObject()
		object.Section, object.Size, object.SortedRun = section, 1<<20, uint64(timestamp+1)<<32
		object.Section.TimeRange = model.TimeRange{Min: timestamp, Max: timestamp}
		object.SetKeyBounds(key, key)
		modify(&object)
		change.Add = append(change.Add, object)
	}
	_, err = transaction.Commit(c.t.Context(), change)
	requireEqual(c.t, nil, err)
}

func TestUndecidedBytesCountOnceTheyAreDecided(t *testing.T) {
	c := newFakeCluster(t)
	c.advanceDays(0)
	for _, measurement := range []Measurement{
		{TotalBytes: 100, UndecidedBytes: 50},
		{TotalBytes: 120},
		{TotalBytes: -120, UndecidedBytes: 120, ResetVersion: 1},
		{TotalBytes: 7, ResetVersion: 1},
	} {
		c.measurement = &measurement
		c.advanceDays(1)
	}
	requireEqual(t, []Row{
		{Day: "2027-01-01", Tenant: "acme", IngestedBytes: 100, IsFinal: true, IsStale: true},
		{Day: "2027-01-02", Tenant: "acme", IngestedBytes: 20, IsFinal: true},
		{Day: "2027-01-03", Tenant: "acme", IsFinal: true, IsStale: true},
		{Day: "2027-01-04", Tenant: "acme", IngestedBytes: 7, IsFinal: true},
	}, c.readAllRows())
}
