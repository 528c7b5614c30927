package test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"ringlog/internal/localcluster"
	"ringlog/internal/node"
)

const (
	// Every name and value of the other tenant contains foreignText.
	foreignText = "foreign"
	// ownLine and the other tenant's line differ in length, so that counts of bytes tell them apart.
	ownLine     = "ownfield=ownvalue"
	allStreams  = `query={service_name=~".+"}`
	lokiAPIPath = "/loki/api/v1/"

	grpcExportPath = "/opentelemetry.proto.collector.logs.v1.LogsService/Export"
)

// isolationCase is a request of the tenant "own", and its expected response.
type isolationCase struct {
	scope         string
	parameter     string
	body          string
	expectedCode  int
	expectedTexts []string
}

func newReadCase(parameter string, expectedTexts ...string) isolationCase {
	return isolationCase{scope: "read", parameter: parameter, expectedCode: http.StatusOK, expectedTexts: expectedTexts}
}

var (
	emptyNDJSONCase   = isolationCase{scope: "write", expectedCode: http.StatusNoContent}
	emptyDocumentCase = isolationCase{scope: "write", expectedCode: http.StatusBadRequest, expectedTexts: []string{`"status":400`}}
	emptySplunkCase   = isolationCase{scope: "write", expectedCode: http.StatusBadRequest, expectedTexts: []string{`"code":5`}}
	clusterInfoCase   = isolationCase{scope: "write", expectedCode: http.StatusOK}
)

