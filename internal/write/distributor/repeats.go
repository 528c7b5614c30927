package distributor

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/push"
)

// maxAcknowledgedBodies and maxAcknowledgedEntries bound the hashes of a connection's repeatDetector to 2 KiB each.
const maxAcknowledgedBodies, maxAcknowledgedEntries = 256, 256

// repeatDetector recognizes new events among equal pushes, on the connection of a client that resends only after a failure. A body
// that was acknowledged on the connection is then no resend, and gets a new idempotency key. Every other body gets none, so that
// its resend on another connection is stored once.
type repeatDetector struct {
	mutex sync.Mutex
	// bodyHashes holds the distinct acknowledged bodies, the latest last.
	bodyHashes []uint64
	// keyHash changes only with an acknowledgement, so that a resend on the connection has that of its first attempt.
	keyHash uint64
	// entryHashes holds the results of separateRepeatedEntries for the acknowledged pushes, the latest last.
	entryHashes []uint64
}

// actionPrefixPattern matches each line whose "_id" can be the ID of an entry, and few documents.
var actionPrefixPattern = regexp.MustCompile(`^\s*\{\s*"(index|create)"\s*:\s*\{`)

// lacksEntryIDs reports whether no entry of request, which has an Elasticsearch format, can have an ID.
func lacksEntryIDs(request *push.Request) bool {
	if request.Encoding != push.Identity {
		return false
	}
	for line := range bytes.Lines(request.Body) {
		if bytes.Contains(line, []byte(`"_id"`)) && actionPrefixPattern.Match(line) {
			return false
		}
	}
	return true
}

// separateRepeatedEntries gives the hash of body as the origin to each entry of runs that would otherwise count as a resend of an
// acknowledged one. The other entries keep their identities, so a resend on another connection repeats none. It returns the argument of
// acknowledgeEntries: the hashes of the newest entries whose origin is no content hash.
func (r *repeatDetector) separateRepeatedEntries(runs []model.Run, body []byte) (entryHashes []uint64) {
	r.mutex.Lock()
	acknowledged := slices.Clone(r.entryHashes)
	r.mutex.Unlock()
	slices.Sort(acknowledged)
	type hashedEntry struct {
		timestamp int64
		hash      uint64
	}
	var hashed []hashedEntry
	bodyHash := max(xxh3.Hash(body), uint64(model.LevelCount)+1)
	for _, run := range runs {
		keyHash := xxh3.Hash(run.Key)
		for index := range run.Entries {
			entry := &run.Entries[index]
			if entry.Origin > uint64(model.LevelCount) {
				continue
			}
			hash := xxh3.HashSeed(entry.Line, xxh3.HashSeed(entry.Metadata, keyHash+uint64(entry.Timestamp))+entry.Origin)
			if _, isRepeated := slices.BinarySearch(acknowledged, hash); isRepeated {
				entry.Origin = bodyHash
			}
			hashed = append(hashed, hashedEntry{entry.Timestamp, hash})
		}
	}
	slices.SortFunc(hashed, func(a, b hashedEntry) int { return cmp.Compare(a.timestamp, b.timestamp) })
	for _, entry := range hashed[max(len(hashed)-maxAcknowledgedEntries, 0):] {
		entryHashes = append(entryHashes, entry.hash)
	}
	return entryHashes
}

func (r *repeatDetector) acknowledgeEntries(entryHashes []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	evictedCount := max(len(r.entryHashes)+len(entryHashes)-maxAcknowledgedEntries, 0)
	r.entryHashes = append(slices.Delete(r.entryHashes, 0, evictedCount), entryHashes...)
}

// selectKeyHash returns the push.Request.KeyHash of body. The caller calls acknowledge if the push succeeds.
func (r *repeatDetector) selectKeyHash(body []byte) (keyHash uint64, acknowledge func()) {
	bodyHash := xxh3.Hash(body)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Contains(r.bodyHashes, bodyHash) {
		keyHash = r.keyHash
	}
	return keyHash, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		hashes := slices.DeleteFunc(r.bodyHashes, func(hash uint64) bool { return hash == bodyHash })
		if len(hashes) == maxAcknowledgedBodies {
			hashes = slices.Delete(hashes, 0, 1)
		}
		r.bodyHashes, r.keyHash = append(hashes, bodyHash), max(rand.Uint64(), 1)
	}
}
