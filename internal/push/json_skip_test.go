package push

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
)

const plainDocument = `{"a":[1,-20.5,0,{},[],true,false,null], "b\n": {"c":[{"d":"e\"\u00e9"},[0.25]]}}`

func checkSkippedValue(t *testing.T, data []byte) {
	end := skipPlainValue(data, 0)
	if end != notPlain && (!json.Valid(data[:end]) || isLiteralByte(data[end-1]) && isLiteralByte(getByte(data, end))) {
		t.Fatalf("skipPlainValue accepts the first %d bytes of %q", end, data)
	}
}

func TestSkipPlainValueAcceptsOnlyValidJSON(t *testing.T) {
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
	f.Fuzz(checkSkippedValue)
}
