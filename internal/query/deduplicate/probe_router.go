package deduplicate

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/storage/probe"
)

// ProbeRouter finds the fingerprints that lie within the bounds of an object. Its cost follows those in the object's time
// range, so a few late entries among many objects are cheap.
type ProbeRouter struct {
	// keys is sorted and distinct.
	keys [][]byte
	// entries is sorted by fingerprint.
	entries []probedEntry
}

type probedEntry struct {
	timestamp int64
	hash      uint32
	// stream is an index in keys.
	stream uint32
}

// getServicePrefix returns the first field of key, which stands for every key that begins with it. A range of keys has such a key
// only if it contains the prefix, or if its first key has that prefix.
func getServicePrefix(key []byte) []byte {
	if index := bytes.IndexByte(key, model.KeySeparator); index >= 0 {
		return key[:index+1]
	}
	return key
}

// OverlapsBlock reports whether the block of info may hold an entry of set, which is a result of BuildSet.
func OverlapsBlock(set probe.Set, info *block.Info) bool {
	service := getServicePrefix(info.FirstKey)
	return set.Overlaps(service, service, info.TimeRange) || set.Overlaps(info.FirstKey, info.LastKey, info.TimeRange)
}

// NewProbeRouter returns the router of the fingerprints that have a key.
func NewProbeRouter(lists []*FingerprintList) *ProbeRouter {
	type listedKey struct {
		key    []byte
		stream *uint32
	}
	var listedKeys []listedKey
	streams := make([][]uint32, len(lists))
	for position, list := range lists {
		streams[position] = make([]uint32, list.keys.Len())
		for index := range list.keys.Len() {
			listedKeys = append(listedKeys, listedKey{list.keys.Get(index), &streams[position][index]})
		}
	}
	slices.SortFunc(listedKeys, func(a, b listedKey) int { return bytes.Compare(a.key, b.key) })
	r := &ProbeRouter{}
	for index, listed := range listedKeys {
		if index == 0 || !bytes.Equal(listed.key, listedKeys[index-1].key) {
			r.keys = append(r.keys, listed.key)
		}
		*listed.stream = uint32(len(r.keys) - 1)
	}
	for position, list := range lists {
		for run, number := range list.keyNumbers {
			if number == noKey {
				continue
			}
			for _, timestamp := range list.getTimestamps(run) {
				r.entries = append(r.entries, probedEntry{timestamp, uint32(list.hashes[run]), streams[position][number-1]})
			}
		}
	}
	r.entries = sortByFingerprint(r.entries, func(entry probedEntry) probe.Fingerprint {
		return probe.Fingerprint{Timestamp: entry.timestamp, Hash: entry.hash}
	})
	return r
}

// streamRange is the elements of ProbeRouter.keys from index from up to index to.
type streamRange struct{ from, to int }

// findStreams returns the keys within the bounds of object, and the key of its first service, if there is one.
func (r *ProbeRouter) findStreams(object *catalog.Object) (ranges [2]streamRange) {
	from, _ := slices.BinarySearchFunc(r.keys, object.MinKey, bytes.Compare)
	// Empty keys are unknown bounds.
	to := sort.Search(len(r.keys), func(index int) bool { return len(object.MaxKey) > 0 && bytes.Compare(r.keys[index], object.MaxKey) > 0 })
	ranges[0] = streamRange{from, max(from, to)}
	if service, hasService := slices.BinarySearchFunc(r.keys, getServicePrefix(object.MinKey), bytes.Compare); hasService {
		ranges[1] = streamRange{service, service + 1}
	}
	return ranges
}

// findEntries returns the indexes of the first entry in timeRange, and of the first one after it.
func (r *ProbeRouter) findEntries(timeRange model.TimeRange) (from, to int) {
	from = sort.Search(len(r.entries), func(index int) bool { return r.entries[index].timestamp >= timeRange.Min })
	return from, sort.Search(len(r.entries), func(index int) bool { return r.entries[index].timestamp > timeRange.Max })
}

