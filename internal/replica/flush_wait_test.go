package replica

import (
	"fmt"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

// appendWithLead stores a record of tenant whose latest timestamp is lead in the future, and returns its ID.
func (p *testPartition) appendWithLead(tenant string, lead time.Duration, sequenceOffset uint64) (id model.ID) {
	p.t.Helper()
	p.appendEverywhere(func(header *Header) {
		header.Tenant, header.TimeRange.Max = tenant, p.now.Add(lead).UnixNano()
		header.ID.Sequence += sequenceOffset
		id = header.ID
	})
	return id
}

func TestFutureTimestampsDoNotFragmentTheIDSets(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, testCase := range map[string]struct {
		tenantCount    int
		sequenceOffset uint64
		maxRangeCount  int
	}{
		"one tenant":   {1, 0, 600},
		"large tenant": {1, model.LargeTenantSequence, 600},
		"many tenants": {100, 0, 2100},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPartition(t)
			for second := range 4 * 60 {
				for index := range 25 {
					p.appendWithLead(fmt.Sprint("fast-", (25*second+index)%testCase.tenantCount), 3*time.Minute, testCase.sequenceOffset)
					p.appendWithLead(testTenant, 0, testCase.sequenceOffset)
				}
				p.runFor(time.Second)
				for rank, node := range p.nodes {
					rangeCounts := []int{len(node.recordIDs), len(node.coveredIDs), len(node.state.Published)}
					if max(rangeCounts[0], rangeCounts[1], rangeCounts[2]) > testCase.maxRangeCount {
						t.Fatalf("after %d s, the stored, covered and published IDs of rank %d have %v ranges, expected at most %d",
							second, rank, rangeCounts, testCase.maxRangeCount)
					}
				}
			}
		})
	}
}

func TestFutureTimestampsOfOneTenantDoNotEndTheWaitOfAnother(t *testing.T) {
	p := newTestPartition(t)
	for range 2000 {
		p.appendWithLead("fast", 9*time.Minute, 0)
	}
	id := p.appendWithLead(testTenant, 9*time.Minute, 0)
	p.runFor(testPolicy.FlushAge + 2*time.Second)
	if count := len(p.nodes[0].tenantRecords["fast"]); count != 256 {
		t.Errorf("%d of 2000 records of one tenant are unflushed after FlushAge, expected 256", count)
	}
	if p.nodes[0].GetRecord(id) == nil {
		t.Error("the only record of another tenant was flushed before its timestamp")
	}
}

// scanCountingEnvironment counts the calls of GetTimeOfDay. Each scan of the records makes one.
type scanCountingEnvironment struct {
	*testNode
	scanCount int
}

func (e *scanCountingEnvironment) GetTimeOfDay() (time.Time, error) {
	e.scanCount++
	return e.testNode.GetTimeOfDay()
}

func TestFutureTimestampsDoNotCauseAScanAtEachEvent(t *testing.T) {
	p := newTestPartition(t)
	p.appendWithLead(testTenant, 9*time.Minute, 0)
	p.runFor(testPolicy.FlushAge)
	environment := &scanCountingEnvironment{testNode: p.nodes[0]}
	p.nodes[0].environment = environment
	p.runFor(time.Minute)
	if environment.scanCount > 61 {
		t.Errorf("the replica scanned its records %d times in 60 s, expected once a second", environment.scanCount)
	}
}
