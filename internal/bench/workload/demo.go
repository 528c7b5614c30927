package workload

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/client"
	"ringlog/internal/wait"
)

// DemoQuery selects some of the lines that RunDemo pushes.
const DemoQuery = `{service_name="checkout"} |= "timeout"`

const (
	demoPushInterval = time.Second
	demoConcurrency  = 16
	// demoHistory covers the web page's default range and the period before it.
	demoHistory = 30 * time.Minute
)

// RunDemo pushes sample traffic with an incident for the default tenant to the node at url. It pushes demoHistory,
// calls onHistoryPushed, and continues with about 100 lines a second. It returns nil when ctx ends, or an error when a
// push has failed for a minute.
func RunDemo(ctx context.Context, url string, onHistoryPushed func()) error {
	startTime := time.Now()
	config := newConfig(ContentRegular, 1, 36, 300, 100)
	config.Seed = uint64(startTime.UnixNano())
	demo, err := New(config)
	if err != nil {
		return err
	}
	node, err := client.New(client.Config{URL: url, Retry: client.RetryPolicy{Timeout: time.Minute}})
	if err != nil {
		return err
	}
	pushSecond := func(ctx context.Context, index int) error {
		pushTime := startTime.Add(time.Duration(index)*demoPushInterval - demoHistory)
		if !wait.SleepUntil(ctx, pushTime) {
			return ctx.Err()
		}
		body, _ := demo.EncodePush(Push{Index: index, Timestamp: pushTime.UnixNano()})
		if err := node.Push(ctx, body, rand.Text()); err != nil {
			return err
		}
		return node.Push(ctx, encodeDemoTraces(pushTime, pushTime.Sub(startTime)), rand.Text())
	}
	// Concurrent pushes share their syncs, so the history takes seconds.
	const historyPushCount = int(demoHistory / demoPushInterval)
	history, historyCtx := errgroup.WithContext(ctx)
	history.SetLimit(demoConcurrency)
	for index := range historyPushCount {
		history.Go(func() error { return pushSecond(historyCtx, index) })
	}
	if err = history.Wait(); err == nil {
		onHistoryPushed()
	}
	for index := historyPushCount; err == nil; index++ {
		err = pushSecond(ctx, index)
	}
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("push demo traffic: %w", err)
}
