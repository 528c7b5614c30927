package probe

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"ringlog/internal/block/frame"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

const (
	// defaultBatchBytes is about one block in the final encoding.
	defaultBatchBytes = 8 << 20
	// entryBytes is the memory of a buffered entry without its line and metadata.
	entryBytes = 128
	// MaxCopyDelay is the minute by which a tail's position lags, less the timeout of a push and the difference between two clocks.
	// A position can pass an unread copy only if that became visible more than MaxCopyDelay after its arrival, and it precedes
	// an unread acknowledged copy only if that arrived more than MaxCopyDelay later.
	MaxCopyDelay = 45 * time.Second
)

// Result says whether the probed objects have an entry.
type Result uint8

// The results.
const (
	Absent Result = iota
	// Copy means that an object has the entry, and that the stored copy does not follow it by model.CompareEntries.
	Copy
	// EarlierCopy means that an object has the entry, but the probed copy is the one that results must show (T11).
	EarlierCopy
	// LateRetry means that an object has the entry, but that a tail may find it only by the arrival of the probed copy.
	LateRetry
)

// EmitFunc receives a run with a result for each entry, or with the error of the probe. It may modify run.Entries, and
// must retain neither argument.
type EmitFunc func(run model.Run, results []Result, probeError error) error

// Prober probes the output of a merge. It works in batches, so that it reads a block once, and not once for each stream.
type Prober struct {
	// BatchBytes is the memory of the entries that are probed at once.
	BatchBytes int
	// OnCopy, if not nil, is called for each probed entry that object has.
	OnCopy func(object *catalog.Object)

	objects []catalog.Object
	find    Finder
	emit    EmitFunc
	// timeRange contains the entries of all objects.
	timeRange model.TimeRange

	// runs is the batch. It refers to entries and to data.
	runs    []model.Run
	entries []model.Entry
	data    []byte
	// absent is the results of a run that needs no probe.
	absent []Result
}

// New returns a prober of objects. It reads nothing until an entry lies within the bounds of one.
func New(objects []catalog.Object, find Finder, emit EmitFunc) *Prober {
	p := &Prober{BatchBytes: defaultBatchBytes, objects: objects, find: find, emit: emit, timeRange: model.EmptyTimeRange}
	for index := range objects {
		p.timeRange = p.timeRange.Union(objects[index].Section.TimeRange)
	}
	return p
}

// Add emits the non-empty run, now or later. Runs must come in the order of a merge. Its only errors are those of emit.
func (p *Prober) Add(run model.Run) error {
	timeRange := model.TimeRange{Min: run.Entries[0].Timestamp, Max: run.Entries[len(run.Entries)-1].Timestamp}
	if len(p.runs) == 0 && !p.timeRange.Overlaps(timeRange) {
		p.absent = frame.ResizeZeroed(p.absent, len(run.Entries))
		return p.emit(run, p.absent, nil)
	}
	if len(p.runs) == 0 || !bytes.Equal(p.runs[len(p.runs)-1].Key, run.Key) {
		p.runs = append(p.runs, model.Run{Key: p.copyBytes(run.Key)})
	}
	last := &p.runs[len(p.runs)-1]
	start := len(p.entries) - len(last.Entries)
	for _, entry := range run.Entries {
		entry.Line = p.copyBytes(entry.Line)
		entry.Metadata = p.copyBytes(entry.Metadata)
		p.entries = append(p.entries, entry)
	}
	last.Entries = slices.Clip(p.entries[start:])
	if len(p.data)+entryBytes*len(p.entries) >= p.BatchBytes {
		return p.Flush()
	}
	return nil
}

func (p *Prober) copyBytes(data []byte) []byte {
	p.data = append(p.data, data...)
	return slices.Clip(p.data[len(p.data)-len(data):])
}

// Flush emits the runs that Add has buffered.
func (p *Prober) Flush() error {
	runs := p.runs
	p.runs = p.runs[:0]
	p.entries = p.entries[:0]
	p.data = p.data[:0]
	results, probeError := p.findCopies(runs)
	for index, run := range runs {
		if err := p.emit(run, results[index], probeError); err != nil {
			return err
		}
	}
	return nil
}

func (p *Prober) findCopies(runs []model.Run) ([][]Result, error) {
	results := make([][]Result, len(runs))
	for index, run := range runs {
		results[index] = make([]Result, len(run.Entries))
	}
	objects := newSet(runs).selectObjects(p.objects)
	if len(objects) == 0 {
		return results, nil
	}
	// orders holds, for each run with a candidate, the indexes of its entries in the order of CompareIdentities.
	orders := make([][]int, len(runs))
	return results, p.find(objects, runs, func(object *catalog.Object, storedRuns []model.Run) {
		for _, stored := range storedRuns {
			index, _ := slices.BinarySearchFunc(runs, stored.Key, func(run model.Run, key model.StreamKey) int { return bytes.Compare(run.Key, key) })
			if orders[index] == nil {
				orders[index] = sortByIdentity(runs[index].Entries)
			}
			for _, entry := range stored.Entries {
				if markCopy(object, entry, runs[index].Entries, orders[index], results[index]) && p.OnCopy != nil {
					p.OnCopy(object)
				}
			}
		}
	})
}

func newStream(run model.Run) Stream {
	keyHash := HashKey(run.Key)
	fingerprints := make([]Fingerprint, len(run.Entries))
	for index := range run.Entries {
		entry := &run.Entries[index]
		fingerprints[index] = Fingerprint{entry.Timestamp, hashIdentity(keyHash, entry.Origin, entry.Occurrence)}
	}
	slices.SortFunc(fingerprints, CompareFingerprints)
	return Stream{run.Key, fingerprints}
}

// CompareIdentities returns 0 exactly if model.Entry.HasSameIdentity holds.
func CompareIdentities(a, b *model.Entry) int {
	order := cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Occurrence, b.Occurrence))
	if order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.Line, b.Line), bytes.Compare(a.Metadata, b.Metadata))
}

func sortByIdentity(entries []model.Entry) []int {
	order := make([]int, len(entries))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return CompareIdentities(&entries[a], &entries[b]) })
	return order
}

// markCopy sets the result of the element of entries that is a copy of stored, an entry of object, and reports whether there is one.
func markCopy(object *catalog.Object, stored model.Entry, entries []model.Entry, order []int, results []Result) bool {
	position, isFound := slices.BinarySearchFunc(order, &stored, func(index int, stored *model.Entry) int {
		return CompareIdentities(&entries[index], stored)
	})
	if !isFound {
		return false
	}
	index := order[position]
	deadline := stored.GetLastArrival() + MaxCopyDelay.Microseconds()
	switch {
	case model.CompareEntries(&entries[index], &stored) < 0:
		results[index] = EarlierCopy
	case entries[index].GetLastArrival() > deadline && !object.IsPublishedOnTime && time.Unix(object.CreatedAt, 0).UnixMicro() > deadline:
		results[index] = LateRetry
	default:
		results[index] = Copy
	}
	return true
}
