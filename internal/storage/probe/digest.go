package probe

import (
	"crypto/sha256"
	"encoding/binary"

	"ringlog/internal/model"
)

// Publishing compares the bytes of candidates, because it drops them. A metric query compares their SHA-256 instead, since the
// copies are on different nodes.

// Digest is a SHA-256 hash.
type Digest = [sha256.Size]byte

// HashContent returns the digest of the line and the metadata of entry.
func HashContent(entry *model.Entry) (digest Digest) {
	var length [4]byte
	binary.LittleEndian.PutUint32(length[:], uint32(len(entry.Line)))
	hash := sha256.New()
	hash.Write(entry.Line)
	hash.Write(entry.Metadata)
	hash.Write(length[:])
	hash.Sum(digest[:0])
	return digest
}
