package textsearch

import "fmt"

// FormatKey returns a string that differs between any two requirements with different literals or clauses.
func (r Requirement) FormatKey() string {
	var key []byte
	for _, clause := range r {
		key = append(key, '&')
		for _, literal := range clause {
			key = fmt.Appendf(key, "%t%q", literal.ignoresCase, literal.text)
		}
	}
	return string(key)
}
