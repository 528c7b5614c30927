package ruler

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/snappy"
	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/clock"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

const (
	testInterval = 5 * time.Second
	testFor      = 20 * time.Second
	// requestLatency is the duration of a query, and of a request to the bucket.
	requestLatency = 20 * time.Millisecond
	// timeoutExpression is a query that fails on every node.
	timeoutExpression = "timeout"
)

var errCutOff = status.Errorf(status.Unavailable, "the node is cut off")

// faultSwitch blocks its callers while it is on.
type faultSwitch struct {
	isOn       atomic.Bool
	changeTime atomic.Pointer[time.Time]
}

func (s *faultSwitch) set(isOn bool) {
	s.changeTime.Store(new(time.Now()))
	s.isOn.Store(isOn)
}

func (s *faultSwitch) waitUntilOff(ctx context.Context) error {
	for s.isOn.Load() && wait.Sleep(ctx, 100*time.Millisecond) {
	}
	return ctx.Err()
}

// testCluster runs the rulers of the tenant acme in virtual time, with two Alertmanagers and a remote-write receiver.
type testCluster struct {
	t        *testing.T
	store    *buckettest.Memory
	rings    ring.Provider
	versions *version.Gate
	// nodes is in the order of the tenant's candidates.
	nodes []*testNode
	// listPods gives the series of an alerting rule. The value of a recording rule is its expression.
	listPods      func(instant time.Time) []string
	hungReceivers map[string]*faultSwitch
	isSuspended   atomic.Bool
	// queriesNeedBucket makes a query fail during bucketLoss.
	queriesNeedBucket atomic.Bool
	// bucketLatency is the time.Duration that each request to the bucket takes in addition to requestLatency.
	bucketLatency atomic.Int64
	// queryDelays holds, by expression, the time.Duration that a query takes in addition to requestLatency.
	queryDelays sync.Map
	// hasDamagedSettings makes canReadBucket false.
	hasDamagedSettings atomic.Bool
	// isBucketRefusing makes a request fail at once during bucketLoss.
	isBucketRefusing atomic.Bool
	// hasCutLink keeps the first two candidates from reaching each other.
	hasCutLink atomic.Bool
	// responseLatency is the time.Duration between the arrival of a request at a receiver and its response.
	responseLatency atomic.Int64

	mutex         sync.Mutex
	notifications map[string][]receivedNotification
	samples       map[int64][]float64
}

type receivedNotification struct {
	notification
	time time.Time
}

func (n receivedNotification) String() string {
	return fmt.Sprintf("at %s, from %s to %s", n.time.Format(time.StampMilli), n.StartsAt.Format(time.TimeOnly), n.EndsAt.Format(time.TimeOnly))
}

func (n receivedNotification) isFiring() bool { return n.EndsAt.After(n.time) }

// testNode is the clock, the bucket and the HTTP transport of one ruler.
type testNode struct {
	isOutlier atomic.Bool
	clock.Source
	bucket.Bucket
	cluster                     *testCluster
	id                          model.NodeID
	ruler                       atomic.Pointer[Ruler]
	stop                        func()
	pause, peerLoss, bucketLoss faultSwitch
	// pollDelay, of up to 4 s, is how much later than the earliest possible time this node notices a change of bucketLoss.
	pollDelay time.Duration
}

func runCluster(t *testing.T, listPods func(time.Time) []string, run func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		members := ringtest.NewNodes(3)
		for index := range members {
			members[index].Versions = version.Supported
		}
		current := ringtest.Modify(t, ringtest.NewRing(t, members), func(state *ring.State) { state.ClusterVersion = version.Supported.Max })
		c := &testCluster{
			t: t, store: buckettest.NewMemory(), rings: ring.NewStaticProvider(current), listPods: listPods,
			versions:      newVersionGate(version.Supported.Max),
			hungReceivers: map[string]*faultSwitch{"first.invalid": {}, "second.invalid": {}, "samples.invalid": {}},
			notifications: map[string][]receivedNotification{}, samples: map[int64][]float64{},
		}
		for index, peer := range getCandidates(c.rings.Current(), "acme") {
			node := &testNode{Source: clock.System, Bucket: c.store, cluster: c, id: peer.ID, pollDelay: time.Duration(4-2*index) * time.Second}
			c.nodes = append(c.nodes, node)
		}
		c.startNodes()
		defer c.stopNodes()
		time.Sleep(time.Minute)
		run(c)
	})
}

func (c *testCluster) startNodes() {
	for _, node := range c.nodes {
		node.start()
	}
}

func (c *testCluster) stopNodes() {
	for _, node := range c.nodes {
		node.pause.set(false)
		node.stop()
	}
}

