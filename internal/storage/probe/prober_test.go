package probe

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

// memoryStore holds objects by their sequence number, and counts the bytes that are read.
type memoryStore struct {
	objects   []catalog.Object
	data      [][]byte
	readBytes int
	readError error
	// lookaheadBytes, if positive, selects a Lookahead. It is told of the runs in announced.
	lookaheadBytes int64
	announced      []model.Run
}

func (s *memoryStore) addObject(t *testing.T, options block.WriterOptions, runs []model.Run) {
	t.Helper()
	writer := block.NewObjectWriter(nil, options)
	for _, run := range runs {
		if err := writer.WriteRun(run); err != nil {
			t.Fatal(err)
		}
	}
	info, sectionError := writer.EndSection("tenant")
	data, _, err := writer.Finish()
	if err := errors.Join(sectionError, err); err != nil {
		t.Fatal(err)
	}
	object := catalog.Object{Section: info.Section}
	object.ID.Sequence = uint64(len(s.objects))
	object.SetKeyBounds(info.FirstKey, info.LastKey)
	s.objects = append(s.objects, object)
	s.data = append(s.data, data)
}

func (s *memoryStore) openObject(object *catalog.Object) block.ReadFunc {
	return func(offset int64, dst []byte) error {
		s.readBytes += copy(dst, s.data[object.ID.Sequence][offset:])
		return s.readError
	}
}

// probeRuns returns the result of each entry, and the errors of the probe. It adds each run in pieces.
func (s *memoryStore) probeRuns(t *testing.T, runs []model.Run) (results []Result, probeErrors error) {
	t.Helper()
	var added, emitted []string
	fetch := block.NewFetchFunc(func(key string) block.ReadFunc {
		return s.openObject(&s.objects[slices.IndexFunc(s.objects, func(object catalog.Object) bool { return object.Key() == key })])
	})
	find, announced := NewFinder(fetch), s.announced
	if s.lookaheadBytes > 0 {
		find = NewLookahead(s.objects, fetch, func() (next model.Run, _ error) {
			if len(announced) > 0 {
				next, announced = announced[0], announced[1:]
			}
			return next, nil
		}, s.lookaheadBytes).Find
	}
	prober := New(s.objects, find, func(run model.Run, runResults []Result, err error) error {
		results = append(results, runResults...)
		probeErrors = errors.Join(probeErrors, err)
		emitted = appendFormatted(emitted, run)
		return nil
	})
	if s.lookaheadBytes > 0 {
		prober.BatchBytes = 8 << 10
	}
	for _, run := range runs {
		added = appendFormatted(added, run)
		for entries := range slices.Chunk(run.Entries, 7) {
			if err := prober.Add(model.Run{Key: run.Key, Entries: entries}); err != nil {
				t.Fatal(err)
			}
		}
	}
	if err := prober.Flush(); err != nil || !slices.Equal(emitted, added) {
		t.Fatalf("emitted %d entries with error %v; expected the %d added entries", len(emitted), err, len(added))
	}
	return results, probeErrors
}

func appendFormatted(dst []string, run model.Run) []string {
	for _, entry := range run.Entries {
		dst = append(dst, fmt.Sprint(string(run.Key), entry))
	}
	return dst
}

func newKey(stream int) model.StreamKey {
	return model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: fmt.Sprintf("%04d", stream)}, {Name: model.ServiceNameLabel, Value: "api"}})
}

// drawEntries returns sorted, distinct entries, many of which differ in only one part of their identity.
func drawEntries(random *rand.Rand) (entries []model.Entry) {
	for range 1 + random.IntN(80) {
		entry := model.Entry{
			Timestamp: random.Int64N(12), Line: fmt.Appendf(nil, "status=%d", random.IntN(2)), Arrival: random.Int64N(3),
			Origin: random.Uint64N(2), Occurrence: random.Uint32N(2),
		}
		if random.IntN(2) == 0 {
			entry.Metadata = model.AppendMetadataPair(nil, "trace", fmt.Sprint(random.IntN(2)))
		}
		if !slices.ContainsFunc(entries, func(other model.Entry) bool { return entry.HasSameIdentity(&other) }) {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b model.Entry) int { return model.CompareEntries(&a, &b) })
	return entries
}

func findCopy(entry model.Entry, stored []model.Entry) Result {
	index := slices.IndexFunc(stored, func(other model.Entry) bool { return entry.HasSameIdentity(&other) })
	switch {
	case index < 0:
		return Absent
	case model.CompareEntries(&entry, &stored[index]) < 0:
		return EarlierCopy
	}
	return Copy
}

