package probe

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"unsafe"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// A Prober's batch holds lines, so it has only a few thousand entries. A block of a slice spans a quarter of all
// streams, and a plain Finder would read it again for each batch in that range: the cost is the product of both sizes.
// A Lookahead instead searches for the fingerprints of many batches at once, and keeps the rows that it finds.

const (
	// fingerprintBytes is the memory of a probed entry during a search, and streamBytes that of a stream without its key.
	fingerprintBytes = 48
	streamBytes      = 2 * int64(unsafe.Sizeof(Stream{}))
	// overflowDivisor shrinks the searches after the rows of one have exceeded the memory.
	overflowDivisor = 4
)

var errTooManyCandidates = errors.New("the candidate rows exceed the memory of the lookahead")

// Lookahead is the state of a Finder that knows which entries later calls will have. That knowledge only saves reads:
// a call with any other entry starts a new search.
type Lookahead struct {
	objects    []catalog.Object
	fetch      block.FetchFunc
	blockLists map[catalog.ObjectID][]block.Info
	readRun    func() (model.Run, error)
	// maxRowBytes bounds candidateBytes, and maxUpcomingBytes bounds upcomingBytes.
	maxRowBytes, maxUpcomingBytes int64

	// upcoming holds the results of readRun that no call has passed yet. Adjacent elements may have the same key.
	upcoming      []Stream
	upcomingBytes int64
	isExhausted   bool

	// searched is the set of the last search. candidates holds its results by stream key, sorted by timestamp.
	searched       Set
	candidates     map[string][]candidate
	candidateBytes int64
}

// candidate is a stored entry with the stream and the fingerprint of a probed one.
type candidate struct {
	entry  model.Entry
	object *catalog.Object
}

// NewLookahead returns a Lookahead of objects that uses about maxBytes of memory. readRun returns the runs of the calls
// of Find, in their order, and then one without entries. It may omit their lines and metadata.
func NewLookahead(objects []catalog.Object, fetch block.FetchFunc, readRun func() (model.Run, error),
	maxBytes int64,
) *Lookahead {
	return &Lookahead{
		objects: objects, fetch: fetch, blockLists: map[catalog.ObjectID][]block.Info{}, readRun: readRun,
		maxRowBytes: maxBytes / 2, maxUpcomingBytes: maxBytes / 2,
	}
}

// GetMemoryBytes returns the memory that l holds between two calls. l may be nil.
func (l *Lookahead) GetMemoryBytes() int64 {
	if l == nil {
		return 0
	}
	return l.upcomingBytes + l.candidateBytes
}

// Find is a Finder. It searches all objects of l, and may pass on further entries with the streams and timestamps of
// runs.
func (l *Lookahead) Find(_ []catalog.Object, runs []model.Run, visit VisitFunc) error {
	batch := newSet(runs)
	for !l.searched.containsSet(batch) {
		if err := l.readUpcoming(batch[len(batch)-1]); err != nil {
			return err
		}
		if err := l.searchObjects(batch); errors.Is(err, errTooManyCandidates) {
			l.maxUpcomingBytes = min(l.maxUpcomingBytes, l.upcomingBytes) / overflowDivisor
		} else if err != nil {
			return err
		}
	}
	for _, stream := range batch {
		found := l.candidates[string(stream.Key)]
		start, _ := slices.BinarySearchFunc(found, stream.Fingerprints[0].Timestamp,
			func(row candidate, timestamp int64) int {
				return cmp.Compare(row.entry.Timestamp, timestamp)
			})
		for _, row := range found[start:] {
			if row.entry.Timestamp > stream.getLastTimestamp() {
				break
			}
			visit(row.object, []model.Run{{Key: stream.Key, Entries: []model.Entry{row.entry}}})
		}
	}
	return nil
}

func (s Stream) getLastTimestamp() int64 { return s.Fingerprints[len(s.Fingerprints)-1].Timestamp }

func (s Stream) estimateMemory() int64 {
	return streamBytes + int64(len(s.Key)+fingerprintBytes*len(s.Fingerprints))
}

