package pipeline

import (
	"bytes"

	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

var (
	keySeparator = []byte{model.KeySeparator}
	levelName    = []byte(model.DetectedLevelLabel)
	levelValues  = func() (values [model.LevelCount][]byte) {
		for level := range model.LevelCount {
			values[level] = []byte(level.String())
		}
		return values
	}()
)

// labelLocator finds one label in a stream key without decoding the others.
type labelLocator struct {
	name string
	// field is the name with its separators. It is nil for the labels that lead the key, which are stored unnamed.
	field *textsearch.Literal
}

func newLabelLocator(name string) labelLocator {
	if name == model.ServiceNameLabel || name == model.NamespaceLabel {
		return labelLocator{name: name}
	}
	return labelLocator{name, textsearch.NewLiteral(string(keySeparator) + name + string(keySeparator))}
}

func (l *labelLocator) getValue(key model.StreamKey) []byte {
	if l.field == nil {
		return key.Get(l.name)
	}
	index := l.field.Index(key)
	if index < 0 {
		return nil
	}
	// Names are the fields 2, 4, 6 and so on. Any other field is a value that equals the name.
	if bytes.Count(key[:index], keySeparator)%2 == 0 {
		return key.Get(l.name)
	}
	value, _, _ := bytes.Cut(key[index+len(l.name)+2:], keySeparator)
	return value
}

// loader starts an entry's state with the stream labels and metadata that a projection includes.
type loader struct {
	projection projection
	locators   []labelLocator
	needsLevel bool
	// needsMetadata is false if the projection includes no name that an entry's Metadata can supply.
	needsMetadata bool

	key      model.StreamKey
	isLoaded bool
	// values holds the included values of the loaded stream, or its whole key if all labels are included.
	values, nextValues []byte
	stream             state
	// hasLevelLabel is true if stream has detected_level.
	hasLevelLabel bool
	// version changes whenever the included stream labels do. It is 0 before the first stream.
	version uint64
}

func newLoader(projection projection) loader {
	result := loader{
		projection:    projection,
		needsLevel:    projection.includes(levelName),
		needsMetadata: projection.all || len(projection.withoutLevel()) > 0,
	}
	for _, name := range projection.names {
		result.locators = append(result.locators, newLabelLocator(string(name)))
	}
	return result
}

// setStream defers decoding key until an entry of the stream passes the line filters.
func (l *loader) setStream(key model.StreamKey) { l.key, l.isLoaded = key, false }

func (l *loader) loadStream() {
	l.isLoaded = true
	values := l.nextValues[:0]
	if l.projection.all {
		values = append(values, l.key...)
	}
	for index := range l.locators {
		values = append(append(values, l.locators[index].getValue(l.key)...), model.KeySeparator)
	}
	if l.nextValues = values; l.version != 0 && bytes.Equal(values, l.values) {
		return
	}
	l.values, l.nextValues = values, l.values
	l.version++
	l.stream.reset(nil)
	if l.projection.all {
		l.addAllStreamLabels(values)
	}
	for _, name := range l.projection.names {
		var value []byte
		if value, values, _ = bytes.Cut(values, keySeparator); len(value) > 0 {
			l.stream.add(name, value, categoryStream)
		}
	}
	l.hasLevelLabel = l.stream.find(levelName) != nil
}

func (l *loader) addAllStreamLabels(key model.StreamKey) {
	for name, value := range key.All() {
		l.stream.add(name, value, categoryStream)
	}
}

// includesMetadata reports whether the metadata name becomes a label. Entry.Level replaces a client's detected_level.
func (l *loader) includesMetadata(name []byte) bool {
	return l.projection.includes(name) && string(name) != model.DetectedLevelLabel
}

func (l *loader) includesAnyMetadata(metadata model.Metadata) bool {
	if l.needsMetadata {
		for name := range metadata.All() {
			if l.includesMetadata(name) {
				return true
			}
		}
	}
	return false
}

func (l *loader) load(s *state, entry *model.Entry) {
	if !l.isLoaded {
		l.loadStream()
	}
	s.reset(l.stream.labels)
	s.startLine(entry.Line)
	s.timestamp = entry.Timestamp
	if l.hasLevelLabel {
		found := s.find(levelName)
		found.hidesLevel, found.level = true, entry.Level%model.LevelCount
	}
	if l.needsLevel {
		s.add(levelName, levelValues[entry.Level%model.LevelCount], categoryMetadata)
	}
	if l.needsMetadata {
		for name, value := range entry.Metadata.All() {
			if l.includesMetadata(name) {
				s.add(name, value, categoryMetadata)
			}
		}
	}
}
