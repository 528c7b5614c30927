package metric

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func generateValues(random *rand.Rand, count int, unusual ...float64) []float64 {
	values := make([]float64, count)
	for index := range values {
		if values[index] = float64(random.IntN(20_000)-5000) / 100; random.IntN(500) == 0 {
			values[index] = unusual[random.IntN(len(unusual))]
		}
	}
	return values
}

func isSameValue(a, b float64) bool { return a == b || math.IsNaN(a) && math.IsNaN(b) }

func TestAddAllEqualsAdd(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		values := generateValues(random, 1+random.IntN(300), 1e-300, 1e30, -math.MaxFloat64, math.Inf(1), math.NaN())
		for _, kind := range []statistic{statisticSum, statisticAverage, statisticMin, statisticMax, statisticVariance} {
			var actual, expected summary
			actual.addAll(kind, values)
			for _, value := range values {
				expected.add(kind, sample{value: value})
			}
			if !isSameValue(actual.getValue(kind), expected.getValue(kind)) {
				t.Fatalf("statistic %d of %v is %v; expected %v", kind, values, actual.getValue(kind), expected.getValue(kind))
			}
		}
	}
}

func TestQuantileWindowEqualsSorting(t *testing.T) {
	random, panes := rand.New(rand.NewPCG(1, 1)), make([]summary, 12)
	for index := range panes {
		panes[index].addAll(statisticQuantile, generateValues(random, ranksPerGroup/3, math.NaN(), math.Inf(-1), math.Copysign(0, -1)))
	}
	for _, quantile := range []float64{0, 0.002, 0.25, 0.99, 1} {
		windows := []windowFunction{newQuantileWindow(panes, quantile), newSelectionWindow(panes, quantile)}
		for _, bounds := range [][2]int{{0, 1}, {0, 5}, {3, 6}, {8, 10}, {8, 12}} {
			var sorted []float64
			for _, pane := range panes[bounds[0]:bounds[1]] {
				sorted = append(sorted, pane.Detail.Values...)
			}
			slices.Sort(sorted)
			expected := interpolateQuantile(quantile, len(sorted), func(index int) float64 { return sorted[index] })
			for _, window := range windows {
				if actual, _ := window(bounds[0], bounds[1], 0); !isSameValue(actual, expected) {
					t.Errorf("quantile %v of the panes %v is %v; expected %v", quantile, bounds, actual, expected)
				}
			}
		}
	}
}
