package client

import (
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"
)

func TestAgeOfTheOpeningPositionIncludesTheTimeOfABlockedOutput(t *testing.T) {
	const blockedTime = 50 * time.Second
	synctest.Test(t, func(t *testing.T) {
		position := tailPosition{start: time.Now().UnixMicro(), receiptTime: time.Now()}
		position.advance(tailFrame{Position: position.start})
		time.Sleep(blockedTime)
		position.advance(tailFrame{Position: position.start})
		if age := position.getAge(); age != blockedTime {
			t.Errorf("the age is %s, expected %s", age, blockedTime)
		}
	})
}

func TestTailResumesWithTheHistoryEndOfItsPosition(t *testing.T) {
	queries := make(chan url.Values, 1)
	client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
		queries <- request.URL.Query()
		writer.WriteHeader(http.StatusBadRequest)
	})
	var position tailPosition
	for _, step := range []struct{ frame, expected string }{
		{`{"streams":[],"history_end":"-1","position":20}`, "-1"}, {`{"streams":[],"position":0}`, "-1"}, {`{"streams":[],"position":30}`, ""},
	} {
		frame, err := decodeTailFrame([]byte(step.frame))
		if err != nil {
			t.Fatal(err)
		}
		position.advance(frame)
		if _, err := client.dialTail(t.Context(), TailRequest{}, &position, func() {}); err == nil {
			t.Fatal("expected the status 400")
		}
		if query := <-queries; query.Get("history_end") != step.expected || !query.Has("position_age") {
			t.Errorf("after %s, expected position_age and history_end=%q, actual %s", step.frame, step.expected, query.Encode())
		}
	}
}
