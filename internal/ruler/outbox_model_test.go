package ruler

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/clock"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/sched"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

// The model runs the writers of one group on several nodes: the evaluator, the committer, and a sender for each
// receiver. A writer blocks before and after each request, and one goroutine releases one writer at a time, in an order
// that only the seed determines. Any number of nodes may believe that the group is theirs.

const (
	modelInterval = 5 * time.Second
	// modelPauseDuration exceeds outboxTimeout and the life of an alert. modelShortPause lets a response stay valid.
	modelPauseDuration, modelShortPause = 22 * time.Second, 4 * time.Second
	modelTick                           = 250 * time.Millisecond
)

var (
	errInjected    = errors.New("injected failure")
	modelSeedCount = flag.Int("model-seeds", 40, "the number of seeds of TestOutboxModelWithRandomFaults")
)

type outboxModel struct {
	t      *testing.T
	random *rand.Rand
	store  *buckettest.Memory
	// isPresent holds whether the series of a pod exists in each interval from startTime. Each pod has one period.
	isPresent []map[string]bool
	startTime time.Time
	nodeCount int
	// trace lists the released steps.
	trace []string

	mutex   sync.Mutex
	blocked []*modelStep

	// The following fields belong to the one writer that has been released.

	queryCount int
	// ownerID is the writer of the stored document.
	ownerID uint64
	// isCommitted holds each pod that has fired in a stored document, and each stored request with samples.
	isCommitted map[string]bool
	// isFiring holds the last state of each alert, by its receiver and pod.
	isFiring map[[2]string]bool
	// staleRequestCounts counts the requests that have arrived after the end of their epoch.
	staleRequestCounts map[string]int
	valueBits          map[receivedSample]uint64
}

// modelStep is a blocked writer. Its request fails if the result is an error.
type modelStep struct {
	node         *modelNode
	writer, name string
	result       chan error
}

// modelNode is one process. It is the bucket and the HTTP transport of its runner.
type modelNode struct {
	bucket.Bucket
	model  *outboxModel
	index  int
	runner *groupRunner
	stop   context.CancelFunc
	// resumeTimes holds the end of the pause of each writer, or with the key "" of all.
	resumeTimes map[string]time.Time
	isStopped   bool
}

func newModelGroup() Group {
	return Group{Name: "g", Interval: prometheusmodel.Duration(modelInterval), Rules: []Rule{
		{Alert: "A", Expression: "pods", For: prometheusmodel.Duration(modelInterval)},
		{Record: "lines", Expression: "pods"},
	}}
}

// runModel calls run once the first evaluation is committed, and then checks what the receivers have.
func runModel(t *testing.T, seed uint64, intervalCount int, run func(*outboxModel, *modelNode) []*modelNode,
) (trace []string) {
	synctest.Test(t, func(t *testing.T) {
		m := &outboxModel{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), store: buckettest.NewMemory(), isCommitted: map[string]bool{},
			isFiring: map[[2]string]bool{}, staleRequestCounts: map[string]int{}, valueBits: map[receivedSample]uint64{},
			startTime: getSchedule(newModelGroup()).getFollowingTime(time.Now()),
		}
		m.isPresent = make([]map[string]bool, intervalCount+4)
		for first := range intervalCount {
			for index := range 1 + m.random.IntN(4) {
				m.isPresent[first+index] = cloneMap(m.isPresent[first+index])
				m.isPresent[first+index][strconv.Itoa(first)] = true
			}
		}
		first := m.startNode()
		m.runUntil(m.startTime.Add(-modelTick), nil)
		nodes := run(m, first)
		// One node remains.
		for _, node := range nodes[1:] {
			m.stopNode(node)
		}
		clear(nodes[0].resumeTimes)
		m.runUntil(getLatestTime(time.Now(), m.getEvaluationTime(len(m.isPresent))).Add(15*time.Second), nil)
		m.stopNode(nodes[0])
		m.checkDeliveries()
		if trace = m.trace; t.Failed() {
			t.Log(strings.Join(trace, "\n"))
		}
	})
	return trace
}

