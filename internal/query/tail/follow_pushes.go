package tail

import (
	"math"
	"slices"
	"sort"
	"sync"

	"ringlog/internal/model"
)

const (
	// maxLoggedPushes bounds a pushLog to 3.5 MiB.
	maxLoggedPushes = 1 << 16
	// publishedPartition is the partition of the entries of tenant objects.
	publishedPartition model.PartitionID = math.MaxUint32
	// wholeRecordReadID is the readID of whole records. Two records of one attempt are equal or share no entry.
	wholeRecordReadID = 0
)

// loggedPush is the entries with one last arrival that one read found in one source. A digest is a sum of HashIdentity.
type loggedPush struct {
	arrival int64
	// digest covers all of the entries. passedDigest and passedRange cover those that the read passed on, so no entry is
	// in the passedDigest of two elements.
	digest, passedDigest uint64
	passedRange          model.TimeRange
	// historyIndex is the number of entries that the history had received before the read.
	historyIndex int64
	partition    model.PartitionID
	// An entry that one read decides is in no earlier element with its arrival and its readID, unless the digests are equal.
	readID uint32
}

// pushLog remembers what a Follower has read, with one element for each push instead of each entry, so that it recognizes
// those entries after their flush at any rate of lines. It is safe for concurrent use.
type pushLog struct {
	maxCount int

	mutex sync.Mutex
	// pushes is sorted by arrival. It may lack pushes with an arrival below firstCompleteArrival.
	pushes               []loggedPush
	firstCompleteArrival int64
}

// findLocked returns the pushes with an arrival in arrivals, and the index after them.
func (l *pushLog) findLocked(arrivals model.TimeRange) (found []loggedPush, end int) {
	start := sort.Search(len(l.pushes), func(index int) bool { return l.pushes[index].arrival >= arrivals.Min })
	end = sort.Search(len(l.pushes), func(index int) bool { return l.pushes[index].arrival > arrivals.Max })
	return l.pushes[start:end], end
}

func newPointRange(value int64) model.TimeRange { return model.TimeRange{Min: value, Max: value} }

func (l *pushLog) addPush(added loggedPush) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	found, end := l.findLocked(newPointRange(added.arrival))
	if added.passedRange.IsEmpty() && slices.ContainsFunc(found, func(logged loggedPush) bool {
		return logged.digest == added.digest && logged.partition == added.partition
	}) {
		return
	}
	if l.pushes = slices.Insert(l.pushes, end, added); len(l.pushes) >= l.maxCount {
		evictedCount := max(l.maxCount/8, 1)
		l.firstCompleteArrival = max(l.firstCompleteArrival, l.pushes[evictedCount-1].arrival+1)
		l.pushes = slices.Delete(l.pushes, 0, evictedCount)
	}
}

// isComplete reports whether the log has every element that was added with arrival or a later one.
func (l *pushLog) isComplete(arrival int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return arrival >= l.firstCompleteArrival
}

// hasRead reports whether digest is that of one element with arrival, of all those in partition, or of all their passed entries.
func (l *pushLog) hasRead(partition model.PartitionID, arrival int64, digest uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	found, _ := l.findLocked(newPointRange(arrival))
	var partitionDigest, passedDigest uint64
	for _, logged := range found {
		if logged.digest == digest {
			return true
		}
		if logged.partition == partition {
			partitionDigest += logged.digest
		}
		passedDigest += logged.passedDigest
	}
	return partitionDigest == digest || passedDigest == digest
}

// hasPassed reports whether one read of any arrival has passed on exactly the entries of digest.
func (l *pushLog) hasPassed(digest uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.pushes, func(logged loggedPush) bool { return logged.passedDigest == digest })
}

// listPushes returns the elements with an arrival in arrivals that have passed on an entry.
func (l *pushLog) listPushes(arrivals model.TimeRange) []loggedPush {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	found, _ := l.findLocked(arrivals)
	return slices.DeleteFunc(slices.Clone(found), func(logged loggedPush) bool { return logged.passedRange.IsEmpty() })
}
