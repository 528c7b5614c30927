package textsearch

import (
	"math/rand/v2"
	"testing"
)

func newCompactFilter(line []byte) *GramFilter {
	filter := NewGramFilter(64 << 10)
	filter.AddLine(line)
	filter.Compact()
	return filter
}

func TestGramFilterAdmitsEverySubstringOfItsLines(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	alphabets := []string{"0123456789abcdef", "azAZ", "/:@[`{ -\x00\x10\x19\xb0\xb9\xc1\xfa"}
	for range 40 {
		var line []byte
		for len(line) < 60 {
			alphabet := alphabets[random.IntN(len(alphabets))]
			for range 1 + random.IntN(1+random.IntN(24)) {
				line = append(line, alphabet[random.IntN(len(alphabet))])
			}
		}
		filter := newCompactFilter(line)
		for end := range len(line) + 1 {
			for start := range end + 1 {
				if text := string(line[start:end]); !filter.MayMatch(Requirement{{newLiteral(text, random.IntN(2) == 0)}}) {
					t.Fatalf("the filter of %q excludes %q", line, text)
				}
			}
		}
	}
}

func TestGramFilterExcludesAbsentTexts(t *testing.T) {
	filter := NewGramFilter(1 << 20)
	filter.AddLine([]byte(`order=ORD-7F3K9Q2M1X trace=4bf92f3577b34da6a3ce929d0e0e4736 msg="connection reset by peer"`))
	present := NewLiteral("connection reset")
	for _, text := range []string{"ORD-8F3K9Q2M1X", "0af7651916cd43dd8448eb211c80319c", "OutOfMemory", "connection refused"} {
		absent := NewLiteral(text)
		if filter.MayMatch(Requirement{{absent}}) || filter.MayMatch(Requirement{{present}, {absent}}) {
			t.Errorf("the filter admits %q", text)
		}
		if !filter.MayMatch(Requirement{{absent, present}}) {
			t.Errorf("the filter excludes %q or a present text", text)
		}
	}
}
