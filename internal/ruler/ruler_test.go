package ruler

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/clock"
	"ringlog/internal/goldentest"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

const exampleGroup = `
name: checkout
interval: 1m
query_offset: 10s
limit: 2
rules:
  - alert: ManyErrors
    expr: sum by (pod) (rate({app="a"} |= "error" [5m])) > 1
    for: 2m
    keep_firing_for: 1m
    labels: {severity: '{{ if gt $value 100.0 }}page{{ end }}', tenant: other}
    annotations: {summary: '{{ $labels.pod | toUpper }} has {{ humanize .Value }}, {{ humanize1024 $value }}'}
---
`

var startTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func parseTestGroup(text string) (Group, error) {
	return ParseGroup([]byte(text), func() error { return nil })
}

func TestInvalidGroupsAreRefusedWithTheirCause(t *testing.T) {
	withRule := func(rule string) string { return "name: g\nrules: [{" + rule + "}]" }
	valid := withRule("alert: A, expr: vector(1)")
	for text, expected := range map[string]string{
		"":                                              "EOF",
		"name: g":                                       "rules is empty",
		"groups: []":                                    "field groups not found",
		valid + "\n---\n" + valid:                       "several YAML documents",
		valid + "\ninterval: 1ms":                       "the minimum is 1s",
		strings.Replace(valid, "g", "''", 1):            "name must have",
		withRule("expr: vector(1)"):                     "exactly one of alert and record",
		withRule("alert: A, expr: 'rate('"):             `rule 1 ("A") of group "g": expr: parse error`,
		withRule(`alert: A, expr: '{app="a"}'`):         "it is a log query",
		withRule("record: a b, expr: vector(1)"):        "not a valid metric name",
		withRule("record: a, expr: vector(1), for: 1m"): "cannot have for",
		withRule("record: a, expr: vector(1), labels: {__name__: b}"):     "not a valid name",
		withRule("alert: A, expr: vector(1), labels: {a: '{{ query }}'}"): `function "query" not defined`,
	} {
		_, err := parseTestGroup(text)
		if err == nil || status.GetCode(err) != status.InvalidArgument || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: expected status 400 and %q, actual %v", text, expected, err)
		}
	}
}

type emptyRingProvider struct{ ring.Provider }

func (emptyRingProvider) Current() *ring.Ring { return nil }

// testEvaluator evaluates exampleGroup with chosen query results, and records the notifications.
type testEvaluator struct {
	clock.Source
	now           atomic.Pointer[time.Time]
	t             *testing.T
	ruler         *Ruler
	limits        tenant.Limits
	pods          []string
	lifecycle     atomic.Pointer[tenant.Lifecycle]
	queryErr      error
	notifications []notification
}

func newTestEvaluator(t *testing.T) *testEvaluator {
	e := &testEvaluator{Source: clock.System, t: t}
	e.now.Store(&startTime)
	e.lifecycle.Store(&tenant.Lifecycle{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if err := json.NewDecoder(request.Body).Decode(&e.notifications); err != nil || request.Header.Get("X-Scope-OrgID") != "acme" {
			t.Errorf("request with header %v: %v", request.Header, err)
		}
	}))
	t.Cleanup(server.Close)
	e.ruler = New(Config{
		Destinations: Destinations{AlertmanagerURLs: tenant.URLList(server.URL)}, Rings: emptyRingProvider{},
		GetLifecycle:  func(string) tenant.Lifecycle { return *e.lifecycle.Load() },
		CanReadBucket: func() bool { return true }, QueryTimeout: time.Minute, Versions: newVersionGate(outboxFeature.Version),
		RefreshSettings: context.Context.Err, EnsureCurrent: context.Context.Err,
		GetLimits: func(string) tenant.Limits { return e.limits },
		Bucket:    buckettest.NewMemory(), Clock: e, Scheduler: sched.New(1), Logger: slog.Default(),
		Query: func(_ context.Context, _, _ string, instant time.Time) (result logql.Result, _ error) {
			require.Equal(t, e.Now().Add(-10*time.Second), instant)
			for _, pod := range e.pods {
				result.Series = append(result.Series, logql.Series{Labels: model.Labels{{Name: "pod", Value: pod}}, Points: []logql.Point{{Value: 2048}}})
			}
			return result, e.queryErr
		},
	})
	e.ruler.isDeliveryAllowed.Store(true)
	e.ruler.bucketAccess.Store(&bucketAccess{canRead: true})
	return e
}

func (e *testEvaluator) Now() time.Time { return *e.now.Load() }

func (e *testEvaluator) storeExampleGroup() {
	require.NoError(e.t, e.ruler.setGroup(e.t.Context(), "acme", "shop", require.Value(parseTestGroup(exampleGroup))))
}

