package entrylist

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"ringlog/internal/model"
)

const encodedExample = "\x02" + "\x01\x00\x00\x00\x00\x00\x00\x00" + "\x01\x01\x01a\x011" + "\x00\x00" + "\x02\xff\n" +
	"\x02\x00\x00\x00\x00\x00\x00\x00" + "\x02" + "\x01\x01\x01m\x00" + "\x02" + "\x00"

func encodeList(entries []Entry) []byte {
	var buffer bytes.Buffer
	output := bufio.NewWriter(&buffer)
	encoder := NewEncoder(output, len(entries))
	for _, entry := range entries {
		encoder.WriteEntry(entry)
	}
	_ = output.Flush()
	return buffer.Bytes()
}

func decodeList(data []byte) (entries []Entry, _ error) {
	decoder, entryCount := NewDecoder(data)
	for range entryCount {
		entries = append(entries, decoder.ReadEntry())
	}
	return entries, decoder.CheckEnd()
}

func TestExampleHasFixedBytesAndNoValidPrefix(t *testing.T) {
	stream := model.Labels{{Name: "a", Value: "1"}}
	expected := []Entry{{Timestamp: 1, Line: "\xff\n", Stream: stream}, {Timestamp: 2, Stream: stream, Metadata: model.Labels{{Name: "m"}}, Parsed: stream}}
	if actual := string(encodeList(expected)); actual != encodedExample {
		t.Errorf("encoded as %q; expected %q", actual, encodedExample)
	}
	if actual, err := decodeList([]byte(encodedExample)); err != nil || !cmp.Equal(expected, actual) {
		t.Errorf("decoded as %v, error %v; expected %v", actual, err, expected)
	}
	for length := range len(encodedExample) + 2 {
		if _, err := decodeList([]byte(encodedExample + "\x00")[:length]); (err == nil) != (length == len(encodedExample)) {
			t.Errorf("%d of %d bytes give the error %v", length, len(encodedExample), err)
		}
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add([]byte(encodedExample))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := decodeList(data)
		if err != nil {
			return
		}
		if actual, err := decodeList(encodeList(expected)); err != nil || !cmp.Equal(expected, actual, cmpopts.EquateEmpty()) {
			t.Errorf("a round trip gives %v, error %v; expected %v", actual, err, expected)
		}
	})
}
