package widesuite

import (
	"bytes"
	"context"
	"hash/crc32"
	"strconv"
	"time"
)

// IsExport reports whether Ringlog answers q through Target.RunCommand.
func (q Query) IsExport() bool { return q.kind == kindExport }

// addExportedLine adds the checksum of text to one of 256 sums, so that the answer stays small and exact in a float.
func (a Answer) addExportedLine(text []byte) {
	checksum := crc32.ChecksumIEEE(text)
	a[strconv.Itoa(int(checksum&0xFF))] += float64(checksum>>8) + 1
}

// fetchExport runs ringlog query, whose rows have the time, the labels and the line.
func fetchExport(ctx context.Context, target Target, expression string) (Answer, error) {
	output, err := target.RunCommand(ctx, "query", expression, "--limit=0",
		"--from="+target.Start.Format(time.RFC3339), "--to="+target.End.Format(time.RFC3339))
	answer := Answer{}
	for row := range bytes.Lines(output) {
		_, text, _ := bytes.Cut(row[:len(row)-1], []byte(`"} `))
		answer.addExportedLine(text)
	}
	return answer, err
}
