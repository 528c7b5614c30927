package backup

import (
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
)

func TestPruneKeepsANeededObjectWhoseListedSizeIsCorrupt(t *testing.T) {
	f := newFixture(t)
	f.requireBackup()
	faulty := &buckettest.FaultyListings{Bucket: f.destination, Prefix: objectPrefix, InjectFault: func(info *bucket.ObjectInfo) { info.Size++ }}
	plan, err := PlanPrune(t.Context(), faulty, 1)
	requireErrorIs(t, err, nil)
	if len(plan.Objects) > 0 {
		t.Errorf("the plan deletes %v of the only backup", plan.Objects)
	}
}
