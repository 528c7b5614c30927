package workload

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/wait"
)

// DemoQuery selects some of the lines that RunDemo pushes.
const DemoQuery = `{service_name="checkout"} |= "timeout"`

const (
	demoPushInterval = time.Second
	demoHistory      = 5 * time.Minute
)

// RunDemo pushes sample traffic for the default tenant to the node at url: five minutes of history, then 100 lines
// a second. It returns nil when ctx ends, or an error when a push has failed for a minute.
func RunDemo(ctx context.Context, url string) error {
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
	for index := 0; ; index++ {
		pushTime := startTime.Add(time.Duration(index)*demoPushInterval - demoHistory)
		if !wait.SleepUntil(ctx, pushTime) {
			return nil
		}
		body, _ := demo.EncodePush(Push{Index: index, Timestamp: pushTime.UnixNano()})
		if err := node.Push(ctx, body, rand.Text()); err != nil && ctx.Err() == nil {
			return fmt.Errorf("push demo traffic: %w", err)
		}
	}
}
