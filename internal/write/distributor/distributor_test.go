package distributor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/push"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
	"ringlog/internal/write/admission"
)

func checkCode(t *testing.T, expected status.Code, err error) {
	t.Helper()
	if err == nil || status.GetCode(err) != expected {
		t.Fatalf("expected status %d, actual error %v", expected, err)
	}
}

func TestPushResentThroughEveryNodeIsStoredOnce(t *testing.T) {
	c := startCluster(t, 12)
	lines := append(generateLines(20, 30), "repeated", "repeated")
	body := encodeBody(lines, "web")
	for _, node := range c.nodes {
		node.mustPush(t, body)
		checkEqual(t, int64(0), node.getReservedBytes())
	}
	checkEqual(t, lines, c.readLines())
	checkEqual(t, c.getShard()[0].ID, c.getStored()[0].partition)
}

func TestOnlyANonMemberForwards(t *testing.T) {
	c := startCluster(t, 12)
	member, nonMember := c.getMembers()[1], c.getNonMember()
	nonMember.forwardHedgeDelay = time.Minute // No hedge on a slow machine.
	member.mustPush(t, encodeBody([]string{"a"}, "web"))
	rejection, err := nonMember.Push(t.Context(), newRequest(encodeBody([]string{"b"}, "web", strings.Repeat("x", 3000))))
	if err != nil || rejection.EntryCount != 1 || !strings.Contains(rejection.Message, "the limit is 2048") {
		t.Fatalf("expected one rejected entry, actual %+v, error %v", rejection, err)
	}
	_, err = nonMember.Push(t.Context(), newRequest([]byte("{")))
	checkCode(t, status.InvalidArgument, err)
	stored := c.getStored()
	checkEqual(t, []any{2, member.config.NodeID, c.listTargets(nonMember)[0].config.NodeID}, []any{len(stored), stored[0].node, stored[1].node})
}

func TestForwardSurvivesADeadOrPausedDistributor(t *testing.T) {
	for name, fail := range map[string]func(*testCluster, *testNode){
		"dead":   func(_ *testCluster, node *testNode) { node.server.Close() },
		"paused": (*testCluster).pause,
		"full": func(_ *testCluster, node *testNode) {
			for index, size := 0, int64(1<<30); size > 0; index++ {
				if !node.config.Memory.NewReservation(memory.PushBody, fmt.Sprint(index)).TryGrow(size) {
					size /= 2
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 12)
			node := c.getNonMember()
			failed := c.listTargets(node)[0]
			fail(c, failed)
			node.mustPush(t, encodeBody([]string{"a"}, "web"))
			checkEqual(t, node.config.NodeID, c.getStored()[0].node)
			target, _ := node.selectDistributor(c.rings.Current(), &pushJob{state: node.getTenant(testTenant)})
			checkEqual(t, c.listTargets(node)[1].config.NodeID, target.ID)
		})
	}
}

