package distributor

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// maxAcknowledgedBodies bounds the memory of a connection's repeatDetector to 2 KiB.
const maxAcknowledgedBodies = 256

// repeatDetector recognizes new events among equal pushes, on the connection of a client that resends only after a failure. A body
// that was acknowledged on the connection is then no resend, and gets a new idempotency key. Every other body gets none, so that
// its resend on another connection is stored once.
type repeatDetector struct {
	mutex sync.Mutex
	// bodyHashes holds the distinct acknowledged bodies, the latest last.
	bodyHashes []uint64
	// keyHash changes only with an acknowledgement, so that a resend on the connection has that of its first attempt.
	keyHash uint64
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
