package block

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/textsearch"
)

var scanAll = ScanOptions{TimeRange: model.AllTime}

// keyedEntry is an entry with its stream key, in a comparable form that aliases no buffer.
type keyedEntry struct {
	Key, Line, Metadata  string
	Timestamp, Arrival   int64
	Origin               uint64
	Position, Occurrence uint32
	Level                model.Level
}

func flattenRuns(runs ...model.Run) []keyedEntry {
	var entries []keyedEntry
	for _, run := range runs {
		for _, e := range run.Entries {
			entries = append(entries, keyedEntry{
				string(run.Key), string(e.Line), string(e.Metadata), e.Timestamp, e.Arrival, e.Origin, e.Position, e.Occurrence, e.Level,
			})
		}
	}
	return entries
}

func collectEntries(sources []Source, options ScanOptions) ([]keyedEntry, Stats, error) {
	it := Merge(sources, options)
	defer it.Close()
	var entries []keyedEntry
	for it.Next() {
		entries = append(entries, flattenRuns(it.Run())...)
	}
	return entries, it.Stats(), it.Err()
}

func requireEqual[Value comparable](t testing.TB, name string, expected, actual Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func requireEqualSlices[Element comparable](t testing.TB, name string, expected, actual []Element) {
	t.Helper()
	for i := range min(len(expected), len(actual)) {
		if actual[i] != expected[i] {
			t.Fatalf("element %d of %s is %#.200v, expected %#.200v", i, name, actual[i], expected[i])
		}
	}
	requireEqual(t, "length of "+name, len(expected), len(actual))
}

// newKey returns the key of the labels that are given as alternating names and values.
func newKey(namesAndValues ...string) model.StreamKey {
	labels := map[string]string{}
	for i := 0; i < len(namesAndValues); i += 2 {
		if namesAndValues[i+1] != "" {
			labels[namesAndValues[i]] = namesAndValues[i+1]
		}
	}
	return model.AppendStreamKey(nil, model.LabelsFromMap(labels))
}

func newMatcher(t testing.TB, matchType model.MatchType, name, value string) model.Matcher {
	matcher, err := model.NewMatcher(matchType, name, value)
	require.NoError(t, err)
	return matcher
}

// substringFilter keeps the lines that contain it.
type substringFilter []byte

func (f substringFilter) Requirement() textsearch.Requirement {
	return textsearch.NewLiteral(string(f)).Requirement()
}

func (f substringFilter) FilterLines(lines []byte, offsets []uint32, keep []bool) {
	for i := range keep {
		keep[i] = keep[i] && bytes.Contains(lines[offsets[i]:offsets[i+1]], f)
	}
}

// mergeNaively is the reference for Merge. It returns the distinct entries of runs and the number of duplicates.
func mergeNaively(runs []model.Run, options ScanOptions) (merged []model.Run, duplicateCount int64) {
	streams := map[string][]model.Entry{}
	for _, run := range runs {
		isInKeyRange := string(run.Key) >= string(options.KeyRange.From) &&
			(len(options.KeyRange.To) == 0 || string(run.Key) < string(options.KeyRange.To))
		substring, _ := options.LineFilter.(substringFilter)
		for _, entry := range run.Entries {
			if isInKeyRange && options.Selector.Matches(run.Key) && options.TimeRange.Contains(entry.Timestamp) &&
				bytes.Contains(entry.Line, substring) {
				streams[string(run.Key)] = append(streams[string(run.Key)], entry)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(streams)) {
		run, seen := model.Run{Key: model.StreamKey(key)}, map[keyedEntry]bool{}
		for _, e := range slices.SortedFunc(slices.Values(streams[key]), compareEntries) {
			identity := keyedEntry{
				Timestamp: e.Timestamp, Line: string(e.Line), Metadata: string(e.Metadata), Origin: e.Origin, Occurrence: e.Occurrence,
			}
			if seen[identity] {
				duplicateCount++
				continue
			}
			seen[identity], run.Entries = true, append(run.Entries, e)
		}
		merged = append(merged, run)
	}
	return merged, duplicateCount
}

func pick[Element any](random *rand.Rand, choices ...Element) Element {
	return choices[random.IntN(len(choices))]
}

func generateKey(random *rand.Rand) model.StreamKey {
	return newKey(model.ServiceNameLabel, pick(random, "api", "api-gateway", "db"), model.NamespaceLabel, pick(random, "", "prod"),
		"level", pick(random, "", "", "info"), "pod", pick(random, "", "a", "ab"))
}

// generateRuns returns valid runs from small domains, so that timestamps and identities often collide across calls.
func generateRuns(random *rand.Rand, keys []model.StreamKey) []model.Run {
	var runs []model.Run
	keys = keys[random.IntN(len(keys)):]
	keys = keys[:1+random.IntN(len(keys))]
	base, spread, unit := random.Int64N(4)*20-20, pick[int64](random, 1, 3, 40), pick[int64](random, 1, 1, 1, 1e6)
	for range random.IntN(pick(random, 5, 50, 300)) {
		entry := model.Entry{
			Timestamp: (base + random.Int64N(spread)) * unit,
			Line:      []byte(pick(random, "", "x", "y", "error in x", "error in y")),
			Metadata:  pick(random, nil, nil, model.AppendMetadataPair(nil, "id", pick(random, "1", "2"))),
			Origin:    pick[uint64](random, 0, 0, 7, math.MaxUint64), Arrival: pick[int64](random, 5, 6, 1e15),
			Position: random.Uint32N(3), Occurrence: random.Uint32N(2),
		}
		if random.IntN(100) == 0 {
			entry.Timestamp = pick[int64](random, math.MinInt64, math.MaxInt64)
		}
		entry.Level = model.Level(len(entry.Line)) % model.LevelCount
		runs = append(runs, model.Run{Key: pick(random, keys...), Entries: []model.Entry{entry}})
	}
	runs, _ = mergeNaively(runs, scanAll)
	return runs
}

func generateKeys(random *rand.Rand) []model.StreamKey {
	keys := make([]model.StreamKey, pick(random, 1, 3, 30))
	for i := range keys {
		keys[i] = generateKey(random)
	}
	slices.SortFunc(keys, func(a, b model.StreamKey) int { return bytes.Compare(a, b) })
	return keys
}

func generateMatcher(t testing.TB, random *rand.Rand) model.Matcher {
	return newMatcher(t, model.MatchType(random.IntN(4)), pick(random, model.ServiceNameLabel, model.NamespaceLabel, "pod", "level", "absent"),
		pick(random, "", "a", "ab", "api", "prod", "a.*", ".*", ".+", "a|", "info|db"))
}

func generateScanOptions(t testing.TB, random *rand.Rand) ScanOptions {
	options := scanAll
	for range pick(random, 0, 0, 1, 2) {
		options.Selector = append(options.Selector, generateMatcher(t, random))
	}
	options.KeyRange = KeyRange{pick(random, nil, nil, nil, generateKey(random)), pick(random, nil, nil, nil, generateKey(random))}
	if random.IntN(3) == 0 {
		options.TimeRange = model.TimeRange{Min: random.Int64N(60) - 30, Max: random.Int64N(60)}
	}
	options.LineFilter = pick[LineFilter](random, nil, nil, substringFilter("x"))
	return options
}

// testObject is an object with one section. It records the reads of its sources.
type testObject struct {
	data           []byte
	section        model.Section
	index          *Index
	prefix         SearchPrefix
	reads          []Extent
	roundTripCount int
}

func writeTestObject(t testing.TB, options WriterOptions, runs []model.Run) *testObject {
	writer := NewObjectWriter(nil, options)
	for _, run := range runs {
		require.NoError(t, writer.WriteRun(run))
	}
	return finishTestObject(t, writer)
}

func finishTestObject(t testing.TB, writer *ObjectWriter) *testObject {
	info, err := writer.EndSection("tenant")
	require.NoError(t, err)
	object := &testObject{section: info.Section, index: new(Index), prefix: info.SearchPrefix}
	object.data, _, err = writer.Finish()
	require.NoError(t, err)
	if info.Section.EntryCount > 0 {
		object.index, err = ReadIndex(info.Section, NewBytesReader(object.data, 0))
		require.NoError(t, err)
	}
	return object
}

func (o *testObject) newSource(blocks []Info, readAheadBytes int) *SectionSource {
	return NewSectionSource(blocks, func(offset int64, dst []byte) error {
		o.reads = append(o.reads, Extent{offset, int64(len(dst))})
		return NewBytesReader(o.data, 0)(offset, dst)
	}, readAheadBytes)
}

// newSequentialRun returns a run of count entries with incompressible lines, at start, start+step and so on.
func newSequentialRun(key model.StreamKey, start, step int64, count int) model.Run {
	run := model.Run{Key: key}
	for i := range int64(count) {
		timestamp := start + i*step
		random := rand.NewPCG(1, uint64(timestamp))
		line := fmt.Appendf(nil, "%016x%016x%016x%016x", random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
		run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp, Line: line})
	}
	return run
}

// forEachSeed runs check as a subtest for each of seedCount seeds.
func forEachSeed(t *testing.T, seedCount int, check func(*testing.T, *rand.Rand)) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		if !t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { check(t, rand.New(rand.NewPCG(seed, 0))) }) {
			return
		}
	}
}

