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
