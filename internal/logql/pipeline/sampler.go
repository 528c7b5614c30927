package pipeline

import (
	"bytes"
	"cmp"
	"slices"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// Sampling says how a metric query turns an entry into a sample.
type Sampling struct {
	// Unwrap, if not nil, takes the value from a label.
	Unwrap *syntax.Unwrap
	// CountsBytes makes the length of the final line the value.
	CountsBytes bool
	// Grouping selects the labels of the sample's series.
	Grouping syntax.Grouping
}

// CompileSampling compiles the log query of a range aggregation.
func CompileSampling(query *syntax.LogQuery, sampling Sampling) (*Pipeline, error) {
	p, err := Compile(query)
	if err != nil {
		return nil, err
	}
	sampling.Grouping.Names = slices.Compact(slices.Sorted(slices.Values(sampling.Grouping.Names)))
	p.sampling, p.output = &sampling, demand{allLabels: sampling.Grouping.Without, failsOnError: true}
	for _, name := range sampling.Grouping.Names {
		p.output.addName(name)
	}
	if sampling.CountsBytes {
		p.output.line = true
	}
	if sampling.Unwrap == nil {
		return p, nil
	}
	p.stages = append(p.stages, compileUnwrap(sampling.Unwrap))
	for _, filter := range sampling.Unwrap.Filters {
		compiled, err := compileLabelFilter(filter)
		if err != nil {
			return nil, newCompileError(filter, err)
		}
		p.stages = append(p.stages, compiled)
	}
	return p, nil
}

// compileUnwrap returns the stage that sets state.value. It leaves the label for the filters that follow.
func compileUnwrap(unwrap *syntax.Unwrap) compiledStage {
	name := []byte(unwrap.Name)
	failure := newConversionError("SampleExtractionErr", unwrap.Name, unwrap.Type)
	compiled := compiledStage{
		newInstance: newSharedFactory(func(s *state) bool {
			text, _ := s.get(name)
			if len(text) == 0 {
				return false
			}
			var ok bool
			if s.value, ok = parseValue(unwrap.Type, text); !ok {
				s.setError(failure)
			}
			return true
		}),
		addInputs: func(d *demand) { d.addName(unwrap.Name) },
		isFilter:  true,
		onlyTests: true,
		setsValue: true,
	}
	if unwrap.Type == syntax.TypeNumber {
		compiled.testNumber = &numberTest{isKept: [...]bool{true, true, true}}
	}
	return compiled
}

// SeriesResolver returns the non-nil series that has the given labels, which are valid only during the call.
type SeriesResolver[Series any] func(labels model.Metadata) (*Series, error)

// Sampler turns entries into samples. It serves one goroutine.
type Sampler[Series any] struct {
	*program
	pipeline *Pipeline
	// filter is created for the first entry that exceeds the label limit.
	filter *program
	// predicate is created for the first block.
	predicate   *predicate
	samples     Samples[Series]
	resolve     SeriesResolver[Series]
	countsBytes bool
	// groupNames is sorted. If isWithout is true, it lists the labels that a series omits.
	groupNames [][]byte
	isWithout  bool
	// cache holds the outcome for each level while nothing else that the stages read differs between entries.
	cache [model.LevelCount]cachedSample[Series]

	example  model.Entry
	selected []*label
	encoded  model.Metadata
}

type cachedSample[Series any] struct {
	streamVersion uint64
	series        *Series
	value         float64
}

// NewSampler returns a sampler of a pipeline that CompileSampling returned.
func NewSampler[Series any](p *Pipeline, resolve SeriesResolver[Series]) *Sampler[Series] {
	sampling := p.sampling
	sampler := &Sampler[Series]{
		program: p.newProgram(p.output), pipeline: p, resolve: resolve,
		countsBytes: sampling.CountsBytes, isWithout: sampling.Grouping.Without,
	}
	names := slices.Clone(sampling.Grouping.Names)
	if sampling.Unwrap != nil {
		names = slices.DeleteFunc(names, func(name string) bool { return name == sampling.Unwrap.Name })
		if sampler.isWithout {
			names = append(names, sampling.Unwrap.Name)
			slices.Sort(names)
		}
	}
	for _, name := range names {
		sampler.groupNames = append(sampler.groupNames, []byte(name))
	}
	return sampler
}

// SetStream sets the stream of the entries that follow. key must stay valid while they are sampled.
func (s *Sampler[Series]) SetStream(key model.StreamKey) { s.loader.setStream(key) }

// Sample returns the series and the value of entry. The series is nil if entry gives no sample. The value is
// meaningful only with Unwrap or CountsBytes. A sample that has an error label is an error.
func (s *Sampler[Series]) Sample(entry *model.Entry) (*Series, float64, error) {
	if !s.matchLine(entry.Line) {
		return nil, 0, s.Err()
	}
	series, value, err := s.sampleMatch(entry)
	return series, value, cmp.Or(s.Err(), err)
}

// sampleMatch is Sample for an entry that has passed the line filters.
func (s *Sampler[Series]) sampleMatch(entry *model.Entry) (*Series, float64, error) {
	if s.variesByEntry || s.readsMetadata(entry) {
		return s.evaluate(entry)
	}
	if !s.loader.isLoaded {
		s.loader.loadStream()
	}
	cached := &s.cache[0]
	if s.loader.needsLevel {
		cached = &s.cache[entry.Level%model.LevelCount]
	}
	if cached.streamVersion != s.loader.version {
		series, value, err := s.evaluate(entry)
		if err != nil {
			return nil, 0, err
		}
		*cached = cachedSample[Series]{s.loader.version, series, value}
	}
	if s.countsBytes {
		return cached.series, float64(len(entry.Line)), nil
	}
	return cached.series, cached.value, nil
}

// SampleLevel returns the series, or nil, of the entries that have level and no metadata, and that pass the line
// filters. The other stages must read only labels.
func (s *Sampler[Series]) SampleLevel(level model.Level) (*Series, error) {
	s.example.Level = level
	series, _, err := s.sampleMatch(&s.example)
	return series, cmp.Or(s.Err(), err)
}

// Count calls add with the series of the samples of entries, and with their number. It may repeat a series.
func (s *Sampler[Series]) Count(entries []model.Entry, add func(series *Series, count int64)) error {
	sampleAs := func(entry *model.Entry, count int64) error {
		series, _, err := s.Sample(entry)
		if series != nil && err == nil {
			add(series, count)
		}
		return err
	}
	if len(entries) == 1 {
		return sampleAs(&entries[0], 1)
	}
	// Entries that differ only in what the stages do not read are sampled once for each level.
	var counts [model.LevelCount]int64
	var examples [model.LevelCount]*model.Entry
	readsLine := s.variesByEntry || len(s.lineFilters) > 0
	for index := range entries {
		entry := &entries[index]
		if !readsLine && !s.readsMetadata(entry) {
			level := entry.Level % model.LevelCount
			counts[level], examples[level] = counts[level]+1, entry
		} else if err := sampleAs(entry, 1); err != nil {
			return err
		}
	}
	for level, example := range examples {
		if example != nil {
			if err := sampleAs(example, counts[level]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Sampler[Series]) readsMetadata(entry *model.Entry) bool {
	return len(entry.Metadata) > 0 && s.loader.includesAnyMetadata(entry.Metadata)
}

func (s *Sampler[Series]) evaluate(entry *model.Entry) (*Series, float64, error) {
	isKept := s.runStages(entry)
	if s.state.isOverLimit() {
		return nil, 0, s.checkOversizedEntry(entry)
	}
	if !isKept {
		return nil, 0, nil
	}
	if s.state.hasError() {
		kind, _ := s.state.get(errorName)
		details, _ := s.state.get(errorDetailsName)
		return nil, 0, status.Errorf(status.InvalidArgument,
			`pipeline error: %.100s (%.200s) in stream %.500s; add | __error__="" to skip such entries, or | drop __error__ to count them`,
			kind, details, s.loader.key.Labels())
	}
	series, err := s.resolve(s.encodeSeriesLabels())
	if s.countsBytes {
		return series, float64(len(s.state.line)), err
	}
	return series, s.state.value, err
}

// checkOversizedEntry returns the error for an entry whose labels exceed the limit, unless the filters drop it. They
// may need few of its labels.
func (s *Sampler[Series]) checkOversizedEntry(entry *model.Entry) error {
	if s.filter == nil {
		s.filter = s.pipeline.newProgram(demand{})
	}
	s.filter.state.checkpoints = s.state.checkpoints
	s.filter.loader.setStream(s.loader.key)
	if !s.filter.runWithLimitError(entry, s.exceedingIndex) {
		return nil
	}
	return status.Errorf(status.InvalidArgument, "pipeline error: %s (%s) in stream %.500s", errLabelLimit.kind, errLabelLimit.details, s.loader.key.Labels())
}

// encodeSeriesLabels omits labels with empty values, which are equivalent to missing ones.
func (s *Sampler[Series]) encodeSeriesLabels() model.Metadata {
	s.encoded = s.encoded[:0]
	if !s.isWithout {
		for _, name := range s.groupNames {
			if value, _ := s.state.get(name); len(value) > 0 {
				s.encoded = model.AppendMetadataPair(s.encoded, name, model.ReplaceInvalidUTF8(value))
			}
		}
		return s.encoded
	}
	s.selected = s.selected[:0]
	for index := range s.state.labels {
		current := &s.state.labels[index]
		if _, isOmitted := slices.BinarySearchFunc(s.groupNames, current.name, bytes.Compare); !isOmitted &&
			!current.isRemoved && len(current.value) > 0 {
			s.selected = append(s.selected, current)
		}
	}
	slices.SortFunc(s.selected, func(a, b *label) int { return bytes.Compare(a.name, b.name) })
	for _, current := range s.selected {
		s.encoded = model.AppendMetadataPair(s.encoded, current.name, model.ReplaceInvalidUTF8(current.value))
	}
	return s.encoded
}