// isolationCases must have a case for the path, or the method and path, of every tenant route. The pushes store nothing.
var isolationCases = map[string]isolationCase{
	"push":                             {scope: "write", body: `{"streams":[]}`, expectedCode: http.StatusBadRequest, expectedTexts: []string{"streams"}},
	"/otlp/v1/logs":                    {scope: "write", body: `{"resourceLogs":[]}`, expectedCode: http.StatusOK, expectedTexts: []string{"{}"}},
	"/v1/logs":                         {scope: "write", body: `{"resourceLogs":[]}`, expectedCode: http.StatusOK, expectedTexts: []string{"{}"}},
	grpcExportPath:                     {scope: "write", expectedCode: http.StatusUnsupportedMediaType},
	"/import/push":                     {scope: "write", expectedCode: http.StatusBadRequest, expectedTexts: []string{"streams"}},
	"GET /import/push":                 {scope: "write", expectedCode: http.StatusOK, expectedTexts: []string{`"tenant":"own"`}},
	"/ndjson":                          emptyNDJSONCase,
	"/{$}":                             emptyNDJSONCase,
	"/_bulk":                           emptyDocumentCase,
	"/{index}/_bulk":                   emptyDocumentCase,
	"/{index}/_doc":                    emptyDocumentCase,
	"/{index}/_doc/{$}":                emptyDocumentCase,
	"/system/events":                   emptyDocumentCase,
	"/_cluster/health":                 clusterInfoCase,
	"/_template/{name}":                clusterInfoCase,
	"/_template/telegraf":              clusterInfoCase,
	"/_index_template/{name}":          clusterInfoCase,
	"/services/collector":              emptySplunkCase,
	"/services/collector/event":        emptySplunkCase,
	"/services/collector/event/1.0":    emptySplunkCase,
	"/services/collector/raw":          emptySplunkCase,
	"/services/collector/raw/1.0":      emptySplunkCase,
	"delete":                           {scope: "delete", parameter: `query={app="none"}`, expectedCode: http.StatusNoContent},
	"GET delete":                       {scope: "delete", expectedCode: http.StatusOK, expectedTexts: []string{"ownRequest"}},
	"DELETE delete":                    {scope: "delete", parameter: "request_id=unknown", expectedCode: http.StatusNotFound},
	"query_range":                      newReadCase(allStreams, ownLine),
	"query":                            newReadCase(`query=sum(bytes_over_time({app=~".+"}[1h]))`, `"17"]`),
	"labels":                           newReadCase("", `["app","ownlabel","service_name"]`),
	"label":                            newReadCase(allStreams, `["app","ownlabel","service_name"]`),
	"label/{name}/values":              newReadCase("", `["own"]`),
	"series":                           newReadCase("match[]={}", `[{"app":"own","ownlabel":"own","service_name":"own"}]`),
	"index/stats":                      newReadCase(allStreams, `{"bytes":17,`, `,"entries":1,"streams":1}`),
	"index/volume":                     newReadCase(allStreams, `"17"]`),
	"index/volume_range":               newReadCase(allStreams, `"17"]`),
	"detected_labels":                  newReadCase("", `{"label":"app","cardinality":1}`),
	"detected_fields":                  newReadCase(allStreams, "ownfield"),
	"detected_field/{name}/values":     newReadCase(allStreams, `["ownvalue"]`),
	"patterns":                         newReadCase(allStreams, ownLine, `,1]],"regexp":"^ownfield=ownvalue$"}]`),
	"ingestion_rules/preview":          newReadCase(`rules=[{action: drop, query: '{}'}]`, ownLine, `{"lines":1,"bytes":17}`),
	"format_query":                     newReadCase(allStreams, "service_name"),
	"drilldown-limits":                 newReadCase("", `"retention_period":"30d"`),
	"rules":                            newReadCase("", "ownAlert"),
	"rules/{namespace}":                newReadCase("", "ownAlert"),
	"rules/{namespace}/{group}":        newReadCase("", "ownAlert"),
	"POST rules/{namespace}":           {scope: "rules", body: formatRuleGroup("changed"), expectedCode: http.StatusAccepted},
	"DELETE rules/{namespace}":         {scope: "rules", expectedCode: http.StatusAccepted},
	"DELETE rules/{namespace}/{group}": {scope: "rules", expectedCode: http.StatusAccepted},
	"/prometheus/api/v1/rules":         newReadCase("", "ownAlert"),
	"/prometheus/api/v1/alerts":        newReadCase("", `{"alertname":"ownAlert","app":"own"}`),
	"GET tokens":                       {scope: "tokens", expectedCode: http.StatusOK, expectedTexts: []string{`"tenant":"own"`}},
	"POST tokens":                      {scope: "tokens", body: `{"scopes":["tokens"]}`, expectedCode: http.StatusOK},
	"tokens/{id}":                      {scope: "tokens", expectedCode: http.StatusNotFound},
	"usage":                            newReadCase("", `"tenant":"own"`, `"retention":"30d"`),
	"tail":                             {scope: "read", parameter: allStreams, expectedCode: http.StatusSwitchingProtocols, expectedTexts: []string{ownLine}},
}

// tenantlessRoutes matches the routes of operators and the public ones.
var tenantlessRoutes = regexp.MustCompile(` /(admin|debug)/|^OPTIONS /services/collector|^GET /(metrics|ready|sign-in|\{\$\}|static/.*|services/collector/health.*|loki/api/v1/status/buildinfo)$`)

type testToken struct{ ID, Credential string }

func (c apiClient) createToken(tenant string, scopes ...string) (token testToken) {
	c.t.Helper()
	body, err := json.Marshal(map[string]any{"tenant": tenant, "scopes": scopes})
	requireNoError(c.t, err)
	requireNoError(c.t, json.Unmarshal(c.send(http.MethodPost, "/admin/tokens", body).requireStatus(http.StatusOK).body, &token))
	return token
}

func (c apiClient) withToken(token testToken) apiClient {
	return c.withHeader("Authorization", "Bearer "+token.Credential)
}

