package bench

import (
	"maps"
	"math"
	"slices"
	"time"
)

// bucketGrowth is the ratio of the bounds of a bucket, and so the largest relative error of a percentile.
const bucketGrowth = 1.02

// Histogram is a mergeable distribution of latencies. The zero value is empty.
type Histogram struct {
	// Buckets maps i to the number of latencies above bucketGrowth^(i-1) and at most bucketGrowth^i nanoseconds.
	Buckets map[int]int64 `json:"buckets,omitempty"`
	Max     time.Duration `json:"max,omitempty"`
}

func (h *Histogram) addSample(latency time.Duration) {
	bucket := int(math.Ceil(math.Log(float64(max(1, latency))) / math.Log(bucketGrowth)))
	h.addHistogram(Histogram{map[int]int64{bucket: 1}, latency})
}

func (h *Histogram) addHistogram(other Histogram) {
	if h.Buckets == nil && len(other.Buckets) > 0 {
		h.Buckets = map[int]int64{}
	}
	for bucket, count := range other.Buckets {
		h.Buckets[bucket] += count
	}
	h.Max = max(h.Max, other.Max)
}

// GetPercentile returns an upper bound of the latency that percent of the samples do not exceed, or 0 if h is empty.
func (h Histogram) GetPercentile(percent float64) time.Duration {
	remaining := int64(math.Ceil(float64(sumValues(h.Buckets)) * percent / 100))
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		if remaining -= h.Buckets[bucket]; remaining <= 0 {
			if bound := math.Ceil(math.Pow(bucketGrowth, float64(bucket))); bound < float64(h.Max) {
				return time.Duration(bound)
			}
			return h.Max
		}
	}
	return 0
}
