package shred

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"ringlog/internal/block/frame"
	"ringlog/internal/require"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/slowtest"
	"ringlog/internal/textsearch"
)

// adversarialLines return a line for each row.
var adversarialLines = map[string]func(row int, random *rand.Rand) string{
	"empty":         func(int, *rand.Rand) string { return "" },
	"one letter":    func(row int, _ *rand.Rand) string { return strings.Repeat("a", 20_000+row) },
	"digits":        func(row int, _ *rand.Rand) string { return strings.Repeat("1.", 10_000+row) },
	"commas":        func(row int, _ *rand.Rand) string { return strings.Repeat("1,", 200+row) + strings.Repeat(",", 20_000) },
	"quotes":        func(row int, _ *rand.Rand) string { return strings.Repeat(`"`, 20_000+row) },
	"equals signs":  func(row int, _ *rand.Rand) string { return strings.Repeat(`a= `, 7000+row) },
	"open brackets": func(row int, _ *rand.Rand) string { return strings.Repeat(`a=[ "a":[`, 2000+row) },
	"quoted bracket": func(row int, _ *rand.Rand) string {
		return strings.Repeat(`"a":["]",`+strings.Repeat("1,", 300+row)+"{", 30)
	},
	"unique keys": func(_ int, random *rand.Rand) (line string) {
		for range 50 {
			line += fmt.Sprintf("k%d=1 ", random.IntN(1<<random.IntN(30)))
		}
		return line
	},
	"optional keys": func(_ int, random *rand.Rand) (line string) {
		for key := range 50 {
			line += strings.Repeat(fmt.Sprintf("k%d=%d ", key, random.IntN(9)), random.IntN(2))
		}
		return line
	},
	"prose": func(row int, random *rand.Rand) string {
		line := fmt.Sprintf(`row=%d text="`, row)
		for range random.IntN(300) {
			line += fmt.Sprintf("%xz%s", random.IntN(1<<random.IntN(12))*7919, []string{" ", " ", " ", ", ", ". "}[random.IntN(5)])
		}
		return line + `"`
	},
	"irregular tail": func(row int, random *rand.Rand) string {
		line := fmt.Sprintf(`{"row":%d,"level":"%c"`, row, 'a'+row%3)
		for range random.IntN(40) * min(row%3, 1) {
			line += fmt.Sprintf(`,"k%x":%d`, random.IntN(5000), random.IntN(99))
		}
		return line + "}"
	},
	"small alphabet": func(_ int, random *rand.Rand) string { return drawBytes(random, 200, "aaa1 ,") },
	"short lines":    func(_ int, random *rand.Rand) string { return drawBytes(random, 12, "aaa1 ,=\"") },
	"syntax":         func(_ int, random *rand.Rand) string { return drawBytes(random, 2000, "a1 ,=\"\\:[]{}") },
	"arrays":         func(_ int, random *rand.Rand) string { return `"a":[` + drawBytes(random, 6, `[]{}"":,10`) + "]" },
}

func drawBytes(random *rand.Rand, maxLength int, alphabet string) string {
	text := make([]byte, random.IntN(maxLength+1))
	for index := range text {
		text[index] = alphabet[random.IntN(len(alphabet))]
	}
	return string(text)
}

func generateAdversarialBlock(name string, size int) *testBlock {
	var lines [][]byte
	random := rand.New(rand.NewPCG(6, 6))
	for size > 0 {
		lines = append(lines, []byte(adversarialLines[name](len(lines), random)))
		size -= len(lines[len(lines)-1]) + 16
	}
	return newTestBlock(name, lines)
}

func TestAdversarialLines(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name := range adversarialLines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkBlock(t, generateAdversarialBlock(name, 400<<10), new(Encoder), rand.New(rand.NewPCG(7, 7)), 20)
		})
	}
}

// BenchmarkAdversarialLines shows whether time and memory are linear in the size.
func BenchmarkAdversarialLines(b *testing.B) {
	for name := range adversarialLines {
		for _, size := range []int{1 << 20, 8 << 20} {
			block := generateAdversarialBlock(name, size)
			b.Run(fmt.Sprint("encode/", name, "/", size), func(b *testing.B) {
				b.SetBytes(int64(size))
				b.ReportAllocs()
				for b.Loop() {
					block.encodeSource(b)
				}
			})
			b.Run(fmt.Sprint("read/", name, "/", size), func(b *testing.B) {
				b.SetBytes(int64(size))
				b.ReportAllocs()
				source, random := block.encodeSource(b), rand.New(rand.NewPCG(8, 8))
				for b.Loop() {
					require.NoError(b, readEverything(new(Reader), source, block.lines.Len(), drawRequirement(block, random)))
				}
			})
		}
	}
}

func TestInvalidArguments(t *testing.T) {
	block := generateBlock(t, "wide", 1, 200<<10)
	var encoder Encoder
	encoder.Reset(block.timestamps[1:])
	encoder.AddLines(block.lines)
	if _, err := encoder.Finish(); err == nil {
		t.Error("Finish accepts more lines than rows")
	}
	encoder.Reset(block.timestamps[:1])
	encoder.AddValues([]byte("a"), []Span{{Start: 1, Length: 1}})
	if _, err := encoder.Finish(); err == nil {
		t.Error("Finish accepts a value outside its data")
	}
	column := block.openColumn(t, new(Reader), block.encodeSource(t))
	if column.ReadField(new(Values), 1000, []uint32{0}) == nil || column.AppendRows(new(Strings), []uint32{MaxRows}) == nil {
		t.Error("a column accepts a field or a row that it does not have")
	}
}

