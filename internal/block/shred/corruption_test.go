package shred

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/block/frame"
	"ringlog/internal/textsearch"
)

// readEverything calls every method of a Reader, and returns the first error.
func readEverything(reader *Reader, source Source, rowCount int, requirement textsearch.Requirement) error {
	if err := reader.Open(source, rowCount, 1); err != nil {
		return err
	}
	column := reader.GetColumn(0)
	rowsErr := column.AppendRows(new(Strings), []uint32{uint32(rowCount / 2)}[:min(rowCount, 1)])
	filterErr := column.Filter(requirement, slices.Repeat([]bool{true}, rowCount))
	shapes, _ := column.ReadShapes() // The next call repeats its error.
	rowShapes, shapesErr := column.ReadRowShapes()
	if shapesErr == nil && rowCount > 0 {
		for _, index := range shapes.Shapes[rowShapes[0]] {
			if piece := shapes.Pieces[index]; piece.Class != ClassNone {
				_, excludesErr := column.ExcludesValues(piece.Field, 1, textsearch.NewClause(textsearch.NewLiteral("a")))
				shapesErr = errors.Join(excludesErr, column.ReadField(new(Values), piece.Field, []uint32{0}))
			}
		}
	}
	_, sketchErr := column.BuildSketch(nil)
	return errors.Join(rowsErr, filterErr, shapesErr, sketchErr, column.AppendAll(new(Strings)))
}

// FuzzCorruptBlock changes bytes of valid blocks, those of the directory before its compression.
func FuzzCorruptBlock(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed)
	}
	generated := generateBlocks(f, 150<<10, "varied-long")
	// These have enough rows for lazy nodes.
	generated = append(generated, generateBlocks(f, 300<<10, "varied-mixed")...)
	var encoder Encoder
	var reader Reader
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(4, seed))
		block := generateRandomBlock("random", random)
		if seed%5 == 0 || block.lines.Len() == 0 {
			block = generated[random.IntN(len(generated))]
		}
		sections := block.encodeWith(t, &encoder)
		sections[SectionDirectory] = encoder.directory
		for range 40 {
			source := &MemorySource{sections, block.timestamps}
			changed := &source.Sections[random.IntN(2)*random.IntN(int(SectionCount))]
			*changed = corruptBytes(bytes.Clone(*changed), random)
			var fields frame.Encoder
			fields.BeginFields(nil, frame.CodecMinLZ)
			fields.WriteCount(len(block.lines.Data))
			fields.WriteBytes(source.Sections[SectionDirectory])
			source.Sections[SectionDirectory] = fields.EndFields()
			if err := readEverything(&reader, source, block.lines.Len(), drawRequirement(block, random)); err != nil && !errors.Is(err, frame.ErrCorrupt) {
				t.Fatalf("error is %v, expected frame.ErrCorrupt", err)
			}
		}
	})
}

func corruptBytes(data []byte, random *rand.Rand) []byte {
	for count := 1 + random.IntN(2); count > 0 && len(data) > 0; count-- {
		switch position := random.IntN(len(data)); random.IntN(8) {
		case 0:
			data = data[:position]
		case 1:
			data[position] = byte(random.Uint32())
		case 2:
			data[position] = 0
		default:
			data[position] ^= 1 << random.IntN(8)
		}
	}
	return data
}

var errUnavailable = errors.New("unavailable")

// failingSource fails to read one section, or the timestamps for SectionCount.
type failingSource struct {
	*MemorySource
	failing Section
}

func (s failingSource) ReadSection(section Section) ([]byte, error) {
	if section == s.failing {
		return nil, errUnavailable
	}
	return s.MemorySource.ReadSection(section)
}

func (s failingSource) ReadTimestamps() ([]int64, error) {
	if s.failing == SectionCount {
		return nil, errUnavailable
	}
	return s.Timestamps, nil
}

func TestSourceErrorIsNotCorruption(t *testing.T) {
	block := generateBlock(t, "varied-long", 3, 2<<20)
	source, random := block.encodeSource(t), rand.New(rand.NewPCG(5, 5))
	var reader Reader
	for section := range SectionCount + 1 {
		for range 10 {
			err := readEverything(&reader, failingSource{source, section}, block.lines.Len(), drawRequirement(block, random))
			if !errors.Is(err, errUnavailable) || errors.Is(err, frame.ErrCorrupt) {
				t.Fatalf("section %d: error is %v, expected that of the source", section, err)
			}
		}
	}
}
