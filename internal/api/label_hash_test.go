package api

import (
	"runtime"
	"strings"
	"testing"

	"ringlog/internal/logql"
)

func TestGroupingDoesNotCopyLongLabels(t *testing.T) {
	value := strings.Repeat("\x00", 8<<20)
	// The first two values have the same JSON.
	entries := []logql.Entry{
		{Parsed: newLabels("name", value+"\x80")}, {Parsed: newLabels("name", value+"\uFFFD")}, {Parsed: newLabels("name", "a"+value)},
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	groups := groupEntries(entries, false)
	runtime.ReadMemStats(&after)
	if len(groups) != 2 || len(groups[0].entries) != 2 {
		t.Errorf("expected groups of 2 entries and 1 entry, actual %d groups", len(groups))
	}
	if actual := after.TotalAlloc - before.TotalAlloc; actual > 3*uint64(len(value)) {
		t.Errorf("grouping allocated %d bytes for labels of %d bytes", actual, len(value))
	}
}
