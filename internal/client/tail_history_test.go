package client

import "testing"

func TestResumedTailCountsOnlyTheDropsThatItHasNotDelivered(t *testing.T) {
	var history tailHistory
	var message TailMessage
	for _, text := range []string{
		`{"cursor":"c","streams":[{"stream":{},"values":[["1","same"],["1","same"],["2","b"]]}],"arrivals":[10,30,30],"identities":"AAAAAAAAAAEAAAAAAAAAAgAAAAAAAAAD","position":20}`,
		`{"cursor":"c","streams":[{"stream":{},"values":[["1","same"],["1","same"]]}],"arrivals":[30,40],"identities":"AAAAAAAAAAIAAAAAAAAABA==","dropped_entries":[{"identity":"AAAAAAAAAAM="},{"identity":"AAAAAAAAAAU="}]}`,
	} {
		frame, err := decodeTailFrame([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		message = history.selectNew(frame)
	}
	if len(message.Entries) != 1 || message.DroppedCount != 1 {
		t.Errorf("expected 1 new entry and 1 dropped, actual %+v", message)
	}
}

func TestResumedTailOmitsAResentEntryFromBeforeItsPosition(t *testing.T) {
	var history tailHistory
	entryCount := 0
	for _, text := range []string{
		`{"cursor":"c","streams":[{"stream":{},"values":[["1","resent"]]}],"arrivals":[10],"identities":"AAAAAAAAAAE=","position":20}`,
		`{"cursor":"c","streams":[{"stream":{},"values":[["1","resent"]]}],"arrivals":[30],"identities":"AAAAAAAAAAE=","position":20}`,
	} {
		frame, err := decodeTailFrame([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		message := history.selectNew(frame)
		entryCount += len(message.Entries) + message.DroppedCount
	}
	if entryCount != 1 {
		t.Errorf("expected the entry once, actual %d times", entryCount)
	}
}

func TestTailHistoryForgetsOnlyEntriesBeforeThePosition(t *testing.T) {
	var history tailHistory
	const position = identityGenerationSize + 1
	for arrival := range int64(3*identityGenerationSize + 1) {
		history.addIdentity(uint64(arrival), arrival, position)
	}
	if history.hasIdentity(0) || !history.hasIdentity(position) {
		t.Errorf("expected only the first of 4 generations to be forgotten, actual %d generations", len(history.generations))
	}
}
