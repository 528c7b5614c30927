package shred

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"ringlog/internal/bench/workload"
	"ringlog/internal/require"
	"ringlog/internal/textsearch"
)

const startTimestamp = 1_799_382_121_000_000_000

// testBlock is the input of an Encoder.
type testBlock struct {
	name       string
	lines      Strings
	timestamps []int64
}

func newTestBlock(name string, lines [][]byte) *testBlock {
	block := &testBlock{name: name}
	for row, line := range lines {
		block.lines.Append(line)
		block.timestamps = append(block.timestamps, startTimestamp+int64(row)*1e6)
	}
	return block
}

// generateBlock returns about size bytes of the lines of one service of a preset, sorted by stream and time.
func generateBlock(t testing.TB, presetName string, service uint32, size int) *testBlock {
	t.Helper()
	preset, err := workload.GetPreset(presetName)
	require.NoError(t, err)
	load, err := workload.New(preset.Config)
	require.NoError(t, err)
	var lines []workload.Line
	for index, total := 0, 0; total < size; index++ {
		for line := range load.GetLines(workload.Push{Index: index, Timestamp: startTimestamp + int64(index*preset.LinesPerPush)*25_000}) {
			if line.Service == service && total < size {
				lines = append(lines, line)
				total += len(load.AppendText(nil, line))
			}
		}
	}
	slices.SortStableFunc(lines, func(a, b workload.Line) int {
		return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Timestamp, b.Timestamp))
	})
	block := &testBlock{name: presetName + "/" + lines[0].GetFormatName()}
	for _, line := range lines {
		block.lines.Append(load.AppendText(nil, line))
		block.timestamps = append(block.timestamps, line.Timestamp)
	}
	return block
}

// generateBlocks returns a block for each format of each preset.
func generateBlocks(t testing.TB, size int, presetNames ...string) (blocks []*testBlock) {
	for _, presetName := range presetNames {
		for service := range uint32(4) {
			blocks = append(blocks, generateBlock(t, presetName, service, size))
		}
	}
	return blocks
}

func (b *testBlock) encodeWith(t testing.TB, encoder *Encoder) Sections {
	encoder.Reset(b.timestamps)
	encoder.AddLines(b.lines)
	sections, err := encoder.Finish()
	require.NoError(t, err)
	return sections
}

func (b *testBlock) encodeSource(t testing.TB) *MemorySource {
	return &MemorySource{b.encodeWith(t, new(Encoder)), b.timestamps}
}

func (b *testBlock) openColumn(t testing.TB, reader *Reader, source Source) Column {
	require.NoError(t, reader.Open(source, len(b.timestamps), 1))
	return reader.GetColumn(0)
}

func countBytes(sections Sections) int { return len(bytes.Join(sections[:], nil)) }

// recordingSource records the sections that are read.
type recordingSource struct {
	*MemorySource
	sections  SectionSet
	readBytes int
}

func (s *recordingSource) ReadSection(section Section) ([]byte, error) {
	s.sections |= 1 << section
	s.readBytes += len(s.Sections[section])
	return s.MemorySource.ReadSection(section)
}

// checkFilter compares Column.Filter with requirement.Match on the lines.
func (b *testBlock) checkFilter(t testing.TB, column Column, requirement textsearch.Requirement) {
	t.Helper()
	keep := make([]bool, b.lines.Len())
	for row := range keep {
		keep[row] = row%17 != 16
	}
	require.NoError(t, column.Filter(requirement, keep))
	for row, isKept := range keep {
		if expected := row%17 != 16 && requirement.Match(b.lines.Get(row)); isKept != expected {
			t.Fatalf("%s: filter %q gives %t for row %d, expected %t: %q", b.name, requirement[0].GetLiterals()[0].Text(), isKept, row, expected, b.lines.Get(row))
		}
	}
}
