package bench

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/machine"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/wait"
)

const (
	pollInterval = 50 * time.Millisecond
	// statusTimeout bounds a request that a paused node may never answer.
	statusTimeout = 2 * time.Second
	// metricsTimeout bounds a request for a measurement that the run needs, which a saturated node answers late.
	metricsTimeout = 20 * time.Second
)

// system is the HTTP API of the system under test. A push or a search is one attempt through one node.
type system interface {
	sendPush(ctx context.Context, node *client.Client, tenant int, request client.Request) error
	sendSearch(ctx context.Context, node *client.Client, search checker.Search) (client.Result, error)
	// flushData returns when all acknowledged lines are searchable and have left the servers' memory.
	flushData(ctx context.Context) error
	// waitForBackgroundMerges returns when the servers have stopped merging by themselves.
	waitForBackgroundMerges(ctx context.Context) error
	// compactData returns when the flushed data has its final form.
	compactData(ctx context.Context) error
}

// newClients returns a client without retries for each of urls.
func newClients(urls []string, token string, httpClient *http.Client) ([]*client.Client, error) {
	clients := make([]*client.Client, len(urls))
	for index, url := range urls {
		var err error
		if clients[index], err = client.New(client.Config{URL: url, Token: token, HTTPClient: httpClient}); err != nil {
			return nil, err
		}
	}
	return clients, nil
}

// fetchStatus returns the body of GET path within statusTimeout.
func fetchStatus(ctx context.Context, server *client.Client, path string) ([]byte, error) {
	return machine.FetchPath(ctx, server, path, statusTimeout)
}

// waitUntil polls condition until it is true or fails, or ctx ends.
func waitUntil(ctx context.Context, condition func() (bool, error)) error {
	for {
		if isTrue, err := condition(); isTrue || err != nil {
			return err
		}
		if !wait.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
}

// measureDirectory returns the total size of the files under directory, other than those that are being deleted.
func measureDirectory(directory string) (size int64, err error) {
	err = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
		return nil
	})
	if err != nil {
		return 0, fmt.Errorf("measure stored bytes: %w", err)
	}
	return size, nil
}

// getTenantClient returns node as the client of tenant.
func getTenantClient(node *client.Client, tenant int) *client.Client {
	return node.WithTenant(workload.GetTenantName(tenant))
}