func (c apiClient) withBasicAuth(tenant string, token testToken) apiClient {
	return c.withHeader("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(tenant+":"+token.Credential)))
}

// sendCase sends the request of testCase. The body of the response to a tail is its first message.
func (c apiClient) sendCase(method, path string, testCase isolationCase) response {
	c.t.Helper()
	if path == lokiAPIPath+"tail" {
		tail, handshake := c.dialTail(nil, testCase.parameter)
		if tail != nil {
			handshake.body = fmt.Append(nil, tail.readMessage())
			requireNoError(c.t, tail.connection.Close(websocket.StatusNormalClosure, ""))
		}
		return handshake
	}
	ruleGroup := "fixed"
	if testCase.scope == "rules" {
		// Each deletion needs a group, which a client without access cannot create.
		ruleGroup = "changed"
		c.send(http.MethodPost, lokiAPIPath+"rules/"+ruleGroup, []byte(formatRuleGroup(ruleGroup)))
	}
	path = strings.NewReplacer("{namespace}", ruleGroup, "{group}", ruleGroup).Replace(path)
	path = strings.NewReplacer("label/{name}", "label/app", "field/{name}", "field/ownfield", "{$}", "").Replace(path)
	if testCase.scope == "delete" && testCase.expectedCode == http.StatusNoContent {
		return c.send(method, path+"?"+encodeParameters(testCase.parameter, "start=0", "end=1"), nil)
	}
	if method == http.MethodPost && testCase.scope == "read" {
		return c.withHeader("Content-Type", "application/x-www-form-urlencoded").send(method, path, []byte(encodeParameters(testCase.parameter)))
	}
	return c.withHeader("Content-Type", "application/json").send(method, path+"?"+encodeParameters(testCase.parameter), []byte(testCase.body))
}

// TestEveryRouteChecksAccess in package api covers the operator routes.
func TestTenantsAreIsolatedOnEveryEndpoint(t *testing.T) {
	t.Parallel()
	limits := writeTemporaryFile(t, "limits.yaml", "tenants:\n  foreign:\n    retention: 48h\n")
	const operatorCredential = "operator-token-from-file"
	arguments := []string{"--auth=token", "--operator-token-file", writeTemporaryFile(t, "operator-token", operatorCredential)}
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ConfigFile: limits, ServeArguments: arguments})
	anonymous := cluster.getClient(t, 0, "")
	operator := anonymous.withToken(testToken{Credential: operatorCredential})
	tokens := map[string]testToken{"read": operator.createToken("own", "read"), "write": operator.createToken("own", "write")}
	otherScope := map[string]string{"read": "write", "write": "read"}
	foreignToken, revokedToken := operator.createToken(foreignText, "read", "write", "rules", "delete", "tokens"), operator.createToken("own", "read", "write")
	tokens["rules"], otherScope["rules"] = operator.createToken("own", "rules"), "write"
	tokens["tokens"], otherScope["tokens"] = operator.createToken("own", "tokens"), "write"
	operatorToken := operator.createToken("", "operator")

	revokedTail := anonymous.withToken(revokedToken).openTail(`{app="none"}`)
	ownTail, handshake := anonymous.dialTail(
		[]string{"ringlog.v1", "ringlog.token." + base64.RawURLEncoding.EncodeToString([]byte(tokens["read"].Credential))}, allStreams)
	requireEqual(t, "ringlog.v1", handshake.requireStatus(http.StatusSwitchingProtocols).header.Get("Sec-WebSocket-Protocol"))
	revocation := operator.send(http.MethodDelete, "/admin/tokens/"+revokedToken.ID, nil)
	requireEqual(t, 2, revocation.statusCode/100)
	anonymous.withToken(foreignToken).push(
		newStream(labels{"app": foreignText, "foreignlabel": foreignText}, baseTime.Add(time.Second), "foreignfield=foreign ownfield=foreign"))
	anonymous.withToken(tokens["write"]).push(newStream(labels{"app": "own", "ownlabel": "own"}, baseTime, ownLine))
	ownTail.requireLines(ownLine)
	tokens["delete"], otherScope["delete"] = operator.createToken("own", "delete"), "write"
	anonymous.withToken(tokens["delete"]).requestDeletion(`{app="ownRequest"}`)
	// This selector also matches the stream of the tenant "own", whose results must not change.
	foreignRequest := anonymous.withToken(foreignToken).requestDeletion(`{app=~"own|foreignRequest"}`)
	anonymous.withToken(tokens["delete"]).cancelDeletion(foreignRequest).requireStatus(http.StatusNotFound)
	for _, tenant := range []string{foreignText, "own"} {
		client := anonymous.withToken(operator.createToken(tenant, "read", "rules"))
		group := strings.Replace(formatRuleGroup(tenant), tenant, "fixed", 1)
		client.send(http.MethodPost, lokiAPIPath+"rules/fixed", []byte(group)).requireStatus(http.StatusAccepted)
		waitUntil(t, "the alert of "+tenant+" fires", func() bool {
			return strings.Contains(string(client.send(http.MethodGet, "/prometheus/api/v1/alerts", nil).body), "firing")
		})
	}

	checkRoutes := func(t *testing.T) {
		anonymous := cluster.getClient(t, 0, "")
		for _, route := range node.ListRoutes() {
			method, path, _ := strings.Cut(route, " ")
			caseName := strings.TrimPrefix(strings.TrimPrefix(path, lokiAPIPath), "/api/prom/")
			if tenantlessRoutes.MatchString(route) {
				continue
			}
			testCase, isCovered := isolationCases[method+" "+caseName]
			if !isCovered {
				testCase, isCovered = isolationCases[caseName]
			}
			if !isCovered {
				t.Fatalf("isolationCases has no case for %s", route)
			}
			// The other tenant goes first, to fill any cache.
			anonymous.withToken(foreignToken).sendCase(method, path, testCase).requireStatus(testCase.expectedCode)
			token := tokens[testCase.scope]
			for _, client := range []apiClient{anonymous.withToken(token), anonymous.withBasicAuth("own", token)} {
				received := client.sendCase(method, path, testCase).requireStatus(testCase.expectedCode, testCase.expectedTexts...)
				if strings.Contains(string(received.body), foreignText) {
					t.Errorf("%s shows another tenant's data: %s", route, received.body)
				}
			}
			for _, client := range []apiClient{
				anonymous.withToken(tokens[otherScope[testCase.scope]]), anonymous.withToken(operatorToken),
				anonymous.withToken(token).withHeader("X-Scope-OrgID", foreignText), anonymous.withBasicAuth(foreignText, token),
			} {
				client.sendCase(method, path, testCase).requireStatus(http.StatusForbidden)
			}
			for _, client := range []apiClient{anonymous.withHeader("X-Scope-OrgID", "own"), anonymous.withToken(revokedToken)} {
				client.sendCase(method, path, testCase).requireStatus(http.StatusUnauthorized)
			}
		}
	}
	t.Run("records", checkRoutes)
	// The two tenants now share level-0 objects.
	operator.send(http.MethodPost, "/admin/cluster/flush", nil).requireStatus(http.StatusOK)
	t.Run("flushed", checkRoutes)
	operator.send(http.MethodPost, "/admin/compact?deletion_delay=0s", nil).requireStatus(http.StatusOK)
	t.Run("compacted", checkRoutes)
	// Until the compaction, each copy of a hedged push counts as a chunk.
	anonymous.withToken(tokens["read"]).get("index/stats", allStreams).requireStatus(http.StatusOK, `"chunks":1,`)

	// An error does not show whether a tenant exists.
	claimTenant := func(tenant string) string {
		return strings.ReplaceAll(string(anonymous.withBasicAuth(tenant, tokens["read"]).get("labels").body), tenant, "")
	}
	requireEqual(t, claimTenant("absent"), claimTenant(foreignText))

	_, err := revokedTail.tryRead()
	if websocket.CloseStatus(err) != websocket.StatusInternalError || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("expected the tail of a revoked token to be closed with 1011 and the cause, actual %v", err)
	}
}
