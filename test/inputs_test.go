package test

import (
	"fmt"
	"net/http"
	"testing"

	"ringlog/internal/localcluster"
)

// The last node is no distributor, so it forwards each push with its mapping, and gets the items back.
func TestEventsResentThroughEveryNodeAreStoredOnce(t *testing.T) {
	t.Parallel()
	const nodeCount = 4
	cluster := startCluster(t, localcluster.Config{NodeCount: nodeCount - 1})
	cluster.addNodes(t, 1, "--roles=querier")
	document := fmt.Sprintf(`{"at":%d,"kubernetes":{"pod":"a"}}`, baseTime.Unix())
	formatItem := func(id string) string { return fmt.Sprintf("{\"index\":{\"_id\":%q}}\n%s\n", id, document) }
	for nodeIndex := range nodeCount {
		sendPush := func(path, body string) response {
			return cluster.getClient(t, nodeIndex, "acme").send(http.MethodPost, path+"?time_field=at&label_fields=kubernetes.pod", []byte(body))
		}
		sendPush("/ndjson", document+"\n"+document).requireStatus(http.StatusNoContent)
		sendPush("/single/_doc", document).requireStatus(http.StatusCreated)
		sendPush("/precise/_doc", fmt.Sprintf(`{"at":%d,"kubernetes":{"pod":"a"}}`, baseTime.UnixNano()-1)).requireStatus(http.StatusCreated)
		sendPush("/plain/_bulk", formatItem("")+"{\"create\":{}}\ntext\n"+formatItem("")).
			requireStatus(http.StatusOK, `"items":[{"index":{"status":201}},{"create":{"status":400,`, `},{"index":{"status":201}}]`)
		// Each batch overlaps the previous one.
		sendPush("/rebatched/_bulk", formatItem(fmt.Sprint(nodeIndex))+formatItem(fmt.Sprint(nodeIndex+1))).requireStatus(http.StatusOK, `"errors":false`)
		sendPush("/services/collector/event", `{"source":"splunk","event":`+document+`}{}`).
			requireStatus(http.StatusBadRequest, `"code":12,"invalid-event-number":1`)
	}
	checkCounts := func() {
		// A whole second does not show that a document without an ID is a resend.
		for service, expected := range map[string]int{
			"unknown_service": 2, "single": nodeCount, "plain": 2 * nodeCount, "precise": 1, "rebatched": nodeCount + 1, "splunk": 1,
		} {
			reader, selector := cluster.getClient(t, 0, "acme"), fmt.Sprintf(`{service_name=%q, kubernetes_pod="a"}`, service)
			requireEqual(t, expected, len(reader.queryLines(selector)))
			requireEqual(t, fmt.Sprint(expected), reader.queryValue("sum(count_over_time("+selector+"[1s]))", baseTime))
		}
	}
	checkCounts()
	cluster.flush(t, 0, 1, 2)
	cluster.compact(t, 0)
	checkCounts()
}
