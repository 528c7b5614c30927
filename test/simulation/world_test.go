package simulation

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/version"
)

var (
	printsEvents     = flag.Bool("events", false, "print the faults, starts, acknowledgements and bucket writes of each run")
	discardingLogger = slog.New(slog.DiscardHandler)
)

// deployment is a node ID, with the host and the disk of its latest registered start.
type deployment struct {
	id         model.NodeID
	zone       string
	generation uint64
	host       int
	disk       *disk
	release    version.Range
	// isAbsent keeps the node from being restarted.
	isAbsent bool
}

// settings holds what a seed draws for the whole run.
type settings struct {
	policy                                                    replica.Policy
	deadTimeout, compactionInterval, deletionDelay, retention time.Duration
	irregularTimestampRate, unhealthyRate                     float64
	// largeRecordRate is the probability that a record counts as that of a large tenant.
	largeRecordRate float64
	// usesSlices publishes those records in slices, whose tables have tableHorizon.
	usesSlices                       bool
	tableHorizon, reservationTimeout time.Duration
	// hasReceipts gives each catalog its Peers. Without it, all queries take the path of those that are not recent.
	hasReceipts bool
	// checksUsage gives the lines very unequal sizes.
	checksUsage bool
}

// world is one simulated cluster.
type world struct {
	// scriptedRecords holds the payloads of slices that a test publishes without a replica.
	scriptedRecords map[model.ID][]byte
	scheduler
	network
	objectStore
	history
	settings

	deployments []*deployment
	// nodes holds the running process of each host.
	nodes                        [firstClientHost]*node
	slowDiskUntil, fullDiskUntil [firstClientHost]time.Duration
	extraDiskDelays              [firstClientHost]time.Duration
	clockErrors                  [hostCount]time.Duration
	// storageJobs holds the publications and the maintenance jobs of all nodes.
	storageJobs      []*execution
	publicationCount int
	// handleExit is called when a process of a deployment has ended.
	handleExit func(*deployment)

	terms [2]*term
	// electsController keeps terms[0] running.
	electsController bool
	baselines        controller.Baselines
	// latestRing is the latest version that readRing has seen.
	latestRing     ring.Stored
	hasDamagedRing bool
	// ringError is the result of refreshLatestRing while the object and its marker have the content ringObject.
	ringObject []byte
	ringError  error
}

func newWorld(seed uint64) *world {
	w := &world{
		scheduler: scheduler{random: rand.New(rand.NewPCG(seed, 0))}, handleExit: func(*deployment) {}, electsController: true,
		history: history{
			entriesByPayload: map[string]*entry{}, blockLists: map[sectionKey][]block.Info{}, eventCounts: map[string]int{},
			damagedDocuments: map[string]bool{}, lossReportCounts: map[replicaKey]int{},
		},
		settings: settings{
			policy:      replica.Policy{FlushAge: time.Hour, FlushBytes: 1 << 20, PublishAge: time.Hour, PublishBytes: 1 << 20},
			deadTimeout: time.Hour,
		},
	}
	w.objectStore = w.newObjectStore()
	w.bucket.Now = func() time.Time { return w.getWallTime(bucketHost) }
	w.bucket.SetHook(w.runBucketOperation)
	w.checkerCatalog = w.newCatalog(w.getTime, nil, nil)
	return w
}

