package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"ringlog/internal/receipt"
)

func TestTailReconnectsAfterATruncatedMessage(t *testing.T) {
	const message = `{"streams":[{"stream":{},"values":[["1","line"]]}],"arrivals":[30],"identities":"AAAAAAAAAAE=","position":20}`
	var connectionCount atomic.Int32
	client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
		receipt.Issue(writer, request)
		connection, err := websocket.Accept(writer, request, nil)
		if err != nil {
			t.Error(err)
			return
		}
		defer func() { _ = connection.CloseNow() }()
		sent := message
		if connectionCount.Add(1) == 1 {
			// This is what the library returns after an EOF between two fragments.
			sent = message[:len(message)/2]
		}
		_ = connection.Write(request.Context(), websocket.MessageText, []byte(sent))
		_, _, _ = connection.Read(request.Context())
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lines []string
	err := client.Tail(ctx, TailRequest{}, func(message TailMessage) error {
		for _, entry := range message.Entries {
			lines = append(lines, entry.Line)
			cancel()
		}
		return nil
	})
	if !errors.Is(err, context.Canceled) || !slices.Equal(lines, []string{"line"}) {
		t.Errorf("expected one line, actual %q and the error %v", lines, err)
	}
}

func TestAgeOfAPositionIncludesItsTimeInTheSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		position := tailPosition{start: time.Now().UnixMicro(), receiptTime: time.Now()}
		position.setBase(position.start, time.Now())
		requireAge := func(elapsed, progress, expected time.Duration) {
			t.Helper()
			time.Sleep(elapsed)
			position.advance(tailFrame{Position: position.start + progress.Microseconds()})
			if actual := position.getAge(); actual != expected {
				t.Errorf("the position at %s has the age %s, expected %s", progress, actual, expected)
			}
		}
		requireAge(30*time.Second, 0, 30*time.Second)
		requireAge(70*time.Second, 0, 100*time.Second) // The output was blocked.
		requireAge(0, 40*time.Second, 0)
		requireAge(24*time.Hour+10*time.Second, 24*time.Hour+40*time.Second, 0) // The client's clock has drifted.
		requireAge(200*time.Second, 24*time.Hour+50*time.Second, 189*time.Second)
		position.prepareResume()
		requireAge(time.Second, time.Hour, 0)
	})
}

func TestTailResumesWithTheAgeOfItsPosition(t *testing.T) {
	ages := make(chan string, 1)
	client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
		ages <- request.URL.Query().Get("position_age")
		writer.WriteHeader(http.StatusBadRequest)
	})
	var position tailPosition
	position.advance(tailFrame{Position: 20})
	position.receiptTime = position.receiptTime.Add(-time.Hour)
	position.advance(tailFrame{}) // A frame without a position does not renew it.
	if _, err := client.dialTail(t.Context(), TailRequest{}, &position, func() {}); err == nil {
		t.Fatal("expected the status 400")
	}
	if age, err := time.ParseDuration(<-ages + "s"); err != nil || age < time.Hour || age > 2*time.Hour {
		t.Errorf("position_age is %s with the error %v, expected an hour", age, err)
	}
}
