// Command longrange pushes 30 days of one tenant's logs to a running node, oldest first, for timing searches over long
// ranges. journal/decisions/long-range-search.md describes the procedure.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
)

const (
	// history stays just within the default retention.
	history      = 30*24*time.Hour - 2*time.Hour
	linesPerPush = 500
	concurrency  = 8
)

func main() {
	url := flag.String("url", "http://127.0.0.1:3100", "base URL of a node")
	lineCount := flag.Int("lines", 10_000_000, "number of lines")
	streamCount := flag.Int("streams", 1_000_000, "number of streams")
	flag.Parse()
	if err := pushHistory(*url, *lineCount, *streamCount); err != nil {
		log.Fatal(err)
	}
}

func pushHistory(url string, lineCount, streamCount int) error {
	preset, err := workload.GetPreset("mixed")
	if err != nil {
		return err
	}
	preset.TenantCount, preset.StreamCount, preset.LinesPerPush = 1, streamCount, linesPerPush
	load, err := workload.New(preset.Config)
	if err != nil {
		return err
	}
	node, err := client.New(client.Config{URL: url, Tenant: workload.GetTenantName(0), Retry: client.RetryPolicy{Timeout: time.Minute}})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(concurrency)
	start, pushCount := time.Now().Add(-history), lineCount/linesPerPush
	for index := 0; index < pushCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			pushTime := start.Add(history / time.Duration(pushCount) * time.Duration(index))
			body, _ := load.EncodePush(workload.Push{Index: index, Timestamp: pushTime.UnixNano()})
			if err := node.Push(ctx, body, ""); err != nil {
				return fmt.Errorf("push %d: %w", index, err)
			}
			return nil
		})
	}
	return group.Wait()
}
