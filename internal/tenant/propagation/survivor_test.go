package propagation

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
)

func (p *testProcess) getRequired(id model.PartitionID, ringVersion uint64) (required replica.RankSet) {
	c := p.cluster
	c.withLock(func() {
		partition, _ := c.storedRing.GetPartition(id)
		if rank := partition.GetRank(c.survivorID); c.survivorID != "" && rank >= 0 && (c.releaseVersion == 0 || c.releaseVersion > ringVersion) {
			required = 1 << rank
		}
	})
	return required
}

func (p *testProcess) fenceBySurvivors(_ context.Context, _ []model.PartitionID, isAccepted func(model.NodeID) bool) error {
	var survivorID model.NodeID
	if p.cluster.withLock(func() { survivorID = p.cluster.survivorID }); !isAccepted(survivorID) {
		return errors.New("no replica is in sync")
	}
	p.cluster.modifyRing(func(*ring.State) {})
	return nil
}

func TestConfirmedChangeNeedsOnlyAReplicaThatIsInSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startCluster(t, 3, 1)
		c.withLock(func() { c.survivorID = processes[0].peer.ID })
		c.setFault(isolation, processes[1:]...)
		requireNoError(t, processes[0].changeSettings())
		requireNoError(t, processes[0].serveRequest())
		requireUnavailable(t, processes[1].serveRequest(), "neither a quorum")

		// The survivor withdraws. Its peers have the ring, but cannot read the settings.
		c.withLock(func() { c.releaseVersion = c.storedRing.Version })
		for _, p := range processes[1:] {
			p.Set(c.storedRing)
		}
		requireUnavailable(t, processes[1].serveRequest(), "neither a quorum")

		c.setFault(fault{side: isolation.side}, processes[1:]...)
		refreshRings(t, processes...)
		c.setFault(isolation, processes[1:]...)
		requireNoError(t, processes[1].serveRequest())
	})
}
