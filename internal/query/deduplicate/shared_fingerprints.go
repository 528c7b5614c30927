package deduplicate

import (
	"math/bits"

	"ringlog/internal/storage/probe"
)

// repeatFilter is a Bloom filter of the fingerprints that were added, beside one of those that were added again.
type repeatFilter []struct{ seen, repeated uint64 }

// fingerprintsPerWord gives about 0.1% of false repetitions.
const fingerprintsPerWord = 3

func (f repeatFilter) locate(fingerprint probe.Fingerprint) (index, mask uint64) {
	high, low := bits.Mul64(uint64(fingerprint.Timestamp)^uint64(fingerprint.Hash)*0x9E3779B97F4A7C15, 0xD6E8FEB86659FD93)
	hash := (high ^ low) * 0x94D049BB133111EB
	index, _ = bits.Mul64(hash, uint64(len(f)))
	return index, 1<<(hash>>12%64) | 1<<(hash>>18%64) | 1<<(hash>>24%64)
}

// FindSharedFingerprints returns, for each source of lists, those of its fingerprints that another source has too.
func FindSharedFingerprints(lists []*FingerprintList, checkpoint func() error) ([][]probe.Fingerprint, error) {
	var fingerprintCount int
	for _, list := range lists {
		fingerprintCount += len(list.timestamps)
	}
	filter := make(repeatFilter, fingerprintCount/fingerprintsPerWord+1)
	for _, list := range lists {
		for _, fingerprint := range ListFingerprints(list) {
			index, mask := filter.locate(fingerprint)
			if filter[index].seen&mask == mask {
				filter[index].repeated |= mask
			}
			filter[index].seen |= mask
		}
		if err := checkpoint(); err != nil {
			return nil, err
		}
	}
	// lastSources holds the last source of each fingerprint, and whether shared has it there.
	type occurrence struct {
		source   int
		isShared bool
	}
	lastSources := map[probe.Fingerprint]occurrence{}
	shared := make([][]probe.Fingerprint, countSources(lists))
	for source, fingerprint := range ListFingerprints(lists...) {
		if index, mask := filter.locate(fingerprint); filter[index].repeated&mask != mask {
			continue
		}
		switch last, isKnown := lastSources[fingerprint]; {
		case !isKnown:
			lastSources[fingerprint] = occurrence{source, false}
		case last.source != source:
			if !last.isShared {
				shared[last.source] = append(shared[last.source], fingerprint)
			}
			shared[source] = append(shared[source], fingerprint)
			lastSources[fingerprint] = occurrence{source, true}
		}
		if err := checkpoint(); err != nil {
			return nil, err
		}
	}
	return shared, nil
}
