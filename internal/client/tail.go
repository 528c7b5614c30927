package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/coder/websocket"
	"github.com/valyala/fastjson"

	"ringlog/internal/receipt"
	"ringlog/internal/wait"
)

const (
	// maxTailMessageBytes is well above what a server sends at once.
	maxTailMessageBytes = 256 << 20
	// tailSilenceTimeout is how long a connection may carry neither a part of a message nor one of the server's pings.
	tailSilenceTimeout = 20 * time.Second
	tailReadBytes      = 8 << 10
	reconnectDelay     = 250 * time.Millisecond
	tailCursorHeader   = "X-Ringlog-Tail-Cursor"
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

// tailState is what the connections of a tail share.
type tailState struct {
	// cursor is that of the last frame, or else of the first handshake.
	cursor  string
	history tailHistory
}

// Tail calls visit with each message until ctx ends, visit fails, or a connection cannot be opened within the retry
// policy. After a reconnection it delivers the entries that were pushed meanwhile, or counts them as dropped.
func (c *Client) Tail(ctx context.Context, request TailRequest, visit func(TailMessage) error) error {
	var state tailState
	for {
		interruption, err := c.readTail(ctx, request, &state, visit)
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if err := visit(TailMessage{Interruption: interruption}); err != nil {
			return err
		}
		if !wait.Sleep(ctx, reconnectDelay) {
			return ctx.Err()
		}
	}
}

// readTail reads one connection to its end. It returns either why it ended, or an error that a new one would repeat.
func (c *Client) readTail(
	ctx context.Context, request TailRequest, state *tailState, visit func(TailMessage) error,
) (interruption, err error) {
	readContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// timer runs only during a read, so that a slow dial or visit does not end the connection.
	timer := time.AfterFunc(tailSilenceTimeout, func() { cancel(fmt.Errorf("the server was silent for %s", tailSilenceTimeout)) })
	timer.Stop()
	defer timer.Stop()
	var connection *websocket.Conn
	if err := c.config.Retry.Do(ctx, func(ctx context.Context, _ int) (err error) {
		connection, err = c.dialTail(ctx, request, state, func() { timer.Reset(tailSilenceTimeout) })
		return err
	}); err != nil {
		return nil, err
	}
	defer func() { _ = connection.CloseNow() }() // An error means that it is already closed.
	for {
		timer.Reset(tailSilenceTimeout)
		data, err := readMessage(readContext, connection, &silenceTimer{timer, tailSilenceTimeout})
		timer.Stop()
		if closing, isClosed := errors.AsType[websocket.CloseError](err); isClosed {
			return fmt.Errorf("the server closed the connection: %s", AppendEscaped(nil, closing.Reason)), nil
		} else if err != nil {
			return cmp.Or(context.Cause(readContext), err), nil
		}
		frame, err := decodeTailFrame(data)
		if err == nil {
			state.cursor = frame.Cursor
			err = visit(state.history.selectNew(frame))
		} else if isTruncatedJSON(data) {
			// The WebSocket library takes an EOF between two fragments for the end of the message.
			return errors.New("the connection ended within a message"), nil
		}
		if err != nil {
			return nil, err
		}
	}
}

// readMessage resets timer whenever a part of the message arrives.
func readMessage(ctx context.Context, connection *websocket.Conn, timer *silenceTimer) ([]byte, error) {
	_, message, err := connection.Reader(ctx)
	if err != nil {
		return nil, err
	}
	// A read returns only when its buffer is full, so io.ReadAll would reset timer too rarely.
	var data []byte
	for err == nil {
		var count int
		data = slices.Grow(data, tailReadBytes)
		count, err = progressReader{reader: message, timer: timer}.Read(data[len(data):][:tailReadBytes])
		data = data[:len(data)+count]
	}
	if err == io.EOF { //nolint:errorlint // A wrapped EOF is the end of the connection, not of the message.
		return data, nil
	}
	return nil, err
}

func isTruncatedJSON(data []byte) bool {
	err := json.NewDecoder(bytes.NewReader(data)).Decode(new(json.RawMessage))
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF)
}

// dialTail opens a connection at state.cursor. The first one sets that.
func (c *Client) dialTail(ctx context.Context, request TailRequest, state *tailState, onPing func()) (*websocket.Conn, error) {
	parameters := url.Values{
		"query": {request.Expression}, "start": {formatTimestamp(request.Start)}, "limit": {strconv.Itoa(request.Limit)},
		"delay_for": {FormatDuration(request.Delay)}, "resume_from": {cmp.Or(state.cursor, "0")},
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
		state.cursor = cmp.Or(state.cursor, response.Header.Get(tailCursorHeader))
		connection.SetReadLimit(maxTailMessageBytes)
		return connection, nil
	case response == nil:
		return nil, c.newNoResponseError(err)
	}
	return nil, fmt.Errorf("open a WebSocket connection: %w", c.readResponseError(response))
}

// tailFrame is a message as the server sends it.
type tailFrame struct {
	entries []Entry
	// Arrivals has an element for each of entries.
	Arrivals []int64 `json:"arrivals"`
	// Identities has identityBytes for each of entries.
	Identities []byte `json:"identities"`
	Position   int64  `json:"position"`
	Cursor     string `json:"cursor"`
	Dropped    []struct {
		Identity []byte `json:"identity"`
	} `json:"dropped_entries"`
}

func decodeTailFrame(data []byte) (frame tailFrame, _ error) {
	var result Result
	decodeStreams := func(message *fastjson.Value) error { return result.decodeStreams(message.Get("streams")) }
	if err := cmp.Or(json.Unmarshal(data, &frame), decodeJSON(data, decodeStreams)); err != nil {
		return frame, fmt.Errorf("decode tail message: %w", err)
	}
	if frame.Cursor == "" {
		return frame, errors.New("a tail message has no cursor; the server may be an older release")
	}
	frame.entries = result.Entries
	if len(frame.entries) != len(frame.Arrivals) || len(frame.Identities) != identityBytes*len(frame.entries) {
		return frame, fmt.Errorf("a tail message has %d entries but %d arrivals and %d identities",
			len(frame.entries), len(frame.Arrivals), len(frame.Identities)/identityBytes)
	}
	return frame, nil
}
