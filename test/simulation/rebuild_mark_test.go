package simulation

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

func (s *trap) rebuildManifest() {
	rebuilder := s.nodes[s.a]
	s.checkError(s.runTask(rebuilder.process, 5*time.Second, func() error {
		return rebuilder.storage.RebuildManifest(context.Background(), "a")
	}))
}

func TestT3RebuildAdvancesTheRingVersion(t *testing.T) {
	s := newTrap(t, 3)
	s.publishEntry()
	previousVersion := s.readRing().GetVersion()
	s.rebuildManifest()
	if version := s.readRing().GetVersion(); version != previousVersion+1 {
		t.Errorf("the ring has version %d after the rebuild, expected %d", version, previousVersion+1)
	}
}

// newRestoredRootTrap publishes two entries, and restores the root from before the second together with its marker. No reader can
// detect that, so queries may omit entries until requireRepair.
func newRestoredRootTrap(t *testing.T) *trap {
	s := newReceiptTrap(t, 3)
	s.publishEntry()
	oldDocuments := map[string][]byte{}
	for _, key := range []string{catalog.ManifestKey("a"), "versions/" + catalog.ManifestKey("a")} {
		data, _, err := s.bucket.Get(context.Background(), key, "")
		s.checkError(err)
		oldDocuments[key] = data
	}
	s.publishEntry()
	s.isDeleted = func(e *entry) bool { return e.index > 0 }
	for key, data := range oldDocuments {
		s.checkError(s.bucket.Put(context.Background(), key, data))
	}
	return s
}

// requireRepair lets the client cache a root, rebuilds the manifest, heals the network, and then requires every entry from each pair of replicas.
func (s *trap) requireRepair() {
	s.learnMarks()
	s.rebuildManifest()
	s.getExtraDelay = nil
	s.runFor(time.Second)
	s.isDeleted = func(*entry) bool { return false }
	s.learnMarks()
}

func TestT3RebuildInvalidatesTheRootOfRecentQueries(t *testing.T) {
	s := newRestoredRootTrap(t)
	for host := range model.ReplicaCount {
		s.restartOn(host, s.getDisk(host))
		s.waitUntilReady(host)
	}
	s.requireRepair()
}

// A has restarted, so its commit repeats the version of the copies. Their holders miss it, and report no conflict.
func TestT3RebuildReplacesTheCopiesOfTheRoot(t *testing.T) {
	s := newRestoredRootTrap(t)
	s.restartOn(s.a, s.getDisk(s.a))
	s.waitUntilReady(s.a)
	s.setDelay(controlMessage, func(int, int) time.Duration { return dropped })
	s.publishEntry()
	s.getExtraDelay = nil
	s.requireRepair()
}

// The holders miss the commit that repeats the version of their copies, and every message of the rebuild.
func TestT3RebuildInvalidatesTheCopiesOfUnreachableHolders(t *testing.T) {
	s := newRestoredRootTrap(t)
	s.restartOn(s.a, s.getDisk(s.a))
	s.waitUntilReady(s.a)
	s.setDelay(controlMessage, func(int, int) time.Duration { return dropped })
	s.publishEntry()
	s.requireRepair()
}
