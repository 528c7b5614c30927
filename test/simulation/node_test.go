package simulation

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/wal"
	"ringlog/internal/write/ingester"
)

func formatNodeID(host int) model.NodeID { return model.NodeID(fmt.Sprint("node-", host)) }
func getHost(id model.NodeID) int        { return int(id[len(id)-1] - '0') }

// ringFollower is a process that keeps a copy of the ring.
type ringFollower struct {
	*process
	world        *world
	stored       ring.Stored
	isRefreshing bool
	onRing       func(*ring.Ring)
}

// refreshRing reads the ring, in the current task.
func (f *ringFollower) refreshRing() bool {
	stored, err := ring.Read(context.Background(), f.world.bucket, f.stored)
	if err == nil && stored.GetVersion() > f.stored.GetVersion() {
		f.stored = stored
		if f.onRing != nil {
			f.onRing(stored.Ring)
		}
	}
	return err == nil
}

func (f *ringFollower) observeVersion(version uint64) {
	if version > f.stored.GetVersion() && !f.isRefreshing {
		f.isRefreshing = true
		f.world.startTask(f.process, func() {
			f.refreshRing()
			f.isRefreshing = false
		})
	}
}

// node is one run of an ingester.
type node struct {
	ringFollower
	member   ring.Node
	disk     *disk
	catalog  *catalog.Store
	replicas []*nodeReplica
}

// startNode starts a process on host, in the order of a real node: registration, disk, ring.
func (w *world) startNode(host int) {
	owner := &process{host: host, clockSkew: w.drawDuration(-w.maxClockSkew, w.maxClockSkew)}
	n := &node{ringFollower: ringFollower{process: owner, world: w}, disk: w.disks[host], catalog: w.newCatalog(owner)}
	n.member = ring.Node{ID: formatNodeID(host), Zone: fmt.Sprint("zone-", host%3), RPCAddress: string(formatNodeID(host)), Roles: ring.AllRoles}
	n.onRing = n.applyRing
	w.processes[host] = owner
	w.startTask(owner, func() {
		token := fmt.Sprint(w.random.Uint64())
		registration, err := ring.Register(context.Background(), w.bucket, ring.Start{Node: n.member, Token: token})
		for ; err != nil; registration, err = ring.Register(context.Background(), w.bucket, ring.Start{Node: n.member, Token: token}) {
			w.sleep(time.Second)
		}
		n.member.Generation = registration.Generation
		isSame := !n.disk.isReplaced && n.disk.startToken == registration.PreviousStartToken
		n.disk.proof = n.disk.proof.AddStart(replica.GenerationPosition{Generation: registration.Generation, Position: n.disk.position}, isSame, token)
		n.disk.startToken, n.disk.isReplaced = token, false
		if n.stored = w.removedRules.ringAtStart; n.stored.Ring != nil {
			n.applyRing(n.stored.Ring)
		} else {
			for !n.refreshRing() {
				w.sleep(time.Second)
			}
		}
		w.nodes[host] = n
		w.repeat(owner, replica.TickInterval, n.tick)
		w.repeat(owner, time.Second, n.reportToControllers)
		// A real node learns the ring's version when it reads the lease.
		w.repeat(owner, 15*time.Second, func() { n.observeVersion(math.MaxUint64) })
	})
}

func (w *world) killNode(host int) {
	if w.processes[host] != nil {
		w.processes[host].isKilled = true
	}
	w.processes[host], w.nodes[host] = nil, nil
}

func (n *node) getReplica(partition model.PartitionID) *nodeReplica {
	for _, candidate := range n.replicas {
		if candidate.members.ID == partition {
			return candidate
		}
	}
	return nil
}

func (n *node) applyRing(next *ring.Ring) {
	for _, members := range next.GetNodePartitions(n.member.ID) {
		n.startReplica(members)
	}
	for _, id := range n.disk.getPartitions() {
		n.startReplica(ring.Partition{ID: id})
	}
	for _, r := range n.replicas {
		if members, isListed := next.GetPartition(r.members.ID); isListed {
			r.SetFence(next.Fence)
			r.SetLost(members.Lost)
		} else {
			r.Retire()
		}
	}
}