func (n *testNode) start() {
	c := n.cluster
	r := New(Config{
		Destinations: Destinations{AlertmanagerURLs: "http://first.invalid,http://second.invalid", RemoteWriteURLs: "http://samples.invalid"},
		NodeID:       n.id, Rings: c.rings, Bucket: n, Clock: n, Scheduler: sched.New(1), Logger: slog.New(slog.DiscardHandler),
		// Each node lists the rules by itself.
		Client: transporttest.StartClient(c.t, transport.ClientConfig{
			Dial: func(context.Context, string) (net.Conn, error) { return nil, errCutOff }, Logger: slog.New(slog.DiscardHandler),
		}),
		GetLimits: func(string) tenant.Limits { return tenant.Limits{} }, GetLifecycle: c.getLifecycle, CheckReadiness: func() error { return nil },
		CanReadBucket: n.canReadBucket, EnsureCurrent: n.ensureCurrent, Query: n.runQuery, QueryTimeout: time.Minute,
		Versions: c.versions, CheckOutlier: n.checkOutlier,
	})
	r.httpClient.Transport, r.askCandidate, r.notifyCandidate = n, n.askCandidate, n.notifyCandidate
	r.requestEpoch = n.requestEpoch
	n.ruler.Store(r)
	stop := startTask(c.t.Context(), func(ctx context.Context) { require.NoError(c.t, r.Run(ctx)) })
	n.stop = func() {
		n.ruler.Store(nil)
		stop()
	}
}

func (c *testCluster) getLifecycle(string) tenant.Lifecycle {
	if c.isSuspended.Load() {
		return tenant.Lifecycle{State: tenant.StateSuspended}
	}
	return tenant.Lifecycle{}
}

func (n *testNode) waitWhilePaused() { _ = n.pause.waitUntilOff(context.Background()) }

func (n *testNode) Now() time.Time {
	n.waitWhilePaused()
	return time.Now()
}

func (n *testNode) canReadBucket() bool {
	n.waitWhilePaused()
	if n.cluster.hasDamagedSettings.Load() {
		return false
	}
	changeTime := n.bucketLoss.changeTime.Load()
	if n.bucketLoss.isOn.Load() {
		return time.Since(*changeTime) < 10*time.Second-n.pollDelay
	}
	return changeTime == nil || time.Since(*changeTime) >= n.pollDelay
}

func (n *testNode) ensureCurrent(context.Context) error {
	if n.waitWhilePaused(); n.peerLoss.isOn.Load() && n.bucketLoss.isOn.Load() {
		return errCutOff
	}
	return nil
}

// sendRequest hangs during fault, unless isBucketRefusing is set.
func (n *testNode) sendRequest(ctx context.Context, fault *faultSwitch) error {
	n.waitWhilePaused()
	time.Sleep(requestLatency)
	if latency := time.Duration(n.cluster.bucketLatency.Load()); latency > 0 {
		wait.Sleep(ctx, latency)
	}
	if fault.isOn.Load() && n.cluster.isBucketRefusing.Load() {
		return errCutOff
	}
	return fault.waitUntilOff(ctx)
}

func (n *testNode) Get(ctx context.Context, key string, cached bucket.ETag) ([]byte, bucket.ETag, error) {
	defer n.waitWhilePaused()
	if err := n.sendRequest(ctx, &n.bucketLoss); err != nil {
		return nil, "", err
	}
	return n.Bucket.Get(ctx, key, cached)
}

func (n *testNode) PutIf(ctx context.Context, key string, data []byte, expected bucket.ETag) (bucket.ETag, error) {
	defer n.waitWhilePaused()
	if err := n.sendRequest(ctx, &n.bucketLoss); err != nil {
		return "", err
	}
	return n.Bucket.PutIf(ctx, key, data, expected)
}

func (n *testNode) List(ctx context.Context, prefix string, visit func(bucket.ObjectInfo) error) error {
	if err := n.sendRequest(ctx, &n.bucketLoss); err != nil {
		return err
	}
	return n.Bucket.List(ctx, prefix, visit)
}

func (n *testNode) runQuery(ctx context.Context, _, expression string, instant time.Time) (result logql.Result, _ error) {
	time.Sleep(requestLatency)
	if delay, exists := n.cluster.queryDelays.Load(expression); exists {
		wait.Sleep(ctx, delay.(time.Duration))
	}
	if n.waitWhilePaused(); n.peerLoss.isOn.Load() || n.bucketLoss.isOn.Load() && n.cluster.queriesNeedBucket.Load() {
		return result, errCutOff
	}
	if expression == timeoutExpression {
		return result, status.Errorf(status.Timeout, "the query has timed out")
	}
	if value, err := strconv.ParseFloat(expression, 64); err == nil {
		return logql.Result{Series: []logql.Series{{Points: []logql.Point{{Timestamp: instant.UnixNano(), Value: value}}}}}, nil
	}
	for _, pod := range n.cluster.listPods(instant) {
		result.Series = append(result.Series, logql.Series{Labels: model.Labels{{Name: "pod", Value: pod}}, Points: []logql.Point{{}}})
	}
	return result, nil
}