func (m *outboxModel) getEvaluationTime(index int) time.Time {
	return m.startTime.Add(time.Duration(index) * modelInterval)
}

func (m *outboxModel) startNode() *modelNode {
	m.nodeCount++
	n := &modelNode{Bucket: m.store, model: m, index: m.nodeCount, resumeTimes: map[string]time.Time{}}
	r := New(Config{
		Destinations: Destinations{AlertmanagerURLs: "http://first,http://second", RemoteWriteURLs: "http://samples"},
		Rings:        emptyRingProvider{}, Bucket: n, Clock: clock.System, Scheduler: sched.New(1),
		Logger: slog.New(slog.DiscardHandler), Versions: newVersionGate(outboxFeature.Version),
		GetLimits: func(string) tenant.Limits { return tenant.Limits{} }, CanReadBucket: func() bool { return true },
		GetLifecycle:  func(string) tenant.Lifecycle { return tenant.Lifecycle{} },
		EnsureCurrent: context.Context.Err, Query: n.runQuery, QueryTimeout: time.Hour,
	})
	r.httpClient = &http.Client{Transport: n}
	r.isDeliveryAllowed.Store(true)
	r.bucketAccess.Store(&bucketAccess{canRead: true})
	g := newPassiveRunner(newPassiveTenantRunner(r), newModelGroup())
	var ctx context.Context
	ctx, n.stop = context.WithCancel(m.t.Context())
	n.runner = g
	n.startWriter(ctx, "evaluator", g.lossSignal,
		func(ctx context.Context) (time.Duration, error) { return g.advance(ctx), nil })
	n.startWriter(ctx, "committer", g.workers.signals[workerID{operation: operationCommit}], g.commitOutbox)
	for _, baseURL := range r.getAlertmanagerURLs("acme") {
		sender := &alertSender{groupRunner: g, baseURL: baseURL, receiver: getReceiverID(baseURL)}
		n.startWriter(ctx, baseURL.Host, g.workers.signals[workerID{operationSendAlerts, baseURL.String()}],
			sender.sendAlerts)
	}
	endpoint := &url.URL{Scheme: "http", Host: "samples"}
	n.startWriter(ctx, endpoint.Host, g.workers.signals[workerID{operationSendSamples, endpoint.String()}],
		func(ctx context.Context) (time.Duration, error) { return g.sendSamples(ctx, endpoint) })
	return n
}

type writerNameKey struct{}

// startWriter replaces workerPool, whose delays are random. The name reaches the bucket's methods through ctx.
func (n *modelNode) startWriter(ctx context.Context, name string, signal wait.Signal, step stepFunction) {
	ctx = context.WithValue(ctx, writerNameKey{}, name)
	delay := time.Hour
	if name == "evaluator" {
		delay = 0
	}
	go func() {
		for wait.SleepInterruptibly(ctx, delay, signal) && n.block(ctx, "step") == nil {
			// A notification that precedes the step is redundant.
			select {
			case <-signal:
			default:
			}
			var err error
			if delay, err = step(ctx); err != nil {
				delay = modelTick
			} else if delay == noRepetition {
				delay = time.Hour
			}
		}
	}()
}

func (n *modelNode) block(ctx context.Context, name string) error {
	step := &modelStep{n, ctx.Value(writerNameKey{}).(string), name, make(chan error)}
	n.model.mutex.Lock()
	n.model.blocked = append(n.model.blocked, step)
	n.model.mutex.Unlock()
	return <-step.result
}

// sendRequest blocks before the request arrives, and before its response does.
func (n *modelNode) sendRequest(ctx context.Context, name string, apply func() error) error {
	if err := n.block(ctx, name+" request"); err != nil {
		return err
	}
	err := apply()
	return cmp.Or(n.block(ctx, name+" response"), err)
}

