package pipeline

import (
	"bytes"
	"strings"

	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
)

// maxUnindexedLabels is the number of labels up to which a linear search is used.
const maxUnindexedLabels = 48

// maxReusedLabels is the largest capacity of state.labels that reset keeps.
const maxReusedLabels = 4096

// maxUnreportedLabelBytes is the size of an entry's extracted labels from which each further one counts toward a checkpoint, at
// which the caller reserves their memory.
const maxUnreportedLabelBytes = 64 << 10

// arenaChunkBytes is the length from which an arena continues in a new buffer. If it grew instead, the labels would retain each
// outgrown copy.
const arenaChunkBytes = 256 << 10

var (
	errorName        = []byte(model.ErrorLabel)
	errorDetailsName = []byte(model.ErrorDetailsLabel)
)

// stageError is a value of __error__ with its details.
type stageError struct{ kind, details []byte }

func newStageError(kind, details string) *stageError {
	return &stageError{[]byte(kind), []byte(details)}
}

type category uint8

const (
	categoryStream category = iota
	categoryMetadata
	categoryParsed
)

type label struct {
	name, value []byte
	category    category
	// isStored is true if the entry was stored with a label of this name. It survives changes and removal.
	isStored  bool
	isRemoved bool
	// hidesLevel is true for an unchanged stream label detected_level. A filter on it also tests level, which is the entry's.
	hidesLevel bool
	level      model.Level
}

// state is the line and the labels of the entry that is passing through the stages. Names and values alias the
// entry, the compiled stages or arena, and are valid until the next reset.
type state struct {
	line      []byte
	timestamp int64
	// value is the sample value that unwrap parsed.
	value  float64
	labels []label
	// index maps names to indexes of labels once there are more than maxUnindexedLabels. It covers a prefix of labels,
	// whose names its keys alias.
	index map[string]int
	// arena holds the names, values and lines that are not substrings of the entry. It is only appended to.
	arena []byte
	// retiredArenaBytes is the length of the chunks that precede arena.
	retiredArenaBytes int
	// extractedBytes is the size of the labels that parsers have added, and storedLineBytes that of the line before any stage.
	extractedBytes, storedLineBytes int
	// checkpoints may be nil.
	checkpoints *checkpoint.Counter
}

func (s *state) reset(labels []label) {
	// Stale elements of s.labels would keep the retired chunks reachable.
	if s.retiredArenaBytes > 0 || cap(s.labels) > maxReusedLabels {
		s.labels, s.index = nil, nil
	}
	s.labels, s.extractedBytes = append(s.labels[:0], labels...), 0
	s.truncateArena(0)
	if len(s.index) > 0 {
		clear(s.index)
	}
}

// store copies text into the arena.
func (s *state) store(text []byte) []byte { return s.commit(append(s.arena, text...)) }

// commit adopts extended, the result of appending to s.arena, and returns the appended bytes.
func (s *state) commit(extended []byte) []byte {
	appended := extended[len(s.arena):len(extended):len(extended)]
	s.arena = extended
	if len(extended) >= arenaChunkBytes {
		s.retiredArenaBytes += len(extended)
		s.arena = make([]byte, 0, arenaChunkBytes+arenaChunkBytes/16)
	}
	return appended
}

func (s *state) getArenaBytes() int { return s.retiredArenaBytes + len(s.arena) }

// truncateArena discards what was committed since getArenaBytes returned size.
func (s *state) truncateArena(size int) {
	s.retiredArenaBytes = min(s.retiredArenaBytes, size)
	s.arena = s.arena[:size-s.retiredArenaBytes]
}

// find returns the label name, even if it is removed, or nil.
func (s *state) find(name []byte) *label {
	if len(s.labels) > maxUnindexedLabels {
		return s.findIndexed(name)
	}
	for index := range s.labels {
		if bytes.Equal(s.labels[index].name, name) {
			return &s.labels[index]
		}
	}
	return nil
}

func (s *state) findIndexed(name []byte) *label {
	if s.index == nil {
		s.index = map[string]int{}
	}
	for index := len(s.index); index < len(s.labels); index++ {
		s.index[viewAsString(s.labels[index].name)] = index
	}
	if index, ok := s.index[string(name)]; ok {
		return &s.labels[index]
	}
	return nil
}

// get returns the value of the label name, and whether the entry has it.
func (s *state) get(name []byte) ([]byte, bool) {
	if found := s.find(name); found != nil && !found.isRemoved {
		return found.value, true
	}
	return nil, false
}

// set gives the label name a computed value.
func (s *state) set(name, value []byte) {
	if found := s.find(name); found != nil {
		found.value, found.category, found.isRemoved, found.hidesLevel = value, categoryParsed, false, false
	} else {
		s.labels = append(s.labels, label{name: name, value: value, category: categoryParsed})
	}
}

func (s *state) remove(name []byte) {
	if found := s.find(name); found != nil {
		found.isRemoved = true
	}
}

// add adds a stored or extracted label. It renames a label whose name is reserved or stored, and keeps the first
// of two extracted values. It reports whether it has added the label.
func (s *state) add(name, value []byte, category category) bool {
	size := len(name) + len(value) + LabelOverheadBytes
	if category == categoryParsed && (s.isOverLimit() || s.extractedBytes+size > maxUnreportedLabelBytes && s.checkpoints.AddWork(size) != nil) {
		return false
	}
	found := s.find(name)
	for found != nil && found.isStored || model.IsErrorLabel(string(name)) {
		name = s.commit(append(append(s.arena, name...), model.CollisionSuffix...))
		found = s.find(name)
	}
	if found == nil {
		s.labels = append(s.labels, label{name: name, value: value, category: category, isStored: category != categoryParsed})
	} else if found.isRemoved {
		found.value, found.isRemoved = value, false
	} else {
		return false
	}
	if category == categoryParsed {
		s.extractedBytes += len(name) + len(value) + LabelOverheadBytes
	}
	return true
}

// isSettled reports whether no parser can change any of the labels names.
func (s *state) isSettled(names [][]byte) bool {
	for _, name := range names {
		if found := s.find(name); found == nil || found.isRemoved && !found.isStored {
			return false
		}
	}
	return true
}

func (s *state) hasError() bool {
	kind, _ := s.get(errorName)
	return len(kind) > 0
}

// setError sets the error labels, unless the entry already has an error.
func (s *state) setError(err *stageError) {
	if !s.hasError() {
		s.set(errorName, err.kind)
		s.set(errorDetailsName, err.details)
	}
}

func (s *state) countLabels(category category) (count int) {
	for index := range s.labels {
		if current := &s.labels[index]; current.category == category && !current.isRemoved {
			count++
		}
	}
	return count
}

// copyLabels returns the sorted labels of one category, whose strings share one allocation.
func (s *state) copyLabels(category category) model.Labels {
	count, size := 0, 0
	for index := range s.labels {
		if current := &s.labels[index]; current.category == category && !current.isRemoved {
			size += len(current.name) + len(current.value)
			count++
		}
	}
	if count == 0 {
		return nil
	}
	var builder strings.Builder
	builder.Grow(size)
	labels := make(model.Labels, 0, count)
	for index := range s.labels {
		if current := &s.labels[index]; current.category == category && !current.isRemoved {
			start := builder.Len()
			builder.Write(current.name)
			builder.Write(current.value)
			text := builder.String()[start:]
			labels = append(labels, model.Label{Name: text[:len(current.name)], Value: text[len(current.name):]})
		}
	}
	labels.Sort()
	return labels
}