// newRunner returns the runner of another node.
func (e *testEvaluator) newRunner() *groupRunner {
	return newPassiveRunner(newPassiveTenantRunner(e.ruler), require.Value(parseTestGroup(exampleGroup)))
}

// newPassiveTenantRunner returns a runner whose rules are always verified, although no goroutine reads them.
func newPassiveTenantRunner(r *Ruler) *tenantRunner {
	owner := newTenantRunner(r, "acme")
	close(*owner.nextRead.Load())
	owner.verifiedCount.Store(math.MaxInt64)
	return owner
}

// newPassiveRunner returns a runner whose workers seem to exist, so that it starts none.
func newPassiveRunner(owner *tenantRunner, group Group) *groupRunner {
	id := groupID{"shop", group.Name}
	runner := owner.newGroupRunner(id, group, owner.newGroupResources(id))
	runner.workers.signals[workerID{operation: operationCommit}] = wait.NewSignal()
	for _, baseURL := range owner.getAlertmanagerURLs("acme") {
		runner.workers.signals[workerID{operationSendAlerts, baseURL.String()}] = wait.NewSignal()
	}
	for _, endpoint := range owner.getRemoteWriteURLs("acme") {
		runner.workers.signals[workerID{operationSendSamples, endpoint.String()}] = wait.NewSignal()
	}
	return runner
}

// getMinuteTime returns the time of an evaluation of exampleGroup.
func getMinuteTime(minute int) time.Time {
	return getSchedule(Group{Name: "checkout"}).getEvaluationTime(startTime).Add(time.Duration(minute) * time.Minute)
}

// evaluate runs one step of runner and of each worker. It returns the rule's health and state, and the minute at which each
// notification ends.
func (e *testEvaluator) evaluate(runner *groupRunner, minute int, pods ...string) string {
	ctx := e.t.Context()
	e.pods, e.notifications = pods, nil
	e.now.Store(new(getMinuteTime(minute)))
	// Some tests cause errors, and check their effect. The first commit may find that another node has taken over.
	for range 2 {
		runner.contentionDelay = 0
		runner.advance(ctx)
		if _, _ = runner.commitOutbox(ctx); runner.getEpoch() != 0 && len(e.ruler.getAlertmanagerURLs("acme")) > 0 {
			runner.requestConfirmation()
			_, _ = runner.commitOutbox(ctx)
		}
		if runner.getEpoch() != 0 {
			break
		}
	}
	for _, baseURL := range e.ruler.getAlertmanagerURLs("acme") {
		if status := runner.outbox.Load().getStatus(); !status.needsAttempt() {
			_, _ = (&alertSender{groupRunner: runner, baseURL: baseURL, receiver: getReceiverID(baseURL)}).sendAlerts(ctx)
			_, _ = runner.commitOutbox(ctx)
		}
	}
	rule := runner.newGroupStatus(runner.group).Rules[0]
	result := rule.Health + " " + rule.State
	for _, sent := range e.notifications {
		result += fmt.Sprint(" ", int(sent.EndsAt.Sub(getMinuteTime(0)).Minutes()))
	}
	return result
}

func TestAlertLifeCycleContinuesOnAnyNode(t *testing.T) {
	for name, isFailover := range map[string]bool{"one node": false, "another node each time": true} {
		t.Run(name, func(t *testing.T) {
			e := newTestEvaluator(t)
			runners := []*groupRunner{e.newRunner()}
			if isFailover {
				runners = append(runners, e.newRunner())
			}
			for minute, step := range []struct{ pods, expected string }{
				{"a", "ok pending"}, {"", "ok inactive"}, {"a", "ok pending"}, {"a", "ok pending"}, {"a", "ok firing 8"},
				{"a a", "err firing 9"}, {"", "ok firing 10"}, {"a", "ok firing 11"}, {"", "ok firing 12"}, {"", "ok inactive 9"}, {"", "ok inactive 9"},
			} {
				require.Equal(t, step.expected, e.evaluate(runners[minute%len(runners)], minute, strings.Fields(step.pods)...))
			}
		})
	}
}

func TestExceededLimitEndsTheAlertsOfTheRule(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	e.evaluateUntilFiring(runner)
	require.Equal(t, "err inactive 3", e.evaluate(runner, 3, "b", "c", "d"))
}

func (e *testEvaluator) evaluateUntilFiring(runner *groupRunner) {
	for minute, expected := range []string{"ok pending", "ok pending", "ok firing 6"} {
		require.Equal(e.t, expected, e.evaluate(runner, minute, "a"))
	}
}

