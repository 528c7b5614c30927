package distributor

import (
	"errors"
	"testing"

	"ringlog/internal/knownbug"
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

func TestDocumentThatBeginsLikeAnActionGivesNoID(t *testing.T) {
	body := `{"index":{}}` + "\n" + `{"index":{"_id":7},"message":"a"}` + "\n"
	knownbug.Expect(t, "rsyslog without IDs can lose an equal message between two batches", func() error {
		if !lacksEntryIDs(&push.Request{Encoding: push.Identity, Body: []byte(body)}) {
			return errors.New("the request counts as having IDs, so its messages are not compared with the acknowledged ones")
		}
		return nil
	})
}