func (n *modelNode) Get(ctx context.Context, key string, cached bucket.ETag) (data []byte, etag bucket.ETag, _ error) {
	err := n.sendRequest(ctx, "GET", func() (err error) {
		data, etag, err = n.Bucket.Get(context.Background(), key, cached)
		return err
	})
	return data, etag, err
}

func (n *modelNode) PutIf(ctx context.Context, key string, data []byte, expected bucket.ETag,
) (etag bucket.ETag, _ error) {
	err := n.sendRequest(ctx, "PUT", func() (err error) {
		if etag, err = n.Bucket.PutIf(context.Background(), key, data, expected); err == nil {
			n.model.recordCommit(data)
		}
		return err
	})
	return etag, err
}

func (m *outboxModel) recordCommit(data []byte) {
	state, writerID, err := decodeGroupDocument(data)
	require.NoError(m.t, err)
	m.ownerID = writerID
	for labels, ruleKey := range state.Rules.indexFiringAlerts() {
		m.isCommitted[state.Rules[ruleKey][labels].Labels["pod"]] = true
	}
	for _, item := range state.Resolutions {
		m.isCommitted[item.Labels["pod"]] = true
	}
	for _, request := range state.Samples {
		m.isCommitted[string(request.Body)] = true
	}
}

// runQuery has another value in each call, as if lines arrived late.
func (n *modelNode) runQuery(ctx context.Context, _, _ string, instant time.Time) (result logql.Result, _ error) {
	m := n.model
	err := n.block(ctx, "query")
	if index := int(instant.Sub(m.startTime) / modelInterval); index >= 0 && index < len(m.isPresent) && err == nil {
		for _, pod := range slices.Sorted(maps.Keys(m.isPresent[index])) {
			m.queryCount++
			point := logql.Point{Timestamp: instant.UnixNano(), Value: float64(m.queryCount)}
			result.Series = append(result.Series, logql.Series{Labels: model.Labels{{Name: "pod", Value: pod}},
				Points: []logql.Point{point}})
		}
	}
	return result, err
}