func (o *testObject) getBytes(extent Extent) []byte { return o.data[extent.Offset:extent.getEnd()] }

func newTestRecord(runs []model.Run, blockBytes int) []byte {
	return appendRecord(nil, runs, WriterOptions{Codec: CodecMinLZ, BlockBytes: blockBytes})
}

// openTestObject opens an object with one section.
func openTestObject(t testing.TB, data []byte) *testObject {
	read := NewBytesReader(data, 0)
	sections, err := ReadSections(int64(len(data)), read)
	require.NoError(t, err)
	index, err := ReadIndex(sections[0], read)
	require.NoError(t, err)
	return &testObject{data: data, section: sections[0], index: index}
}

// scanBlocks calls ScanBlocks, and records its reads and round trips.
func (o *testObject) scanBlocks(blocks []Info, options ScanOptions, visit func(*Rows) error) (Stats, error) {
	refs := make([]Ref, len(blocks))
	for index := range blocks {
		refs[index] = Ref{"object", &blocks[index]}
	}
	o.reads, o.roundTripCount = o.reads[:0], 0
	scanner := NewScanner(options)
	defer scanner.Close()
	err := scanner.ScanBlocks(refs, func(reads []Read) error {
		o.roundTripCount++
		for _, read := range reads {
			o.reads = append(o.reads, Extent{read.Offset, int64(copy(read.Data, o.data[read.Offset:]))})
		}
		return nil
	}, visit)
	return scanner.Stats(), err
}

func appendRowEntries(dst []keyedEntry, rows *Rows) ([]keyedEntry, error) {
	if err := rows.Load(bodyParts | PartIdentity); err != nil {
		return dst, err
	}
	for _, span := range rows.Spans {
		for row := span.From; row < span.To; row++ {
			dst = append(dst, flattenRuns(model.Run{Key: rows.GetKey(span.Stream), Entries: []model.Entry{rows.GetEntry(row)}})...)
		}
	}
	return dst, nil
}

func newObjectSources(object *testObject, options ScanOptions) []Source {
	return []Source{NewSectionSource(object.index.SelectBlocks(options), NewBytesReader(object.data, 0), 1<<20)}
}

func writeMerged(t testing.TB, buffer []byte, sources []Source, options WriterOptions) *ObjectWriter {
	writer, it := NewObjectWriter(buffer, options), Merge(sources, scanAll)
	defer it.Close()
	_, err := writer.WriteFrom(it, 0)
	require.NoError(t, err)
	return writer
}
