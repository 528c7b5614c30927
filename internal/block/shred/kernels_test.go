package shred

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

// newBatch returns values as a batch.
func newBatch(values []string) (result batch) {
	for _, value := range values {
		result.spans = append(result.spans, Span{Start: uint32(len(result.data)), Length: uint32(len(value))})
		result.data = append(result.data, value...)
	}
	result.data = slices.Grow(result.data, SpareBytes)
	return result
}

func TestNumberKernelsEqualTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 11))
	for range 3000 {
		numbers, width := make([]uint32, 1+random.IntN(20)), 1+random.IntN(wordDigits)
		var texts []string
		for index := range numbers {
			numbers[index] = uint32((powersOfTen[random.IntN(9)] - 1 + random.Int64N(2)*random.Int64N(1<<random.IntN(30))) % 1e8)
			texts = append(texts, fmt.Sprintf("%0*d", width, numbers[index]))
		}
		formatted := batch{make([]byte, wordDigits*len(numbers)), make([]Span, len(numbers))}
		formatNumbers(formatted, numbers, width)
		values, parsed, summary := newBatch(texts), make([]int64, len(numbers)), digitsSummary{minLength: wordDigits}
		parseNumbers(&summary, parsed, values.data, values.spans)
		expected := digitsSummary{minLength: wordDigits}
		for index, text := range texts {
			if actual := formatted.getString(index); string(actual) != text || parsed[index] != int64(numbers[index]) {
				t.Fatalf("%s is formatted as %q and parsed as %d", text, actual, parsed[index])
			}
			expected.minLength = min(expected.minLength, uint32(len(text)))
			expected.maxLength = max(expected.maxLength, uint32(len(text)))
			expected.hasPadding = expected.hasPadding || text != strconv.Itoa(int(numbers[index]))
		}
		if summary != expected {
			t.Fatalf("the summary of %q is %+v, expected %+v", texts, summary, expected)
		}
		values.data[random.IntN(len(values.data))] = byte('9' + 1 + random.IntN(256-10))
		if parseNumbers(&summary, parsed, values.data, values.spans); !summary.hasNonDigit {
			t.Fatalf("%q is accepted as digits", values.data)
		}
	}
}

func TestHexKernelsEqualTheStandardLibrary(t *testing.T) {
	expected := make([]byte, 256)
	for index := range expected {
		expected[index] = byte(index)
	}
	lowercase := hex.AppendEncode(nil, expected)
	for alphabet, expectedDigits := range map[*hexAlphabet][]byte{&lowercaseHex: lowercase, &uppercaseHex: bytes.ToUpper(lowercase)} {
		packed, digits := make([]byte, 2*256), make([]byte, 2*512)
		packHex(packed[:256], expectedDigits)
		packHexPortable(packed[256:], expectedDigits)
		unpackHex(digits, expected, alphabet)
		unpackHexPortable(digits[512:], expected, alphabet)
		if !bytes.Equal(packed, bytes.Repeat(expected, 2)) || !bytes.Equal(digits, bytes.Repeat(expectedDigits, 2)) {
			t.Errorf("with the alphabet %s, the bytes are %x and the digits %s", alphabet[:], packed, digits)
		}
	}
}

func TestConcatenateParts(t *testing.T) {
	random := rand.New(rand.NewPCG(12, 12))
	for _, concatenate := range slices.Repeat([]func([]byte, int, []Span, []part) int{concatenateParts, concatenatePartsPortable}, 200) {
		expected, parts, size := make([]string, 1+random.IntN(5)), make([]part, 1+random.IntN(4)), 0
		for partIndex := range parts {
			literal, values := drawBytes(random, 1<<random.IntN(9), "ABC"), make([]string, len(expected))
			for index := range values {
				values[index] = drawBytes(random, 1<<random.IntN(9), "abc")
				expected[index] += literal + values[index]
				size += len(literal + values[index])
			}
			parts[partIndex] = part{newBatch([]string{literal}).data, newBatch(values)}
		}
		result := batch{make([]byte, 1+size+paddingBytes+1), make([]Span, len(expected))}
		result.data[len(result.data)-1] = '!'
		if end := concatenate(result.data, 1, result.spans, parts); end != 1+size || result.data[len(result.data)-1] != '!' {
			t.Fatalf("the strings end at %d, expected %d, or a byte after the padding is overwritten", end, 1+size)
		}
		for index, text := range expected {
			if actual := result.getString(index); string(actual) != text {
				t.Fatalf("string %d is %q, expected %q", index, actual, text)
			}
		}
	}
}
