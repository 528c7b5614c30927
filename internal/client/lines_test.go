package client

import (
	"crypto/rand"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"ringlog/internal/client/textinput"
)

// getFields returns the values of the field number in message, whose fields are all length-delimited.
func getFields(message []byte, number protowire.Number) (values [][]byte) {
	for len(message) > 0 {
		fieldNumber, _, tagSize := protowire.ConsumeTag(message)
		value, valueSize := protowire.ConsumeBytes(message[tagSize:])
		if message = message[tagSize+valueSize:]; fieldNumber == number {
			values = append(values, value)
		}
	}
	return values
}

// newPushReceiver returns a client whose pushed lines arrive on the channel. Their timestamps must increase.
func newPushReceiver(t *testing.T) (*Client, chan string) {
	lines := make(chan string, 1<<18)
	var lastTimestamp int64
	return newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		message, err := snappy.Decode(nil, body)
		if err != nil {
			t.Error(err)
		}
		for _, stream := range getFields(message, 1) {
			if labels := string(getFields(stream, 1)[0]); labels != `{stream="a"}` {
				t.Errorf(`labels are %s; expected {stream="a"}`, labels)
			}
			for _, entry := range getFields(stream, 2) {
				var timestamp timestamppb.Timestamp
				if err := proto.Unmarshal(getFields(entry, 1)[0], &timestamp); err != nil || timestamp.AsTime().UnixNano() <= lastTimestamp {
					t.Errorf("timestamp %v (error %v) does not follow %d", &timestamp, err, lastTimestamp)
				}
				lastTimestamp = timestamp.AsTime().UnixNano()
				lines <- string(getFields(entry, 2)[0])
			}
		}
		writer.WriteHeader(http.StatusNoContent)
	}), lines
}

type lineCounter struct {
	storedCount    int
	skippedNumbers []int
}

func (c *lineCounter) AddStored(lineCount, _ int) { c.storedCount += lineCount }

func (c *lineCounter) AddSkipped(lineNumber int, _ string) {
	c.skippedNumbers = append(c.skippedNumbers, lineNumber)
}

func TestPushLinesStoresEveryReadableLineBeforeAnError(t *testing.T) {
	client, lines := newPushReceiver(t)
	input := "\n" + strings.Repeat("x", textinput.MaxLineBytes+1) + "\n" + strings.Repeat("same\n", 200_000)
	var counter lineCounter
	reader := io.MultiReader(strings.NewReader(input), iotest.ErrReader(io.ErrClosedPipe))
	err := client.PushLines(t.Context(), textinput.ReadLines(reader, textinput.UTF8), newStreamLabels("a"), &counter)
	if err == nil || !strings.Contains(err.Error(), "read line 200003") {
		t.Errorf("error is %v; expected one for the last line", err)
	}
	var actual []string
	for len(lines) > 0 {
		actual = append(actual, <-lines)
	}
	expected := append([]string{""}, slices.Repeat([]string{"same"}, 200_000)...)
	if !slices.Equal(actual, expected) || counter.storedCount != len(expected) || !slices.Equal(counter.skippedNumbers, []int{2}) {
		t.Errorf("%d lines received, and reported %+v; expected %d, and line 2 skipped", len(actual), counter, len(expected))
	}
}

func TestPushLinesSendsBeforeInputEnds(t *testing.T) {
	client, lines := newPushReceiver(t)
	reader, writer := io.Pipe()
	result := make(chan error)
	go func() {
		result <- client.PushLines(t.Context(), textinput.ReadLines(reader, textinput.UTF8), newStreamLabels("a"), &lineCounter{})
	}()
	for _, expected := range []string{"", "second"} {
		_, _ = io.WriteString(writer, expected+"\n")
		if actual := <-lines; actual != expected {
			t.Errorf("received %q; expected %q", actual, expected)
		}
	}
	writer.Close()
	if err := <-result; err != nil {
		t.Error(err)
	}
}

// The default client_max_body_size of nginx is 1 MiB.
func TestPushLinesKeepsIncompressibleBodiesWithinOneMebibyte(t *testing.T) {
	client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
		if size, _ := io.Copy(io.Discard, request.Body); size > 1<<20 {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		writer.WriteHeader(http.StatusNoContent)
	})
	for _, lineBytes := range []int{76, 10_000, 700_000} {
		lineCount := 3 << 20 / lineBytes
		lines := func(yield func(textinput.Line, error) bool) {
			for number := 1; number <= lineCount; number++ {
				text := make([]byte, lineBytes)
				_, _ = rand.Read(text)
				if !yield(textinput.Line{Number: number, Text: text}, nil) {
					return
				}
			}
		}
		var counter lineCounter
		if err := client.PushLines(t.Context(), lines, newStreamLabels("a"), &counter); err != nil || counter.storedCount != lineCount {
			t.Errorf("lines of %d bytes: stored %d of %d, with error %v", lineBytes, counter.storedCount, lineCount, err)
		}
	}
}

func TestPushLinesSkipsALaterLineThatIsNotText(t *testing.T) {
	client, lines := newPushReceiver(t)
	pushText := func(input string, counter *lineCounter) error {
		return client.PushLines(t.Context(), textinput.ReadLines(strings.NewReader(input), textinput.UTF8), newStreamLabels("a"), counter)
	}
	var counter lineCounter
	if err := pushText("GET /a\nGET /b\x00.png\nGET /\xff\nGET /c\n", &counter); err != nil || counter.storedCount != 2 || !slices.Equal(counter.skippedNumbers, []int{2, 3}) {
		t.Fatalf("expected 2 stored lines and the lines 2 and 3 skipped, actual %+v and error %v", counter, err)
	}
	if actual := []string{<-lines, <-lines}; !slices.Equal([]string{"GET /a", "GET /c"}, actual) {
		t.Errorf("received %q", actual)
	}
	if err := pushText("a\x00b\x00\nc\n", &lineCounter{}); err == nil || len(lines) > 0 {
		t.Errorf("an input that does not begin with text: expected an error and no line, actual %v and %d lines", err, len(lines))
	}
}
