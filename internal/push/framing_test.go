package push

import (
	"fmt"
	"strings"
	"testing"
)

func listLines(entries []outputEntry) (lines []string) {
	for _, entry := range entries {
		lines = append(lines, entry.Line)
	}
	return lines
}

// listLineBreakVariants returns the concatenation of tokens with each combination of line breaks between them.
func listLineBreakVariants(tokens ...string) []string {
	if len(tokens) == 1 {
		return tokens
	}
	var variants []string
	for _, rest := range listLineBreakVariants(tokens[1:]...) {
		variants = append(variants, tokens[0]+rest, tokens[0]+"\n"+rest)
	}
	return variants
}

var nestedObjectVariants = listLineBreakVariants(`{`, `"a":`, `{"b":1}`, `,"c":`, `[`, `{"d":2}`, `,`, `{}`, `]`, `}`)

func TestLineBreaksDoNotDivideAJSONObject(t *testing.T) {
	for _, object := range nestedObjectVariants {
		for _, expected := range [][]string{{object}, {`{"n":1}`, strings.ReplaceAll(object, "\n", "\r\n\r\n  "), `{"n":2}`}} {
			checkEqual(t, expected, listLines(mustDecode(t, newEventRequest(t, JSONLines, "", expected...))))
		}
	}
}

func TestNoPartOfAnInvalidJSONObjectIsStored(t *testing.T) {
	for _, object := range nestedObjectVariants {
		bodies := []string{
			"text " + strings.Replace(object, `"a"`, `a`, 1), strings.ReplaceAll(object, ",", ""), strings.Replace(object, ":", ": // comment", 1), object[1:],
		}
		for length := 1; length < len(object); length++ {
			bodies = append(bodies, object[:length])
		}
		for _, body := range bodies {
			entries, rejection, err := decodeEntries(newRequest(JSONLines, []byte(body)))
			if cause := fmt.Sprint(err, rejection.Message); len(entries) > 0 || !strings.Contains(cause, "invalid JSON at byte") {
				t.Fatalf("%q: expected only a syntax error, actual lines %q and cause %q", body, listLines(entries), cause)
			}
		}
	}
}

func TestPossiblyNestedJSONLineRejectsThePush(t *testing.T) {
	requireInvalidPush(t, newEventRequest(t, JSONLines, "", `{"n":1}`, `{"cut":`, `{"n":2}`, `{"n":3}`), "the line at byte 16 may be nested")
}

func TestBlankBulkDocumentRejectsItsItem(t *testing.T) {
	const action, rejected = `{"index":{}}`, ItemRejected + actionIndex
	for _, blank := range []string{"", " \t", "\r"} {
		entries, rejection, err := decodeEntries(newEventRequest(t, ElasticsearchBulk, "",
			action, blank, action, blank, blank, action, testDocument, action, blank, ""))
		checkEqual(t, nil, err)
		checkEqual(t, []string{testDocument}, listLines(entries))
		checkEqual(t, []byte{rejected, rejected, actionIndex, rejected}, []byte(rejection.Items))
		checkEqual(t, true, strings.Contains(rejection.Message, "expected an object, found the end of the line"))
	}
}

func TestMissingBulkDocumentRejectsTheRequest(t *testing.T) {
	actions := []string{`{"index":{}}`, `{ "create": { "routing": "r", "_index": "a" } }` + "\r", `{"update":{"_id":"1"}}`}
	for _, first := range actions {
		for _, second := range append(actions, `{"delete":{"_id":"1"}}`) {
			requireInvalidPush(t, newEventRequest(t, ElasticsearchBulk, "", first, second, actions[0], testDocument), "expected a document")
		}
	}
	longDocument := `{"index":{"_index":"` + strings.Repeat("a", 8<<10) + `"}}`
	for _, document := range []string{`{"update":{"user":"a"}}`, `{"update":{"_id":7,"status":"paid"}}`, `{"delete":{"user":"a","_id":"7"}}`, `{"index":{},"log":"a"}`, `{"index":1}`, longDocument} {
		checkEqual(t, []string{document}, listLines(mustDecode(t, newEventRequest(t, ElasticsearchBulk, "", actions[0], document))))
	}
}
