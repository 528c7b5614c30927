package ingestrules

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
)

// Two entries that differ only in their redacted text must both survive, and a resend of either must be stored once. So
// the identity of a redacted entry includes a digest of its original, as its Occurrence. The Origin of an entry with a
// coarse clock is a hash of the whole original push already.
//
// Queries return identities, and a card number has few enough digits to find it from a known hash. Both values are
// therefore encrypted with a key that no tenant can read. Stored entries carry the results, so nothing in this file may
// change them.

const (
	// redactedOccurrenceBit separates the occurrences of redacted entries from all that package push assigns.
	redactedOccurrenceBit = 1 << 31
	// maxLevelOrigin bounds the origins that are no hash: 0, and those that stand for a level.
	maxLevelOrigin = 255
)

// IdentityKey encrypts the parts of an identity that depend on redacted text. It is safe for concurrent use.
type IdentityKey struct{ block cipher.Block }

// NewIdentityKey returns the key of a tenant. clusterSecret must be random, permanent and unknown to tenants.
func NewIdentityKey(clusterSecret, tenant string) IdentityKey {
	key := sha256.Sum256([]byte("redacted identity\x00" + clusterSecret + "\x00" + tenant))
	block, _ := aes.NewCipher(key[:]) // Only the length of a key can be invalid.
	return IdentityKey{block}
}

func (k IdentityKey) encryptHash(hash xxh3.Uint128) uint64 {
	data := hash.Bytes()
	k.block.Encrypt(data[:], data[:])
	return binary.LittleEndian.Uint64(data[:])
}

// hashEntry hashes an entry as it was pushed. It omits the Origin, which depends on the other entries of the push.
func hashEntry(key model.StreamKey, entry *model.Entry) xxh3.Uint128 {
	line, metadata := xxh3.Hash128(entry.Line), xxh3.Hash128(entry.Metadata)
	var data [7 * 8]byte
	for index, word := range [...]uint64{
		xxh3.Hash(key), uint64(entry.Timestamp), uint64(entry.Occurrence), line.Lo, line.Hi, metadata.Lo, metadata.Hi,
	} {
		binary.LittleEndian.PutUint64(data[8*index:], word)
	}
	return xxh3.Hash128(data[:])
}

// getRedactedOccurrence returns the Occurrence of the redacted form of original.
func (k IdentityKey) getRedactedOccurrence(key model.StreamKey, original *model.Entry) uint32 {
	return uint32(k.encryptHash(hashEntry(key, original))) | redactedOccurrenceBit
}

// encryptOrigins replaces each Origin that may be a hash of redacted text.
func (k IdentityKey) encryptOrigins(runs []model.Run) {
	var plain, encrypted uint64
	for _, run := range runs {
		for index := range run.Entries {
			if entry := &run.Entries[index]; entry.Origin > maxLevelOrigin {
				if entry.Origin != plain {
					plain, encrypted = entry.Origin, max(k.encryptHash(xxh3.Uint128{Lo: entry.Origin}), maxLevelOrigin+1)
				}
				entry.Origin = encrypted
			}
		}
	}
}

// mergeEqualStreams restores the order and the uniqueness of the keys of runs after a redaction of labels.
func mergeEqualStreams(runs []model.Run) (merged []model.Run) {
	slices.SortStableFunc(runs, func(x, y model.Run) int { return bytes.Compare(x.Key, y.Key) })
	for start, end := 0, 0; start < len(runs); start = end {
		run := runs[start]
		for end = start + 1; end < len(runs) && bytes.Equal(runs[end].Key, run.Key); end++ {
			run.Entries = append(run.Entries, runs[end].Entries...)
		}
		if end > start+1 {
			slices.SortFunc(run.Entries, func(x, y model.Entry) int { return model.CompareEntries(&x, &y) })
		}
		merged = append(merged, run)
	}
	return merged
}

// resolveOccurrenceCollisions makes the digests unique among the entries of one stream and timestamp. Of 100,000 such
// entries, two would probably have the same 31 bits.
func resolveOccurrenceCollisions(entries []model.Entry) {
	for start, end := 0, 0; start < len(entries); start = end {
		for end = start + 1; end < len(entries) && entries[end].Timestamp == entries[start].Timestamp; {
			end++
		}
		if end == start+1 {
			continue
		}
		isTaken := map[uint32]bool{}
		for index := start; index < end; index++ {
			if occurrence := &entries[index].Occurrence; *occurrence&redactedOccurrenceBit != 0 {
				for isTaken[*occurrence] {
					*occurrence = (*occurrence + 1) | redactedOccurrenceBit
				}
				isTaken[*occurrence] = true
			}
		}
	}
}
