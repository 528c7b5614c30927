package pipeline

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

// FuzzJSONScanner compares the scanner with encoding/json, which is stricter only about the contents of strings
// and about NaN and Infinity.
func FuzzJSONScanner(f *testing.F) {
	for _, seed := range []string{
		`{"a":[1,-0.5e+3,{"b":null}],"c":true} `, `"12345678\"\\\u00e9\ud83d\ude00\ud83d\n"`, `[01]`, `[1,]`, `[1 2]`, `[tru]`, `[1.]`, `[{]}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		scanner := jsonScanner{data: data}
		value := scanner.readValue()
		actual, expected := scanner.isValidAtEnd(), json.Valid(data)
		hasLenientString := bytes.ContainsFunc(data, func(character rune) bool { return character < ' ' || character == '\\' })
		if actual != expected && len(data) < maxJSONDepth && (expected || !hasLenientString && !bytes.ContainsAny(data, "NI")) {
			t.Fatalf("validity of %q is %v", data, actual)
		}
		var text *string
		if utf8.Valid(data) && json.Unmarshal(data, &text) == nil && text != nil {
			if decoded := value.decode(new(state)); string(decoded) != *text {
				t.Fatalf("%q is decoded as %q; expected %q", data, decoded, *text)
			}
		}
	})
}

func TestLargeJSONLines(t *testing.T) {
	var line strings.Builder
	for index := range 20000 {
		fmt.Fprintf(&line, `"k%05d":%d,`, index%10000, index)
	}
	_, fields := ExtractFields([]byte("{" + line.String() + `"` + strings.Repeat("x", maxNameBytes) + `":{"y":1}}`))
	if len(fields) != 10000 || fields[9999].Value != "9999" {
		t.Errorf("a line with 10000 repeated keys and an overlong name has %d fields", len(fields))
	}
	deep := &state{line: []byte(strings.Repeat(`{"a":`, maxJSONDepth+1) + "1" + strings.Repeat("}", maxJSONDepth+1))}
	if newJSONFlattener(projection{all: true, needsErrors: true})(deep); !deep.hasError() {
		t.Errorf("a line with more than %d levels has no error", maxJSONDepth)
	}
}

// TestSkippingMembersChangesNoResult compares a projection with full extraction, on lines with random edits.
func TestSkippingMembersChangesNoResult(t *testing.T) {
	const original, alphabet = `{"a":"x\"y", "b": 12.5,"c":10,"long_key_name":"12345678\\","z":"kept","d":7,"e":"","f":1}`, `"\,:. 01e-{}z`
	random, name := rand.New(rand.NewPCG(1, 2)), []byte("z")
	projected := newJSONFlattener((&demand{names: map[string]bool{"z": true}, failsOnError: true}).getProjection())
	full := newJSONFlattener(projection{all: true, needsErrors: true})
	for range 100_000 {
		line := []byte(original)
		for range random.IntN(3) {
			index := random.IntN(len(line))
			line = slices.Replace(line, index, index+random.IntN(2), alphabet[random.IntN(len(alphabet))])
		}
		line = line[:len(line)-random.IntN(2)*random.IntN(len(line))]
		expected, actual := &state{line: line}, &state{line: line}
		full(expected)
		projected(actual)
		expectedValue, _ := expected.get(name)
		if actualValue, _ := actual.get(name); !bytes.Equal(expectedValue, actualValue) || expected.hasError() != actual.hasError() {
			t.Fatalf("%s: expected %q and error %v, actual %q and error %v", line, expectedValue, expected.hasError(), actualValue, actual.hasError())
		}
	}
}