func TestProberAgreesWithLinearSearch(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		var probed []model.Run
		var expected []Result
		storedRuns := make([][]model.Run, 2)
		for stream := range 30 {
			stored := drawEntries(random)
			for _, entry := range stored {
				object := random.IntN(len(storedRuns))
				storedRuns[object] = append(storedRuns[object], model.Run{Key: newKey(2 * stream), Entries: []model.Entry{entry}})
			}
			run := model.Run{Key: newKey(2 * stream), Entries: drawEntries(random)}
			if random.IntN(4) == 0 {
				run.Key, stored = newKey(2*stream+1), nil
			}
			probed = append(probed, run)
			for _, entry := range run.Entries {
				expected = append(expected, findCopy(entry, stored))
			}
		}
		store := &memoryStore{}
		store.addObject(t, block.WriterOptions{Codec: block.CodecMinLZ, BlockBytes: 600}, storedRuns[0])
		store.addObject(t, block.FinalOptions, storedRuns[1])
		// The lookahead has room for nothing to everything, and is not told of some entries.
		store.lookaheadBytes = int64(seed%3) << random.IntN(20)
		for _, run := range probed {
			for entries := range slices.Chunk(run.Entries, 1+random.IntN(30)) {
				if seed%2 == 0 || random.IntN(20) > 0 {
					store.announced = append(store.announced, model.Run{Key: run.Key, Entries: entries})
				}
			}
		}
		if actual, err := store.probeRuns(t, probed); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: results are %v with error %v; expected %v", seed, actual, err, expected)
		}
		store.readError = errors.New("unreachable")
		if _, err := store.probeRuns(t, probed); !errors.Is(err, store.readError) {
			t.Fatalf("seed %d: probe error is %v; expected %v", seed, err, store.readError)
		}
	}
}

func TestCostFollowsProbedEntries(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(1, 0))
	run := model.Run{Key: newKey(0), Entries: make([]model.Entry, 200_000)}
	for index := range run.Entries {
		run.Entries[index] = model.Entry{Timestamp: 2 * int64(index), Line: fmt.Appendf(nil, "%x %x", random.Uint64(), random.Uint64())}
	}
	store := &memoryStore{}
	for entries := range slices.Chunk(run.Entries, 10_000) {
		store.addObject(t, block.WriterOptions{Codec: block.CodecMinLZ, BlockBytes: 32 << 10}, []model.Run{{Key: run.Key, Entries: entries}})
	}
	probed := []model.Entry{{Timestamp: 1}, run.Entries[105_000], {Timestamp: 399_001}}
	results, err := store.probeRuns(t, []model.Run{{Key: run.Key, Entries: probed}})
	if expected := []Result{Absent, Copy, Absent}; err != nil || !slices.Equal(results, expected) {
		t.Fatalf("results are %v with error %v; expected %v", results, err, expected)
	}
	if store.readBytes > 48<<10 {
		t.Errorf("read %d bytes; expected three indexes, three heads and the lines of one block", store.readBytes)
	}

	// These entries take several batches.
	store.readBytes = 0
	results, err = store.probeRuns(t, []model.Run{run})
	if err != nil || slices.ContainsFunc(results, func(result Result) bool { return result != Copy }) {
		t.Errorf("a stored entry is not reported as a copy; the error is %v", err)
	}

	// A plain Finder would read each block for a dozen batches. The rows of 1 MiB overflow, and those of 1 GiB do not.
	run.Entries = run.Entries[:20_000]
	limit := 3 * store.readBytes / 10
	for _, store.lookaheadBytes = range []int64{1 << 20, 1 << 30} {
		store.readBytes, store.announced = 0, nil
		for entries := range slices.Chunk(run.Entries, 100) {
			store.announced = append(store.announced, model.Run{Key: run.Key, Entries: entries})
		}
		results, err = store.probeRuns(t, []model.Run{run})
		if err != nil || slices.Contains(results, Absent) || store.readBytes > limit {
			t.Errorf("a lookahead of %d bytes has missed a copy, or read %d bytes, over %d; the error is %v",
				store.lookaheadBytes, store.readBytes, limit, err)
		}
	}
}

func TestOnlyALateRetryOfACopyThatWasStoredLateIsKept(t *testing.T) {
	for _, test := range []struct {
		storageDelay, retryDelay, mergedRetryDelay time.Duration
		expected                                   Result
	}{
		{time.Minute, time.Minute, 0, LateRetry},
		{MaxCopyDelay, time.Hour, 0, Copy},
		{time.Hour, MaxCopyDelay, 0, Copy},
		{time.Hour, time.Minute, time.Minute, Copy},
	} {
		results := []Result{Absent}
		markCopy(&catalog.Object{CreatedAt: int64(test.storageDelay.Seconds())}, model.Entry{ResendDelay: test.mergedRetryDelay.Microseconds()},
			[]model.Entry{{Arrival: test.retryDelay.Microseconds()}}, []int{0}, results)
		if results[0] != test.expected {
			t.Errorf("%+v has the result %d", test, results[0])
		}
	}
}
