package push

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp/cmpopts"
)

const testDocument = `{"@timestamp":"2027-01-15T07:59:00.000Z","log":"a"}`

var bulkExample = []string{
	`{"index":{"_index":"a","_type":"_doc"}}`, testDocument,
	`{"delete":{"_id":"1"}}`,
	`{"update":{"_id":"1"}}`, `{"doc":{}}`,
	`{"create":{}}`, `{"cut":`,
	`{"index":{}}`, `{} {}`,
	`{"index":{}}`, `{"@timestamp":1}`,
	`{"index":{"_id":"` + strings.Repeat("x", maxDocumentIDBytes+1) + `"}}`, `{}`,
	``,
	`{ "create" : { "_id" : 7 } }` + "\r", testDocument + "\r",
	`{"create":{"_id":null}}`, `{"log":"b"}`,
}

func TestBulkReportsEachItem(t *testing.T) {
	request := newEventRequest(t, ElasticsearchBulk, "", bulkExample...)
	request.Mapping.Index = "path"
	entries, rejection, err := decodeEntries(request)
	checkEqual(t, nil, err)
	checkEqual(t, []outputEntry{
		{Labels: `{index="a", service_name="a"}`, Timestamp: eventTime, Line: testDocument},
		{Labels: `{index="path", service_name="path"}`, Timestamp: eventTime, Line: testDocument, Metadata: pairs{"_id": "7"}},
		{Labels: `{index="path", service_name="path"}`, Timestamp: testTime, Line: `{"log":"b"}`},
	}, entries, ignoreDerivedFields)
	checkEqual(t, []byte{
		actionIndex, ItemRejected + actionDelete, ItemRejected + actionUpdate, ItemRejected + actionCreate,
		ItemRejected + actionIndex, ItemRejected + actionIndex, ItemRejected + actionIndex, actionCreate, actionCreate,
	}, []byte(rejection.Items))
	checkEqual(t, 6, rejection.EntryCount)
}

func TestInvalidBulkActionRejectsTheRequest(t *testing.T) {
	const validItem = "{\"index\":{}}\n{}\n"
	for body, expectedText := range map[string]string{
		"":                             "ends after 0 items",
		validItem + `{"index":{}}`:     "ends after 1 items",
		validItem + `{"log":"a"}`:      `expected the action "index" or "create"`,
		validItem + `{"index":1}`:      `expected '{'`,
		validItem + `{"index":{}}{}`:   "expected the end of the line",
		validItem + "{\"index\":\n{}}": "found the end of the line",
	} {
		requireInvalidPush(t, newRequest(ElasticsearchBulk, []byte(body)), expectedText)
	}
	requireInvalidPush(t, newRequest(ElasticsearchDocument, []byte(`{}{}`)), "expected the end of the body")
}

func TestBulkIgnoresMembersAfterAnAction(t *testing.T) {
	request := newEventRequest(t, ElasticsearchBulk, "", `{"index":{"_index":"a"},"attempts":0, "b":{"c":[]}}`, testDocument)
	checkEqual(t, []string{testDocument}, listLines(mustDecode(t, request)))
	requireInvalidPush(t, newEventRequest(t, ElasticsearchBulk, "", `{"index":{},,}`, testDocument), "expected")
}

func TestI1DocumentIDsSurviveRebatching(t *testing.T) {
	decodeDocuments := func(ids ...string) []outputEntry {
		var lines []string
		for _, id := range ids {
			lines = append(lines, fmt.Sprintf(`{"create":{"_id":%q}}`, id), testDocument)
		}
		request := newEventRequest(t, ElasticsearchBulk, "", lines...)
		request.Nonce = request.GenerateNonce()
		return mustDecode(t, request)
	}
	original := decodeDocuments("c", "a", "b")
	checkEqual(t, pairs{"_id": "c"}, original[0].Metadata)
	checkEqual(t, original[1:], decodeDocuments("a", "b", "d")[:2], cmpopts.IgnoreFields(outputEntry{}, "Position"))
	// Equal documents without an ID, in different pushes, are different events.
	if first, second := decodeDocuments("a", "")[1], decodeDocuments("b", "")[1]; first.Origin == second.Origin {
		t.Errorf("expected different origins, actual %d twice", first.Origin)
	}
}

func TestI1DocumentWithAnIDRequiresATimestamp(t *testing.T) {
	for _, document := range []string{`{"log":"a"}`, `{"@timestamp":null}`, `{"time":0.25}`} {
		entries, rejection, err := decodeEntries(newEventRequest(t, ElasticsearchBulk, "",
			`{"index":{"_id":"a"}}`, document, `{"index":{"_id":"b"}}`, testDocument))
		checkEqual(t, nil, err)
		checkEqual(t, []string{testDocument}, listLines(entries))
		checkEqual(t, []byte{ItemRejected + actionIndex, actionIndex}, []byte(rejection.Items))
		checkEqual(t, true, strings.Contains(rejection.Message, `a document with an "_id" requires a time, such as in the field "@timestamp"`))
	}
}

func FuzzElasticsearchBulk(f *testing.F) {
	fuzzEvents(f, ElasticsearchBulk, strings.Join(bulkExample, "\n"), strings.Repeat(`{"index":{"_id":"a"}}`+"\n"+testDocument+"\n", 2))
}