// readUpcoming drops the elements of l.upcoming that precede the end of last, and fills it up to its limit.
func (l *Lookahead) readUpcoming(last Stream) error {
	isPassed := func(stream Stream) bool {
		return cmp.Or(bytes.Compare(stream.Key, last.Key),
			cmp.Compare(stream.getLastTimestamp(), last.getLastTimestamp())) < 0
	}
	for len(l.upcoming) > 0 && isPassed(l.upcoming[0]) {
		l.upcomingBytes -= l.upcoming[0].estimateMemory()
		l.upcoming[0], l.upcoming = Stream{}, l.upcoming[1:]
	}
	for !l.isExhausted && l.upcomingBytes < l.maxUpcomingBytes {
		run, err := l.readRun()
		if l.isExhausted = len(run.Entries) == 0; err != nil || l.isExhausted {
			return err
		}
		if stream := newStream(run); !isPassed(stream) {
			stream.Key = bytes.Clone(stream.Key)
			l.upcoming, l.upcomingBytes = append(l.upcoming, stream), l.upcomingBytes+stream.estimateMemory()
		}
	}
	return nil
}

// searchObjects replaces l.searched by batch and the upcoming entries within their limit. The rows that it finds are
// unlimited only if there is no such entry, and are then about as large as the batch.
func (l *Lookahead) searchObjects(batch Set) error {
	streams := make([]Stream, 0, len(batch)+len(l.upcoming))
	for _, stream := range batch {
		streams = append(streams, Stream{bytes.Clone(stream.Key), stream.Fingerprints})
	}
	remainingBytes := l.maxUpcomingBytes
	for _, stream := range l.upcoming {
		if remainingBytes -= stream.estimateMemory(); remainingBytes < 0 {
			break
		}
		streams = append(streams, stream)
	}
	isLimited, set := len(streams) > len(batch), uniteStreams(streams)
	l.searched, l.candidates, l.candidateBytes = nil, map[string][]candidate{}, 0
	err := visitCandidateRows(l.blockLists, l.fetch, set.selectObjects(l.objects), set,
		func(object *catalog.Object, rows *block.Rows) error {
			if isLimited && l.candidateBytes > l.maxRowBytes {
				return errTooManyCandidates
			}
			return visitRows(object, rows, l.addCandidates)
		})
	if err != nil {
		return err
	}
	for _, found := range l.candidates {
		slices.SortStableFunc(found, func(a, b candidate) int { return cmp.Compare(a.entry.Timestamp, b.entry.Timestamp) })
	}
	l.searched = set
	return nil
}

func (l *Lookahead) addCandidates(object *catalog.Object, runs []model.Run) {
	for _, run := range runs {
		found := l.candidates[string(run.Key)]
		if found == nil {
			l.candidateBytes += streamBytes + int64(len(run.Key))
		}
		for _, entry := range run.Entries {
			entry.Line, entry.Metadata = bytes.Clone(entry.Line), bytes.Clone(entry.Metadata)
			found = append(found, candidate{entry, object})
			l.candidateBytes += int64(entryBytes + len(entry.Line) + len(entry.Metadata))
		}
		l.candidates[string(run.Key)] = found
	}
}

// uniteStreams returns the set with the fingerprints of streams, which it reorders. It modifies no list of
// fingerprints.
func uniteStreams(streams []Stream) (set Set) {
	slices.SortStableFunc(streams, func(a, b Stream) int { return bytes.Compare(a.Key, b.Key) })
	for start, end := 0, 1; start < len(streams); start, end = end, end+1 {
		united := Stream{streams[start].Key, slices.Clip(streams[start].Fingerprints)}
		for ; end < len(streams) && bytes.Equal(streams[end].Key, united.Key); end++ {
			united.Fingerprints = append(united.Fingerprints, streams[end].Fingerprints...)
		}
		if end-start > 1 {
			slices.SortFunc(united.Fingerprints, CompareFingerprints)
		}
		set = append(set, united)
	}
	return set
}

// containsSet reports whether s has each stream and fingerprint of other.
func (s Set) containsSet(other Set) bool {
	for _, stream := range other {
		selected := s.SelectKeys(stream.Key, stream.Key)
		if len(selected) == 0 || slices.ContainsFunc(stream.Fingerprints, func(fingerprint Fingerprint) bool {
			_, isFound := slices.BinarySearchFunc(selected[0].Fingerprints, fingerprint, CompareFingerprints)
			return !isFound
		}) {
			return false
		}
	}
	return true
}
