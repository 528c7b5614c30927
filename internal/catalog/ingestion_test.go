package catalog

import (
	"testing"

	"ringlog/internal/model"
)

func TestIngestionFallsOnlyByRemovedDuplicates(t *testing.T) {
	newObjects := func(entryCount int64) []Object {
		return []Object{{Section: model.Section{EntryCount: entryCount, RawBytes: 10 * entryCount}}}
	}
	for expected, change := range map[int64]Change{
		50:  {Add: newObjects(5)},
		0:   {Add: newObjects(1), Remove: newObjects(5)},
		-50: {Remove: newObjects(5), DuplicateCount: 5},
		-10: {Add: newObjects(2), Remove: newObjects(5), DuplicateCount: 1},
	} {
		if actual := change.getIngestedBytes(); actual != expected {
			t.Errorf("expected %d bytes, actual %d for %+v", expected, actual, change)
		}
	}
}
