// Package batchsha computes the SHA-256 digests of many short messages at once.
//
// One digest is a chain of dependent steps, so crypto/sha256 leaves most of a core idle. With AVX-512, this package
// advances 16 messages in the lanes of its vectors. On other processors it calls crypto/sha256.
package batchsha

import (
	"crypto/sha256"
	"encoding/binary"

	"ringlog/internal/memory/bufferpool"
)

const (
	// A message above maxLaneBytes is hashed alone, since the other lanes would run out of work before it ends.
	maxLaneBytes = 8 << 10
	// A full batch keeps the lanes busy, and still fits the second cache of a core.
	fullBatchBytes = 240 << 10
	// A message is followed by a marker byte, zeros, and its length in bits, up to the end of a block.
	paddingMarker, lengthBytes = 0x80, 8
)

// Digest is the result of sha256.Sum256.
type Digest = [sha256.Size]byte

// Batch collects messages. The zero value is empty, and serves one goroutine.
type Batch struct {
	// digests has an element for each message. It is zero for those in pending.
	digests []Digest
	pending []message
	// blocks comes from bufferpool, and holds the pending messages with their padding.
	blocks []byte
	// byteCount is the total length of the messages.
	byteCount int
}

// message locates a pending message in Batch.blocks, and its result in Batch.digests.
type message struct{ start, end, digestIndex int }

// AddMessage adds the concatenation of parts, which it does not retain.
func (b *Batch) AddMessage(parts ...[]byte) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	b.byteCount += length + sha256.BlockSize
	if length > maxLaneBytes {
		b.digests = append(b.digests, computeDigest(parts))
		return
	}
	start := len(b.blocks)
	end := start + (length+lengthBytes)/sha256.BlockSize*sha256.BlockSize + sha256.BlockSize
	b.blocks = bufferpool.Grow(b.blocks, max(end, fullBatchBytes))
	for _, part := range parts {
		b.blocks = append(b.blocks, part...)
	}
	b.blocks = append(b.blocks, paddingMarker)[:end]
	clear(b.blocks[start+length+1:])
	binary.BigEndian.PutUint64(b.blocks[end-lengthBytes:], uint64(length)*8)
	b.pending = append(b.pending, message{start, end, len(b.digests)})
	b.digests = append(b.digests, Digest{})
}

func computeDigest(parts [][]byte) (digest Digest) {
	hash := sha256.New()
	for _, part := range parts {
		hash.Write(part)
	}
	hash.Sum(digest[:0])
	return digest
}

// IsFull reports whether further messages would make ComputeDigests no faster for each.
func (b *Batch) IsFull() bool { return b.byteCount >= fullBatchBytes }

// ComputeDigests returns the digests of the messages in their order, and empties b. The result is valid until the next
// call of AddMessage.
func (b *Batch) ComputeDigests() []Digest {
	if !b.hashInLanes() {
		for _, pending := range b.pending {
			length := binary.BigEndian.Uint64(b.blocks[pending.end-lengthBytes:]) / 8
			b.digests[pending.digestIndex] = sha256.Sum256(b.blocks[pending.start:][:length])
		}
	}
	digests := b.digests
	bufferpool.Put(b.blocks)
	*b = Batch{digests: digests[:0], pending: b.pending[:0]}
	return digests
}
