package shred

import (
	"regexp"
	"slices"
	"testing"

	"ringlog/internal/require"
	"ringlog/internal/textsearch"
)

var benchmarkBlocks []*testBlock

// runOnBlocks runs a benchmark for a block of 4 MiB of each format of each workload.
func runOnBlocks(b *testing.B, run func(b *testing.B, block *testBlock)) {
	if benchmarkBlocks == nil {
		benchmarkBlocks = generateBlocks(b, 4<<20, "varied-long", "varied-bulk", "wide")
	}
	for _, block := range benchmarkBlocks {
		b.Run(block.name, func(b *testing.B) {
			b.SetBytes(int64(len(block.lines.Data)))
			run(b, block)
		})
	}
}

func BenchmarkEncode(b *testing.B) {
	var encoder Encoder
	runOnBlocks(b, func(b *testing.B, block *testBlock) {
		storedBytes := countBytes(block.encodeWith(b, &encoder))
		for b.Loop() {
			block.encodeWith(b, &encoder)
		}
		b.ReportMetric(float64(len(block.lines.Data))/float64(storedBytes), "ratio")
	})
}

func BenchmarkRebuild(b *testing.B) {
	for name, step := range map[string]int{"all": 1, "percent": 100, "one": MaxRows} {
		b.Run(name, func(b *testing.B) {
			runOnBlocks(b, func(b *testing.B, block *testBlock) {
				var rows []uint32
				for row := block.lines.Len() - 1; row >= 0; row -= step {
					rows = append(rows, uint32(row))
				}
				var reader Reader
				var lines Strings
				source := block.encodeSource(b)
				for b.Loop() {
					lines.Reset()
					require.NoError(b, block.openColumn(b, &reader, source).AppendRows(&lines, rows))
				}
			})
		})
	}
}

// BenchmarkFilter includes Open. A text that starts with ~ is a pattern for one that is in the block.
func BenchmarkFilter(b *testing.B) {
	for _, search := range [][2]string{
		{"word", "OutOfMemory"}, {"phrase", "request not modified after 12"}, {"order", "ORD-7G2K9QX4MB"},
		{"trace", "4bf92f3577b34da6a3ce929d0e0e4736"}, {"uuid", "3f2a9c1e-77b1-4c0d-ae55-0a1b2c3d4e5f"}, {"hex16", "00f067aa0ba902b7"},
		{"number", "48213977"}, {"address", "10.63.201.177"}, {"field", "user_id=u482139"}, {"percent", "connection reset by peer"},
		{"frequent", "status=200"}, {"listed", "NullPointerException"}, {"present", "~[0-9a-f]{32}|[0-9a-f]{16}"},
	} {
		b.Run(search[0], func(b *testing.B) {
			runOnBlocks(b, func(b *testing.B, block *testBlock) {
				text := search[1]
				if text[0] == '~' {
					text = string(regexp.MustCompile(text[1:]).Find(block.lines.Data))
				}
				requirement := textsearch.NewLiteral(text).Requirement()
				var reader Reader
				source, keep := &recordingSource{MemorySource: block.encodeSource(b)}, make([]bool, block.lines.Len())
				all := slices.Repeat([]bool{true}, len(keep))
				for b.Loop() {
					copy(keep, all)
					require.NoError(b, block.openColumn(b, &reader, source).Filter(requirement, keep))
				}
				b.ReportMetric(float64(source.readBytes/b.N), "read-bytes")
			})
		})
	}
}
