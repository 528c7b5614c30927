package replica

import (
	"testing"
	"time"

	"ringlog/internal/model"
)

func TestNoticesWithManySectionsArePublishedEarly(t *testing.T) {
	const maxSectionCount = 3
	p := newTestPartition(t)
	for _, node := range p.nodes {
		node.config.Policy.PublishSections = maxSectionCount
	}
	for sectionCount := 1; sectionCount <= maxSectionCount; sectionCount++ {
		p.appendRecord(allRanks...)
		p.nodes[0].RequestFlush(func() {})
		p.runFor(2 * time.Second)
		if actual, expected := len(p.nodes[2].notices), sectionCount%maxSectionCount; actual != expected {
			t.Errorf("after %d flushes of one section, a replica holds %d notices, expected %d", sectionCount, actual, expected)
		}
	}
}

// slowClockEnvironment has a local clock that is 10 minutes behind the time of day, and flushes entries of that time.
type slowClockEnvironment struct{ *testNode }

func (e slowClockEnvironment) GetTimeOfDay() (time.Time, error) {
	return e.partition.now.Add(10 * time.Minute), nil
}

func (e slowClockEnvironment) Flush(id model.ID, records []*Record, done func(model.Level0Object, error)) {
	e.testNode.Flush(id, records, func(object model.Level0Object, err error) {
		timeOfDay, _ := e.GetTimeOfDay()
		object.Sections[0].TimeRange.Max = timeOfDay.UnixNano()
		done(object, err)
	})
}

func TestSlowClockGivesNoTenantABoundOfItsOwn(t *testing.T) {
	p := newTestPartition(t)
	for _, node := range p.nodes {
		node.environment = slowClockEnvironment{node}
	}
	p.appendRecord(allRanks...)
	p.nodes[0].RequestFlush(func() {})
	p.runFor(2 * time.Second)
	p.nodes[0].RequestPublish(func() {})
	p.runFor(2 * time.Second)
	if actual := p.nodes[0].state.Watermark; actual.Base <= p.now.UnixNano() || len(actual.Tenants) > 0 {
		t.Errorf("the watermark is %+v, expected only a Base after the local time %d", actual, p.now.UnixNano())
	}
}

// pausedFlushEnvironment delays the result of each flush until resumeFlush, and counts the sections of its publications.
type pausedFlushEnvironment struct {
	*testNode
	resumeFlush  func()
	sectionCount int
}

func (e *pausedFlushEnvironment) Flush(id model.ID, records []*Record, done func(model.Level0Object, error)) {
	e.testNode.Flush(id, records, func(object model.Level0Object, err error) { e.resumeFlush = func() { done(object, err) } })
}

func (e *pausedFlushEnvironment) Publish(objects []model.Level0Object, done func(error)) {
	for _, object := range objects {
		e.sectionCount += len(object.Sections)
	}
	e.testNode.Publish(objects, done)
}

func TestLateUploadOfPublishedRecordsAddsNothingToAManifest(t *testing.T) {
	p := newTestPartition(t)
	paused := &pausedFlushEnvironment{testNode: p.nodes[0]}
	p.nodes[0].environment = paused
	p.appendRecord(allRanks...)
	p.nodes[0].RequestFlush(func() {})
	p.runFor(time.Second)
	resumeFlush := paused.resumeFlush
	p.runFor(flushTimeout + 10*time.Second)
	p.nodes[1].RequestPublish(func() {})
	p.runFor(2 * time.Second)
	p.requireHoldings(allRanks, 0, 0)

	previousCount := paused.sectionCount
	resumeFlush()
	p.runFor(2 * time.Second)
	p.requireHoldings(allRanks, 0, 0)
	if paused.sectionCount != previousCount {
		t.Errorf("the late object has published %d sections, expected none", paused.sectionCount-previousCount)
	}
}
