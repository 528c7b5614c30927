package pipeline

import (
	"bytes"
	"fmt"
	"net/netip"
	"strings"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/textsearch"
)

// maxAddressBytes is the length of the longest IPv6 address in text form.
const maxAddressBytes = 45

// addressRange is the argument of ip(): the addresses of one family from first to last.
type addressRange struct{ first, last netip.Addr }

func parseAddressRange(text string) (addressRange, error) {
	if prefix, err := netip.ParsePrefix(text); err == nil {
		last := prefix.Addr().AsSlice()
		for bit := prefix.Bits(); bit < 8*len(last); bit++ {
			last[bit/8] |= 0x80 >> (bit % 8)
		}
		lastAddress, _ := netip.AddrFromSlice(last)
		return addressRange{prefix.Masked().Addr(), lastAddress}, nil
	}
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := netip.ParseAddr(firstText)
	last, lastErr := netip.ParseAddr(lastText)
	if firstErr != nil || lastErr != nil || first.BitLen() != last.BitLen() || last.Less(first) {
		return addressRange{}, fmt.Errorf("%.100q is not an IP address, an ascending range a-b or a CIDR prefix", text)
	}
	return addressRange{first.WithZone(""), last.WithZone("")}, nil
}

// contains reports whether text is an address in r.
func (r addressRange) contains(text []byte) bool {
	if len(text) > maxAddressBytes {
		return false
	}
	address, err := netip.ParseAddr(viewAsString(text))
	return err == nil && r.first.Compare(address) <= 0 && address.WithZone("").Compare(r.last) <= 0
}

// Match reports whether line holds a whole address in r: a maximal sequence of address characters, apart from the
// punctuation that ends a sentence or a field name.
func (r addressRange) Match(line []byte) bool {
	isIPv4 := r.first.Is4()
	for start := 0; start < len(line); start++ {
		end := start
		for end < len(line) && isAddressCharacter(line[end], isIPv4) {
			end++
		}
		if end-start >= len("::") && r.containsToken(line, start, end) {
			return true
		}
		start = end
	}
	return false
}

func isAddressCharacter(character byte, isIPv4 bool) bool {
	return '0' <= character && character <= '9' || character == '.' ||
		!isIPv4 && (character == ':' || 'a' <= character|0x20 && character|0x20 <= 'f')
}

func (r addressRange) containsToken(line []byte, start, end int) bool {
	token := bytes.Trim(line[start:end], ".")
	if r.first.Is4() {
		return bytes.Count(token, []byte(".")) == 3 && r.contains(token)
	}
	if start > 0 && syntax.IsNameCharacter(line[start-1]) && !endsWithEscapeSequence(line[:start]) {
		// The token starts inside a word, as in "source:2001:db8::1".
		_, token, _ = bytes.Cut(token, []byte(":"))
	} else if !bytes.HasPrefix(token, []byte("::")) {
		token = bytes.TrimPrefix(token, []byte(":"))
	}
	if !bytes.HasSuffix(token, []byte("::")) {
		token = bytes.TrimSuffix(token, []byte(":"))
	}
	return (bytes.Contains(token, []byte("::")) || bytes.Count(token, []byte(":")) >= 6) && r.contains(token)
}

// endsWithEscapeSequence reports whether text ends in a color code, or in the escaped form of a line break or tab.
func endsWithEscapeSequence(text []byte) bool {
	before := text[:len(text)-1]
	switch text[len(before)] {
	case 'm', 'K':
		return bytes.HasSuffix(bytes.TrimRight(before, "0123456789;"), []byte("["))
	case 'n', 'r', 't':
		return bytes.HasSuffix(before, []byte(`\`))
	}
	return false
}

// Requirement returns the leading octets that all addresses of an IPv4 range share. They have only one spelling.
func (r addressRange) Requirement() textsearch.Requirement {
	if !r.first.Is4() {
		return nil
	}
	first, last := strings.SplitAfter(r.first.String(), "."), strings.SplitAfter(r.last.String(), ".")
	shared := 0
	for shared < len(first) && first[shared] == last[shared] {
		shared++
	}
	return textsearch.NewLiteral(strings.Join(first[:shared], "")).Requirement()
}
