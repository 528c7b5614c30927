package block

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/block/frame"
	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/textsearch"
)

var idWindowPatterns = []*regexp.Regexp{
	regexp.MustCompile(`^[[:xdigit:]]{32}`), regexp.MustCompile(`^[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}`),
}

// FuzzIDWindows compares the windows of a text with their definition.
func FuzzIDWindows(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var text []byte
		for range random.IntN(40) {
			id := fmt.Sprintf("%016x%016X", random.Uint64(), random.Uint64())
			text = append(text, []string{id, id[:random.IntN(32)], id[:4] + "-", id[:8] + "-0000-1111-2222-", "-", "g", " ", "\x10"}[random.IntN(8)]...)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var expected []uint64
		for start := range text {
			for _, pattern := range idWindowPatterns {
				if window := pattern.Find(text[start:]); window != nil {
					expected = append(expected, hashIDWindow([]byte(strings.ToUpper(string(window)))))
				}
			}
		}
		if slices.Sort(expected); !slices.Equal(slices.Sorted(listIDKeys(text)), expected) {
			t.Errorf("the windows of %q differ from their definition", text)
		}
	})
}

func TestMayEscapeID(t *testing.T) {
	for text, expected := range map[string]bool{
		`\u0061`: true, `a\n\x2d`: true, `\U00000030`: true, `\u{41}`: true, `\\\u0046`: true,
		`\u003c\u003e`: false, `\x1b[0m`: false, `C:\users\x`: false, `\u00e9\`: false, `\u`: false, `plain`: false,
	} {
		requireEqual(t, text, expected, mayEscapeID([]byte(text)))
	}
}

// sketchedObject has an ID in one of every idInterval lines.
type sketchedObject struct {
	*testObject
	sketch []byte
	ids    []string
}

func writeSketchedObject(t *testing.T, lineCount, idInterval, paddingWordCount int) (object sketchedObject) {
	random := rand.New(rand.NewPCG(1, 2))
	run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "web"}})}
	for index := range lineCount {
		line := []byte("line")
		for range paddingWordCount {
			line = fmt.Append(append(line, ' '), random.Uint64())
		}
		if index%idInterval == 0 {
			object.ids = append(object.ids, fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()))
			line = append(line, " id="+object.ids[len(object.ids)-1]...)
		}
		run.Entries = append(run.Entries, model.Entry{Timestamp: int64(index), Line: line})
	}
	object.testObject = writeTestObject(t, FinalOptions, []model.Run{run})
	var err error
	object.sketch, err = AppendIDSketch(nil, object.data, object.section, nil)
	require.NoError(t, err)
	return object
}

func (o *sketchedObject) mayContain(id string) bool {
	search := NewIDSearch(ScanOptions{LineFilter: textsearch.NewBlockFilter(textsearch.NewLiteral(id).Requirement())})
	whole := Extent{1000, int64(len(o.sketch))}
	var reads []Read
	for _, page := range search.ListPages(whole) {
		reads = append(reads, Read{Offset: page.Offset, Data: o.sketch[page.Offset-whole.Offset:][:page.Length]})
	}
	return search.MaySelect(o.section, whole, reads)
}

func TestIDSketchIsSmallAndExcludesOnlyAbsentIDs(t *testing.T) {
	for _, idInterval := range []int{1, 10, 20_000} {
		object := writeSketchedObject(t, 20_000, idInterval, 6)
		if size := len(object.sketch); size == 0 || size > len(object.data)*maxIDSketchPercent/100 || size > 4*len(object.ids)+8*idPageBytes {
			t.Fatalf("the sketch of %d IDs in %d bytes has %d bytes", len(object.ids), len(object.data), size)
		}
		passedCount := 0
		for index, id := range object.ids {
			if !object.mayContain(id) {
				t.Fatalf("the sketch of %d IDs excludes %s", len(object.ids), id)
			}
			if object.mayContain(fmt.Sprintf("%032x", index)) {
				passedCount++
			}
		}
		if passedCount > len(object.ids)/50 {
			t.Errorf("%d of %d absent IDs pass, expected at most 2%%", passedCount, len(object.ids))
		}
		// A page of zeros must not pass for one without IDs.
		clear(object.sketch)
		requireEqual(t, "a corrupt sketch passes", true, object.mayContain(object.ids[0]))
	}
	if object := writeSketchedObject(t, 20_000, 1, 0); len(object.sketch) > 0 {
		t.Errorf("an object of nothing but IDs has a sketch of %d bytes, which most IDs would pass", len(object.sketch))
	}
}

func TestStoredIDSketchStaysReadable(t *testing.T) {
	object := writeSketchedObject(t, 2000, 2, 6)
	// The section is fixed, because the encoding of its blocks may change.
	object.section = model.Section{Tenant: "tenant", Length: 100_000, EntryCount: 2000}
	object.sketch = goldentest.Read(t, "v1.id-sketch", func() []byte {
		original := writeSketchedObject(t, 2000, 2, 6)
		pageCount := len(original.sketch) / idPageBytes
		for index := range pageCount {
			frame.ApplySeed(original.sketch[:(index+1)*idPageBytes], getIDPageSeed(original.section, index, pageCount)^getIDPageSeed(object.section, index, pageCount))
		}
		return original.sketch
	}())
	if slices.ContainsFunc(object.ids, func(id string) bool { return !object.mayContain(id) }) || object.mayContain(strings.Repeat("0", 32)) {
		t.Error("the stored sketch excludes one of its IDs, or passes an absent one")
	}
}