// CountEntries returns the number of fingerprints in timeRange.
func (r *ProbeRouter) CountEntries(timeRange model.TimeRange) int64 {
	from, to := r.findEntries(timeRange)
	return int64(to - from)
}

// OverlapsObject reports whether any fingerprint lies within the bounds of object.
func (r *ProbeRouter) OverlapsObject(object *catalog.Object) bool {
	ranges := r.findStreams(object)
	from, to := r.findEntries(object.Section.TimeRange)
	return (ranges[0].from < ranges[0].to || ranges[1].to > 0) && slices.ContainsFunc(r.entries[from:max(from, to)], func(entry probedEntry) bool {
		stream := int(entry.stream)
		return ranges[0].from <= stream && stream < ranges[0].to || ranges[1].from <= stream && stream < ranges[1].to
	})
}

// coverage is a Fenwick tree that counts how many ranges contain each stream.
type coverage []int32

func (c coverage) addRange(streams streamRange, delta int32) {
	for _, change := range [...]struct {
		stream int
		delta  int32
	}{{streams.from, delta}, {streams.to, -delta}} {
		for index := change.stream; index < len(c); index |= index + 1 {
			c[index] += change.delta
		}
	}
}

func (c coverage) containsStream(stream int) bool {
	var count int32
	for ; stream >= 0; stream = stream&(stream+1) - 1 {
		count += c[stream]
	}
	return count > 0
}

// selectIndexes yields the ascending indexes of the entries within the bounds of any of objects. It passes over the entries
// once, since thousands of objects with a few late entries each may span most of them.
func (r *ProbeRouter) selectIndexes(objects []plan.Source) iter.Seq[int] {
	// A boundary is where the time range of an object begins or ends among the entries.
	type boundary struct {
		index   int
		streams [2]streamRange
		delta   int32
	}
	var boundaries []boundary
	for _, source := range objects {
		if from, to := r.findEntries(source.Section.Object.Section.TimeRange); from < to {
			streams := r.findStreams(source.Section.Object)
			boundaries = append(boundaries, boundary{from, streams, 1}, boundary{to, streams, -1})
		}
	}
	slices.SortFunc(boundaries, func(a, b boundary) int { return cmp.Compare(a.index, b.index) })
	return func(yield func(int) bool) {
		covered, openCount, index := make(coverage, len(r.keys)), int32(0), 0
		for _, next := range boundaries {
			for ; openCount > 0 && index < next.index; index++ {
				if covered.containsStream(int(r.entries[index].stream)) && !yield(index) {
					return
				}
			}
			covered.addRange(next.streams[0], next.delta)
			covered.addRange(next.streams[1], next.delta)
			openCount, index = openCount+next.delta, next.index
		}
	}
}

// SelectEntries returns the fingerprints within the bounds of any of objects, as one source, in the order of a probe.Set.
func (r *ProbeRouter) SelectEntries(objects []plan.Source) *FingerprintList {
	byStream := make([][]probe.Fingerprint, len(r.keys))
	for index := range r.selectIndexes(objects) {
		entry := &r.entries[index]
		byStream[entry.stream] = append(byStream[entry.stream], probe.Fingerprint{Timestamp: entry.timestamp, Hash: entry.hash})
	}
	list := NewFingerprintList()
	for stream, fingerprints := range byStream {
		if len(fingerprints) > 0 {
			list.keys.Append(r.keys[stream])
		}
		for _, fingerprint := range fingerprints {
			list.add(fingerprint, int64(list.keys.Len()))
		}
	}
	list.EndSource()
	return list
}

// BuildSet converts a result of SelectEntries for OverlapsBlock. A key may stand for a whole service.
func (l *FingerprintList) BuildSet() probe.Set {
	set := make(probe.Set, l.keys.Len())
	for run, number := range l.keyNumbers {
		stream := &set[number-1]
		stream.Key = l.keys.Get(int(number - 1))
		for _, timestamp := range l.getTimestamps(run) {
			stream.Fingerprints = append(stream.Fingerprints, probe.Fingerprint{Timestamp: timestamp, Hash: uint32(l.hashes[run])})
		}
	}
	return set
}