func TestHedgedPushWithoutTimestampsIsStoredOnce(t *testing.T) {
	c := startCluster(t, 12)
	node := c.getNonMember()
	// Each attempt waits for the other, since the first to finish cancels the other.
	isLocalAttemptStarted, isRemoteAttemptStarted := make(chan struct{}), make(chan struct{})
	c.interceptAppend = func(_ context.Context, attempt appendAttempt) error {
		own, other := isRemoteAttemptStarted, isLocalAttemptStarted
		if attempt.node == node.config.NodeID {
			own, other = other, own
		}
		close(own)
		select {
		case <-other:
		case <-time.After(time.Minute):
			t.Errorf("only %s made an attempt", attempt.node)
		}
		return nil
	}
	request := newRequest([]byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"a"}}]}]}]}`))
	request.Format = push.OTLPJSON
	_, err := node.Push(t.Context(), request)
	checkNoError(t, err)
	waitUntil(t, "both attempts are stored", func() bool { return len(c.getStored()) == 2 })
	checkEqual(t, []string{"a"}, c.readLines())
}

// exhaustRate takes the limiter of testTenant on node into a debt that outlasts any test.
func exhaustRate(node *testNode) {
	state := node.getTenant(testTenant)
	node.withLimiter(state, time.Now(), func(limiter *admission.Limiter) { limiter.Charge(1 << 40) })
}

func TestRefusalStoresNothing(t *testing.T) {
	c := startCluster(t, 12)
	node := c.getNonMember()
	node.forwardHedgeDelay = time.Minute
	exhaustRate(c.listTargets(node)[0])
	_, err := node.Push(t.Context(), newRequest(encodeBody([]string{"a"}, "web")))
	checkCode(t, status.RateLimited, err)
	if refusal, _ := errors.AsType[*status.Error](err); refusal.RetryAfter <= 0 || !strings.Contains(err.Error(), "41943040 bytes per second") {
		t.Errorf("expected a delay and the limit, actual %+v", refusal)
	}
	checkEqual(t, 0, len(c.getStored()))
}

func TestNoRefusalAfterAnAttemptThatMayHaveStored(t *testing.T) {
	c := startCluster(t, 12)
	node := c.getNonMember()
	remote := c.listTargets(node)[0]
	node.forwardHedgeDelay = time.Minute
	c.interceptAppend = func(ctx context.Context, _ appendAttempt) error {
		exhaustRate(node)
		go remote.server.Close()
		<-ctx.Done()
		return nil
	}
	_, err := node.Push(t.Context(), newRequest(encodeBody([]string{"a"}, "web")))
	checkCode(t, status.Unavailable, err)
}

func TestRateIsSharedBetweenDistributors(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, coordinatorIndex := range []int{0, 1} {
		t.Run(fmt.Sprint("coordinator ", coordinatorIndex), func(t *testing.T) {
			c := startCluster(t, 12)
			c.limits.BaselineBytesPerSecond = 1
			members := c.getMembers()
			if coordinatorIndex > 0 {
				members[0].server.Close()
			}
			for i := 0; ; i++ {
				_, err := members[coordinatorIndex+i%(len(members)-1)].Push(t.Context(), newRequest(encodeBody(generateLines(10, 100_000), "web")))
				if err != nil {
					checkCode(t, status.RateLimited, err)
					break
				}
				time.Sleep(2 * renewalInterval)
			}
			if actual, withoutSharing := len(c.getStored()), 4*(len(members)-1); actual < 5 || actual >= withoutSharing {
				t.Errorf("%d pushes were accepted; expected at least 5, and fewer than the %d of independent nodes", actual, withoutSharing)
			}
		})
	}
}

func TestRecordWithoutAQuorumGoesToAnotherPartition(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"error":   func(context.Context) error { return errors.New("disk full") },
		"timeout": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5)
			node, shard := c.getMembers()[0], c.getShard()
			c.interceptAppend = func(ctx context.Context, attempt appendAttempt) error {
				if attempt.partition == shard[0].ID {
					return fail(ctx)
				}
				return nil
			}
			node.mustPush(t, encodeBody([]string{"a"}, "web"))
			checkEqual(t, shard[1].ID, c.getStored()[0].partition)
			checkEqual(t, peer.Slow, node.partitions.GetCondition(shard[0]))
		})
	}
}

func TestFencedRecordIsRoutedByTheNewRing(t *testing.T) {
	c := startCluster(t, 3)
	c.interceptAppend = func(_ context.Context, attempt appendAttempt) error {
		if attempt.Placement > 1 {
			return nil
		}
		c.rings.Set(ringtest.Modify(t, c.rings.Current(), func(state *ring.State) {
			placement := state.Placements[0]
			placement.Number = 2
			state.Placements = append(state.Placements, placement)
		}))
		return quorum.ErrFenced
	}
	c.getMembers()[0].mustPush(t, encodeBody([]string{"a"}, "web"))
	checkEqual(t, []any{uint64(2), c.getShard()[0].ID}, []any{c.getStored()[0].Placement, c.getStored()[0].partition})
}

// delayedTimeout is a context whose timeout begins at a call, so that slow steps before that call cannot consume it.
type delayedTimeout struct {
	context.Context
	expired chan struct{}
}

func withDelayedTimeout(ctx context.Context, timeout time.Duration) (_ context.Context, startTimeout func()) {
	expired := make(chan struct{})
	return delayedTimeout{ctx, expired}, sync.OnceFunc(func() { time.AfterFunc(timeout, func() { close(expired) }) })
}

func (d delayedTimeout) Done() <-chan struct{} { return d.expired }

func (d delayedTimeout) Err() error {
	select {
	case <-d.expired:
		return context.DeadlineExceeded
	default:
		return nil
	}
}

func TestPushWithoutAnyQuorumIsRetryable(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := startCluster(t, 3)
	ctx, startTimeout := withDelayedTimeout(t.Context(), time.Second)
	c.interceptAppend = func(context.Context, appendAttempt) error {
		startTimeout()
		return errors.New("disk full")
	}
	_, err := c.getMembers()[0].Push(ctx, newRequest(encodeBody([]string{"a"}, "web")))
	checkCode(t, status.Unavailable, err)
	checkEqual(t, true, strings.Contains(err.Error(), "disk full"))
}

func TestPushFailsOnceEveryPartitionIsFull(t *testing.T) {
	c := startCluster(t, 3)
	var attempted []model.PartitionID
	c.interceptAppend = func(_ context.Context, attempt appendAttempt) error {
		attempted = append(attempted, attempt.partition)
		return quorum.ErrFull
	}
	_, err := c.getMembers()[0].Push(t.Context(), newRequest(encodeBody([]string{"a"}, "web")))
	checkCode(t, status.Unavailable, err)
	var expected []model.PartitionID
	for _, partition := range c.getShard() {
		expected = append(expected, partition.ID)
	}
	checkEqual(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(attempted)))
}

func TestCanceledPushNamesTheCauseOnce(t *testing.T) {
	c := startCluster(t, 3)
	ctx, cancel := context.WithCancel(t.Context())
	c.interceptAppend = func(ctx context.Context, _ appendAttempt) error {
		cancel()
		return ctx.Err()
	}
	_, err := c.getMembers()[0].Push(ctx, newRequest(encodeBody([]string{"a"}, "web")))
	checkCode(t, status.Canceled, err)
	checkEqual(t, "write not acknowledged: context canceled", err.Error())
}

func TestLargePushIsDividedIntoRecords(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, isChunked := range []bool{false, true} {
		c := startCluster(t, 3)
		lines := generateLines(70, 200_000)
		request := newRequest(encodeBody(lines, "web"))
		if isChunked {
			request.ContentLength = -1
		}
		_, err := c.getMembers()[0].Push(t.Context(), request)
		checkNoError(t, err)
		checkEqual(t, lines, c.readLines())
		checkEqual(t, 7, len(c.getStored()))
	}
}

func TestResendAfterAPartialFailureKeepsTheOrderOfEqualTimestamps(t *testing.T) {
	c := startCluster(t, 3)
	node, lines := c.getMembers()[0], generateLines(15, 200_000)
	body := encodeBody(lines, "web")
	ctx, startTimeout := withDelayedTimeout(t.Context(), 500*time.Millisecond)
	c.interceptAppend = func(_ context.Context, attempt appendAttempt) error {
		startTimeout()
		if isFirstRecord := attempt.RawBytes >= maxRecordBytes; isFirstRecord {
			return errors.New("no quorum")
		}
		return nil
	}
	_, err := node.Push(ctx, newRequest(body))
	checkCode(t, status.Unavailable, err)
	c.interceptAppend = nil
	node.mustPush(t, body)
	checkEqual(t, lines, c.readLines())
}

func TestInvalidBodies(t *testing.T) {
	node := startCluster(t, 3).getMembers()[0]
	for _, test := range []struct {
		contentLength int64
		body          io.Reader
		expected      status.Code
	}{
		{push.MaxBodyBytes + 1, iotest.ErrReader(errors.New("the body must not be read")), status.TooLarge},
		{-1, bytes.NewReader(make([]byte, push.MaxBodyBytes+1)), status.TooLarge},
		{100, strings.NewReader("short"), status.Unavailable},
		{0, strings.NewReader(""), status.InvalidArgument},
	} {
		_, err := node.Push(t.Context(), Request{Tenant: testTenant, ContentLength: test.contentLength, Body: test.body})
		checkCode(t, test.expected, err)
		checkEqual(t, int64(0), node.getReservedBytes())
	}
}

func TestTenantMetricsAreBoundedAndExpire(t *testing.T) {
	node := startCluster(t, 3).getMembers()[0]
	for i := range 2 * maxExportedTenants {
		node.getTenant(fmt.Sprint("idle-", i))
	}
	node.mustPush(t, encodeBody(generateLines(3, 100), "web"))
	checkEqual(t, maxExportedTenants, testutil.CollectAndCount(node.registry, "ringlog_tenant_baseline_usage_ratio"))
	exposition, err := testutil.CollectAndFormat(node.registry, expfmt.TypeTextPlain, "ringlog_tenant_bytes_total")
	checkNoError(t, err)
	checkEqual(t, true, bytes.Contains(exposition, []byte(`{outcome="accepted",tenant="acme"} 300`+"\n")))
	node.removeIdleTenants(time.Now().Add(2 * tenantIdleTimeout))
	checkEqual(t, 0, len(node.listTenants()))
}

func TestPushWithADefaultTimestampIsForwarded(t *testing.T) {
	c := startCluster(t, 12)
	c.rings.Set(ringtest.Modify(t, c.rings.Current(), func(state *ring.State) { state.ClusterVersion = 3 }))
	nonMember := c.getNonMember()
	nonMember.forwardHedgeDelay = time.Minute // No hedge on a slow machine.
	mapping, err := push.ParseMapping(push.SplunkRaw, "", fmt.Sprintf("label=service_name=web&time=%d", time.Now().Unix()))
	checkNoError(t, err)
	request := newRequest([]byte("line"))
	request.Format, request.Mapping = push.SplunkRaw, mapping
	_, err = nonMember.Push(t.Context(), request)
	checkNoError(t, err)
	checkEqual(t, c.listTargets(nonMember)[0].config.NodeID, c.getStored()[0].node)
}
