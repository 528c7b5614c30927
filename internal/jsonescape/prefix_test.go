package jsonescape

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestDecodePrefixEqualsAppendUnescaped(t *testing.T) {
	elements := []string{`\\`, `\"`, "n", "é", `\n`, `\/`, `\b`, `\f`, `\r`, `\t`, "\x00", "\xdc\xa2", "plain text "}
	terminators := []string{`"`, `\u0041`, `\x`, "\\\xee", "\\\x00"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		var text []byte
		elementCount := 1 + random.IntN(len(elements))
		for range random.IntN(150) {
			text = append(text, elements[random.IntN(elementCount)]...)
		}
		limit := len(text)
		text = append(append(text, terminators[random.IntN(len(terminators))]...), make([]byte, random.IntN(80))...)
		decoded := make([]byte, len(text))
		written, read := DecodePrefix(decoded, text)
		if read > limit || !bytes.Equal(AppendUnescaped(decoded[:written], text[read:limit], false), AppendUnescaped(nil, text[:limit], false)) {
			t.Fatalf("the first %d bytes of %q decode to %q", read, text, decoded[:written])
		}
	}
}
