package simulation

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/write/ingester"
)

const clusterID = "simulation"

// ringFollower is a process that keeps a copy of the ring. It implements ring.Provider.
type ringFollower struct {
	*process
	world  *world
	stored ring.Stored
	// minVersion is the latest version that the registration, the lease or the controller has shown to exist.
	minVersion   uint64
	isRefreshing bool
	subscriber   func(*ring.Ring)
}

// refreshRing reads the ring, in the current task.
func (f *ringFollower) refreshRing() error {
	lowerBounds := ring.VersionLowerBounds{Source: "a running node", RingVersion: f.minVersion}
	known := f.stored
	if !f.world.hasDamagedRing {
		known = f.world.readRing() // The result is the same, and each version is decoded only once.
	}
	stored, err := ring.Read(context.Background(), f.world.bucket, known)
	if err == nil {
		err = lowerBounds.CheckVersion(stored.GetVersion())
	}
	if err == nil {
		f.installRing(stored)
	}
	return err
}

func (f *ringFollower) installRing(stored ring.Stored) {
	if previousVersion := f.stored.GetVersion(); stored.GetVersion() >= previousVersion {
		f.stored = stored
		if f.subscriber != nil && stored.GetVersion() > previousVersion {
			f.subscriber(stored.Ring)
		}
	}
}

func (f *ringFollower) Current() *ring.Ring { return f.stored.Ring }

func (f *ringFollower) Refresh(context.Context) error { return f.refreshRing() }

func (f *ringFollower) CheckLatestStart(ctx context.Context, member ring.Node) error {
	f.world.countEvent("a replica that is in sync acts alone")
	return ring.CheckLatestStart(ctx, f.world.bucket, member)
}

func (f *ringFollower) Subscribe(notify func(*ring.Ring)) { f.subscriber = notify }

func (f *ringFollower) Observe(version uint64) {
	if version > f.stored.GetVersion() && !f.isRefreshing {
		f.isRefreshing = true
		f.world.startTask(f.process, func() {
			_ = f.refreshRing() // The next message with the version repeats it.
			f.isRefreshing = false
		})
	}
}

// WaitForVersion ignores its context, whose deadline is on the real clock.
func (f *ringFollower) WaitForVersion(_ context.Context, version uint64) (*ring.Ring, error) {
	if f.stored.GetVersion() < version {
		if err := f.refreshRing(); err != nil || f.stored.GetVersion() < version {
			return nil, errors.Join(err, errTimeout)
		}
	}
	return f.stored.Ring, nil
}

func (f *ringFollower) requireVersion(version uint64) {
	f.minVersion = max(f.minVersion, version)
	f.Observe(version)
}

func (f *ringFollower) checkLease() {
	if lease, err := ring.ReadLease(context.Background(), f.world.bucket); err == nil {
		f.requireVersion(lease.RingVersion)
	}
}

func (n *node) getStatus() controller.NodeStatus {
	r := n.stored.Ring
	if r == nil {
		return controller.NodeStatus{Node: n.member}
	}
	status := controller.NodeStatus{Node: n.member, ClusterID: r.ClusterID, RingVersion: r.Version}
	for _, held := range n.replicas {
		if _, isListed := r.GetPartition(held.members.ID); isListed {
			status.Replicas = append(status.Replicas, ingester.NewReplicaStatus(held.members.ID, r.Version, held.GetStatus()))
		} else if held.GetStatus().OldestPlacement != math.MaxUint64 {
			status.HasRetiredData = true
		}
	}
	return status
}

func (n *node) reportToControllers() {
	if !controller.NeedsAdmission(n.stored.Ring, n.member) && !controller.HasSilentPeer(n.getStatus().Replicas) {
		return
	}
	w := n.world
	for _, t := range w.terms {
		if t != nil {
			w.sendToNode(controlMessage, n.process, t.member.GetPeer(), func(*node) { t.controller.HandleReport(w.getTime(), t.stored.Ring, n.member) })
		}
	}
}

// term is a period in which a node runs the ring controller. The lease does not exclude a second term, since safety
// must hold with two at once. It only records the ring's version.
type term struct {
	*node
	controller            *controller.Controller
	isEnded, isPublishing bool
}

func (t *term) isRunning() bool { return t != nil && !t.isEnded && !t.isKilled }

// electController starts a term on a random node, in place of w.terms[index].
func (w *world) electController(index int) {
	candidates := slices.DeleteFunc(w.getServingNodes(), func(n *node) bool { return n.isStopping })
	if len(candidates) > 0 {
		w.startTerm(index, drawElement(w.random, candidates...))
	}
}

