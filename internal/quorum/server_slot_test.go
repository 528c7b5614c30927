package quorum

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/sched"
	"ringlog/internal/transport"
	"ringlog/internal/wait/waittest"
)

func TestListingWaitsForACPUSlot(t *testing.T) {
	server := Server{Scheduler: sched.New(1)}
	slot, err := server.Scheduler.Acquire(t.Context(), sched.Request{Class: sched.Narrow, Tenant: "busy"})
	require.NoError(t, err)
	defer slot.Release()
	request, err := transport.Marshal(listRequest{Tenant: "busy"})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		_, err := server.HandleList(ctx, request)
		result <- err
	}()
	waittest.WaitUntil(t, 20*time.Second, "the listing waits",
		func() bool { return server.Scheduler.CountWaiters(sched.Narrow) == 1 })
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
}
