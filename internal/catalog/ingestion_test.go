package catalog

import (
	"testing"

	"ringlog/internal/model"
)

func TestOnlyPublicationAndDeduplicationChangeIngestedBytes(t *testing.T) {
	newObjects := func(entryCount, rawBytes int64) []Object {
		return []Object{{Section: model.Section{EntryCount: entryCount, RawBytes: rawBytes}}}
	}
	for name, test := range map[string]struct {
		change   Change
		expected int64
	}{
		"publication":              {Change{Add: newObjects(10, 1000)}, 1000},
		"merge":                    {Change{Add: newObjects(10, 1000), Remove: newObjects(10, 1000)}, 0},
		"deduplication":            {Change{Add: newObjects(7, 901), Remove: newObjects(10, 1000), DuplicateCount: 3}, -99},
		"expiry":                   {Change{Remove: newObjects(10, 1000)}, 0},
		"deletion":                 {Change{Add: newObjects(4, 100), Remove: newObjects(10, 1000)}, 0},
		"deduplication and expiry": {Change{Add: newObjects(6, 600), Remove: newObjects(10, 1000), DuplicateCount: 1}, -100},
	} {
		if actual := test.change.getIngestedBytes(); actual != test.expected {
			t.Errorf("%s: ingested bytes = %d, expected %d", name, actual, test.expected)
		}
	}
}