func (w *world) startTerm(index int, n *node) {
	w.endTerm(index)
	t := &term{node: n, controller: controller.New(controller.Config{
		ClusterID: clusterID, DeadTimeout: w.deadTimeout, PartitionBytesPerSecond: 10, GetTimeOfDay: n.getTimeOfDay,
	})}
	w.terms[index] = t
	w.startTask(n.process, func() {
		for !t.isEnded {
			err := t.runRound()
			t.isEnded = t.isEnded || errors.Is(err, controller.ErrStaleRing) || t.controller.ShouldResign(w.getTime())
			w.sleep(t.controller.GetRoundDelay(w.getTime()))
		}
	})
	w.startTask(n.process, func() {
		for ; !t.isEnded; w.sleep(controller.LeaseRenewalInterval) {
			if lease, err := ring.ReadLease(context.Background(), w.bucket); err == nil {
				_, _ = ring.WriteLease(context.Background(), w.bucket, lease, n.member, n.stored.GetVersion()) // The loop retries.
			}
		}
	})
}

func (w *world) endTerm(index int) {
	if t := w.terms[index]; t != nil {
		t.isEnded = true
		w.terms[index] = nil
	}
}

func (t *term) runRound() error {
	ctx, w := context.Background(), t.world
	if err := t.refreshRing(); errors.Is(err, document.ErrDamaged) {
		return t.repairRing()
	} else if err != nil {
		return err
	}
	stored := t.stored
	statuses := t.pollNodes(t.controller.SelectTargets(w.getTime(), stored.Ring), stored.GetVersion())
	ids := t.controller.SelectRegistrations(statuses)
	_ = w.runConcurrently(ctx, len(ids), func(_ context.Context, index int) error {
		if holder, err := ring.ReadHolder(ctx, w.bucket, ids[index]); err == nil {
			t.controller.ObserveHolder(ids[index], holder)
		}
		return nil
	})
	for _, status := range controller.SelectSurvivors(stored.Ring, statuses) {
		status.IsLatestStart = t.CheckLatestStart(ctx, status.Node) == nil
	}
	next, err := t.controller.Decide(w.getTime(), stored.Ring, statuses, w.baselines)
	w.checkError(err)
	t.startPublications()
	if next == nil {
		return nil
	}
	stored, err = ring.Write(ctx, w.bucket, stored, next)
	t.installRing(stored)
	return err
}

// announceRing is the end of membership.Service.AdvanceRingVersion.
func (n *node) announceRing(stored ring.Stored) {
	n.installRing(stored)
	(&term{node: n}).pollNodes(stored.Ring.GetServingNodes(), stored.GetVersion())
}

func (t *term) pollNodes(targets []ring.Node, ringVersion uint64) (statuses []controller.NodeStatus) {
	w, pendingCount := t.world, len(targets)
	poller := w.current
	for _, target := range targets {
		callNode(w, controlMessage, t.process, target.GetPeer(), time.Second, func(n *node, reply func(controller.NodeStatus, error)) {
			n.requireVersion(ringVersion)
			reply(n.getStatus(), nil)
		}, func(status controller.NodeStatus, err error) {
			if err == nil {
				statuses = append(statuses, status)
			}
			pendingCount--
			if pendingCount == 0 {
				poller.interruptWait()
			}
		})
	}
	for pendingCount > 0 {
		w.waitForInterrupt(0)
	}
	return statuses
}

func (t *term) repairRing() error {
	current := t.stored.Ring
	if current == nil {
		return controller.ErrStaleRing
	}
	if err := controller.ConfirmRing(current, t.pollNodes(current.GetServingNodes(), 0)); err != nil {
		return err
	}
	stored, err := ring.Restore(context.Background(), t.world.bucket, current)
	if err == nil {
		t.world.countEvent("the controller restores the ring")
		t.installRing(stored)
	}
	return err
}

func (t *term) startPublications() {
	publications := t.controller.SelectPublications()
	if t.isPublishing || len(publications) == 0 {
		return
	}
	t.isPublishing = true
	t.world.startTask(t.process, func() {
		for _, publication := range publications {
			var latestTimestamp int64
			err := t.runPublication(publication)
			if err == nil && publication.NeedsLatestTimestamp {
				latestTimestamp, err = t.catalog.FindLatestTimestamp(context.Background(), nil)
			}
			if err == nil {
				t.world.countEvent("the controller publishes for stopped replicas")
				t.controller.MarkPublished(publication, latestTimestamp)
			}
		}
		t.isPublishing = false
	})
}

func (t *term) runPublication(publication controller.Publication) error {
	ctx := context.Background()
	if publication.OnlyReplacesMarkers {
		_, err := t.storage.ReplaceCorruptMarkers(ctx, nil)
		return err
	}
	if publication.OnlyUnblocksDrain {
		_ = t.storage.UnblockDrain(ctx, publication.Partition, nil)
		return nil
	}
	if t.world.policy.PackAge > 0 {
		return t.recoverWithPacks(ctx, publication)
	}
	if publication.Partition == controller.AllPartitions {
		return t.storage.PublishAll(ctx)
	}
	objects, err := t.storage.ListUnpublished(ctx, publication.Partition)
	if err := errors.Join(err, t.storage.Publish(ctx, objects)); err != nil {
		return err
	}
	published, err := t.catalog.ReadLedger(ctx, publication.Partition)
	if missing := publication.Notices.Subtract(published); err == nil && len(missing) > 0 {
		return fmt.Errorf("level-0 objects %v of a stop marker are neither stored nor published", missing)
	}
	return err
}
