package distributor

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
)

func TestWaitForRunningPushesWaitsForAnAppend(t *testing.T) {
	c := startCluster(t, 3)
	node, started, resumed := c.getMembers()[0], make(chan struct{}), make(chan struct{})
	reportStart := sync.OnceFunc(func() { close(started) })
	c.interceptAppend = func(context.Context, appendAttempt) error {
		reportStart()
		<-resumed
		return nil
	}
	var pushes sync.WaitGroup
	defer pushes.Wait()
	pushes.Go(func() { _, _ = node.Push(t.Context(), newRequest(encodeBody([]string{"a"}, "web"))) })
	<-started
	node.runningPushes.mutex.Lock()
	isTracked := node.runningPushes.group != nil
	node.runningPushes.mutex.Unlock()
	close(resumed)
	checkEqual(t, true, isTracked)
	checkNoError(t, node.WaitForRunningPushes(t.Context()))
	checkEqual(t, 1, len(c.getStored()))
}

func TestRunningPushesAwaitsAllEarlierAndNoLaterPushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running runningPushes
		finishEarlier := running.add()
		first, second := running.watchEarlier(), running.watchEarlier()
		defer running.add()()
		synctest.Wait()
		select {
		case <-first:
			t.Error("the first wait ended before the push")
		case <-second:
			t.Error("the second wait ended before the push")
		default:
		}
		finishEarlier()
		<-first
		<-second
	})
}
