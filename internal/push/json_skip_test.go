package push

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const plainDocument = `{"a":[1,-20.5,0,{},[],true,false,null], "b\n": {"c":[{"d":"e\"\u00e9"},[0.25]]}}`

// checkSkippedValue compares skipPlainValue with the scanner, at a depth at which that has no fast path.
func checkSkippedValue(t *testing.T, data []byte) {
	end := skipPlainValue(data, 0)
	if end == notPlain {
		return
	}
	scanner := jsonScanner{builder: new(builder), data: data}
	if scanner.skipValue(2); scanner.builder.err != nil || scanner.offset != end {
		t.Fatalf("skipPlainValue accepts %d bytes of %q, and the scanner %d, with error %v", end, data, scanner.offset, scanner.builder.err)
	}
}

func TestSkipPlainValueAgreesWithTheScanner(t *testing.T) {
	if end := skipPlainValue([]byte(plainDocument), 0); end != len(plainDocument) {
		t.Fatalf("a document of %d bytes ends at %d", len(plainDocument), end)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		data := []byte(plainDocument[random.IntN(2)*random.IntN(len(plainDocument)-2):])
		for range 1 + random.IntN(2) {
			index := random.IntN(len(data))
			data = slices.Replace(data, index, index+random.IntN(2), []byte(plainDocument[random.IntN(len(plainDocument)):][:random.IntN(2)])...)
		}
		checkSkippedValue(t, data)
	}
}

func FuzzSkipPlainValue(f *testing.F) {
	f.Add([]byte(plainDocument))
	f.Add([]byte("\"\b0\""))
	f.Fuzz(checkSkippedValue)
}
