package forward

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/query/admission"
	"ringlog/internal/require"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

func newGate(limit int) *admission.Gate {
	return admission.NewGate(func(string) int { return limit }, nil)
}

// newLocalService runs one query of each class at a time.
func newLocalService(execute Executor) *Service {
	service := New(Config{Gate: newGate(2)})
	service.SetExecutor(execute)
	return service
}

// readResponse returns the concatenated chunks of the response to the query with form.
func readResponse(ctx context.Context, service *Service, form string, beforeWrite func(context.Context)) (body string, _ error) {
	query := Query{Tenant: "acme", Form: form, Class: admission.ClassSearch}
	last, err := service.Run(ctx, query, "anonymous", func(ctx context.Context, chunk Chunk) error {
		if beforeWrite != nil {
			beforeWrite(ctx)
		}
		body += string(chunk.Body)
		return context.Cause(ctx)
	})
	return body + string(last.Body), err
}

// writeChunks sends each of bodies as a chunk.
func writeChunks(ctx context.Context, execution Execution, bodies ...string) (Chunk, error) {
	for _, body := range bodies[:len(bodies)-1] {
		if err := execution.Write(ctx, Chunk{Body: []byte(body)}); err != nil {
			return Chunk{}, err
		}
	}
	return Chunk{Body: []byte(bodies[len(bodies)-1])}, nil
}

func TestSharedResponseHasEveryLineThatPrecededItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lineCount, executionCount atomic.Int64
		service := newLocalService(func(ctx context.Context, execution Execution) (Chunk, error) {
			executionCount.Add(1)
			visibleCount := lineCount.Load()
			wait.Sleep(ctx, 50*time.Millisecond)
			return writeChunks(ctx, execution, execution.Query.Form, " ", fmt.Sprint(visibleCount))
		})
		const requestCount = 5000
		random := rand.New(rand.NewPCG(1, 0))
		var clients sync.WaitGroup
		for range requestCount {
			form, isAbandoned := strconv.Itoa(random.IntN(20)), random.IntN(10) == 0
			clients.Go(func() {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				if isAbandoned {
					time.AfterFunc(100*time.Millisecond, cancel)
				}
				acknowledgedCount := lineCount.Add(1)
				body, err := readResponse(ctx, service, form, nil)
				var actualForm string
				var visibleCount int64
				_, _ = fmt.Sscan(body, &actualForm, &visibleCount)
				if err != nil && !isAbandoned || err == nil && (actualForm != form || visibleCount < acknowledgedCount) {
					t.Errorf("query %s after %d lines: response %q, error %v", form, acknowledgedCount, body, err)
				}
			})
			time.Sleep(time.Duration(random.IntN(10)) * time.Millisecond)
		}
		clients.Wait()
		synctest.Wait()
		if executionCount.Load() > requestCount/8 {
			t.Errorf("%d requests took %d executions", requestCount, executionCount.Load())
		}
		require.Equal(t, 0, len(service.owner.waiting)+len(service.owner.queueBytes))
	})
}

func TestStalledClientDelaysASharedResponseOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newLocalService(func(ctx context.Context, execution Execution) (Chunk, error) {
			return writeChunks(ctx, execution, "a", "b", "c")
		})
		time.AfterFunc(time.Second, service.config.Gate.Enqueue("acme", admission.ClassSearch, "").Release)
		stalledErrors := make(chan error, 1)
		go func() {
			_, err := readResponse(t.Context(), service, "", func(ctx context.Context) { <-ctx.Done() })
			stalledErrors <- err
		}()
		startTime := time.Now()
		require.Equal(t, "abc", require.Value(readResponse(t.Context(), service, "", nil)))
		require.Equal(t, time.Second+maxSharedChunkDelay, time.Since(startTime))
		require.ErrorIs(t, <-stalledErrors, errSlowClient)
	})
}

func TestQueueOfOneClassIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newLocalService(func(context.Context, Execution) (Chunk, error) { return Chunk{}, nil })
		time.AfterFunc(time.Second, service.config.Gate.Enqueue("acme", admission.ClassSearch, "").Release)
		var clients sync.WaitGroup
		for range maxQueueBytes / requestBytes {
			clients.Go(func() {
				if _, err := readResponse(t.Context(), service, "", nil); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		_, err := readResponse(t.Context(), service, "", nil)
		require.ErrorCode(t, err, status.RateLimited)
		_, err = service.Run(t.Context(), Query{Tenant: "acme", Class: admission.ClassNarrow}, "", nil)
		require.NoError(t, err)
		clients.Wait()
	})
}

func TestPanicFailsOnlyItsQueryAndFreesItsPermit(t *testing.T) {
	service := newLocalService(func(context.Context, Execution) (Chunk, error) { panic("injected") })
	for range 2 {
		_, err := readResponse(t.Context(), service, "", nil)
		require.ErrorCode(t, err, status.Internal)
	}
}
