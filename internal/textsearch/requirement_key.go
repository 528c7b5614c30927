package textsearch

import (
	"crypto/sha256"
	"encoding/binary"
	"strconv"
)

// FormatKey returns a short string that differs between any two requirements with different literals or clauses. It is empty for
// the empty requirement.
func (r Requirement) FormatKey() string {
	var key []byte
	for _, clause := range r {
		key = append(key, '&')
		for _, literal := range clause.literals {
			key = append(binary.AppendUvarint(strconv.AppendBool(key, literal.ignoresCase), uint64(len(literal.text))), literal.text...)
		}
	}
	if len(key) < sha256.Size {
		return string(key)
	}
	digest := sha256.Sum256(key)
	return string(digest[:])
}
