package tail

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

const (
	// maxLoggedPushes bounds a pushLog to 4 MiB.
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
	// isUnflushed is set for a record, until a level-0 object has the entries.
	isUnflushed bool
	partition   model.PartitionID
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
	// evictedDigests holds the sums of the digests of the evicted elements with isUnflushed.
	evictedDigests map[pushGroup]uint64
	// evictedRange contains the passedRange of every evicted element.
	evictedRange model.TimeRange
}

// pushGroup is the pushes of one partition that arrived in one second.
type pushGroup struct {
	partition model.PartitionID
	second    int64
}

func getPushGroup(partition model.PartitionID, arrival int64) pushGroup {
	return pushGroup{partition, time.UnixMicro(arrival).Unix()}
}

// findLocked returns the pushes with an arrival in arrivals, and the index after them.
func (l *pushLog) findLocked(arrivals model.TimeRange) (found []loggedPush, end int) {
	return findPushes(l.pushes, arrivals)
}

func findPushes(sorted []loggedPush, arrivals model.TimeRange) (found []loggedPush, end int) {
	start := sort.Search(len(sorted), func(index int) bool { return sorted[index].arrival >= arrivals.Min })
	end = sort.Search(len(sorted), func(index int) bool { return sorted[index].arrival > arrivals.Max })
	return sorted[start:end], end
}

func newPointRange(value int64) model.TimeRange { return model.TimeRange{Min: value, Max: value} }

// addPushes has the result of one call for each of pushes. It moves the log once for each sorted sequence of them, since a replay
// inserts its pushes before most of the log.
func (l *pushLog) addPushes(pushes ...loggedPush) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var pending []loggedPush
	for index, added := range pushes {
		hasEqual := func(sorted []loggedPush) bool {
			found, _ := findPushes(sorted, newPointRange(added.arrival))
			return slices.ContainsFunc(found, func(logged loggedPush) bool {
				return logged.digest == added.digest && logged.partition == added.partition
			})
		}
		if !added.passedRange.IsEmpty() || !hasEqual(l.pushes) && !hasEqual(pending) {
			pending = append(pending, added)
		}
		isFull := len(l.pushes)+len(pending) >= l.maxCount
		if isFull || index+1 == len(pushes) || pushes[index+1].arrival < added.arrival {
			l.pushes, pending = mergePushes(l.pushes, pending), pending[:0]
		}
		if isFull {
			l.evictLocked(l.pushes[l.maxCount/8].arrival)
		}
	}
}

// mergePushes inserts each of added, which is sorted too, after the elements of sorted that have its arrival.
func mergePushes(sorted, added []loggedPush) []loggedPush {
	merged := append(sorted, added...)
	unmoved := merged[:len(sorted)]
	for index, push := range slices.Backward(added) {
		_, end := findPushes(unmoved, newPointRange(push.arrival))
		copy(merged[end+index+1:], unmoved[end:])
		merged[end+index], unmoved = push, unmoved[:end]
	}
	return merged
}

func (l *pushLog) evictLocked(lastArrival int64) {
	if l.evictedDigests == nil {
		l.evictedDigests = map[pushGroup]uint64{}
	}
	evicted, end := l.findLocked(model.TimeRange{Min: math.MinInt64, Max: lastArrival})
	for _, logged := range evicted {
		l.evictedRange = l.evictedRange.Union(logged.passedRange)
		if logged.isUnflushed {
			l.evictedDigests[getPushGroup(logged.partition, logged.arrival)] += logged.digest
		}
	}
	l.firstCompleteArrival = max(l.firstCompleteArrival, lastArrival+1)
	l.pushes = slices.Delete(l.pushes, 0, end)
}

// selectUnread returns those of the pushes of a level-0 object that may have an unread entry of an acknowledged attempt, or
// that the log shows to be unread. Every acknowledged attempt before completeArrival is read.
func (l *pushLog) selectUnread(partition model.PartitionID, pushes []logs.PushSummary, completeArrival int64) []logs.PushSummary {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	evictedDigests := map[pushGroup]uint64{}
	pushes = slices.DeleteFunc(pushes, func(push logs.PushSummary) bool {
		found, _ := l.findLocked(newPointRange(push.Arrival))
		for index := range found {
			found[index].isUnflushed = found[index].isUnflushed && found[index].partition != partition
		}
		isRead := hasDigest(found, partition, push.Digest)
		if !isRead && push.Arrival < l.firstCompleteArrival {
			evictedDigests[getPushGroup(partition, push.Arrival)] += push.Digest
		}
		return isRead
	})
	pushes = slices.DeleteFunc(pushes, func(push logs.PushSummary) bool {
		group := getPushGroup(partition, push.Arrival)
		return push.Arrival < l.firstCompleteArrival && (push.Arrival < completeArrival || evictedDigests[group] == l.evictedDigests[group])
	})
	maps.DeleteFunc(l.evictedDigests, func(group pushGroup, digest uint64) bool {
		return digest == evictedDigests[group] || group.second < time.UnixMicro(completeArrival).Unix()
	})
	return pushes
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
	return hasDigest(found, partition, digest)
}

func hasDigest(found []loggedPush, partition model.PartitionID, digest uint64) bool {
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

// markPassedDigests sets each existing key of isPassed to true if one read of any arrival has passed on exactly the entries of that digest.
func (l *pushLog) markPassedDigests(isPassed map[uint64]bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, logged := range l.pushes {
		if _, isRequested := isPassed[logged.passedDigest]; isRequested {
			isPassed[logged.passedDigest] = true
		}
	}
}

// listPushes returns the elements with an arrival in arrivals that have passed on an entry.
func (l *pushLog) listPushes(arrivals model.TimeRange) []loggedPush {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	found, _ := l.findLocked(arrivals)
	return slices.DeleteFunc(slices.Clone(found), func(logged loggedPush) bool { return logged.passedRange.IsEmpty() })
}

// listPassedRanges returns sorted, disjoint ranges that contain the timestamps of the first entryCount entries that were passed on.
func (l *pushLog) listPassedRanges(entryCount int64) []model.TimeRange {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ranges := []model.TimeRange{l.evictedRange}
	for _, logged := range l.pushes {
		if logged.historyIndex < entryCount {
			ranges = append(ranges, logged.passedRange)
		}
	}
	ranges = slices.DeleteFunc(ranges, model.TimeRange.IsEmpty)
	slices.SortFunc(ranges, func(a, b model.TimeRange) int { return cmp.Compare(a.Min, b.Min) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && merged[last].Overlaps(next) {
			merged[last] = merged[last].Union(next)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
