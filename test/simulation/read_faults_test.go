package simulation

import (
	"strings"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
)

// This file holds the faults that change the responses to one host, while the bucket's objects stay intact.

// readFault lasts until endTime.
type readFault struct {
	endTime time.Duration
	// rate is the share of the responses that have a random bit flipped, or that deny an existing object.
	rate float64
	// corruptKeyPart, unless it is empty, selects the keys whose responses all have the same bit flipped. That passes the
	// verification of reads, so only this host finds the objects corrupt.
	corruptKeyPart string
}

func (f *faultInjector) injectReadFault() {
	f.readFaults[f.drawHost()] = readFault{
		endTime: f.now + f.drawFaultDuration(), rate: drawElement(f.random, 0, 0.1, 0.5),
		corruptKeyPart: drawElement(f.random, "", "manifests/", markerPrefix+"manifests/", "ledgers/", "level0/", "tenants/"),
	}
}

// selectReadPath returns the bucket as the running task reads it. Without a fault, verification changes no result.
func (w *world) selectReadPath() bucket.Bucket {
	if w.current == nil || w.now >= w.readFaults[w.current.owner.host].endTime {
		return w.bucket.Memory
	}
	active := w.readFaults[w.current.owner.host]
	// Each response to one read has another bit flipped.
	bitIndex := w.random.IntN(1 << 20)
	return bucket.VerifyReads(buckettest.FaultyReads{Bucket: w.bucket.Memory, InjectFault: func(key string, data []byte) error {
		switch {
		case len(data) == 0:
		case active.corruptKeyPart != "" && strings.Contains(key, active.corruptKeyPart):
			w.countEvent("a host reads an intact object as corrupt")
			data[len(data)/2] ^= 1
		case !w.drawChance(active.rate):
		case w.drawChance(0.5):
			w.countEvent("a response denies an existing object")
			return bucket.ErrNotFound
		default:
			bitIndex++
			data[bitIndex/8%len(data)] ^= 1 << (bitIndex % 8)
		}
		return nil
	}})
}
