package distinct

import (
	"math"
	"strconv"
	"testing"

	"github.com/zeebo/xxh3"
)

func TestMergedSketchesCountOverlappingValuesOnce(t *testing.T) {
	for _, expected := range []int{0, 1, 100, ExactCount, 230_000} {
		var first, second Sketch
		for value := range 2 * expected {
			hash := xxh3.HashString(strconv.Itoa(value % expected))
			if value%3 == 0 {
				first.Add(hash)
			} else {
				second.Add(hash)
			}
		}
		for _, hash := range second.GetHashes() {
			first.Add(hash)
		}
		tolerance := 0.0
		if expected > ExactCount {
			tolerance = 0.04 * float64(expected)
		}
		if actual := first.EstimateCount(); math.Abs(float64(actual)-float64(expected)) > tolerance {
			t.Errorf("expected %d within %.0f, actual %d", expected, tolerance, actual)
		}
		if size := first.GetMemoryBytes(); size > 32*ExactCount {
			t.Errorf("the sketch of %d values has %d bytes", expected, size)
		}
	}
}
