package api

import (
	"strings"
	"testing"

	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/slowtest"
)

func TestGroupingDoesNotCopyLongLabels(t *testing.T) {
	slowtest.SkipIfShort(t)
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	value := strings.Repeat("\x00", 8<<20)
	// The first two values have the same JSON.
	entries := []logql.Entry{
		{Parsed: newLabels("name", value+"\x80")}, {Parsed: newLabels("name", value+"\uFFFD")}, {Parsed: newLabels("name", "a"+value)},
	}
	var groups []*entryGroup
	allocatedBytes := memorytest.MeasureAllocatedBytes(t, func() { groups = groupEntries(entries, false) })
	if len(groups) != 2 || len(groups[0].entries) != 2 {
		t.Errorf("expected groups of 2 entries and 1 entry, actual %d groups", len(groups))
	}
	if allocatedBytes > 3*int64(len(value)) {
		t.Errorf("grouping allocated %d bytes for labels of %d bytes", allocatedBytes, len(value))
	}
}
