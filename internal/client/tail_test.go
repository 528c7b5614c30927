package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"

	"ringlog/internal/receipt"
)

func TestTailReconnectsAfterATruncatedMessage(t *testing.T) {
	const message = `{"streams":[{"stream":{},"values":[["1","line"]]}],"arrivals":[30],"identities":"AAAAAAAAAAE=","cursor":"c"}`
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
