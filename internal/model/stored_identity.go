package model

import (
	"fmt"
	"strconv"
	"strings"
)

// StoredIdentityName is the name of a StoredIdentity among the parsed labels of a query result, and among the metadata of an import
// push. It is not a valid label name, so no stored or parsed label has it.
const StoredIdentityName = "#identity"

// PushedIdentityName replaces StoredIdentityName among the metadata of an import push, for an identity to which the
// tenant's exemptions from expiries still apply, as to that of any new entry.
const PushedIdentityName = "#pushed_identity"

// StoredMetadataPrefix precedes the stored name of each metadata pair among those parsed labels. A query's other names are ambiguous.
const StoredMetadataPrefix = "#metadata_"

// PushedOriginName is the parsed label with the hexadecimal origin that a push must now assign, so that the exemption from an expiry
// gives it the stored one. It is absent if the two are equal.
const PushedOriginName = "#pushed_origin"

// StoredIdentity is the part of an entry's identity that its content does not show.
type StoredIdentity struct {
	Origin     uint64
	Occurrence uint32
}

func (s StoredIdentity) String() string { return fmt.Sprintf("%x-%x", s.Origin, s.Occurrence) }

// ParseStoredIdentity reads a result of StoredIdentity.String.
func ParseStoredIdentity(text string) (_ StoredIdentity, isValid bool) {
	originText, occurrenceText, _ := strings.Cut(text, "-")
	origin, originError := strconv.ParseUint(originText, 16, 64)
	occurrence, occurrenceError := strconv.ParseUint(occurrenceText, 16, 32)
	return StoredIdentity{origin, uint32(occurrence)}, originError == nil && occurrenceError == nil
}
