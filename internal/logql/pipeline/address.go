package pipeline

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/textsearch"
)

// maxAddressBytes is the length of the longest IPv6 address in text form.
const maxAddressBytes = 45

// addressRange is the argument of ip(): the addresses of one family from first to last. An IPv4-mapped IPv6
// address (RFC 4291) is its IPv4 address, in the argument and in the data.
type addressRange struct{ first, last netip.Addr }

func newAddressRange(first, last netip.Addr) addressRange {
	if first.Unmap().Is4() && last.Unmap().Is4() {
		return addressRange{first.Unmap(), last.Unmap()}
	}
	return addressRange{first.WithZone(""), last.WithZone("")}
}

func parseAddressRange(text string) (addressRange, error) {
	if prefix, err := netip.ParsePrefix(text); err == nil {
		last := prefix.Addr().AsSlice()
		for bit := prefix.Bits(); bit < 8*len(last); bit++ {
			last[bit/8] |= 0x80 >> (bit % 8)
		}
		lastAddress, _ := netip.AddrFromSlice(last)
		return newAddressRange(prefix.Masked().Addr(), lastAddress), nil
	}
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := netip.ParseAddr(firstText)
	last, lastErr := netip.ParseAddr(lastText)
	r := newAddressRange(first, last)
	if firstErr != nil || lastErr != nil || r.first.BitLen() != r.last.BitLen() || r.last.Less(r.first) {
		return addressRange{}, fmt.Errorf("%.100q is not an IP address, an ascending range a-b or a CIDR prefix", text)
	}
	return r, nil
}

// parseAddress returns the zero value, which no range contains, if text is not an address.
func parseAddress(text []byte) netip.Addr {
	if len(text) > maxAddressBytes {
		return netip.Addr{}
	}
	address, _ := netip.ParseAddr(viewAsString(text))
	return address
}

// addressSet is sorted ranges that do not overlap. Those of IPv4 come first.
type addressSet []addressRange

func parseAddressSet(texts ...string) (set addressSet, err error) {
	ranges := make([]addressRange, len(texts))
	for index, text := range texts {
		if ranges[index], err = parseAddressRange(text); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(ranges, func(a, b addressRange) int { return a.first.Compare(b.first) })
	for _, next := range ranges {
		if last := len(set) - 1; last < 0 || set[last].last.Less(next.first) {
			set = append(set, next)
		} else if set[last].last.Less(next.last) {
			set[last].last = next.last
		}
	}
	return set, nil
}

func (s addressSet) containsAddress(address netip.Addr) bool {
	address = address.Unmap().WithZone("")
	index, _ := slices.BinarySearchFunc(s, address, func(r addressRange, address netip.Addr) int { return r.last.Compare(address) })
	return index < len(s) && s[index].first.Compare(address) <= 0
}

// containsValue reports whether the label value is one address in s, with or without brackets, a zone and a port.
func (s addressSet) containsValue(value []byte) bool {
	if host, hasPort := bytes.CutSuffix(bytes.TrimRight(value, "0123456789"), []byte(":")); hasPort && bytes.ContainsAny(host, ".]") {
		value = host
	}
	if inner, hasBracket := bytes.CutPrefix(value, []byte("[")); hasBracket {
		value = bytes.TrimSuffix(inner, []byte("]"))
	}
	value, _, _ = bytes.Cut(value, []byte("%"))
	// Java writes a slash before an address that has no host name.
	return s.containsAddress(parseAddress(bytes.TrimPrefix(value, []byte("/"))))
}

// Match reports whether line holds a whole address in s: a maximal sequence of address characters, apart from the
// punctuation that ends a sentence or a field name.
func (s addressSet) Match(line []byte) bool {
	for start := 0; start < len(line); start++ {
		end := start
		for end < len(line) && (isIPv4Character(line[end]) || line[end] == ':' || line[end]|0x20-'a' < 6) {
			end++
		}
		if end-start >= len("::") {
			address := parseIPv6Token(line, start, end)
			// The dotted end of an address such as 64:ff9b::192.0.2.7 is no address of its own.
			if s.containsAddress(address) || !address.IsValid() && s[0].first.Is4() && s.containsIPv4Token(line[start:end]) {
				return true
			}
		}
		start = end
	}
	return false
}

func isIPv4Character(character byte) bool { return character-'0' <= 9 || character == '.' }

func (s addressSet) containsIPv4Token(text []byte) bool {
	for start := 0; start < len(text); start++ {
		end := start
		for end < len(text) && isIPv4Character(text[end]) {
			end++
		}
		if end-start >= len("0.0.0.0") {
			if token := bytes.Trim(text[start:end], "."); bytes.Count(token, []byte(".")) == 3 && s.containsAddress(parseAddress(token)) {
				return true
			}
		}
		start = end
	}
	return false
}

// parseIPv6Token returns the IPv6 address in line[start:end], or the zero value.
func parseIPv6Token(line []byte, start, end int) netip.Addr {
	if bytes.IndexByte(line[start:end], ':') < 0 {
		return netip.Addr{}
	}
	token := bytes.Trim(line[start:end], ".")
	if start > 0 && syntax.IsNameCharacter(line[start-1]) && !endsWithEscapeSequence(line[:start]) {
		// The token starts inside a word, as in "source:2001:db8::1".
		_, token, _ = bytes.Cut(token, []byte(":"))
	} else if !bytes.HasPrefix(token, []byte("::")) {
		token = bytes.TrimPrefix(token, []byte(":"))
	}
	if !bytes.HasSuffix(token, []byte("::")) {
		token = bytes.TrimSuffix(token, []byte(":"))
	}
	if !bytes.Contains(token, []byte("::")) && bytes.Count(token, []byte(":")) < 6 {
		return netip.Addr{}
	}
	return parseAddress(token)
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

// Requirement returns the leading octets that all addresses of each IPv4 range share, or else the ffff: of a
// mapped address in hexadecimal.
func (s addressSet) Requirement() textsearch.Requirement {
	var requirements []textsearch.Requirement
	for _, r := range s {
		if !r.first.Is4() {
			return nil
		}
		first, last := strings.SplitAfter(r.first.String(), "."), strings.SplitAfter(r.last.String(), ".")
		shared := 0
		for shared < len(first) && first[shared] == last[shared] {
			shared++
		}
		requirements = append(requirements, textsearch.NewLiteral(strings.Join(first[:shared], "")).Requirement())
	}
	mapped, _ := textsearch.CompileRegexp("(?i):ffff:") // The expression is valid.
	return textsearch.RequireAny(append(requirements, mapped.Requirement())...)
}
