package propagation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/tenant"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

// testCluster runs services and registries in a synctest bubble, with a simulated network and random delays.
type testCluster struct {
	t       *testing.T
	objects *buckettest.Memory
	// versions is the gate of the processes that start later.
	versions *version.Gate

	mutex  sync.Mutex
	random *rand.Rand
	// maxDelay bounds the random delay of a message.
	maxDelay time.Duration
	// storedRing stands for the ring in the bucket. A process learns of it only by Refresh.
	storedRing *ring.Ring
	processes  map[model.Peer]*testProcess
	faults     map[model.NodeID]fault
	// confirmedVersion is the highest version for which ConfirmChanges has succeeded.
	confirmedVersion uint64
	// survivorID, unless it is empty, is in sync in all its partitions. Its peers have released it if releaseVersion is not 0.
	survivorID     model.NodeID
	releaseVersion uint64
	// observeStep, if not nil, is called with mutex held whenever a process sends or receives a message.
	observeStep func(*testProcess)
}

// fault describes what a node cannot reach.
type fault struct {
	// side is the node's side of a network partition.
	side int
	// dropsPackets makes failing calls last until their timeout.
	lacksBucket, dropsPackets bool
	// delay is added to each message of a call to the node.
	delay time.Duration
}

// testProcess is one start of a node. It implements the network, the bucket and the ring provider of its service.
type testProcess struct {
	bucket.Bucket
	*ring.StaticProvider
	cluster  *testCluster
	peer     model.Peer
	settings *tenant.Registry
	service  *Service
	lifetime context.Context
	kill     context.CancelFunc

	voteRequestCount atomic.Int64
	// resumeTime ends a pause of the process. The cluster's mutex guards it.
	resumeTime time.Time
}

var requireNoError = require.NoError

func startCluster(t *testing.T, nodeCount int, seed uint64) (*testCluster, []*testProcess) {
	nodes := ringtest.NewNodes(nodeCount)
	for index := range nodes {
		nodes[index].Versions = version.Supported
	}
	c := &testCluster{
		t: t, objects: buckettest.NewMemory(), random: rand.New(rand.NewPCG(seed, 0)), processes: map[model.Peer]*testProcess{},
		storedRing: ringtest.NewRing(t, nodes), faults: map[model.NodeID]fault{}, maxDelay: 10 * time.Millisecond,
	}
	c.versions = version.NewGate(version.Supported)
	c.versions.RaiseVersion(leaseFeature.Version)
	var processes []*testProcess
	for _, node := range c.storedRing.Nodes {
		processes = append(processes, c.startProcess(node.GetPeer(), node.Generation))
	}
	time.Sleep(time.Second)
	return c, processes
}

func (c *testCluster) withLock(run func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	run()
}

// startProcess starts a process without any state. Like a real one, it needs the bucket for that.
func (c *testCluster) startProcess(peer model.Peer, generation uint64) *testProcess {
	p := &testProcess{Bucket: c.objects, StaticProvider: ring.NewStaticProvider(nil), cluster: c, peer: peer}
	p.lifetime, p.kill = context.WithCancel(c.t.Context())
	p.settings = tenant.NewRegistry(p)
	p.service = newService(Config{
		Self: peer, Generation: generation, Settings: p.settings, Rings: p, Versions: c.versions,
		GetRequired: p.getRequired, FenceBySurvivors: p.fenceBySurvivors,
	}, p)
	requireNoError(c.t, errors.Join(p.settings.Refresh(p.lifetime), p.Refresh(p.lifetime)))
	go func() { _ = p.service.Run(p.lifetime) }()
	c.withLock(func() { c.processes[peer] = p })
	return p
}

func (c *testCluster) setFault(value fault, processes ...*testProcess) {
	for _, p := range processes {
		c.withLock(func() { c.faults[p.peer.ID] = value })
	}
}

func (c *testCluster) modifyRing(modify func(*ring.State)) {
	c.withLock(func() { c.storedRing = ringtest.Modify(c.t, c.storedRing, modify) })
}

// addPlacement adds a placement with one partition for each triple of node indexes, and fences the others.
func (c *testCluster) addPlacement(triples ...[]int) {
	c.modifyRing(func(state *ring.State) {
		state.Fence = c.storedRing.Version + 1
		state.Placements[len(state.Placements)-1].FencedAt = state.Fence
		placement := ring.Placement{Number: state.Fence, Writable: true, DefaultShardSize: ring.MinShardSize}
		for token, triple := range triples {
			partition := ring.Partition{ID: state.NextPartitionID, Token: uint32(token)}
			for rank, index := range triple {
				partition.Replicas[rank], partition.Generations[rank] = state.Nodes[index].ID, state.Nodes[index].Generation
			}
			state.NextPartitionID++
			state.Partitions, placement.Partitions = append(state.Partitions, partition), append(placement.Partitions, partition.ID)
		}
		state.Placements = append(state.Placements, placement)
	})
}

// retirePlacement removes the oldest placement if it is fenced, and a quorum of each of its partitions knows that (I2).
func (c *testCluster) retirePlacement(processes []*testProcess) (isRetired bool) {
	oldest := c.storedRing.Placements[0]
	for _, partition := range c.storedRing.GetPlacementPartitions(&oldest) {
		fencedReplicas := slices.DeleteFunc(slices.Clone(processes), func(p *testProcess) bool {
			return partition.GetRank(p.peer.ID) < 0 || p.Current().Fence <= oldest.Number
		})
		if len(fencedReplicas) < model.QuorumSize {
			return false
		}
	}
	c.modifyRing(func(state *ring.State) {
		state.Placements, state.Partitions = state.Placements[1:], state.Partitions[len(oldest.Partitions):]
	})
	return true
}