func TestAlertSurvivesFailedQueries(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	e.evaluateUntilFiring(runner)
	e.queryErr = status.Errorf(status.Timeout, "timeout")
	require.Equal(t, "err firing 7", e.evaluate(runner, 3))
	require.Equal(t, []notification{{
		Labels:      map[string]string{"alertname": "ManyErrors", "pod": "a", "severity": "page", "tenant": "acme", "exported_tenant": "other"},
		Annotations: map[string]string{"summary": "A has 2.048k, 2ki"}, StartsAt: getMinuteTime(2), EndsAt: getMinuteTime(7),
	}}, e.notifications)
}

func TestAlertsAreBoundedAndDistinct(t *testing.T) {
	series := []logql.Series{
		{Labels: model.Labels{{Name: "pod", Value: "a"}}, Points: []logql.Point{{}}}, {Labels: model.Labels{{Name: "pod", Value: "b"}}, Points: []logql.Point{{}}},
	}
	for template, expected := range map[string]string{"constant": "several series have the labels", `{{ repeat 100000 $labels.pod }}`: "would exceed"} {
		if _, err := buildAlerts(Rule{Alert: "A", Labels: map[string]string{"pod": template}}, series, 20_000, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: expected %q, actual %v", template, expected, err)
		}
	}
	alerts, err := buildAlerts(Rule{Alert: "A", Labels: map[string]string{"slow": "{{ range 1000000000 }}{{ end }}"}}, series[:1], 20_000, nil)
	if err != nil || !strings.Contains(fmt.Sprint(alerts), "exceeds its work limit") {
		t.Errorf("expected the work limit as the label's value, actual %v and error %v", alerts, err)
	}
}

func TestFormatsMatchGoldenFiles(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	require.NoError(t, runner.loadOutbox(t.Context()))
	for minute, pods := range [][]string{{"a"}, {"a"}, {"a"}, nil} {
		e.pods = pods
		e.now.Store(new(startTime.Add(time.Duration(minute) * time.Minute)))
		runner.evaluateGroup(t.Context(), e.Now())
	}
	state := groupDocument{storedAlerts: runner.state.storedAlerts}
	e.ruler.config.Versions = newVersionGate(outboxFeature.Version - 1)
	alerts := require.Value(e.ruler.encodeGroupDocument(runner.state, 1))
	goldentest.RequireBytes(t, "v1.alerts", fmt.Appendf(nil, "%s\n%s\n", runner.key, alerts))
	decoded, _, err := decodeGroupDocument(alerts)
	require.Equal(t, []any{state.storedAlerts, nil}, []any{decoded.storedAlerts, err})

	body, _, err := encodeWriteRequest("acme", Rule{Record: "a:b"}, newNumberedSeries("", 1), map[xxh3.Uint128]bool{})
	require.NoError(t, err)
	awaited := delivery{Revision: 2, Receivers: []string{getReceiverID(&url.URL{Scheme: "http", Host: "receiver"})}}
	ended := notification{map[string]string{"a": "b"}, map[string]string{"c": "d"}, startTime, state.Time}
	state.Epoch, state.Revision, state.Undelivered = 1, 3, map[string]delivery{`{a="b"}`: awaited}
	state.Resolutions = map[string]resolution{`{a="b"}`: {ended, startTime.Add(time.Hour)}}
	ruleKey := getRuleKeys([]Rule{{Record: "a:b"}})[0]
	state.Recordings = map[string]recording{ruleKey: {state.Time, protowire.AppendBytes(nil, body)}}
	state.Samples = []sampleRequest{{awaited, 1, ruleKey, body, startTime.Add(time.Hour)}}
	outbox := require.Value(groupCodec.Encode(state, 1))
	goldentest.RequireBytes(t, "v2.alerts", outbox)
	decoded, _, err = decodeGroupDocument(outbox)
	require.Equal(t, []any{outbox, nil}, []any{require.Value(groupCodec.Encode(decoded, 1)), err})

	codec := e.ruler.getRulesDocument("acme").Codec
	runner.group.Rules = append(runner.group.Rules, Rule{Record: "a:b", Expression: "vector(1)"})
	goldentest.RequireCodec(t, "v1.rules", Namespaces{"shop": {runner.group}},
		func(value Namespaces) ([]byte, error) { return codec.Encode(value, 1) },
		func(data []byte) (Namespaces, error) {
			value, _, err := codec.Decode(data)
			return value, err
		})
	goldentest.RequireMessage[[]GroupStatus](t, "statuses.cbor")
	goldentest.RequireMessage[listing](t, "listing.cbor")
	goldentest.RequireMessage[epochRequest](t, "epoch-request.cbor")
}