func TestCheckpointErrorEndsEveryCall(t *testing.T) {
	block := generateBlock(t, "varied-long", 2, 400<<10)
	source, requirement := block.encodeSource(t), textsearch.NewLiteral("123").Requirement()
	var encoder Encoder
	var reader Reader
	for name, run := range map[string]func(*checkpoint.Counter) error{
		"encoder": func(counter *checkpoint.Counter) error {
			encoder.Checkpoints = counter
			encoder.Reset(block.timestamps)
			encoder.AddLines(block.lines)
			_, err := encoder.Finish()
			return err
		},
		"reader": func(counter *checkpoint.Counter) error {
			reader.Checkpoints = counter
			return readEverything(&reader, source, block.lines.Len(), requirement)
		},
	} {
		for limit := 1; ; limit++ {
			callCount := 0
			err := run(checkpoint.NewCounter(func() error {
				if callCount++; callCount == limit {
					return errUnavailable
				}
				return nil
			}))
			if callCount < limit && callCount >= 10 && err == nil {
				break
			}
			if !errors.Is(err, errUnavailable) {
				t.Fatalf("%s: error is %v after %d checkpoints, expected that of checkpoint %d", name, err, callCount, limit)
			}
		}
	}
}

func TestSeveralColumns(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	block, verbs := generateBlock(t, "wide", 3, 50<<10), "wnpxufeL"
	columns, rows := make([]Strings, len(verbs)), []uint32{0, 3, 4, 50, 51, 300, 20}
	var encoder Encoder
	encoder.Reset(block.timestamps)
	for index := range columns {
		var spans []Span
		for row := range block.timestamps {
			columns[index].Append(appendRandomValue(nil, verbs[index], row, random))
			spans = append(spans, Span{Start: columns[index].Offsets[row], Length: uint32(len(columns[index].Get(row)))})
		}
		encoder.AddValues(columns[index].Data, spans)
	}
	sections, err := encoder.Finish()
	require.NoError(t, err)
	var reader Reader
	var values Values
	require.NoError(t, reader.Open(&MemorySource{sections, block.timestamps}, len(block.timestamps), len(columns)))
	for index := range columns {
		require.NoError(t, reader.GetColumn(index).ReadValues(&values, rows))
		for position, row := range rows {
			if actual, expected := values.Dictionary.Get(int(values.Indexes[position])), columns[index].Get(int(row)); !bytes.Equal(actual, expected) {
				t.Errorf("column %d has %q in row %d, expected %q", index, actual, row, expected)
			}
		}
	}
	checkPairs(t, &reader, columns, rows)
	if reader.GetColumn(0).ReadValues(&values, []uint32{MaxRows}) == nil {
		t.Error("ReadValues accepts a row outside the block")
	}
}

func checkPairs(t *testing.T, reader *Reader, columns []Strings, rows []uint32) {
	t.Helper()
	var names frame.Strings
	for index := range columns {
		names.Append(bytes.Repeat([]byte("n"), 1+30*index))
	}
	var pairs Strings
	require.NoError(t, reader.AppendPairs(&pairs, &names, rows))
	for position, row := range rows {
		var expected []byte
		for index := range columns {
			if value := columns[index].Get(int(row)); len(value) > 0 {
				expected = appendPrefixed(appendPrefixed(expected, names.Get(index)), value)
			}
		}
		if !bytes.Equal(pairs.Get(position), expected) {
			t.Errorf("row %d has the pairs %q, expected %q", row, pairs.Get(position), expected)
		}
	}
}

func TestFilterReadsOnlyPossibleSections(t *testing.T) {
	const texts = 1<<SectionDirectory | 1<<SectionText | 1<<SectionListText
	for _, block := range generateBlocks(t, 1<<20, "varied-long") {
		source := block.encodeSource(t)
		for text, expected := range map[string]SectionSet{
			"OutOfMemory": texts, "request not modified after 12": texts, "ORD-7G2K9QX4MU": texts,
			"connection reset by peer":             texts | 1<<SectionCodes,
			"4bf92f3577b34da6a3ce929d0e0e4736":     texts | 1<<SectionIDPrefixes,
			"3f2a9c1e-77b1-4c0d-ae55-0a1b2c3d4e5f": texts | 1<<SectionIDPrefixes,
		} {
			recorder := &recordingSource{MemorySource: source}
			requirement := textsearch.NewLiteral(text).Requirement()
			block.checkFilter(t, block.openColumn(t, new(Reader), recorder), requirement)
			expected &= PredictSections(requirement) | 1<<SectionListText
			if recorder.sections&^expected != 0 {
				t.Errorf("%s: filter %q reads the sections %08b, expected at most %08b", block.name, text, recorder.sections, expected)
			}
		}
	}
}

func TestSmallBlocksAreNoLargerThanWithZstd(t *testing.T) {
	const slackBytes = 100 // A header also changes which matches zstd finds.
	var encoder Encoder
	for _, size := range []int{1 << 10, 64 << 10, 128 << 10, 256 << 10} {
		for _, block := range generateBlocks(t, size, "varied-long", "varied-bulk", "wide") {
			var packed []byte
			for row := range block.lines.Len() {
				packed = appendPrefixed(packed, block.lines.Get(row))
			}
			limit := len(encoder.compressBytes(packed))*101/100 + slackBytes
			if actual := countBytes(block.encodeWith(t, &encoder)); actual > limit {
				t.Errorf("%s: %d bytes are stored in %d, expected at most %d", block.name, size, actual, limit)
			}
		}
	}
}
