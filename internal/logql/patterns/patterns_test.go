package patterns

import (
	"runtime"
	"strings"
	"testing"
	"unsafe"
	"weak"
)

func TestPatternDoesNotRetainItsLine(t *testing.T) {
	line := "long line " + strings.Repeat("x", 1<<20)
	reference := weak.Make(unsafe.StringData(line))
	pattern := Set{}.AddLine(line)
	runtime.GC()
	if reference.Value() != nil {
		t.Error("the line is still reachable")
	}
	if expected := "long line <_>"; pattern.String() != expected {
		t.Errorf("expected %q, actual %q", expected, pattern)
	}
}
