package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/coder/websocket"

	"ringlog/internal/receipt"
	"ringlog/internal/wait"
)

const (
	// ResumeLimit is the largest number of entries that a tail recovers when it reconnects.
	ResumeLimit = 5000
	// maxTailMessageBytes is well above what a server sends at once.
	maxTailMessageBytes = 256 << 20
	// tailSilenceTimeout is how long a connection may carry neither a message nor one of the server's pings.
	tailSilenceTimeout = 20 * time.Second
	reconnectDelay     = 250 * time.Millisecond
)

// TailRequest asks for the newest Limit entries since Start, and then for every entry that is pushed.
type TailRequest struct {
	Expression string
	// Start is in Unix nanoseconds.
	Start int64
	Limit int
	// Delay is how long the server holds an entry back, to order it with later ones.
	Delay time.Duration
}

// TailMessage is one step of a tail.
type TailMessage struct {
	// Entries is in timestamp order.
	Entries []Entry
	// DroppedCount is the number of entries that the server reported as dropped.
	DroppedCount int
	// Interruption, if not nil, is why the connection ended. The tail reconnects.
	Interruption error
}

// Tail calls visit with each message until ctx ends, visit fails, or a connection cannot be opened within the retry
// policy. After a reconnection it omits the entries that it has already delivered.
func (c *Client) Tail(ctx context.Context, request TailRequest, visit func(TailMessage) error) error {
	position := &tailPosition{start: request.Start}
	for {
		interruption, err := c.readTail(ctx, request, func(message TailMessage) error {
			message.Entries = position.removeDelivered(message.Entries)
			return visit(message)
		})
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if err := visit(TailMessage{Interruption: interruption}); err != nil {
			return err
		}
		request.Start, request.Limit = position.prepareResume(), ResumeLimit
		if !wait.Sleep(ctx, reconnectDelay) {
			return ctx.Err()
		}
	}
}

// readTail reads one connection to its end. It returns either why it ended, or an error that a new one would repeat.
func (c *Client) readTail(ctx context.Context, request TailRequest, visit func(TailMessage) error) (interruption, err error) {
	readContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// silenceTimer runs only during a read, so that a slow dial or visit does not end the connection.
	silenceTimer := time.AfterFunc(tailSilenceTimeout, func() { cancel(fmt.Errorf("the server was silent for %s", tailSilenceTimeout)) })
	silenceTimer.Stop()
	defer silenceTimer.Stop()
	var connection *websocket.Conn
	if err := c.config.Retry.Do(ctx, func(ctx context.Context, _ int) (err error) {
		connection, err = c.dialTail(ctx, request, func() { silenceTimer.Reset(tailSilenceTimeout) })
		return err
	}); err != nil {
		return nil, err
	}
	defer func() { _ = connection.CloseNow() }() // An error means that it is already closed.
	for {
		silenceTimer.Reset(tailSilenceTimeout)
		_, data, err := connection.Read(readContext)
		silenceTimer.Stop()
		if closing, isClosed := errors.AsType[websocket.CloseError](err); isClosed {
			return fmt.Errorf("the server closed the connection: %s", AppendEscaped(nil, closing.Reason)), nil
		} else if err != nil {
			return cmp.Or(context.Cause(readContext), err), nil
		}
		message, err := decodeTailMessage(data)
		if err == nil {
			err = visit(message)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (c *Client) dialTail(ctx context.Context, request TailRequest, onPing func()) (*websocket.Conn, error) {
	parameters := url.Values{
		"query": {request.Expression}, "start": {formatTimestamp(request.Start)}, "limit": {strconv.Itoa(request.Limit)},
		"delay_for": {FormatDuration(request.Delay)},
	}
	header := http.Header{encodingFlagsHeader: {categorizeLabelsFlag}}
	const path = "/loki/api/v1/tail"
	expectedReceipt := c.prepareHeader(header, http.MethodGet, path)
	//nolint:bodyclose // Dial closes the body.
	connection, response, err := websocket.Dial(ctx, c.config.URL+path+"?"+parameters.Encode(), &websocket.DialOptions{
		HTTPClient: c.config.HTTPClient, HTTPHeader: header,
		OnPingReceived: func(context.Context, []byte) bool { onPing(); return true },
	})
	switch {
	case err == nil && response.Header.Get(receipt.Header) != expectedReceipt:
		_ = connection.CloseNow() // An error means that it is already closed.
	case err == nil:
		connection.SetReadLimit(maxTailMessageBytes)
		return connection, nil
	case response == nil:
		return nil, c.newNoResponseError(err)
	}
	return nil, fmt.Errorf("open a WebSocket connection: %w", c.readResponseError(response))
}

func decodeTailMessage(data []byte) (TailMessage, error) {
	var result Result
	var dropped struct {
		Entries []struct{} `json:"dropped_entries"`
	}
	if err := cmp.Or(json.Unmarshal(data, &dropped), forEachElement(data, result.decodeStream, "streams")); err != nil {
		return TailMessage{}, fmt.Errorf("decode tail message: %w", err)
	}
	sortEntries(result.Entries, true)
	return TailMessage{Entries: result.Entries, DroppedCount: len(dropped.Entries)}, nil
}
