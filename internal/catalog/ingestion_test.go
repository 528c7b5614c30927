package catalog

import (
	"context"
	"testing"

	"ringlog/internal/model"
)

func TestIngestionFallsOnlyByRemovedDuplicatesAndCredits(t *testing.T) {
	newObjects := func(entryCount int64) []Object {
		return []Object{{Section: model.Section{EntryCount: entryCount, RawBytes: 10 * entryCount}}}
	}
	measureCredit := func(context.Context, *Manifest, Change) (Credit, error) { return Credit{RawBytes: 7}, nil }
	for expected, change := range map[int64]Change{
		50:  {Add: newObjects(5)},
		43:  {Add: newObjects(5), MeasureCredit: measureCredit},
		0:   {Add: newObjects(1), Remove: newObjects(5)},
		-50: {Remove: newObjects(5), DuplicateCount: 5},
		-7:  {Add: newObjects(2), Remove: newObjects(5), DuplicateCount: 1, MeasureCredit: measureCredit},
	} {
		if actual, _, err := change.measureIngestedBytes(t.Context(), nil); actual != expected || err != nil {
			t.Errorf("expected %d bytes, actual %d and error %v for %+v", expected, actual, err, change)
		}
	}
}
