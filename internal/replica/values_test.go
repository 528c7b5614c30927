package replica

import (
	"testing"
	"time"

	"ringlog/internal/model"
)

func TestQuorumRules(t *testing.T) {
	newVote := func(rank int, seen ...uint64) Vote {
		return Vote{Rank: rank, IsReady: true, Generation: seen[rank], Seen: [model.ReplicaCount]uint64(seen)}
	}
	known := ReadyGenerations{1, 1, 1}
	for name, test := range map[string]struct {
		votes                       []Vote
		expectedWrite, expectedRead bool
	}{
		"one vote":               {[]Vote{newVote(0, 1, 1, 1)}, false, false},
		"two votes":              {[]Vote{newVote(0, 1, 1, 1), newVote(2, 1, 1, 1)}, true, true},
		"catching up":            {[]Vote{newVote(0, 1, 1, 1), {Rank: 1, Generation: 1}}, false, false},
		"superseded (T1)":        {[]Vote{newVote(0, 1, 1, 1), newVote(2, 2, 1, 1)}, false, false},
		"two besides superseded": {[]Vote{newVote(0, 1, 1, 1), newVote(1, 1, 1, 1), newVote(2, 2, 1, 1)}, true, true},
		"newly caught up (T4)":   {[]Vote{newVote(0, 1, 1, 1), newVote(1, 1, 2, 1)}, true, false},
	} {
		requireEqualSlices(t, name+": the write and read quorums",
			[]bool{HasQuorum(test.votes), known.HasReadQuorum(test.votes)}, test.expectedWrite, test.expectedRead)
	}
}

func TestReadyGenerationsIgnoreOldAndUnreadyVotes(t *testing.T) {
	known := ReadyGenerations{2, 2, 2}
	for _, vote := range []Vote{{Rank: 0, IsReady: true, Generation: 1}, {Rank: 1, Generation: 3}, {Rank: 2, IsReady: true, Generation: 3}} {
		known.Observe(vote)
	}
	requireEqualSlices(t, "the generations", known[:], 2, 2, 3)
}

func TestCutHeaderInvertsAppendHeaderAndRefusesEveryPrefix(t *testing.T) {
	expected := Header{
		ID: model.ID{Writer: model.Incarnation{1, 15: 2}, Sequence: 3}, Tenant: testTenant, Placement: 4,
		TimeRange: model.TimeRange{Min: -5, Max: 6}, EntryCount: 7, RawBytes: 8, Size: 9,
	}
	encoded := AppendHeader(nil, &expected)
	if actual, rest, err := CutHeader(append(encoded, "rest"...)); actual != expected || string(rest) != "rest" || err != nil {
		t.Fatalf("CutHeader returned %+v, %q and %v, expected %+v", actual, rest, err, expected)
	}
	for length := range encoded {
		if _, _, err := CutHeader(encoded[:length]); err == nil {
			t.Errorf("a prefix of %d bytes was accepted", length)
		}
	}
}

func TestFutureTimestampRaisesOnlyItsTenantsWatermark(t *testing.T) {
	objects := []model.Level0Object{{Sections: []model.Section{
		{Tenant: "past", TimeRange: model.TimeRange{Max: 90}}, {Tenant: "future", TimeRange: model.TimeRange{Max: 500}},
	}}}
	initial := Watermark{Base: 50}
	merged := initial.merge(initial.includeObjects(objects, time.Unix(0, 100)))
	requireEqualSlices(t, "the bounds", []int64{merged.getBound("past"), merged.getBound("other"), merged.getBound("future")}, 90, 90, 500)
	base, futureBounds := merged.SplitAt(time.Unix(0, 100))
	maximum, _ := merged.SplitAt(time.Unix(0, 500))
	requireEqualSlices(t, "the split bounds", []int64{base, futureBounds["future"], maximum}, 90, 500, 500)
	requireEqualSlices(t, "the results of isAtLeast", []bool{merged.isAtLeast(initial), Watermark{Base: 90}.isAtLeast(merged)}, true, false)
	if len(merged.Tenants) != 1 {
		t.Errorf("the tenants with a bound of their own are %v, expected only future", merged.Tenants)
	}
}

func TestDiskKeepsOnlyItsRecentStarts(t *testing.T) {
	var disk Disk
	for generation := range uint64(2 * maxStartPositions) {
		disk = disk.AddStart(GenerationPosition{Generation: generation}, generation > 0, "first")
	}
	replaced := disk.AddStart(GenerationPosition{}, false, "second")
	requireEqualSlices(t, "the epochs", []string{disk.Epoch, replaced.Epoch}, "first", "second")
	requireEqualSlices(t, "the numbers of starts", []int{len(disk.StartPositions), len(replaced.StartPositions)}, maxStartPositions, 1)
}

func TestRemoveRecordsKeepsTheOrderOfEverySubset(t *testing.T) {
	const recordCount = 6
	for mask := range 1 << recordCount {
		var queue, expected []*Record
		dropped := map[*Record]bool{}
		for index := range recordCount {
			record := &Record{}
			queue = append(queue, record)
			if mask&(1<<index) != 0 {
				dropped[record] = true
			} else {
				expected = append(expected, record)
			}
		}
		requireEqualSlices(t, "the remaining records", removeRecords(queue, dropped, len(dropped)), expected...)
	}
}
