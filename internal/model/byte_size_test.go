package model

import (
	"fmt"
	"testing"
)

func TestByteSizesAreExact(t *testing.T) {
	sizes := map[string]uint64{"1,500 KB": 1_500_000, "1.1KiB": 1126, ".5k": 500, "7": 7}
	for tenths := range uint64(10_000) {
		sizes[fmt.Sprintf("%d.%dMB", tenths/10, tenths%10)] = tenths * 100_000
	}
	for text, expected := range sizes {
		if actual, err := ParseByteSize(text); actual != expected || err != nil {
			t.Errorf("%s: expected %d, actual %d and error %v", text, expected, actual, err)
		}
	}
	if actual, err := ParseByteSize("1,5MB"); err == nil {
		t.Errorf("a decimal comma gave %d bytes", actual)
	}
}
