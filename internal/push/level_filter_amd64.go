//go:build !purego

package push

import (
	"strings"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// mayContainFragment reports false only if text has none of overridingFragments. It tests for all of them in one pass.
func mayContainFragment(text string) bool {
	const vectorBytes, lookaheadBytes = 32, 4
	positionCount := len(text) - lookaheadBytes
	if positionCount < vectorBytes || !cpu.X86.HasAVX2 {
		return true
	}
	suffix := text[positionCount:]
	return hasFragmentCandidateAVX2(unsafe.StringData(text), positionCount) || suffix == "evel" || strings.Contains(suffix, "@")
}

// hasFragmentCandidateAVX2 reports whether a fragment may start below positionCount, which is at least 32. It reads
// positionCount+4 bytes.
//
//go:noescape
func hasFragmentCandidateAVX2(text *byte, positionCount int) bool
