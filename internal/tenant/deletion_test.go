package tenant

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

func TestDeleteRequestLifecycle(t *testing.T) {
	ctx, now := t.Context(), time.Now()
	store := startStore(t, buckettest.NewMemory(), "")
	addRequest := func(query string) string {
		id, err := store.AddDeleteRequest(ctx, "acme", model.Deletion{Query: query}, now)
		requireNoError(t, err)
		return id
	}
	requireCancellation := func(tenant, id string, age time.Duration, isForced bool, expected string) {
		t.Helper()
		if err := store.CancelDeleteRequest(ctx, tenant, id, now.Add(age), isForced); !strings.Contains(fmt.Sprint(err), expected) {
			t.Fatalf("error %v, expected %s", err, expected)
		}
	}
	first, second := addRequest(`{app="a"}`), addRequest(`{app="b"}`)
	if repeated := addRequest(`{app="a"}`); repeated != first {
		t.Errorf("a repeated request has the ID %s, expected %s", repeated, first)
	}
	if pending, err := store.StartDueDeleteRequests(ctx, now.Add(23*time.Hour)); err != nil || len(pending) > 0 {
		t.Fatalf("%v start within the cancel period; error %v", pending, err)
	}
	version := store.GetDeletions("acme").Version
	requireCancellation("other", first, 0, false, "no delete request")
	requireCancellation("acme", first, 25*time.Hour, false, "force=true")
	requireCancellation("acme", first, 25*time.Hour, true, "<nil>")
	if store.GetDeletions("acme").Version <= version {
		t.Error("a cancellation did not raise the version")
	}

	pending, err := store.StartDueDeleteRequests(ctx, now.Add(25*time.Hour))
	requireNoError(t, err)
	requireCancellation("acme", second, 0, true, "has begun") // The clock of this node is late.
	addRequest(`{app="c"}`)
	requireNoError(t, store.FinishDeleteRequests(ctx, pending))
	for _, step := range []struct {
		dayCount time.Duration
		expected string
	}{{30, `{app="b"}true{app="c"}false`}, {32, `{app="c"}false`}} {
		requireNoError(t, store.RemoveExpiredDeleteRequests(ctx, "acme", now.Add(step.dayCount*24*time.Hour)))
		requests, err := store.ListDeleteRequests(ctx, "acme")
		requireNoError(t, err)
		var actual strings.Builder
		for _, request := range requests {
			fmt.Fprint(&actual, request.Query, request.IsProcessed)
		}
		if actual.String() != step.expected {
			t.Errorf("after %d days the requests are %s, expected %s", step.dayCount, &actual, step.expected)
		}
	}
}

func TestDeleteRequestsAreBounded(t *testing.T) {
	store := startStore(t, buckettest.NewMemory(), "")
	query := fmt.Sprintf(`{app="a"} |= %q`, strings.Repeat("x", maxTenantRequestBytes/2))
	var err error
	for index := range int64(2) {
		_, err = store.AddDeleteRequest(t.Context(), "acme", model.Deletion{Query: query, TimeRange: model.TimeRange{Max: index}}, time.Now())
	}
	if count := len(store.GetDeletions("acme").Deletions); status.GetCode(err) != status.InvalidArgument || count != 1 {
		t.Errorf("error %v and %d requests, expected InvalidArgument and 1", err, count)
	}
}

func TestStreamRetentionPrecedence(t *testing.T) {
	overrides, err := ParseOverrides([]byte(`retention_stream: [{selector: '{a="1"}', period: 3d}, {selector: '{b="1"}', period: 2d},
 {selector: '{c="1"}', priority: 1, period: 9d}]`))
	requireNoError(t, err)
	const day = 24 * time.Hour
	var actual strings.Builder
	for _, deletion := range (RetentionPolicy{Duration(5 * day), overrides.StreamRetention}).ListDeletions(time.Unix(0, 1)) {
		fmt.Fprint(&actual, deletion.Query, deletion.ExemptSelectors, deletion.TimeRange.Max/int64(day), ";")
	}
	if expected := `{b="1"}[{c="1"}] -2;{a="1"}[{c="1"} {b="1"}] -3;{}[{c="1"} {b="1"} {a="1"}] -5;`; actual.String() != expected {
		t.Errorf("the deletions are %s, expected %s", &actual, expected)
	}
}

func TestInvalidStreamRetentionIsRefused(t *testing.T) {
	for rules, expected := range map[string]string{
		`[]`: "0 rules", `[{selector: '{a="1"}', period: 23h}]`: "from 1d", `[{selector: '{a="1"}'}]`: "from 1d", `[{period: 1d}]`: "rule 1",
		`[{selector: '{a="1"} |= "x"', period: 1d}]`: "rule 1", `[{selector: '{a="1"}', period: 1d, rank: 1}]`: `unknown key "rank"`,
		`[{selector: '{a="1"}', period: 1d}]`: "not allowed in a node's file",
	} {
		if _, err := ParseFile([]byte("tenants:\n  acme:\n    retention_stream: " + rules)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error %v, expected %s", rules, err, expected)
		}
	}
}