func (n *testNode) isReachable() bool {
	return n.ruler.Load() != nil && !n.pause.isOn.Load() && !n.peerLoss.isOn.Load()
}

// connect returns the ruler of peer, or nil after callTimeout.
func (n *testNode) connect(ctx context.Context, peer model.Peer) *Ruler {
	n.waitWhilePaused()
	other := n.cluster.nodes[slices.IndexFunc(n.cluster.nodes, func(node *testNode) bool { return node.id == peer.ID })]
	isCut := n.cluster.hasCutLink.Load() && n != n.cluster.nodes[2] && other != n.cluster.nodes[2]
	if other.isReachable() && n.isReachable() && !isCut {
		return other.ruler.Load()
	}
	wait.Sleep(ctx, callTimeout)
	return nil
}

func (n *testNode) askCandidate(ctx context.Context, peer model.Peer, canReadBucket bool) (bool, error) {
	if r := n.connect(ctx, peer); r != nil {
		return r.serveCanEvaluate(ctx, canReadBucket)
	}
	return false, errCutOff
}

func (n *testNode) notifyCandidate(ctx context.Context, peer model.Peer, tenant string) error {
	if r := n.connect(ctx, peer); r != nil {
		_, err := r.serveReload(ctx, tenant)
		return err
	}
	return errCutOff
}

func (n *testNode) requestEpoch(ctx context.Context, peer model.Peer, request epochRequest) (int64, error) {
	if r := n.connect(ctx, peer); r != nil {
		return r.serveEpoch(ctx, request)
	}
	return 0, errCutOff
}

func newVersionGate(active version.Cluster) *version.Gate {
	gate := version.NewGate(version.Supported)
	gate.RaiseVersion(active)
	return gate
}

// RoundTrip drops a request to a hung receiver.
func (n *testNode) RoundTrip(request *http.Request) (*http.Response, error) {
	c, host := n.cluster, request.URL.Host
	if c.hungReceivers[host].isOn.Load() {
		<-request.Context().Done()
		return nil, errors.New("the receiver hangs")
	}
	body := require.Value(io.ReadAll(request.Body))
	if latency := time.Duration(c.responseLatency.Load()); latency > 0 {
		defer wait.Sleep(request.Context(), latency)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if host == "samples.invalid" {
		for _, item := range decodeSamples(body) {
			if !item.isMarker() {
				c.samples[item.timestamp.Unix()] = append(c.samples[item.timestamp.Unix()], math.Float64frombits(item.valueBits))
			}
		}
	} else {
		var notifications []notification
		require.NoError(c.t, json.Unmarshal(body, &notifications))
		for _, item := range notifications {
			c.notifications[host] = append(c.notifications[host], receivedNotification{item, time.Now()})
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

type receivedSample struct {
	encodedLabels string
	timestamp     time.Time
	valueBits     uint64
}

func (s receivedSample) isMarker() bool { return s.valueBits == stalenessMarkerBits }

// decodeSamples requires that each series ends with its one sample: two bytes of its header, a tag, 8 bytes of the value,
// a tag, and 6 bytes of the milliseconds.
func decodeSamples(body []byte) (samples []receivedSample) {
	for request := require.Value(snappy.Decode(nil, body)); len(request) > 0; {
		var series []byte
		series, request = cutBytes(request[1:])
		labels, sample := series[:len(series)-18], series[len(series)-15:]
		milliseconds, _ := binary.Uvarint(sample[9:])
		samples = append(samples, receivedSample{string(labels), time.UnixMilli(int64(milliseconds)).UTC(), binary.LittleEndian.Uint64(sample)})
	}
	return samples
}

func (c *testCluster) listNotifications(host string) []receivedNotification {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.notifications[host])
}

func (c *testCluster) getSamples(instant time.Time) []float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.samples[instant.Unix()])
}

// newTestGroup returns an alerting rule, and a recording rule whose value is version.
func newTestGroup(version int) Group {
	return Group{Name: "g", Interval: prometheusmodel.Duration(testInterval), Rules: []Rule{
		{Alert: "A", Expression: "pods", For: prometheusmodel.Duration(testFor)}, {Record: "version", Expression: strconv.Itoa(version)},
	}}
}

// storeGroup uses the last candidate.
func (c *testCluster) storeGroup(group Group) {
	require.NoError(c.t, c.nodes[2].ruler.Load().setGroup(c.t.Context(), "acme", "shop", group))
}

// getSchedule returns a runner that only computes the times of group.
func getSchedule(group Group) *groupRunner {
	return &groupRunner{group: group, groupResources: &groupResources{key: formatAlertsKey("acme", groupID{"shop", group.Name})}}
}

func (n *testNode) checkOutlier() error {
	if n.isOutlier.Load() {
		return errors.New("the node is slow")
	}
	return nil
}
