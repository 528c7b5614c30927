package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

// Each node runs one of two consecutive releases. TestMain lets the test binary itself decode the rings of both.
var earlierRelease, laterRelease = version.Range{Min: 2, Max: 2}, version.Range{Min: 2, Max: 3}

func (w *world) getRingUpdater() ring.Updater {
	return ring.Updater{Bucket: w.bucket, Environment: document.Environment{Sleep: w.sleepInEnvironment, Random: w.random.Uint64}}
}

// finalizeUpgrade performs admin finalize-upgrade, in the current task.
func (w *world) finalizeUpgrade() error {
	_, err := w.getRingUpdater().FinalizeUpgrade(context.Background(), laterRelease.Max, func(member ring.Node) bool {
		isRunning, _ := awaitNode(w, controlMessage, member.GetPeer(), func(*node) bool { return true })
		return isRunning
	})
	return err
}

// changeReleases restarts some or all nodes with the later release, or one with the earlier, and then tries to finalize.
func (f *faultInjector) changeReleases() {
	upgradeRate := drawElement(f.random, 0.5, 1, 1)
	for _, d := range f.deployments {
		if d.release != laterRelease && f.drawChance(upgradeRate) {
			f.restartWithRelease(d, laterRelease)
		}
	}
	f.startTask(&process{host: firstClientHost}, func() {
		if f.sleep(f.drawDuration(0, 5*time.Second)); f.isHealed {
			return
		}
		if d := f.drawDeployment(); f.drawChance(0.5) {
			f.schedule(nil, f.drawDuration(0, 300*time.Millisecond), func() { f.restartWithRelease(d, earlierRelease) })
		}
		if f.finalizeUpgrade() == nil {
			f.countEvent("an upgrade is finalized")
		}
	})
}

func (w *world) restartWithRelease(d *deployment, release version.Range) {
	d.release = release
	w.killNode(d)
	w.restartNode(d)
}

// stopIfOutdated ends a process that r has fenced, and upgrades its deployment. That must never be necessary for a member
// whose start was confirmed and has no successor, unless a fault has damaged the evidence of its membership.
func (n *node) stopIfOutdated(r *ring.Ring) (isStopped bool) {
	if n.member.Versions.CheckVersion(r.GetClusterVersion()) == nil {
		return false
	}
	listed, _ := r.GetNode(n.member.ID)
	isLatestStart := listed.Generation == n.member.Generation && n.deployment.generation == n.member.Generation
	if n.isServing && isLatestStart && listed.StateVersion == 1 && !n.world.hasDamagedRing {
		n.world.fail("cluster version %d was finalized while member %s served with %s", r.ClusterVersion, n.member.ID, n.member.Versions)
	}
	n.deployment.release = laterRelease
	n.exit()
	return true
}

func newUpgradedTrap(t *testing.T) *trap {
	s := newTrap(t, 3)
	for host, d := range s.deployments {
		s.restartWithRelease(d, laterRelease)
		s.waitUntilListed(host, 2)
	}
	s.stopController()
	return s
}

// startFinalization returns once a finalization has read the registrations. It continues after resume, which returns its result.
func (s *trap) startFinalization() (resume func() error) {
	isWaiting, isResumed, result := false, false, errTimeout
	s.interceptBucket = func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
		err := apply()
		if key == markerPrefix+"ring/nodes/node-2" && s.current.owner == s.client.process {
			for s.interceptBucket, isWaiting = nil, true; !isResumed; {
				s.sleep(time.Second)
			}
		}
		return err
	}
	s.startTask(s.client.process, func() { result = s.finalizeUpgrade() })
	s.require("the finalization has read the registrations", s.runUntil(time.Minute, func() bool { return isWaiting }))
	return func() error {
		isResumed = true
		s.runFor(5 * time.Second)
		return result
	}
}

func (s *trap) requireRefusedUpgrade(err error, reason string) {
	if r := s.readRing().Ring; status.GetCode(err) != status.Conflict || !strings.Contains(err.Error(), reason) || r.ClusterVersion != earlierRelease.Max {
		s.fail("expected a conflict with %q and cluster version %d, actual %v and %d", reason, earlierRelease.Max, err, r.ClusterVersion)
	}
}

func TestUpgradeIsCanceledByAStartOfTheEarlierRelease(t *testing.T) {
	s := newUpgradedTrap(t)
	resumeFirst := s.startFinalization()
	s.restartWithRelease(s.deployments[0], earlierRelease)
	s.waitUntilReady(0)
	// The first command must not take the attempt of the second for its own.
	resumeSecond := s.startFinalization()
	s.requireRefusedUpgrade(resumeFirst(), "canceled")
	s.requireRefusedUpgrade(resumeSecond(), "[node-0]")
}

func TestUpgradeWaitsForARunningNodeThatHasNotJoined(t *testing.T) {
	s := newUpgradedTrap(t)
	s.addNode()
	s.runFor(5 * time.Second)
	s.requireRefusedUpgrade(s.runTask(s.client.process, time.Minute, s.finalizeUpgrade), "[node-3]")
	s.killNodes(3)
	s.checkError(s.runTask(s.client.process, time.Minute, s.finalizeUpgrade))
	s.restartNode(s.deployments[3])
	s.require("the earlier release has exited", s.runUntil(time.Minute, func() bool { return s.nodes[3] == nil }))
}

func TestUpgradeSurvivesARebuildOfTheRing(t *testing.T) {
	s := newUpgradedTrap(t)
	s.checkError(s.runTask(s.client.process, time.Minute, s.finalizeUpgrade))
	s.rollBack(ring.Key, 0)
	s.rebuildRing()
	if r := s.readRing().Ring; !r.Recovering || r.ClusterVersion != laterRelease.Max {
		t.Errorf("expected a rebuilt ring with cluster version %d, actual version %d", laterRelease.Max, r.ClusterVersion)
	}
}
