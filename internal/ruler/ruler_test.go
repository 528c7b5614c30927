package ruler

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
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
		CanReadBucket: func() bool { return true }, QueryTimeout: time.Minute,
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
	owner := newTenantRunner(e.ruler, "acme")
	// No goroutine reads the rules.
	close(*owner.nextRead.Load())
	return e.newRunnerOfGroup(owner, require.Value(parseTestGroup(exampleGroup)))
}

// newRunnerOfGroup returns a runner whose workers seem to exist, so that it starts none.
func (e *testEvaluator) newRunnerOfGroup(owner *tenantRunner, group Group) *groupRunner {
	id := groupID{"shop", group.Name}
	runner := owner.newGroupRunner(id, group, owner.newGroupResources(id))
	runner.workers.signals[workerID{operation: "store_alerts"}] = wait.NewSignal()
	for _, baseURL := range e.ruler.getAlertmanagerURLs("acme") {
		runner.workers.signals[workerID{operationSendAlerts, baseURL.String()}] = wait.NewSignal()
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
	runner.advance(ctx)
	e.now.Store(new(e.Now().Add(alertStoreTimeout)))
	// Some tests cause errors, and check their effect.
	_, _ = runner.saveAlerts(ctx)
	for _, baseURL := range e.ruler.getAlertmanagerURLs("acme") {
		_, _ = (&alertSender{groupRunner: runner, baseURL: baseURL}).sendAlerts(ctx)
	}
	rule := newGroupStatus("", runner.group, runner.last.Load()).Rules[0]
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

type unreadableBucket struct{ bucket.Bucket }

func (unreadableBucket) Get(context.Context, string, bucket.ETag) ([]byte, bucket.ETag, error) {
	return nil, "", context.DeadlineExceeded
}

func TestAlertFiresWithoutTheBucketAndSurvivesFailedQueries(t *testing.T) {
	e := newTestEvaluator(t)
	e.ruler.config.Bucket = unreadableBucket{}
	runner := e.newRunner()
	e.evaluateUntilFiring(runner)
	e.queryErr = status.Errorf(status.Timeout, "timeout")
	require.Equal(t, "err firing 7", e.evaluate(runner, 3))
	require.Equal(t, []notification{{
		Labels:      map[string]string{"alertname": "ManyErrors", "pod": "a", "severity": "page", "tenant": "acme", "exported_tenant": "other"},
		Annotations: map[string]string{"summary": "A has 2.048k, 2ki"}, StartsAt: getMinuteTime(2), EndsAt: getMinuteTime(7).Add(alertStoreTimeout),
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
	for minute, pods := range [][]string{{"a"}, {"a"}, {"a"}, nil} {
		e.pods = pods
		e.now.Store(new(startTime.Add(time.Duration(minute) * time.Minute)))
		runner.evaluateGroup(t.Context(), e.Now())
	}
	runner.store.writerID = 1
	require.NoError(t, runner.store.save(t.Context(), runner.published.Load()))
	alerts, _, err := e.ruler.config.Bucket.Get(t.Context(), runner.store.key, "")
	require.Equal(t, nil, err)
	goldentest.RequireBytes(t, "v1.alerts", fmt.Appendf(nil, "%s\n%s\n", runner.store.key, alerts))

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
	goldentest.RequireMessage[copyRequest](t, "copy-request.cbor")
	goldentest.RequireMessage[encodedCopy](t, "copy.cbor")
	copied := groupCopy{Namespace: "shop", Group: runner.group, Alerts: storedAlerts{runner.state.time, runner.state.alerts}, SentTime: startTime, InitialETag: "etag"}
	goldentest.RequireCodec(t, "v2.copy", tenantCopy{DeletionID: "deletion", RulesVersion: 1, Groups: []groupCopy{copied}},
		func(value tenantCopy) ([]byte, error) { return json.Marshal(value) },
		func(data []byte) (value tenantCopy, _ error) { return value, json.Unmarshal(data, &value) })
}
