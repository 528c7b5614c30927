package metrics

import (
	"cmp"
	"slices"

	"ringlog/internal/query/plan"
)

// A probe normally goes to the node that caches its object. But the slices of every node span all times and streams, so
// each node then gets nearly all fingerprints of the cell, and the work is the overlay times the number of nodes. If that
// costs more than reading the objects from the bucket, objects that are adjacent in time go to one node instead.

const (
	// defaultFingerprintsPerFetch is the default of Service.FingerprintsPerFetch.
	defaultFingerprintsPerFetch = 1000
	// minRegroupedWorkers is the least mean number of workers that get a fingerprint, from which objects are regrouped.
	minRegroupedWorkers = 4
	// A group has up to maxGroupObjects, and up to maxGroupWeight.
	maxGroupObjects = 128
	maxGroupWeight  = 4 << 30
)

// newProbeJob returns the probe of m.probed, which it may sort.
func (c *cellQuery) newProbeJob(m *comparison) plan.Job[scanParameters, scanResult] {
	job := plan.Job[scanParameters, scanResult]{Procedure: probeProcedure, Sources: m.probed, IsLight: true}
	if len(m.probed) == 0 {
		return job
	}
	var overlapCount int64
	for _, source := range m.probed {
		overlapCount += m.router.CountEntries(source.GetTimeRange())
	}
	fingerprintCount := m.router.CountEntries(plan.GetTimeRange(m.probed))
	sentCount := min(overlapCount, fingerprintCount*int64(c.query.CountWorkers()))
	if sentCount-minRegroupedWorkers*fingerprintCount < int64(len(m.probed))*c.FingerprintsPerFetch {
		return job
	}
	slices.SortFunc(m.probed, func(a, b plan.Source) int { return cmp.Compare(a.GetTimeRange().Max, b.GetTimeRange().Max) })
	job.PlacementKeys, job.MinBatchWeight = make([]uint64, len(m.probed)), maxGroupWeight
	var groupStart int
	var groupWeight int64
	for index, source := range m.probed {
		if index-groupStart == maxGroupObjects || groupWeight >= maxGroupWeight {
			groupStart, groupWeight = index, 0
		}
		groupWeight += source.GetWeight()
		job.PlacementKeys[index] = m.probed[groupStart].Section.Object.GetPlacementKey()
	}
	c.metrics.regroupedProbes.Inc()
	return job
}
