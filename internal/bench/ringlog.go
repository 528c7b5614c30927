package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/machine"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/wait"
)

// ringlogSystem is the API of a Ringlog cluster.
type ringlogSystem struct {
	workload  *workload.Workload
	operators []*client.Client // one for each node, with the operator token
	logger    *slog.Logger
}

func (s *ringlogSystem) sendPush(ctx context.Context, node *client.Client, tenant int, request client.Request) error {
	_, err := getTenantClient(node, tenant).Do(ctx, request)
	return err
}

func (s *ringlogSystem) sendSearch(ctx context.Context, node *client.Client, search checker.Search) (client.Result, error) {
	return getTenantClient(node, search.Tenant).QueryRange(ctx, search.GetQuery(s.workload))
}

// flushData flushes every node that is ready. The data of another node is flushed by its peers.
func (s *ringlogSystem) flushData(ctx context.Context) error {
	var group errgroup.Group
	var flushedCount atomic.Int64
	for index, node := range s.operators {
		group.Go(func() error {
			if _, err := fetchStatus(ctx, node, "/ready"); err != nil {
				s.logger.Warn("not flushing a node that is not ready", "node", index, "error", err)
				return nil
			}
			flushedCount.Add(1)
			if _, err := node.Do(ctx, client.Request{Method: http.MethodPost, Path: "/admin/flush"}); err != nil {
				return fmt.Errorf("node %d: %w", index, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || flushedCount.Load() > 0 {
		return err
	}
	return errNoReadyNode
}

var errNoReadyNode = errors.New("no node is ready")

// callReadyNode sends request to the first node that is ready.
func (s *ringlogSystem) callReadyNode(ctx context.Context, request client.Request) ([]byte, error) {
	for _, node := range s.operators {
		if _, err := fetchStatus(ctx, node, "/ready"); err == nil {
			return node.Do(ctx, request)
		}
	}
	return nil, errNoReadyNode
}

// waitForBackgroundMerges returns when no node has uploaded an object for longer than any of the short timers waits.
func (s *ringlogSystem) waitForBackgroundMerges(ctx context.Context) error {
	// Idle nodes write only small objects, such as leases.
	const maxIdleBytesPerNode = 64 << 10
	uploadedBytes := make([]float64, len(s.operators))
	lastUploadTime := time.Now()
	for time.Since(lastUploadTime) < shortPublishInterval+2*shortCompactionInterval && wait.Sleep(ctx, time.Second) {
		for index, node := range s.operators {
			// The monitor reports a node that should answer and does not.
			metrics, _ := machine.FetchMetrics(ctx, node, statusTimeout)
			if metrics[bucketWrittenBytesMetric] > uploadedBytes[index]+maxIdleBytesPerNode {
				lastUploadTime = time.Now()
			}
			uploadedBytes[index] = metrics[bucketWrittenBytesMetric]
		}
	}
	return ctx.Err()
}

func (s *ringlogSystem) compactData(ctx context.Context) error {
	_, err := s.callReadyNode(ctx, client.Request{Method: http.MethodPost, Path: "/admin/compact?deletion_delay=0s"})
	return err
}
