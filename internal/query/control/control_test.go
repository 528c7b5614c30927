package control

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"ringlog/internal/goldentest"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

var testDescription = Description{Tenant: "acme", Actor: "token:1", FormatRequest: func() string { return strings.Repeat("€", maxRequestBytes) }}

func newTestRegistry(limits tenant.QueryLimits) (*Registry, *bytes.Buffer) {
	output := new(bytes.Buffer)
	return &Registry{
		NodeID: "node.example", GetLimits: func(string) tenant.Limits { return tenant.Limits{Query: limits} },
		Logger: slog.New(slog.NewTextHandler(output, nil)), SlowThreshold: time.Second,
	}, output
}

func TestRunningQueryIsListedCanceledAndLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry, output := newTestRegistry(tenant.QueryLimits{})
		if err := registry.RunQuery(t.Context(), testDescription, func(context.Context) error { return nil }); err != nil || output.Len() > 0 {
			t.Fatalf("a fast query returned %v, and logged %q", err, output)
		}
		result := make(chan error)
		go func() {
			result <- registry.RunQuery(t.Context(), testDescription, func(ctx context.Context) error {
				if err := AddScannedBytes(ctx, 77); err != nil {
					return err
				}
				AddPhase(ctx, Phase{Name: "tasks", Start: time.Now(), Duration: 30 * time.Millisecond, TaskCount: 2,
					LastNode: "slow"})
				<-ctx.Done()
				return ctx.Err()
			})
		}()
		time.Sleep(time.Second)
		listed := registry.ListQueries()
		if len(listed) != 1 || listed[0].ElapsedSeconds != 1 || len(listed[0].Request) > maxRequestBytes+2*utf8.UTFMax || !utf8.ValidString(listed[0].Request) {
			t.Fatalf("the listing is %+v", listed)
		}
		node, number, err := ParseID(listed[0].ID)
		if err != nil || node != registry.NodeID || registry.CancelQuery(number+1) || !registry.CancelQuery(number) {
			t.Fatalf("cannot cancel exactly %s on node %s: %v", listed[0].ID, node, err)
		}
		if err := <-result; status.GetCode(err) != status.Conflict || registry.CancelQuery(number) {
			t.Errorf("the query returned %v, or is still running", err)
		}
		if expected := `tenant=acme actor=token:1 status=409 duration=1s scanned_bytes=77 phases="tasks 0-30 ms (2 tasks, last on slow)"`; !strings.Contains(output.String(), expected) {
			t.Errorf("expected %q in the log, actual %.200q", expected, output)
		}
	})
}

func TestLimitsAreInclusiveAndEndWithTheQuery(t *testing.T) {
	registry, _ := newTestRegistry(tenant.QueryLimits{MaxLength: time.Hour, MaxBytes: 100})
	var detached context.Context
	err := registry.RunQuery(t.Context(), testDescription, func(ctx context.Context) error {
		detached = context.WithoutCancel(ctx)
		if CheckRange(ctx, 0, int64(time.Hour)) != nil || AddScannedBytes(ctx, 100) != nil {
			t.Error("a query at its limits was refused")
		}
		if CheckRange(ctx, -1, int64(time.Hour)) == nil || CheckRange(ctx, -math.MaxInt64, math.MaxInt64) == nil || AddScannedBytes(ctx, 1) == nil {
			t.Error("a query beyond its limits was accepted")
		}
		return ctx.Err()
	})
	if err == nil || !strings.Contains(err.Error(), "max_query_bytes") || AddScannedBytes(detached, 1) != nil {
		t.Errorf("the query returned %v, or its limit still applies", err)
	}
}

func TestStatusMatchesItsGoldenFile(t *testing.T) {
	goldentest.RequireMessage[Status](t, "status.cbor")
}
