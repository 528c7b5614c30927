package probe

import (
	"bytes"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

const (
	// maxBatchBytes is the memory of the entries that a Prober probes at once. It is about one block in the final encoding.
	maxBatchBytes = 8 << 20
	// entryBytes is the memory of a buffered entry without its line and metadata.
	entryBytes = 128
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
)

// AddCopy records a stored copy. order is model.CompareEntries of the probed entry and that copy.
func (r *Result) AddCopy(order int) {
	if order >= 0 {
		*r = Copy
	} else if *r == Absent {
		*r = EarlierCopy
	}
}

// EmitFunc receives a run with a result for each entry, or with the error of the probe. It may modify run.Entries, and
// must retain neither argument.
type EmitFunc func(run model.Run, results []Result, probeError error) error

// Prober probes the output of a merge. It works in batches, so that it reads a block once, and not once for each stream.
type Prober struct {
	find Finder
	emit EmitFunc
	// timeRange contains all stored entries.
	timeRange model.TimeRange

	// runs is the batch. It refers to entries and to data.
	runs       []model.Run
	entries    []model.Entry
	data       []byte
	batchBytes int
	// absent is the results of a run that needs no probe.
	absent []Result
}

// New returns a prober of the stored entries that find reads, all of which lie in timeRange.
func New(timeRange model.TimeRange, find Finder, emit EmitFunc) *Prober {
	return &Prober{find: find, emit: emit, timeRange: timeRange}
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
	if p.batchBytes+entryBytes*len(p.entries) >= maxBatchBytes {
		return p.Flush()
	}
	return nil
}

func (p *Prober) copyBytes(data []byte) []byte {
	if len(data) > cap(p.data)-len(p.data) {
		// The earlier entries keep the old buffer, so growing it would copy them in vain.
		p.data = make([]byte, 0, max(2*cap(p.data), len(data)))
	}
	p.batchBytes += len(data)
	p.data = append(p.data, data...)
	return slices.Clip(p.data[len(p.data)-len(data):])
}

// Flush emits the runs that Add has buffered.
func (p *Prober) Flush() error {
	runs := p.runs
	p.runs = p.runs[:0]
	p.entries = p.entries[:0]
	p.data = p.data[:0]
	p.batchBytes = 0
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
	table := newIdentityTable(runs)
	return results, p.find(NewSet(runs), func(storedRuns []model.Run) error {
		for _, stored := range storedRuns {
			runIndex := table.findRun(stored.Key)
			for _, entry := range stored.Entries {
				if index, isFound := table.findCopy(runIndex, &entry); isFound {
					results[runIndex][index].AddCopy(model.CompareEntries(&runs[runIndex].Entries[index], &entry))
				}
			}
		}
		return nil
	})
}
