package replica

import (
	"testing"
	"time"
)

// The peers have drained and are gone, so they can neither repair nor abort the damaged record.
func TestI2RetiredReplicaDrainsDespiteADamagedRecord(t *testing.T) {
	p := newTestPartition(t)
	damagedID := p.appendRecord(allRanks...).ID
	p.appendRecord(allRanks...)
	p.nodes[0].isStopped = true
	p.nodes[1].isStopped = true
	retired := p.nodes[2]
	retired.MarkDamaged(retired.GetRecord(damagedID))
	p.runFor(peerTimeout + time.Second)
	if !retired.damagedIDs.Contains(damagedID) {
		t.Fatal("the damaged record was dropped before the retirement")
	}
	retired.Retire()
	p.runFor(peerTimeout + time.Second)
	if !retired.IsDrained() {
		t.Errorf("the retired replica has not drained: %+v", retired.GetStatus())
	}
	requireEqualSlices(t, "the publishing ranks", p.publishingRanks, 2)
}
