package quorum

import (
	"errors"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// Replicas keep the IDs of small tenants for long after those of large ones, and send them in every summary and listing.
func TestInterleavedClassesGiveOneRangeOfIDsEach(t *testing.T) {
	var state partitionState
	var large, small model.IDSet
	for range 100 {
		large.Add(model.ID{Sequence: state.allocateSequence(true)})
		small.Add(model.ID{Sequence: state.allocateSequence(false)})
	}
	if len(large) != 1 || len(small) != 1 || large.Union(small).Len() != 200 {
		t.Errorf("large tenants have the IDs %v and small ones %v, expected two disjoint ranges of 100", large, small)
	}
}

func TestInterleavedLargeTenantsGiveOneRangeOfIDsEach(t *testing.T) {
	var state partitionState
	var first, second model.IDSet
	for range 100 {
		first.Add(state.allocateTenantID(model.Incarnation{1}, "first"))
		second.Add(state.allocateTenantID(model.Incarnation{1}, "second"))
	}
	if len(first) != 1 || len(second) != 1 || first.Union(second).Len() != 200 {
		t.Errorf("the tenants have the IDs %v and %v, expected two disjoint ranges of 100", first, second)
	}
}

// fullReplicaEnvironment is a partition whose first fullCount replicas have space only for the tenant acme within its baseline.
type fullReplicaEnvironment struct {
	systemEnvironment
	fullCount, sendCount int
	// sentIDs holds the IDs of all requests, and storedIDs those that the first replica has stored.
	sentIDs, storedIDs model.IDSet
}

func (e *fullReplicaEnvironment) Send(_ model.Peer, method transport.Method, _ time.Duration, done func([]byte, error), parts ...[]byte) {
	_, header, _, err := CutRecordKey(parts[0][recordKeyOffset:])
	if !e.sentIDs.Contains(header.ID) {
		e.sendCount = 0
	}
	e.sendCount++
	e.sentIDs.Add(header.ID)
	if err != nil || e.sendCount <= e.fullCount && (header.Tenant != "acme" || method == transport.MethodAppendExcess) {
		done(nil, errors.Join(err, status.Errorf(status.InsufficientStorage, "the record index is full")))
		return
	}
	if e.sendCount == 1 {
		e.storedIDs.Add(header.ID)
	}
	done((&appendResponse{Vote: replica.Vote{IsReady: true}}).encode(), nil)
}

func TestRefusedRecordsDoNotFragmentTheStoredIDs(t *testing.T) {
	for name, testCase := range map[string]struct {
		refused   Record
		fullCount int
	}{
		"another tenant":     {Record{Tenant: "full"}, 3},
		"above the baseline": {Record{Tenant: "acme", IsAboveBaseline: true}, 3},
		"large tenant":       {Record{Tenant: "full", IsLargeTenant: true}, 3},
		"one full replica":   {Record{Tenant: "full"}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			environment := &fullReplicaEnvironment{}
			client := NewClientWithEnvironment(environment, nil, model.Incarnation{1})
			isLargeTenant := testCase.refused.IsLargeTenant
			for _, environment.fullCount = range []int{testCase.fullCount, 0} {
				for range 100 {
					for _, record := range []Record{testCase.refused, {Tenant: "acme", IsLargeTenant: isLargeTenant}} {
						if err := client.Append(t.Context(), &ring.Ring{}, ring.Partition{}, record); err != nil && !errors.Is(err, ErrFull) {
							t.Fatal(err)
						}
					}
				}
			}
			maxRangeCount := map[bool]int{false: 2, true: 3}[isLargeTenant] // Each of the two large tenants has a series.
			if stored := environment.storedIDs; stored.Len() != 300 || len(stored) > maxRangeCount {
				t.Errorf("%d IDs are stored in %d ranges, expected 300 in at most %d", stored.Len(), len(stored), maxRangeCount)
			}
			if count := environment.sentIDs.Len(); count != 400 {
				t.Errorf("400 records have %d IDs", count)
			}
			for id := range environment.sentIDs.All() {
				if id.IsLargeTenantObject() != isLargeTenant {
					t.Fatalf("ID %v has the wrong class for IsLargeTenant %t", id, isLargeTenant)
				}
			}
		})
	}
}

func TestOneFullReplicaDoesNotFragmentTheIDsOfTheOthers(t *testing.T) {
	environment := &fullReplicaEnvironment{fullCount: 1}
	client := NewClientWithEnvironment(environment, nil, model.Incarnation{1})
	for range 100 {
		for _, record := range []Record{{Tenant: "small"}, {Tenant: "large", IsLargeTenant: true}} {
			if err := client.Append(t.Context(), &ring.Ring{}, ring.Partition{}, record); err != nil {
				t.Fatal(err)
			}
		}
	}
	if sent := environment.sentIDs; sent.Len() != 200 || len(sent) > 4 {
		t.Errorf("the other replicas have %d IDs in %d ranges, expected 200 in at most 4", sent.Len(), len(sent))
	}
}
