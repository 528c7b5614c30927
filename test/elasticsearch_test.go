package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

func TestBulkRequestsStoreEachValidDocument(t *testing.T) {
	t.Parallel()
	client := startCluster(t, localcluster.Config{NodeCount: 3}).getClient(t, 0, "acme")
	send := func(path string, rows ...string) response {
		return client.send(http.MethodPost, path, []byte(strings.Join(rows, "\r\n")))
	}
	var documents, rows []string
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05.000Z0700", "2006-01-02T15:04:05Z07"} {
		documents = append(documents, fmt.Sprintf(`{"message": "a\n", "@timestamp":%q}`, baseTime.In(time.FixedZone("", 7200)).Format(layout)))
	}
	documents = append(documents, fmt.Sprintf(`{"@timestamp":%d}`, baseTime.UnixMilli()), baseTime.UTC().Format(`{"@timestamp":"2006-01-02T15:04:05"}`))
	for _, document := range documents {
		rows = append(rows, `{"index":{}}`, document)
	}
	for range 2 {
		send("/app/_bulk", rows...).requireStatus(http.StatusOK, `"errors":false`)
	}
	requireEqual(t, newStream(nil, baseTime, documents...).Values, client.queryStreams(`{index="app"}`, "direction=forward")[0].Values)

	send("/elasticsearch/_bulk", `{"create":{"_index":"b"}}`, `{"@timestamp":"yesterday"}`, `{"create":{"_index":"b"}}`, `{"n":1}`, `{"index":{}}`, `{}`, "").
		requireStatus(http.StatusOK, `"errors":true,"items":[{"create":{"status":400`, `yesterday`, `{"create":{"status":201}},{"index":{"status":400`)
	requireEqual(t, []string{`{"n":1}`}, client.queryLines(`{service_name="b"}`))
	midnight := baseTime.UTC().Truncate(24 * time.Hour)
	for index, text := range []string{midnight.Format(`"2006-01-02"`), midnight.Format(`"2006-01-02T15:04-07:00"`),
		midnight.Format(`"2006-01-02 15:04:05,000"`), fmt.Sprint(midnight.UnixMilli(), ".0")} {
		document := `{"@timestamp":` + text + "}"
		client.send(http.MethodPut, fmt.Sprintf("/%d/_bulk", index), []byte(`{"index":{}}`+"\n"+document)).requireStatus(http.StatusOK, `"errors":false`)
		requireEqual(t, []string{document}, client.queryLines(fmt.Sprintf(`{index="%d"}`, index), "start="+formatTime(midnight), "end="+formatTime(midnight.Add(1))))
	}
	send("/_bulk", `{"delete":{"_index":"b"}}`).requireStatus(http.StatusBadRequest, `unsupported bulk action "delete"`)
	send("/_bulk", `{"index":{"_index":"b"}}`).requireStatus(http.StatusBadRequest, "expected a document")
}