func (n *node) startReplica(members ring.Partition) {
	if n.getReplica(members.ID) != nil {
		return
	}
	r := &nodeReplica{node: n, members: members}
	notices := slices.DeleteFunc(slices.Clone(n.disk.notices), func(notice *replica.Notice) bool { return notice.Object.Partition != members.ID })
	r.Replica = replica.New(replica.Config{
		Rank: max(0, members.GetRank(n.member.ID)), Generation: n.member.Generation, CreationGenerations: members.Generations,
		Writer: n.catalog.Environment().Incarnation, Disk: n.disk.proof, Policy: n.world.policy,
	}, r, n.disk.states[members.ID], notices)
	var records []*replica.Record
	for _, position := range n.disk.getPositions() {
		if record := n.disk.records[position]; record.partition == members.ID {
			records = append(records, &replica.Record{Header: record.header, Location: wal.Location{Segment: position}})
		}
	}
	_, unneeded := r.Restore(records)
	for _, record := range unneeded {
		delete(n.disk.records, record.Location.Segment)
	}
	n.replicas = append(n.replicas, r)
}

func (n *node) tick() {
	n.replicas = slices.DeleteFunc(n.replicas, func(r *nodeReplica) bool {
		r.Tick(n.disk.position)
		if !r.IsDrained() || !n.world.drawChance(0.05) {
			return false
		}
		delete(n.disk.states, r.members.ID)
		maps.DeleteFunc(n.disk.records, func(_ uint64, record diskRecord) bool { return record.partition == r.members.ID })
		return true
	})
}

func (n *node) getStatus() *controller.NodeStatus {
	status := &controller.NodeStatus{Node: n.member}
	if r := n.stored.Ring; r != nil {
		status.ClusterID, status.RingVersion = r.ClusterID, r.Version
		for _, members := range r.GetNodePartitions(n.member.ID) {
			status.Replicas = append(status.Replicas, ingester.NewReplicaStatus(members.ID, r.Version, n.getReplica(members.ID).GetStatus()))
		}
	}
	return status
}

func (n *node) reportToControllers() {
	if !controller.NeedsAdmission(n.stored.Ring, n.member) && !controller.HasSilentPeer(n.getStatus().Replicas) {
		return
	}
	w := n.world
	for _, c := range w.controllers {
		if c != nil {
			w.transmit(controlMessage, n.host, c.host, func() {
				w.schedule(c.process, 0, func() { c.HandleReport(w.getTime(c.process), c.stored.Ring, n.member) })
			})
		}
	}
}

// controllerProcess runs the ring controller. There is no lease: safety must hold with two controllers at once.
type controllerProcess struct {
	ringFollower
	*controller.Controller
}

func (w *world) startController(index int) {
	w.stopController(index)
	c := &controllerProcess{
		ringFollower{process: &process{host: firstControllerHost + index}, world: w},
		controller.New(controller.Config{ClusterID: "simulation", DeadTimeout: w.deadTimeout, PartitionBytesPerSecond: 10}),
	}
	w.controllers[index] = c
	w.startTask(c.process, func() {
		for {
			if c.refreshRing() {
				c.runRound()
			}
			w.sleep(c.GetRoundDelay(w.getTime(c.process)))
		}
	})
}

func (w *world) stopController(index int) {
	if c := w.controllers[index]; c != nil {
		c.isKilled, w.controllers[index] = true, nil
	}
}

func (c *controllerProcess) runRound() {
	w, stored := c.world, c.stored
	targets := c.SelectTargets(w.getTime(c.process), stored.Ring)
	if len(targets) == 0 {
		return
	}
	var statuses []controller.NodeStatus
	pendingCount := len(targets)
	w.await(func(resume func()) {
		for _, target := range targets {
			callNode(w, controlMessage, c.process, getHost(target.ID), time.Second, func(n *node, reply func(*controller.NodeStatus)) {
				n.observeVersion(stored.GetVersion())
				reply(n.getStatus())
			}, func(status *controller.NodeStatus) {
				if status != nil {
					statuses = append(statuses, *status)
				}
				if pendingCount--; pendingCount == 0 {
					resume()
				}
			})
		}
	})
	next, err := c.Decide(w.getTime(c.process), stored.Ring, statuses, w.baselines)
	if err != nil {
		w.fail("the controller decided an invalid ring: %v", err)
	} else if next != nil {
		_, _ = ring.Write(context.Background(), w.bucket, stored, next) // The next round reads the outcome.
	}
}
