package pipeline

import (
	"slices"

	"ringlog/internal/model"
)

// Entry is an entry as a log query returns it. Its three label sets are sorted, and share no name. Entries may
// share a set, so the sets must not be modified.
type Entry struct {
	Timestamp int64
	Line      string
	// Parsed also holds the labels that label_format set, and the error labels.
	Stream, Metadata, Parsed model.Labels
	// RemovedNames lists the stored labels that Stream and Metadata lack, if Processor.ListsRemovedNames is set.
	RemovedNames []string
}

// Labels returns the union of the three label sets.
func (e Entry) Labels() model.Labels {
	labels := slices.Concat(e.Stream, e.Metadata, e.Parsed)
	labels.Sort()
	return labels
}

// EstimateBytes approximates the memory of e, without its stream labels, which many entries share.
func (e *Entry) EstimateBytes() int {
	size := len(e.Line) + EstimateLabelBytes(e.Metadata) + EstimateLabelBytes(e.Parsed)
	for _, name := range e.RemovedNames {
		size += len(name) + LabelOverheadBytes
	}
	return size
}

// ListStoredNames returns the names for which a parser would rename a field. It needs e.RemovedNames.
func (e *Entry) ListStoredNames() []string {
	names := slices.Clone(e.RemovedNames)
	for _, stored := range slices.Concat(e.Stream, e.Metadata) {
		names = append(names, stored.Name)
	}
	return names
}

// EstimateLabelBytes approximates the memory of labels.
func EstimateLabelBytes(labels model.Labels) (size int) {
	for _, label := range labels {
		size += len(label.Name) + len(label.Value) + LabelOverheadBytes
	}
	return size
}

// Processor evaluates a log query on entries. It serves one goroutine.
type Processor struct {
	// ListsRemovedNames makes Materialize set Entry.RemovedNames.
	ListsRemovedNames bool

	pipeline *Pipeline
	key      model.StreamKey
	filter   *program
	// full is created by the first Materialize.
	full *program
	// namesLoader loads all labels. It is created by the first listRemovedNames.
	namesLoader *loader
	// predicate is created by the first FilterRows.
	predicate *predicate
	// streams holds all labels of recently materialized streams, by key.
	streams map[string]model.Labels
}

// NewProcessor returns a processor of p.
func (p *Pipeline) NewProcessor() *Processor {
	return &Processor{pipeline: p, filter: p.newProgram(demand{})}
}

// SetCheckpoint makes p call yield at short intervals, even within one line.
func (p *Processor) SetCheckpoint(yield func() error) { p.filter.SetCheckpoint(yield) }

// Err returns the first error of the checkpoint function, after which the results of Matches and Materialize are void.
func (p *Processor) Err() error { return p.filter.Err() }

// GetLabelBytes approximates the memory for the labels of the current entry, including the copy that Materialize makes. The
// checkpoint function may call it.
func (p *Processor) GetLabelBytes() int64 {
	if p.full == nil {
		return p.filter.GetLabelBytes()
	}
	return p.filter.state.getMemoryBytes() + p.full.state.getMemoryBytes() + int64(p.full.state.extractedBytes)
}

// SetStream sets the stream of the entries that follow. key must stay valid while they are processed.
func (p *Processor) SetStream(key model.StreamKey) {
	p.key = key
	p.filter.loader.setStream(key)
}

// Matches reports whether the stages keep entry. It extracts only the labels that filters read.
func (p *Processor) Matches(entry *model.Entry) bool {
	return p.filter.matchLine(entry.Line) && (len(p.filter.stages) == 0 || p.filter.runStages(entry))
}

// Materialize returns the final line and all labels of an entry that Matches. The result does not alias entry.
func (p *Processor) Materialize(entry *model.Entry) Entry {
	if p.full == nil && p.filter.limitCheck != nil {
		p.full = p.filter.limitCheck.getFullProgram()
	} else if p.full == nil {
		p.full = p.pipeline.newFullProgram()
	}
	if len(p.full.stages) == 0 && len(entry.Metadata) == 0 {
		if stream := p.streams[string(p.key)]; stream != nil && stream.Get(model.DetectedLevelLabel) == "" {
			return Entry{Timestamp: entry.Timestamp, Line: string(entry.Line), Stream: stream, Metadata: levelLabels[entry.Level%model.LevelCount]}
		}
	}
	p.full.state.checkpoints = p.filter.state.checkpoints
	p.full.loader.setStream(p.key)
	final := &p.full.state
	p.full.loader.load(final, entry)
	// In a live tail, a filter may reject the entry here, with a later value of now. The later stages still apply.
	for _, run := range p.full.stages {
		if final.checkpoints.AddWork(len(final.line)) != nil {
			break
		}
		if run(final); final.isOverLimit() {
			break
		}
	}
	// The caller may wait indefinitely for its next entry.
	defer final.reset(nil)
	if p.Err() != nil {
		return Entry{}
	}
	if final.isOverLimit() {
		p.full.loader.load(final, entry)
		final.setError(errLabelLimit)
	}
	materialized := Entry{
		Timestamp: entry.Timestamp,
		Line:      string(final.line),
		Stream:    p.copyStreamLabels(final),
		Metadata:  copyMetadata(final, entry.Level),
		Parsed:    final.copyLabels(categoryParsed),
	}
	if p.ListsRemovedNames {
		materialized.RemovedNames = p.listRemovedNames(entry, &materialized)
	}
	return materialized
}

// listRemovedNames returns the sorted names of the labels of stored that materialized lacks. The loader omits those that no
// stage reads or keeps, so the state does not show them.
func (p *Processor) listRemovedNames(stored *model.Entry, materialized *Entry) (names []string) {
	if p.namesLoader == nil {
		p.namesLoader = new(newLoader(projection{all: true}))
	}
	var initial state
	p.namesLoader.setStream(p.key)
	p.namesLoader.load(&initial, stored)
	for _, current := range initial.labels {
		if name := string(current.name); materialized.Stream.Get(name) == "" && materialized.Metadata.Get(name) == "" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// maxSharedStreams bounds the streams whose labels a Processor remembers.
const maxSharedStreams = 1024

func (p *Processor) copyStreamLabels(final *state) model.Labels {
	if final.countLabels(categoryStream) < len(p.full.loader.stream.labels) {
		return final.copyLabels(categoryStream)
	}
	if p.streams[string(p.key)] == nil {
		if p.streams == nil || len(p.streams) == maxSharedStreams {
			p.streams = map[string]model.Labels{}
		}
		p.streams[string(p.key)] = final.copyLabels(categoryStream)
	}
	return p.streams[string(p.key)]
}

// levelLabels holds the metadata of an entry that was stored without any.
var levelLabels = func() (labels [model.LevelCount]model.Labels) {
	for level := range model.LevelCount {
		labels[level] = model.Labels{{Name: model.DetectedLevelLabel, Value: level.String()}}
	}
	return labels
}()

func copyMetadata(final *state, level model.Level) model.Labels {
	if found := final.find(levelName); found != nil && found.category == categoryMetadata && !found.isRemoved && final.countLabels(categoryMetadata) == 1 {
		return levelLabels[level%model.LevelCount]
	}
	return final.copyLabels(categoryMetadata)
}
