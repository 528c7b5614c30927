package distributor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"

	"ringlog/internal/status"
	"ringlog/internal/write/admission"
)

func fillWindow(t *testing.T, window *admission.Window) {
	for index := 0; window.Acquire(t.Context(), admission.WindowRequest{Tenant: fmt.Sprint(index), Bytes: 64 << 10}, 0); {
		index++
	}
}

// pushBriefly pushes one line of tenant, and gives up after 20 ms.
func (n *testNode) pushBriefly(t *testing.T, tenant string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	request := newRequest(encodeBody([]string{"line"}, "web"))
	request.Tenant = tenant
	_, err := n.Push(ctx, request)
	return err
}

func TestOverloadRefusesABurstFirstAndBeforeForwarding(t *testing.T) {
	c := startCluster(t, 12)
	c.limits.BaselineBytesPerSecond = 1
	node := c.getNonMember()
	node.forwardHedgeDelay = time.Minute
	// The node learns of the burst only from the reply to this push, which exceeds the allowance within the baseline.
	node.mustPush(t, encodeBody(generateLines(3, 1_000_000), "web"))
	fillWindow(t, node.burstWindow)
	request := newRequest(encodeBody([]string{"quiet"}, "web"))
	request.Tenant = "quiet"
	_, err := node.Push(t.Context(), request)
	checkNoError(t, err)

	storedCount := len(c.getStored())
	checkCode(t, status.RateLimited, node.pushBriefly(t, testTenant))
	fillWindow(t, node.baselineWindow)
	checkCode(t, status.Unavailable, node.pushBriefly(t, "quiet"))
	checkEqual(t, storedCount, len(c.getStored()))
}

func TestSlowPushesShrinkTheWindow(t *testing.T) {
	c := startCluster(t, 3)
	node := c.getMembers()[0]
	window := admission.NewWindow(4, time.Microsecond)
	node.baselineWindow = window
	// A fast push with a waiter behind it opens the window.
	first := admission.WindowRequest{Tenant: testTenant, Bytes: 1 << 20}
	window.Acquire(t.Context(), first, 0)
	go func() {
		for waiterCount := 0; waiterCount == 0; time.Sleep(time.Millisecond) {
			_, waiterCount = window.GetUsage()
		}
		window.Release(first, time.Nanosecond)
	}()
	c.interceptAppend = func(context.Context, appendAttempt) error { time.Sleep(time.Millisecond); return nil }
	node.mustPush(t, encodeBody([]string{"a"}, "web"))
	if limitBytes, _ := window.GetUsage(); limitBytes >= first.Bytes/2 {
		t.Errorf("the limit is still %d bytes", limitBytes)
	}
}

func TestNodeRepeatsARefusalWithoutForwarding(t *testing.T) {
	c := startCluster(t, 12)
	node := c.getNonMember()
	node.forwardHedgeDelay = time.Minute
	exhaustRate(c.listTargets(node)[0])
	_, err := node.Push(t.Context(), newRequest(encodeBody([]string{"a"}, "web")))
	checkCode(t, status.RateLimited, err)
	_, err = node.checkRate(&pushJob{state: node.getTenant(testTenant)})
	checkCode(t, status.RateLimited, err)
}

func TestAbandonedPushIsNotCharged(t *testing.T) {
	c := startCluster(t, 3)
	c.limits.BaselineBytesPerSecond = 1
	node := c.getMembers()[0]
	for range 3 {
		ctx, cancel := context.WithCancel(t.Context())
		c.interceptAppend = func(ctx context.Context, _ appendAttempt) error { cancel(); return ctx.Err() }
		_, err := node.Push(ctx, newRequest(encodeBody(generateLines(3, 1_000_000), "web")))
		checkCode(t, status.Canceled, err)
	}
}

