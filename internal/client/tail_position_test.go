package client

import "testing"

func TestResumedTailCountsOnlyTheDropsThatItHasNotDelivered(t *testing.T) {
	var position tailPosition
	var message TailMessage
	for _, text := range []string{
		`{"streams":[{"stream":{},"values":[["1","same"],["1","same"],["2","b"]]}],"arrivals":[10,30,30],"identities":"AAAAAAAAAAEAAAAAAAAAAgAAAAAAAAAD","position":20}`,
		`{"streams":[{"stream":{},"values":[["1","same"],["1","same"]]}],"arrivals":[30,40],"identities":"AAAAAAAAAAIAAAAAAAAABA==","dropped_entries":[{"timestamp":"2"},{"timestamp":"3"}]}`,
	} {
		frame, err := decodeTailFrame([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		message = position.advance(frame)
		position.prepareResume()
	}
	if len(message.Entries) != 1 || message.DroppedCount != 1 {
		t.Errorf("expected 1 new entry and 1 dropped, actual %+v", message)
	}
}

func TestResumedTailOmitsAResentEntryFromBeforeItsPosition(t *testing.T) {
	var position tailPosition
	entryCount := 0
	for _, text := range []string{
		`{"streams":[{"stream":{},"values":[["1","resent"]]}],"arrivals":[10],"identities":"AAAAAAAAAAE=","position":20}`,
		`{"streams":[{"stream":{},"values":[["1","resent"]]}],"arrivals":[30],"identities":"AAAAAAAAAAE=","position":20}`,
	} {
		frame, err := decodeTailFrame([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		message := position.advance(frame)
		entryCount += len(message.Entries) + message.DroppedCount
		position.prepareResume()
	}
	if entryCount != 1 {
		t.Errorf("expected the entry once, actual %d times", entryCount)
	}
}
