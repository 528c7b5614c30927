package tail

import (
	"slices"
	"sort"
	"sync"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

// maxLoggedPushes bounds a pushLog to 1.5 MiB.
const maxLoggedPushes = 1 << 16

// pushDigests holds, by Arrival, the sum of the HashIdentity of some entries.
type pushDigests map[int64]uint64

func (d pushDigests) addEntries(entries []logs.StoredEntry) {
	for _, entry := range entries {
		d[entry.Arrival] += entry.HashIdentity()
	}
}

// loggedPush is the entries with one Arrival that one read found in one partition.
type loggedPush struct {
	arrival   int64
	digest    uint64
	partition model.PartitionID
}

// pushLog remembers what a Follower has read, with one element for each push instead of each entry, so that it recognizes
// those entries after their flush at any rate of lines. The zero value is empty. It is safe for concurrent use.
type pushLog struct {
	mutex sync.Mutex
	// pushes is sorted by arrival. It may lack pushes with an arrival below firstCompleteArrival.
	pushes               []loggedPush
	firstCompleteArrival int64
}

// findLocked returns the pushes with arrival, and the index after them.
func (l *pushLog) findLocked(arrival int64) (found []loggedPush, end int) {
	start := sort.Search(len(l.pushes), func(index int) bool { return l.pushes[index].arrival >= arrival })
	for end = start; end < len(l.pushes) && l.pushes[end].arrival == arrival; {
		end++
	}
	return l.pushes[start:end], end
}

func (l *pushLog) addDigests(partition model.PartitionID, digests pushDigests) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for arrival, digest := range digests {
		if len(l.pushes) == maxLoggedPushes {
			const evictedCount = maxLoggedPushes / 8
			l.firstCompleteArrival = max(l.firstCompleteArrival, l.pushes[evictedCount-1].arrival+1)
			l.pushes = slices.Delete(l.pushes, 0, evictedCount)
		}
		added := loggedPush{arrival, digest, partition}
		if found, end := l.findLocked(arrival); !slices.Contains(found, added) {
			l.pushes = slices.Insert(l.pushes, end, added)
		}
	}
}

// mayContain reports whether entries with arrival may have been read, in any partition.
func (l *pushLog) mayContain(arrival int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	found, _ := l.findLocked(arrival)
	return len(found) > 0 || arrival < l.firstCompleteArrival
}

// selectRepeated returns the arrivals of digests whose entries one earlier read has found too.
func (l *pushLog) selectRepeated(digests pushDigests) map[int64]bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	repeated := map[int64]bool{}
	for arrival, digest := range digests {
		found, _ := l.findLocked(arrival)
		repeated[arrival] = slices.ContainsFunc(found, func(logged loggedPush) bool { return logged.digest == digest })
	}
	return repeated
}

// hasRead reports whether digest is that of one read in any partition, or of all reads in partition together.
func (l *pushLog) hasRead(partition model.PartitionID, arrival int64, digest uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	found, _ := l.findLocked(arrival)
	var sum uint64
	for _, logged := range found {
		if logged.digest == digest {
			return true
		}
		if logged.partition == partition {
			sum += logged.digest
		}
	}
	return sum == digest
}
