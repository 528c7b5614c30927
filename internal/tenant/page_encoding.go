package tenant

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A request waits while its node loads a newer version of the settings, and one group of changes can replace every page. A large
// page therefore has one line for each override and token, and a node encodes and decodes only the lines that its previous copy lacks. The
// object remains ordinary JSON.

const (
	// minLargePageEntries is the number of overrides and tokens from which a page is written in lines.
	minLargePageEntries = 16

	// json.Marshal writes no line break, so these occur nowhere else.
	overridesStart = `,"overrides":{` + "\n"
	tokensStart    = "\n" + `},"tokens":{` + "\n"
	tokensEnd      = "\n}"
)

// encodePage returns the object of p. It sets p.encoded if p is large. previous is any other version of p, or empty.
func encodePage(p, previous *page) ([]byte, error) {
	if p.encoded != "" {
		return []byte(p.encoded), nil
	}
	if len(p.Overrides)+len(p.Tokens) < minLargePageEntries {
		return encodeObject(p)
	}
	rest := *p
	rest.Overrides, rest.Tokens = nil, nil
	content, err := json.Marshal(rest)
	if err != nil {
		return nil, err
	}
	content = slices.Grow(bytes.TrimSuffix(content, []byte("}")), len(previous.encoded)*9/8)
	_, previousOverrides, previousTokens, _ := splitLargePage(previous.encoded)
	isEqual := func(a, b Overrides) bool { return a == b }
	if content, err = appendEntries(append(content, overridesStart...), p.Overrides, previous.Overrides, previousOverrides, isEqual); err != nil {
		return nil, err
	}
	if content, err = appendEntries(append(content, tokensStart...), p.Tokens, previous.Tokens, previousTokens, isTokenUnchanged); err != nil {
		return nil, err
	}
	content = append(content, tokensEnd...)
	content = append(content, formatChecksumMember(content)...)
	p.encoded = string(content)
	return content, nil
}

// isTokenUnchanged compares two versions of a token, of which only Revoked can change.
func isTokenUnchanged(a, b storedToken) bool {
	return bytes.Equal(a.Hash, b.Hash) && a.Revoked.Equal(b.Revoked)
}

// splitEntry returns the parts of a line. No character of a tenant's or a token's ID needs an escape.
func splitEntry(line string) (id, value string) {
	id, value, _ = strings.Cut(strings.TrimPrefix(line, `"`), `":`)
	return id, value
}

// findEntry removes the lines up to that of id from text, which is in the order of the IDs. It returns that line, or "".
func findEntry(text *string, id string) string {
	for *text != "" {
		line, rest, _ := strings.Cut(*text, "\n")
		lineID, _ := splitEntry(line)
		if lineID > id {
			break
		}
		if *text = rest; lineID == id {
			return strings.TrimSuffix(line, ",")
		}
	}
	return ""
}

// appendEntries appends the lines of entries. previous has the values of the lines of previousText.
func appendEntries[Value any](content []byte, entries, previous map[string]Value, previousText string, isEqual func(a, b Value) bool) ([]byte, error) {
	for index, id := range slices.Sorted(maps.Keys(entries)) {
		if index > 0 {
			content = append(content, ",\n"...)
		}
		if line := findEntry(&previousText, id); line != "" && isEqual(entries[id], previous[id]) {
			content = append(content, line...)
			continue
		}
		value, err := json.Marshal(entries[id])
		if err != nil {
			return nil, err
		}
		content = fmt.Appendf(content, `"%s":%s`, id, value)
	}
	return content, nil
}

// splitLargePage returns the text before the overrides, and the lines of the overrides and of the tokens.
func splitLargePage(encoded string) (head, overrides, tokens string, isLarge bool) {
	head, rest, _ := strings.Cut(encoded, overridesStart)
	overrides, rest, _ = strings.Cut(rest, tokensStart)
	tokens, rest, _ = strings.Cut(rest, tokensEnd)
	return head, overrides, tokens, len(rest) == len(formatChecksumMember(nil))
}

// decodePage is decodeObject for a page. target holds any other version of that page, or the zero value.
func decodePage(key string, data []byte, target *page) error {
	previous := *target
	*target = page{encoded: string(data)}
	if hasValidChecksum(data) && target.decodeChangedLines(&previous) {
		return nil
	}
	*target = page{}
	return decodeObject(key, data, target)
}

// decodeChangedLines decodes p.encoded, and reports whether that is a valid large page of the current format.
func (p *page) decodeChangedLines(previous *page) bool {
	head, overrides, tokens, isLarge := splitLargePage(p.encoded)
	_, previousOverrides, previousTokens, _ := splitLargePage(previous.encoded)
	return isLarge && json.Unmarshal([]byte(head+"}"), p) == nil &&
		(p.Format == formatVersion || p.Format == teamTokenFormat) &&
		decodeEntries(overrides, previousOverrides, previous.Overrides, &p.Overrides) && decodeEntries(tokens, previousTokens, previous.Tokens, &p.Tokens)
}

// decodeEntries decodes the lines of text into target. previous has the values of the lines of previousText.
func decodeEntries[Value any](text, previousText string, previous map[string]Value, target *map[string]Value) (isValid bool) {
	if text == "" {
		return true
	}
	*target = make(map[string]Value, len(previous))
	for line := range strings.SplitSeq(text, "\n") {
		line = strings.TrimSuffix(line, ",")
		id, encodedValue := splitEntry(line)
		// A key must not keep this version's text in memory.
		id = strings.Clone(id)
		if line != "" && line == findEntry(&previousText, id) {
			(*target)[id] = previous[id]
			continue
		}
		var value Value
		if json.Unmarshal([]byte(encodedValue), &value) != nil {
			return false
		}
		(*target)[id] = value
	}
	return true
}
