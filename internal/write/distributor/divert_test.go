package distributor

import (
	"slices"
	"testing"
)

func TestRecordsLeaveOnlyABusyPartitionForAKnownLessBusyOne(t *testing.T) {
	c := startCluster(t, 12)
	node := c.getNonMember()
	j := &pushJob{state: node.getTenant(testTenant), limits: c.limits}
	for name, testCase := range map[string]struct {
		loads []float64
		// expectedShares is the share of the records of index 0 that go to each index, to within 0.03.
		expectedShares []float64
	}{
		"not busy":          {[]float64{0.7, 0.1, 0.1}, []float64{1, 0, 0}},
		"all busy":          {[]float64{1, 0.95, 0.9}, []float64{1, 0, 0}},
		"unknown loads":     {[]float64{1, 0, 0}, []float64{1, 0, 0}},
		"less busy choices": {[]float64{1, 0.6, 0.1}, []float64{0.47, 0.2, 0.33}},
	} {
		const pushCount = 3000
		shares := make([]float64, len(testCase.loads))
		for arrival := range pushCount {
			for index, partition := range c.getShard() {
				node.nodes.recordLoad(partition.Replicas[0], testCase.loads[index])
			}
			j.request.Arrival = int64(arrival)
			shares[node.divertFromBusyPartition(c.rings.Current(), j, 0)] += 1.0 / pushCount
		}
		if !slices.EqualFunc(shares, testCase.expectedShares, func(a, b float64) bool { return a > b-0.03 && a < b+0.03 }) {
			t.Errorf("%s: the shares are %.2f; expected %.2f", name, shares, testCase.expectedShares)
		}
	}
}
