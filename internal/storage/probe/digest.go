package probe

import (
	"crypto/sha256"
	"encoding/binary"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// Publishing compares the bytes of candidates, because it drops them. A metric query compares their SHA-256 instead, since the
// copies are on different nodes. Rebuilding even one line of a block in the final encoding takes about 10 ms, and each count
// would repeat that for every resend that is not published yet. The builder of an object may therefore put a digest table in
// its disk cache: for each entry in order, its digest and a checksum. The table is never uploaded, and never required.

// DigestRowBytes is the size of one entry in a digest table.
const DigestRowBytes = sha256.Size + 4

// Digest is a SHA-256 hash.
type Digest = [sha256.Size]byte

// GetDigestTableKey returns the cache key of the digest table of an object.
func GetDigestTableKey(objectKey string) string { return objectKey + ".digests" }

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

// AppendDigestRows appends entries to a digest table.
func AppendDigestRows(table []byte, entries []model.Entry) []byte {
	for index := range entries {
		digest := HashContent(&entries[index])
		table = append(table, digest[:]...)
		table = binary.LittleEndian.AppendUint32(table, computeRowChecksum(table[len(table)-sha256.Size:], entries[index].Timestamp))
	}
	return table
}

// ParseDigestRow returns the digest in row, and whether row is intact and belongs to an entry with timestamp.
func ParseDigestRow(row []byte, timestamp int64) (digest Digest, isValid bool) {
	return Digest(row), binary.LittleEndian.Uint32(row[sha256.Size:]) == computeRowChecksum(row[:sha256.Size], timestamp)
}

func computeRowChecksum(digest []byte, timestamp int64) uint32 {
	return envelope.Checksum(digest) ^ uint32(timestamp) ^ uint32(timestamp>>32)
}
