package batchsha

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

func checkDigests(t *testing.T, batch *Batch, messages [][]byte) {
	t.Helper()
	for index, message := range messages {
		batch.AddMessage(message[:index%(len(message)+1)], nil, message[index%(len(message)+1):])
	}
	digests := batch.ComputeDigests()
	if len(digests) != len(messages) {
		t.Fatalf("%d messages have %d digests", len(messages), len(digests))
	}
	for index, message := range messages {
		if expected := sha256.Sum256(message); digests[index] != expected {
			t.Fatalf("message %d of %d has %d bytes and the digest %x, expected %x",
				index, len(messages), len(message), digests[index], expected)
		}
	}
}

func TestDigestsEqualThoseOfTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, data := rand.New(source), make([]byte, 8*maxLaneBytes)
	_, _ = source.Read(data)
	var batch Batch
	var messages [][]byte
	for length := range 5 * sha256.BlockSize {
		messages = append(messages, data[length:][:length], data[:maxLaneBytes-2*sha256.BlockSize+length])
	}
	checkDigests(t, &batch, messages)
	for range 500 {
		messages = messages[:0]
		for range random.IntN(1 << random.IntN(9)) {
			messages = append(messages, data[random.IntN(maxLaneBytes):][:random.IntN(1<<random.IntN(16))])
		}
		checkDigests(t, &batch, messages)
	}
}

func BenchmarkDigests(b *testing.B) {
	for _, meanBytes := range []int{150, 430, 1550} {
		random, data := rand.New(rand.NewPCG(1, 2)), make([]byte, 2*meanBytes)
		b.Run(fmt.Sprint("standard/", meanBytes), func(b *testing.B) {
			for b.Loop() {
				sha256.Sum256(data[:random.IntN(len(data))])
			}
		})
		b.Run(fmt.Sprint("batch/", meanBytes), func(b *testing.B) {
			for batch := new(Batch); b.Loop(); {
				if batch.AddMessage(data[:random.IntN(len(data))]); batch.IsFull() {
					batch.ComputeDigests()
				}
			}
		})
	}
}
