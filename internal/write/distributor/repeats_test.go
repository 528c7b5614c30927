package distributor

import (
	"testing"

	"ringlog/internal/push"
)

func TestOnlyAnActionLineGivesAnEntryAnID(t *testing.T) {
	const action, document = `{"index":{"_index": "system"}}` + "\n", `{"message":"a"}` + "\n"
	for body, expected := range map[string]bool{
		action + document:              true,
		action + `{"query":{"_id":7}}`: true,
		action + `{"_id":"7"}`:         true,
		`{"index":{"_index": "system", "_id":"7"}}` + "\n" + document:           false,
		action + document + ` { "create" : { "_id" : "7" } }` + "\n" + document: false,
	} {
		if actual := lacksEntryIDs(&push.Request{Encoding: push.Identity, Body: []byte(body)}); actual != expected {
			t.Errorf("lacksEntryIDs is %t for %q; expected %t", actual, body, expected)
		}
	}
}