func (n *modelNode) RoundTrip(request *http.Request) (*http.Response, error) {
	body, writerID := require.Value(io.ReadAll(request.Body)), n.runner.outbox.Load().writerID
	if err := n.sendRequest(request.Context(), "POST", func() error {
		if request.URL.Host == "samples" {
			n.model.receiveSamples(body)
		} else {
			n.model.receiveAlerts(request.URL.Host, writerID, body)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func (m *outboxModel) receiveSamples(body []byte) {
	if !m.isCommitted[string(body)] {
		m.t.Errorf("the samples %v are sent before their commit", decodeSamples(body))
	}
	for _, item := range decodeSamples(body) {
		key := receivedSample{item.encodedLabels, item.timestamp, 0}
		if earlier, exists := m.valueBits[key]; exists && earlier != item.valueBits {
			m.t.Errorf("the series %q has two values at %s", item.encodedLabels, item.timestamp)
		}
		m.valueBits[key] = item.valueBits
	}
}

// receiveAlerts permits a replaced owner one request, which is the only one that may repeat a resolved alert.
func (m *outboxModel) receiveAlerts(receiver string, writerID uint64, body []byte) {
	isStale := writerID != m.ownerID
	if key := fmt.Sprint(receiver, writerID); isStale {
		if m.staleRequestCounts[key]++; m.staleRequestCounts[key] > 1 {
			m.t.Errorf("%s has received a second request of an epoch that has ended", receiver)
		}
	}
	var notifications []notification
	require.NoError(m.t, json.Unmarshal(body, &notifications))
	for _, item := range notifications {
		key, isFiring := [2]string{receiver, item.Labels["pod"]}, item.EndsAt.After(time.Now())
		wasFiring, isKnown := m.isFiring[key]
		switch {
		case !m.isCommitted[key[1]]:
			m.t.Errorf("the alert %v is sent before its commit", key)
		case !isFiring && !isKnown:
			m.t.Errorf("the first notification of the alert %v is its resolution", key)
		case isFiring && isKnown && !wasFiring && !isStale:
			m.t.Errorf("the owner sends the alert %v as firing after its resolution", key)
		case !isStale || !isKnown || !isFiring:
			m.isFiring[key] = isFiring
		}
	}
}

// checkDeliveries compares the receivers with an evaluator that performs each evaluation once.
func (m *outboxModel) checkDeliveries() {
	expectedAlerts, expectedSamples, actualSamples := map[[2]string]bool{}, map[string]bool{}, map[string]bool{}
	for index, pods := range m.isPresent {
		for pod := range pods {
			expectedSamples[fmt.Sprint(pod, " ", m.getEvaluationTime(index))] = false
			if !m.isPresent[index+1][pod] {
				expectedSamples[fmt.Sprint(pod, " ", m.getEvaluationTime(index+1))] = true
			} else {
				expectedAlerts[[2]string{"first", pod}], expectedAlerts[[2]string{"second", pod}] = false, false
			}
		}
	}
	for key, bits := range m.valueBits {
		_, rest, _ := strings.Cut(key.encodedLabels, "pod\x12")
		pod, _ := cutBytes([]byte(rest))
		actualSamples[fmt.Sprint(string(pod), " ", key.timestamp)] = bits == stalenessMarkerBits
	}
	if !maps.Equal(expectedAlerts, m.isFiring) || !maps.Equal(expectedSamples, actualSamples) {
		m.t.Errorf("expected the final alerts\n%v, actual\n%v\nexpected the samples (true for a marker)\n%v, actual\n%v",
			expectedAlerts, m.isFiring, expectedSamples, actualSamples)
	}
}

// takeStep returns a random writer that is not paused, or nil.
func (m *outboxModel) takeStep() *modelStep {
	synctest.Wait()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ready := slices.DeleteFunc(slices.Clone(m.blocked), func(step *modelStep) bool {
		return !step.node.isStopped &&
			time.Now().Before(getLatestTime(step.node.resumeTimes[""], step.node.resumeTimes[step.writer]))
	})
	if len(ready) == 0 {
		return nil
	}
	slices.SortFunc(ready, func(a, b *modelStep) int {
		return cmp.Or(a.node.index-b.node.index, cmp.Compare(a.writer, b.writer))
	})
	return ready[m.random.IntN(len(ready))]
}

func (m *outboxModel) releaseStep(step *modelStep, err error) {
	m.mutex.Lock()
	m.blocked = slices.DeleteFunc(m.blocked, func(other *modelStep) bool { return other == step })
	m.mutex.Unlock()
	step.result <- err
}

// runUntil releases writers until deadline. injectFault, unless it is nil, may fail the step, or keep it blocked.
func (m *outboxModel) runUntil(deadline time.Time, injectFault func(*modelStep) (isReleased bool, _ error)) {
	for time.Now().Before(deadline) {
		step, isReleased, err := m.takeStep(), true, error(nil)
		if step == nil {
			time.Sleep(modelTick)
			continue
		}
		if injectFault != nil {
			isReleased, err = injectFault(step)
		}
		if isReleased {
			m.trace = append(m.trace, fmt.Sprint(time.Since(m.startTime), " ",
				step.node.index, " ", step.writer, " ", step.name, " ", err))
			m.releaseStep(step, err)
		}
	}
}

// stopNode is a crash: the requests of node that have not arrived are lost.
func (m *outboxModel) stopNode(node *modelNode) {
	node.stop()
	for node.isStopped = true; ; {
		synctest.Wait()
		m.mutex.Lock()
		blocked := slices.Clone(m.blocked)
		m.mutex.Unlock()
		index := slices.IndexFunc(blocked, func(step *modelStep) bool { return step.node == node })
		if index < 0 {
			return
		}
		m.releaseStep(blocked[index], context.Canceled)
	}
}

// failStep fails a request, but no query, and not so often that the owner assumes an outage of the bucket.
func failStep(step *modelStep) error {
	if o := step.node.runner.outbox.Load(); step.name == "step" || step.name == "query" ||
		o != nil && o.getStatus().failureCount > 0 {
		return nil
	}
	return errInjected
}

// Each case interrupts the first node at one step, and starts a second node beside it.
func TestOutboxModelWithAFaultAtEachStep(t *testing.T) {
	const intervalCount = 4
	for _, fault := range []string{"paused writer", "briefly paused writer", "paused node", "crash", "failed request"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			for faultIndex, hasFault := 0, true; hasFault && !t.Failed(); faultIndex++ {
				hasFault = false
				runModel(t, 1, intervalCount, func(m *outboxModel, first *modelNode) []*modelNode {
					nodes, stepCount := []*modelNode{first}, 0
					m.runUntil(m.getEvaluationTime(intervalCount+4), func(step *modelStep) (bool, error) {
						if stepCount++; stepCount != faultIndex+1 {
							return true, nil
						}
						m.trace = append(m.trace, fmt.Sprint(fault, " at step ", faultIndex, ": ", step.writer, " ", step.name))
						hasFault, nodes = true, append(nodes, m.startNode())
						switch fault {
						case "paused writer":
							first.resumeTimes[step.writer] = time.Now().Add(modelPauseDuration)
						case "briefly paused writer":
							first.resumeTimes[step.writer] = time.Now().Add(modelShortPause)
						case "paused node":
							first.resumeTimes[""] = time.Now().Add(modelPauseDuration)
						case "crash":
							// The next evaluation is due at the takeover.
							nodes[1].resumeTimes[""] = time.Now().Add(modelInterval)
							m.stopNode(first)
							nodes = nodes[1:]
						default:
							return true, failStep(step)
						}
						return false, nil
					})
					return nodes
				})
			}
		})
	}
}

// runRandomModel has up to three nodes. A new one starts often enough that no evaluation leaves catchUpWindow.
func runRandomModel(t *testing.T, seed uint64) (trace []string) {
	const intervalCount = 24
	return runModel(t, seed, intervalCount, func(m *outboxModel, first *modelNode) []*modelNode {
		nodes := []*modelNode{first}
		injectFault := func(step *modelStep) (bool, error) {
			maxDuration := []time.Duration{modelShortPause, modelPauseDuration}[m.random.IntN(2)]
			duration := time.Duration(m.random.Int64N(int64(maxDuration)))
			switch draw := m.random.IntN(200); {
			case draw < 8:
				return true, failStep(step)
			case draw < 12 && step.writer != "evaluator" && step.writer != "committer":
				step.node.resumeTimes[step.writer] = time.Now().Add(duration)
			case draw < 14 && step.node != nodes[len(nodes)-1]:
				step.node.resumeTimes[[]string{"", step.writer}[m.random.IntN(2)]] = time.Now().Add(duration)
			default:
				return true, nil
			}
			return false, nil
		}
		for time.Now().Before(m.getEvaluationTime(intervalCount)) {
			m.runUntil(time.Now().Add(time.Duration(m.random.Int64N(int64(20*time.Second)))), injectFault)
			if index := m.random.IntN(3); index < len(nodes) {
				m.stopNode(nodes[index])
				nodes = slices.Delete(nodes, index, index+1)
			}
			nodes = append(nodes, m.startNode())
		}
		return nodes
	})
}

func TestOutboxModelWithRandomFaults(t *testing.T) {
	// In seed 687, a node is paused in four successive requests, which is no outage of the bucket.
	seeds := []uint64{687}
	for seed := range uint64(*modelSeedCount) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runRandomModel(t, seed)
		})
	}
}

func TestOutboxModelIsDeterministic(t *testing.T) {
	for seed := range uint64(5) {
		require.Equal(t, runRandomModel(t, seed), runRandomModel(t, seed))
	}
}
