package simulation

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/clock"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/table"
	"ringlog/internal/transport"
	"ringlog/internal/version"
)

// The time limits of a graceful stop.
const (
	stopFlushTimeout = 20 * time.Second
	stopTimeout      = 30 * time.Second
)

var errIDConflict = errors.New("the node ID belongs to a running process")

// node is one process of a node ID.
type node struct {
	ringFollower
	deployment   *deployment
	member       ring.Node
	start        ring.Start
	registration ring.Registration
	disk         *disk
	// isServing is set once the start has finished. Until then, startError is the latest failure.
	isServing, isStopping, isSealed, isSuperseded bool
	startError                                    error

	clock         *clock.Clock
	bucketReading clock.Reading
	catalog       *catalog.Catalog
	storage       *compactor.Compactor
	tables        *table.Service
	server        quorum.Server
	replicas      []*nodeReplica
	// manifestCopies holds the Data of each catalog.Copy, by key.
	manifestCopies map[string][]byte
}

// startNode starts a process with the ID of d, in the order of a real node: disk owner, registration, disk, ring.
func (w *world) startNode(d *deployment, host int, mounted *disk) {
	if mounted.identity.CheckOwner("", d.id) != nil {
		w.countEvent("a start refuses another node's disk")
		return
	}
	n := &node{ringFollower: ringFollower{process: &process{host: host}, world: w}, deployment: d, disk: mounted, manifestCopies: map[string][]byte{}}
	n.member = ring.Node{ID: d.id, Zone: d.zone, RPCAddress: strconv.Itoa(host), Roles: ring.AllRoles, Versions: d.release}
	n.start = ring.Start{
		Node: n.member, Token: fmt.Sprint(w.random.Uint64()), CheckHolder: n.waitForHolderExit, Disk: mounted.getLowerBounds(),
		Environment: document.Environment{Sleep: w.sleepInEnvironment, Random: w.random.Uint64},
	}
	n.start.PrepareDisk = func(previousToken string) error {
		mounted.identity.PrepareStart(n.start.Token, previousToken)
		return nil
	}
	w.nodes[host] = n
	w.startTask(n.process, func() {
		if n.retryStartStep(n.register) && n.retryStartStep(n.confirmStart) {
			n.runServices()
		}
	})
}

// retryStartStep repeats step until it succeeds, or until the process exits because of a conflict.
func (n *node) retryStartStep(step func() error) (isRunning bool) {
	for n.startError = step(); n.startError != nil; n.startError = step() {
		if errors.Is(n.startError, errIDConflict) {
			n.world.countEvent("a start refuses a running node's ID")
			if holder := n.world.nodes[getDuplicateHost(n.host)]; holder != nil {
				holder.becomeHolder()
			}
			n.exit()
			return false
		}
		if errors.Is(n.startError, version.ErrUnsupportedCluster) {
			n.deployment.release = laterRelease
			n.stopGracefully(func(bool) {})
		}
		n.world.sleep(time.Second)
		if n.isStopping {
			return false
		}
	}
	return !n.isStopping
}

func (n *node) register() (err error) {
	if n.registration, err = ring.Register(context.Background(), n.world.bucket, n.start); err != nil {
		return err
	}
	n.member.Generation = n.registration.Generation
	n.minVersion = n.registration.RingVersion
	n.disk.identity.RecordStart(replica.DiskStart{
		NodeID: n.member.ID, Token: n.start.Token, PreviousToken: n.registration.PreviousStartToken, IsIntact: true,
		Position: replica.GenerationPosition{Generation: n.member.Generation, Position: n.disk.position}, WALIdentity: n.disk.walIdentity,
	})
	n.becomeHolder()
	return nil
}

func (n *node) confirmStart() error {
	if n.world.readRing().Ring == nil {
		return nil // No upgrade can be pending.
	}
	return n.world.getRingUpdater().ConfirmStart(context.Background(), n.member.Versions)
}

// becomeHolder makes the host and the disk of the process those on which its node ID restarts.
func (n *node) becomeHolder() {
	if d := n.deployment; n.member.Generation >= d.generation {
		d.generation = n.member.Generation
		d.host = n.host
		d.disk = n.disk
	}
}

func (n *node) waitForHolderExit(_ context.Context, holder ring.Holder) error {
	w := n.world
	for deadline := w.now + ring.HolderTimeout; w.now < deadline && holder.Node.RPCAddress != n.member.RPCAddress; w.sleep(time.Second) {
		if isRunning, _ := awaitNode(w, controlMessage, holder.Node.GetPeer(), func(target *node) bool {
			return target.start.Token == holder.StartToken && !target.isStopping
		}); isRunning {
			return errIDConflict
		}
	}
	return nil
}

