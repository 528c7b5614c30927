package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strconv"
	"sync"
	"time"

	"ringlog/internal/wait"
)

const (
	viewerCount     = 50
	panelCount      = 20
	refreshInterval = 5 * time.Second
	// The tenant pushes 30,000 lines a second.
	viewedPushInterval = 10 * time.Millisecond
	viewedPushLines    = 300
)

// panelQueries have a parameter that makes the panels of one kind differ.
var panelQueries = []string{
	`sum by (pod) (count_over_time({app="web"} |= "ab%d" [5s]))`,
	`sum by (detected_level) (count_over_time({app="web",pod!="%d"}[5s]))`,
	`sum(bytes_over_time({app="web",pod="%d"}[5s]))`,
	`{app="web"} |= "cd%d"`,
}

// runViewers pushes lines, while viewers refresh all panels of one dashboard at once, each at its own times and in an open loop.
// The range is the last 15 minutes, aligned to the step of the panels. results gets only the panels.
func (d *driver) runViewers(ctx context.Context, tenant string, results *outcomes) {
	var clients sync.WaitGroup
	defer clients.Wait()
	sendSpread := func(sent request, results *outcomes) {
		sent.isSpread = true
		d.recordRequest(context.WithoutCancel(ctx), sent, results)
	}
	for range viewerCount {
		clients.Go(func() {
			wait.Sleep(ctx, rand.N(refreshInterval))
			runAtRate(ctx, refreshInterval, func() {
				end := time.Now().Truncate(refreshInterval).Add(refreshInterval).Unix()
				for panel := range panelCount {
					query := fmt.Sprintf(panelQueries[panel%len(panelQueries)], panel/len(panelQueries))
					form := url.Values{"query": {query}, "start": {strconv.FormatInt(end-900, 10)}, "end": {strconv.FormatInt(end, 10)}, "step": {"5"}}
					clients.Go(func() { sendSpread(newRead(tenant, "query_range", form), results) })
				}
			})
		})
	}
	runAtRate(ctx, viewedPushInterval, func() {
		sendSpread(newPush(tenant, encodeRandomLines(strconv.Itoa(rand.IntN(10)), viewedPushLines, 300)), &outcomes{})
	})
}
