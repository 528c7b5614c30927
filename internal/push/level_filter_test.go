package push

import (
	"strings"
	"testing"
)

func TestOverridingFragmentsAreFoundAtEveryOffset(t *testing.T) {
	for paddingBytes := range 140 {
		padding := strings.Repeat("x", paddingBytes)
		for offset := range paddingBytes + 1 {
			for _, literal := range overridingFragments {
				fragment := string(literal.Text())
				for inserted, expected := range map[string]bool{fragment: true, fragment[:len(fragment)-1]: false} {
					if text := padding[:offset] + inserted + padding[offset:]; mayOverrideCommonLevel(text) != expected {
						t.Fatalf("mayOverrideCommonLevel(%q): expected %t", text, expected)
					}
				}
			}
		}
	}
}
