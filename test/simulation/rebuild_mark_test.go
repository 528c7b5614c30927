package simulation

import (
	"context"
	"testing"
	"time"
)

func TestT3RebuildAdvancesTheRingVersion(t *testing.T) {
	s := newTrap(t, 3)
	s.publishEntry()
	previousVersion := s.readRing().GetVersion()
	rebuilder := s.nodes[s.a]
	s.checkError(s.runTask(rebuilder.process, 5*time.Second, func() error {
		return rebuilder.storage.RebuildManifest(context.Background(), "a")
	}))
	if version := s.readRing().GetVersion(); version != previousVersion+1 {
		t.Errorf("the ring has version %d after the rebuild, expected %d", version, previousVersion+1)
	}
}