func (w *world) logEvent(format string, arguments ...any) {
	if *printsEvents && w.violation == nil {
		fmt.Printf("%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) getDeployment(id model.NodeID) *deployment { return w.deployments[id[len(id)-1]-'0'] }

func (w *world) addNode() {
	if index := len(w.deployments); index < maxNodes {
		d := &deployment{id: model.NodeID(fmt.Sprint("node-", index)), zone: fmt.Sprint("zone-", index%3), host: index, disk: newDisk()}
		d.release = earlierRelease
		w.deployments = append(w.deployments, d)
		w.restartNode(d)
	}
}

// restartNode starts d on its own host and disk, unless it is running or absent.
func (w *world) restartNode(d *deployment) {
	if w.nodes[d.host] == nil && !d.isAbsent {
		w.startNode(d, d.host, d.disk)
	}
}

func (w *world) killNode(d *deployment) {
	if n := w.nodes[d.host]; n != nil {
		n.exit()
	}
}

func (w *world) getServingNodes() []*node {
	serving := make([]*node, 0, maxNodes)
	for _, n := range w.nodes {
		if n != nil && n.isServing {
			serving = append(serving, n)
		}
	}
	return serving
}

// startCluster starts nodeCount nodes, and waits for their ring.
func (w *world) startCluster(nodeCount int) {
	for range nodeCount {
		w.addNode()
	}
	w.repeat(nil, time.Second, func() {
		if w.electsController && !w.terms[0].isRunning() {
			w.electController(0)
		}
		for _, e := range w.entries {
			w.checkCopies(e)
		}
	})
	w.require("the cluster forms", w.runUntil(time.Minute, w.isStable))
	w.runFor(time.Second)
}

func (w *world) describeCluster() string {
	var text strings.Builder
	if r := w.readRing().Ring; r != nil {
		fmt.Fprintln(&text, describeRing(r))
	}
	for _, n := range w.nodes {
		if n == nil {
			continue
		}
		fmt.Fprintf(&text, "%s on host %d: generation %d, ring %d, start error %v\n", n.member.ID, n.host, n.member.Generation, n.stored.GetVersion(), n.startError)
		for _, r := range n.replicas {
			status := r.GetStatus()
			fmt.Fprintf(&text, "  partition %d: ready %v, complete disk %v, seen %v, %d records, %d notices\n",
				r.members.ID, status.IsReady, n.disk.hasCaughtUp(r.members.ID), status.Seen, status.RecordCount, status.NoticeCount)
		}
	}
	return text.String()
}

func describeRing(r *ring.Ring) string {
	var text strings.Builder
	fmt.Fprintf(&text, "ring %d, fence %d, recovering %v; nodes", r.Version, r.Fence, r.Recovering)
	for _, member := range r.Nodes {
		fmt.Fprintf(&text, " %s/%d/%s", member.ID, member.Generation, member.State)
	}
	text.WriteString("; partitions")
	for _, p := range r.Partitions {
		fmt.Fprintf(&text, " %d%v", p.ID, p.Replicas)
		if slices.Contains(p.Lost[:], true) {
			fmt.Fprintf(&text, " (lost %v, recovered %v)", p.Lost, p.Recovered)
		}
	}
	for _, placement := range r.Placements {
		fmt.Fprintf(&text, "; placement %d%v, writable %v", placement.Number, placement.Partitions, placement.Writable)
	}
	return text.String()
}

// readOnlyBucket keeps the checks from marking a version.
type readOnlyBucket struct{ bucket.Bucket }

func (readOnlyBucket) PutIf(context.Context, string, []byte, bucket.ETag) (bucket.ETag, error) {
	return "", errors.New("the version is not marked yet")
}

// refreshLatestRing fails while the bucket's ring is missing, older than w.latestRing or not marked.
func (w *world) refreshLatestRing() error {
	data := append(w.readObject(ring.Key), w.readObject(markerPrefix+ring.Key)...)
	if bytes.Equal(data, w.ringObject) {
		return w.ringError
	}
	w.ringObject = data
	w.runWithoutFaults(func() {
		var stored ring.Stored
		stored, w.ringError = ring.Read(context.Background(), readOnlyBucket{w.bucket}, w.latestRing)
		if w.ringError == nil {
			w.latestRing = stored
		}
	})
	return w.ringError
}

// readRing returns the latest ring that the bucket has held.
func (w *world) readRing() ring.Stored {
	_ = w.refreshLatestRing()
	return w.latestRing
}

// repeatTask runs body as a task of owner, with interval before each run.
func (w *world) repeatTask(owner *process, interval time.Duration, body func()) {
	w.schedule(owner, interval, func() {
		w.startTask(owner, func() {
			body()
			w.repeatTask(owner, interval, body)
		})
	})
}

// runTask runs body as a task of owner, and returns its result, or errTimeout.
func (w *world) runTask(owner *process, timeout time.Duration, body func() error) error {
	isDone, err := false, errTimeout
	w.startTask(owner, func() {
		err = body()
		isDone = true
	})
	w.runUntil(timeout, func() bool { return isDone })
	return err
}

// isStable reports whether no ring change is in progress, each partition has a running quorum, and each running
// node is ready.
func (w *world) isStable() bool {
	err := w.refreshLatestRing()
	r := w.latestRing.Ring
	if err != nil || r == nil || len(r.Placements) > 1 || r.Recovering || slices.ContainsFunc(r.Partitions, ring.Partition.IsLost) {
		return false
	}
	for _, p := range r.Partitions {
		isDown := func(id model.NodeID) bool { return w.nodes[w.getDeployment(id).host] == nil }
		if len(slices.DeleteFunc(p.Replicas[:], isDown)) < model.QuorumSize {
			return false
		}
	}
	for _, n := range w.nodes {
		if n != nil && !n.isReady(r) {
			return false
		}
	}
	return true
}