// transmit delays one message between p and the peer, or the bucket if peer is nil, and fails if a fault blocks it.
func (p *testProcess) transmit(ctx context.Context, peer *model.Peer) (target *testProcess, err error) {
	c := p.cluster
	c.mutex.Lock()
	own, delay := c.faults[p.peer.ID], time.Duration(c.random.Int64N(int64(c.maxDelay)))
	isBlocked, dropsPackets := own.lacksBucket, own.dropsPackets
	if peer != nil {
		target = c.processes[*peer]
		delay += c.faults[peer.ID].delay
		isBlocked = own.side != c.faults[peer.ID].side || target == nil || target.lifetime.Err() != nil
		dropsPackets = dropsPackets || c.faults[peer.ID].dropsPackets
	}
	c.mutex.Unlock()
	if isBlocked && dropsPackets {
		delay = time.Second
	}
	if !wait.Sleep(ctx, delay) || isBlocked || p.lifetime.Err() != nil {
		return nil, errors.New("unreachable")
	}
	return target, nil
}

func callProcess[Response any](ctx context.Context, p *testProcess, peer *model.Peer, handle func(*testProcess) (Response, error)) (response Response, err error) {
	p.passStep(ctx)
	defer p.passStep(p.lifetime)
	target, err := p.transmit(ctx, peer)
	if err != nil {
		return response, err
	}
	if !target.passStep(ctx) {
		return response, ctx.Err()
	}
	response, err = handle(target)
	if !target.passStep(ctx) {
		return response, ctx.Err()
	}
	if _, replyErr := p.transmit(ctx, peer); replyErr != nil {
		err = replyErr
	}
	return response, err
}

// passStep counts a step of p, which is nil for the bucket, and waits while p is paused. It reports false if ctx has ended.
func (p *testProcess) passStep(ctx context.Context) bool {
	if p == nil {
		return true
	}
	p.cluster.withLock(func() {
		if p.cluster.observeStep != nil {
			p.cluster.observeStep(p)
		}
	})
	return p.waitUntilResumed(ctx)
}

func (p *testProcess) waitUntilResumed(ctx context.Context) bool {
	var resumeTime time.Time
	p.cluster.withLock(func() { resumeTime = p.resumeTime })
	return !resumeTime.After(time.Now()) || wait.SleepUntil(ctx, resumeTime)
}

func (p *testProcess) Get(ctx context.Context, key string, known bucket.ETag) (data []byte, etag bucket.ETag, err error) {
	data, err = callProcess(ctx, p, nil, func(*testProcess) (data []byte, err error) {
		data, etag, err = p.Bucket.Get(ctx, key, known)
		return data, err
	})
	return data, etag, err
}

func (p *testProcess) Refresh(ctx context.Context) error {
	stored, err := callProcess(ctx, p, nil, func(*testProcess) (stored *ring.Ring, _ error) {
		p.cluster.withLock(func() { stored = p.cluster.storedRing })
		return stored, nil
	})
	if err == nil {
		p.Set(stored)
	}
	return err
}

func (*testProcess) IsHealthy(model.Peer) bool { return true }

func (p *testProcess) requestVote(peer model.Peer, holder *leaseHolder, timeout time.Duration, done func(vote, error)) {
	p.voteRequestCount.Add(1)
	go func() {
		ctx, cancel := context.WithTimeout(p.lifetime, timeout)
		defer cancel()
		done(callProcess(ctx, p, &peer, func(target *testProcess) (vote, error) {
			if holder != nil {
				return target.service.grantLease(*holder), nil
			}
			return target.service.getVote(), nil
		}))
	}()
}

func (p *testProcess) requestCopy(ctx context.Context, peer model.Peer, request tenant.TransferRequest) (tenant.Transfer, error) {
	return callProcess(ctx, p, &peer, func(target *testProcess) (tenant.Transfer, error) { return target.settings.ExportCopy(request) })
}

func (p *testProcess) requestVerification(ctx context.Context, peer model.Peer) (verification, error) {
	return callProcess(ctx, p, &peer, func(target *testProcess) (verification, error) { return target.service.getVerification(), nil })
}

func (p *testProcess) sendAnnouncement(ctx context.Context, peer model.Peer, message announcement) error {
	_, err := callProcess(ctx, p, &peer, func(target *testProcess) (struct{}, error) {
		return struct{}{}, target.service.handleAnnouncement(ctx, message)
	})
	return err
}

func (p *testProcess) sendLeaseUpdate(ctx context.Context, peer model.Peer, update leaseUpdate) error {
	_, err := callProcess(ctx, p, &peer, func(target *testProcess) (struct{}, error) {
		return struct{}{}, target.service.handleLeaseUpdate(ctx, update)
	})
	return err
}

// changeSettings commits and confirms a change.
func (p *testProcess) changeSettings() error {
	if _, _, err := p.settings.CreateToken(p.lifetime, "acme", []tenant.Scope{tenant.ScopeRead}, ""); err != nil {
		return err
	}
	version := p.settings.GetVersion()
	if err := p.service.ConfirmChanges(p.lifetime); err != nil {
		return err
	}
	p.cluster.withLock(func() { p.cluster.confirmedVersion = max(p.cluster.confirmedVersion, version) })
	return nil
}

// serveRequest returns the error of EnsureCurrent. After a success, it checks the package's guarantee.
func (p *testProcess) serveRequest() error {
	p.waitUntilResumed(p.lifetime)
	var expected uint64
	p.cluster.withLock(func() { expected = p.cluster.confirmedVersion })
	err := p.service.EnsureCurrent(p.lifetime)
	if actual := p.settings.GetVersion(); err == nil && actual < expected {
		p.cluster.t.Errorf("%s serves a request with version %d after version %d was confirmed", p.peer.ID, actual, expected)
	}
	return err
}