func (n *node) runServices() {
	w := n.world
	n.clock = n.newClock()
	n.voteOnTime()
	n.catalog = w.newCatalog(n.clock.Now, n.getRecentPeers(), n.announceRing)
	n.storage = n.newStorage()
	if w.usesSlices {
		n.tables = n.startTables()
	}
	n.server = quorum.Server{
		NodeID: n.member.ID, Rings: n, FindReplica: n.findReplica, CheckRecord: n.storage.CheckRecord,
	}
	n.Subscribe(n.applyRing)
	if !n.retryStartStep(n.refreshRing) || n.isKilled {
		return
	}
	n.isServing = true
	w.logEvent("%s serves on host %d, with generation %d", n.member.ID, n.host, n.member.Generation)
	w.repeat(n.process, replica.TickInterval, n.tickReplicas)
	w.repeat(n.process, time.Second, n.reportToControllers)
	w.repeat(n.process, 2*time.Second, n.voteOnTime)
	w.repeatTask(n.process, 5*time.Second, n.checkRegistration)
	w.repeatTask(n.process, 15*time.Second, n.checkLease)
	w.repeatTask(n.process, 2*time.Second, func() { _ = n.storage.DeleteDueObjects(context.Background()) })
	w.repeatTask(n.process, 15*time.Second, func() { _ = n.storage.PublishDeferred(context.Background()) })
}

func (n *node) handleRequest(method transport.Method, request []byte, reply func([]byte, error)) {
	switch method {
	case transport.MethodAppend:
		n.server.HandleAppend(request, reply)
	case transport.MethodList:
		n.world.startTask(n.process, func() { reply(n.server.HandleList(context.Background(), request)) })
	default:
		n.world.fail("no handler for RPC method %d", method.ID)
	}
}

// checkRegistration restores a damaged registration, and stops a process whose ID was taken over.
func (n *node) checkRegistration() {
	ctx, w := context.Background(), n.world
	if r := n.stored.Ring; r != nil && r.AllowsRestoring(n.member) {
		_ = ring.RestoreRegistration(ctx, w.bucket, n.start, n.registration) // The next check repeats it.
	}
	holder, err := ring.ReadHolder(ctx, w.bucket, n.member.ID)
	if err == nil && holder.FindGenerationConflict(n.member, n.start.Token, n.stored.Ring, n.getStatus().Replicas) != nil {
		w.countEvent("a superseded process stops")
		n.isSuperseded = true
		n.stopGracefully(func(bool) {})
	}
}

// exit ends the process at once, as a crash does.
func (n *node) exit() {
	n.world.logEvent("%s exits on host %d", n.member.ID, n.host)
	n.isKilled = true
	n.world.nodes[n.host] = nil
	n.world.handleExit(n.deployment)
}

// stopGracefully performs the steps of SIGTERM. After the exit, it tells done whether the bucket holds all data of the
// disk, and a stop marker for each replica.
func (n *node) stopGracefully(done func(isComplete bool)) {
	if n.isStopping {
		return
	}
	n.isStopping = true
	finish := func(isComplete bool) {
		n.exit()
		done(isComplete)
	}
	w := n.world
	w.schedule(n.process, stopTimeout, func() { finish(false) })
	if !n.isServing {
		n.isSealed = true
		w.startTask(n.process, func() {
			stop, _ := ring.RestoreStop(context.Background(), w.bucket, n.start) // After an error, the stop is a crash.
			if stop != nil {
				w.countEvent("a canceled start restores its stop")
			}
			finish(stop.IsComplete())
		})
		return
	}
	w.startTask(n.process, func() {
		deadline := w.now + stopFlushTimeout
		for !n.stopReplicas() && w.now < deadline {
			w.sleep(100 * time.Millisecond)
		}
		if n.isSuperseded {
			n.publishNotices(deadline)
		}
		n.isSealed = true
		markers, isComplete := map[model.PartitionID]*replica.StopMarker{}, !n.getStatus().HasRetiredData
		for _, r := range n.replicas {
			markers[r.members.ID] = r.Seal()
			isComplete = isComplete && (markers[r.members.ID] != nil || r.IsDrained())
		}
		err := ring.WriteStop(context.Background(), w.bucket, n.start, ring.NewStop(n.stored.Ring, markers))
		finish(isComplete && err == nil)
	})
}

func (n *node) stopReplicas() (isComplete bool) {
	isComplete = true
	for _, r := range n.replicas {
		r.Stop()
		isComplete = isComplete && r.IsStopComplete()
	}
	return isComplete
}

func (n *node) publishNotices(deadline time.Duration) {
	pendingCount := len(n.replicas)
	for _, r := range n.replicas {
		r.RequestPublish(func() { pendingCount-- })
	}
	for pendingCount > 0 && n.world.now < deadline {
		n.world.sleep(100 * time.Millisecond)
	}
}

// isReady reports whether r lists the process, and all its replicas under r have caught up.
func (n *node) isReady(r *ring.Ring) bool {
	if !n.isServing || n.isStopping || controller.NeedsAdmission(r, n.member) {
		return false
	}
	for _, p := range r.GetNodePartitions(n.member.ID) {
		if held := n.getReplica(p.ID); held == nil || !held.GetVote().IsReady {
			return false
		}
	}
	return true
}
