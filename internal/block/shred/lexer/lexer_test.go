package lexer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestClassifyBytesEqualsPortable(t *testing.T) {
	data := make([]byte, 512)
	for index := range data {
		data[index] = byte(index * 7)
	}
	actual, expected := make([]byte, len(data)), make([]byte, len(data))
	classifyBytes(actual, data, FieldSets)
	classifyBytes(actual, data, ValueSets)
	classifyBytesPortable(expected, data)
	if !bytes.Equal(actual, expected) {
		t.Errorf("bitmaps are %x, expected %x", actual, expected)
	}
}

// newText returns a Text with all bitmaps.
func newText(content string) *Text {
	text, data := new(Text), append(make([]byte, 0, len(content)+PaddingBytes), content...)
	text.Reset(data, FieldSets)
	text.Reset(data, ValueSets)
	return text
}

var kindNames = [...]string{KindAny: "any", KindQuoted: "quoted", KindScalar: "scalar", KindBare: "bare", KindProse: "prose",
	KindArray: "array", KindAddress: "address", KindWord: "word", KindLetters: "letters", KindNumber: "number", KindClock: "clock", KindHex: "hex", KindUUID: "uuid"}

func TestSplit(t *testing.T) {
	fields, words, digits := (*Text).SplitFields, (*Text).SplitWords, (*Text).SplitDigits
	for _, test := range []struct {
		split          func(*Text, []Slot, int, int) []Slot
		line, expected string
	}{
		{fields, `{"a":"x\"y", "b": {"c":-1.5,"d":[1,{"e":"]"},[]]},"f":[01]}`, `{"a":"<quoted>", "b": {"c":<scalar>,"d":<array>},"f":<any>}`},
		{fields, "12:00 done a.b=/x?y=1 m=\"\" l=[a, b] e=\n\tat x=1", `<prose> a.b=<bare> m="<quoted>" l=<any> e=<any>`},
		{fields, `1.2.3.4 - "GET /" 200 "open`, `<prose> "<quoted>" <prose> <any>`},
		{words, `2027-01-08T04:22:01.5Z from 10.0.0.1:80 in 1.5ms`, `<number>-<number>-<number>T<clock><word> <word> <address>:<number> <word> <number>.<word>`},
		{words, `{"id":"3f2a9c1e-77b1-4c0d-ae55-0a1b2c3d4e5f","k":"00f067aa0ba902b7"}`, `{"id":"<uuid>","k":"<hex>"}`},
		{words, strings.Repeat("-", 54) + "123x " + strings.Repeat("é", 100), strings.Repeat("-", 54) + "<word> <word>"},
		{digits, `u123-45ms`, `<letters><number>-<number><letters>`},
	} {
		text := newText(test.line)
		actual, position := "", uint32(0)
		for _, slot := range test.split(text, nil, 0, len(test.line)) {
			actual += fmt.Sprintf("%s<%s>", test.line[position:slot.Start], kindNames[slot.Kind])
			position = slot.End
		}
		if actual += test.line[position:]; actual != test.expected {
			t.Errorf("%q is split as %s, expected %s", test.line, actual, test.expected)
		}
	}
}

func TestSplitItems(t *testing.T) {
	for _, expected := range []string{`[{"a":1,"b":[2,3]}^,{"a":4}]^`, `/x?a=1^&b=2^`, `SELECT a ^FROM t ^WHERE b ^IN (1, 2)^`, "\nError^\n\tat a(B:1)^\\n\\tat c^", "^"} {
		line, actual := strings.ReplaceAll(expected, "^", ""), ""
		for _, item := range newText(line).SplitItems(nil, 0, len(line)) {
			actual += line[item.Start:item.GetEnd()] + "^"
		}
		if actual != expected {
			t.Errorf("items are %q, expected %q", actual, expected)
		}
	}
}

func TestMeasureHexRun(t *testing.T) {
	random, pattern := rand.New(rand.NewPCG(3, 3)), regexp.MustCompile(`[0-9a-fA-F]*`)
	for range 2000 {
		text, expected := mutateText(random, "", 20), 0
		for _, run := range pattern.FindAllString(text, -1) {
			expected = max(expected, len(run))
		}
		if actual := MeasureHexRun([]byte(text)); actual != expected {
			t.Fatalf("the longest run of %q has %d digits, expected %d", text, actual, expected)
		}
	}
}
