package test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"unicode/utf8"

	"github.com/coder/websocket"
)

// tailMessage is a frame of the tail endpoint. Each value is a timestamp, a line and, if categorized, further labels.
type tailMessage struct {
	EncodingFlags []string
	Streams       []struct {
		Stream labels
		Values [][]any
	}
	Dropped  []droppedEntry `json:"dropped_entries"`
	Position int64
	Cursor   string
}

type droppedEntry struct {
	Labels    labels
	Timestamp string
	Identity  []byte
}

type tailConnection struct {
	apiClient
	connection *websocket.Conn
}

// dialTail returns a nil connection if the server refuses the handshake. Each of parameters is NAME=VALUE.
func (c apiClient) dialTail(subprotocols []string, parameters ...string) (*tailConnection, response) {
	c.t.Helper()
	//nolint:bodyclose // Dial closes the body.
	connection, received, err := websocket.Dial(c.t.Context(), c.baseURL+"/loki/api/v1/tail?"+encodeParameters(parameters...),
		&websocket.DialOptions{HTTPHeader: c.header, Subprotocols: subprotocols})
	if received == nil {
		c.t.Fatal(err)
	}
	handshake := response{t: c.t, statusCode: received.StatusCode, header: received.Header}
	if err != nil {
		handshake.body, err = io.ReadAll(received.Body)
		requireNoError(c.t, err)
		return nil, handshake
	}
	connection.SetReadLimit(-1)
	c.t.Cleanup(func() { _ = connection.CloseNow() })
	return &tailConnection{c, connection}, handshake
}

func (c apiClient) openTail(query string, parameters ...string) *tailConnection {
	c.t.Helper()
	opened, handshake := c.dialTail(nil, append(parameters, "query="+query)...)
	handshake.requireStatus(http.StatusSwitchingProtocols)
	return opened
}

func (c *tailConnection) tryRead() (message tailMessage, err error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), startTimeout)
	defer cancel()
	messageType, data, err := c.connection.Read(ctx)
	if err != nil {
		return message, err
	}
	if messageType != websocket.MessageText || !utf8.Valid(data) {
		c.t.Fatalf("expected a text frame in valid UTF-8, actual %s: %.200q", messageType, data)
	}
	return message, json.Unmarshal(data, &message)
}

func (c *tailConnection) readMessage() tailMessage {
	c.t.Helper()
	message, err := c.tryRead()
	requireNoError(c.t, err)
	return message
}

func (m tailMessage) getLines() []string {
	var lines []string
	for _, result := range m.Streams {
		for _, value := range result.Values {
			lines = append(lines, value[1].(string))
		}
	}
	return lines
}

// readLines reads at least count lines, and requires that none is dropped.
func (c *tailConnection) readLines(count int) []string {
	c.t.Helper()
	var lines []string
	for len(lines) < count {
		message := c.readMessage()
		requireEqual(c.t, nil, message.Dropped)
		lines = append(lines, message.getLines()...)
	}
	return lines
}

// requireLines requires that the next lines are those of expected, in any order.
func (c *tailConnection) requireLines(expected ...string) {
	c.t.Helper()
	requireEqual(c.t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(c.readLines(len(expected)))))
}

// requireNoRepeats pushes lines to {app="a"} one at a time, and requires that the tail sends nothing else. Each takes a
// poll, in which the tail would also send any copy that it has found.
func (c *tailConnection) requireNoRepeats() {
	c.t.Helper()
	for _, line := range numberLines("marker ", 4) {
		c.push(newStream(labels{"app": "a"}, baseTime, line))
		c.requireLines(line)
	}
}