func TestStalledUploadsHoldLittleMemory(t *testing.T) {
	const uploadCount = 40
	node := startCluster(t, 3).getMembers()[0]
	for index := range uploadCount {
		reader, writer := io.Pipe()
		t.Cleanup(func() { writer.Close() })
		go func() {
			_, _ = node.Push(t.Context(), Request{Tenant: fmt.Sprint(index), ContentLength: 1 << 20, Body: reader})
		}()
		_, err := writer.Write(make([]byte, 12))
		checkNoError(t, err)
	}
	if actual := node.getReservedBytes(); actual == 0 || actual > uploadCount*(initialBodyBytes+pushOverheadBytes) {
		t.Errorf("%d stalled uploads hold %d bytes", uploadCount, actual)
	}
	node.mustPush(t, encodeBody(generateLines(10, 100_000), "web"))
}

func TestDecodingIsChargedToTheClassOfPushes(t *testing.T) {
	node := startCluster(t, 3).getMembers()[0]
	node.config.Scheduler.RegisterMetrics(node.registry)
	isUncharged := func() bool {
		exposition, err := testutil.CollectAndFormat(node.registry, expfmt.TypeTextPlain, "ringlog_scheduler_slot_seconds_total")
		checkNoError(t, err)
		return bytes.Contains(exposition, []byte(`{class="push"} 0`+"\n"))
	}
	checkEqual(t, true, isUncharged())
	node.mustPush(t, encodeBody(generateLines(100, 100), "web"))
	checkEqual(t, false, isUncharged())
}

func TestPushThatStoresNothingDoesNotLowerTheBaseLatency(t *testing.T) {
	const syncTime = 20 * time.Millisecond
	c := startCluster(t, 12)
	c.interceptAppend = func(context.Context, appendAttempt) error { time.Sleep(syncTime); return nil }
	for _, node := range []*testNode{c.getMembers()[0], c.getNonMember()} {
		rejection, err := node.Push(t.Context(), newRequest([]byte(`{"streams":[{"stream":{"app":"web"},"values":[["1","expired"]]}]}`)))
		checkNoError(t, err)
		checkEqual(t, 1, rejection.EntryCount)
		node.mustPush(t, encodeBody(generateLines(2, 1_000_000), "web"))
		if actual := node.baselineWindow.GetBaseLatency(); actual < syncTime {
			t.Errorf("expected a base latency of at least %s, actual %s", syncTime, actual)
		}
	}
}

func TestBacklogOfReturningAgentsLeavesRoomForCurrentLines(t *testing.T) {
	c := startCluster(t, 3)
	c.limits.BaselineBytesPerSecond = 1
	node, line := c.getMembers()[0], generateLines(1, 300_000)[0]
	backdated := fmt.Appendf(nil, `{"streams":[{"stream":{"app":"web"},"values":[["%d",%q]]}]}`, time.Now().Add(-time.Minute).UnixNano(), line)
	for err := error(nil); !isRateLimited(err); _, err = node.Push(t.Context(), newRequest(backdated)) {
		checkNoError(t, err)
	}
	checkEqual(t, 10, len(c.getStored()))
	for range 3 {
		node.mustPush(t, encodeBody([]string{line}, "web"))
	}
}

func TestFullQueueRefusesAPushBeforeItsBodyIsReadAndSpacesTheRetries(t *testing.T) {
	c := startCluster(t, 3)
	c.limits.BaselineBytesPerSecond = 1
	node := c.getMembers()[0]
	node.mustPush(t, encodeBody(generateLines(3, 1_000_000), "web"))
	fillWindow(t, node.burstWindow)
	var waiter sync.WaitGroup
	t.Cleanup(waiter.Wait)
	waiter.Go(func() {
		node.burstWindow.Acquire(t.Context(), admission.WindowRequest{Tenant: testTenant, Bytes: 1 << 30}, time.Hour)
	})
	waitUntil(t, "a refusal has a long Retry-After", func() bool {
		_, err := node.Push(t.Context(), newUnreadableRequest())
		refusal, _ := errors.AsType[*status.Error](err)
		return refusal.Code == status.RateLimited && refusal.RetryAfter > 2*time.Second
	})
}
