package block

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ringlog/internal/model"
)

func TestKeysAreDecodedOnlyForBlocksWithASelectedTimestamp(t *testing.T) {
	record := newServiceRecord(rand.New(rand.NewPCG(3, 4)), []string{"api", "cart", "web"})
	object := finishTestObject(t, writeMerged(t, nil, []Source{NewRecordSource(record)}, WriterOptions{BlockBytes: 200}))
	blocks := object.index.GetBlocks()
	refs := make([]Ref, len(blocks))
	for index := range refs {
		refs[index].Info = &blocks[index]
	}
	scan := func(s *Scanner, visit func(*Rows) error) error {
		return s.ScanBlocks(refs, func(reads []Read) error {
			for _, read := range reads {
				copy(read.Data, object.data[read.Offset:])
			}
			return nil
		}, visit)
	}
	for timestamp := range int64(500) {
		instant := model.TimeRange{Min: timestamp, Max: timestamp}
		expected, _ := listLines(t, ScanOptions{TimeRange: model.AllTime}, instant.Contains, scan)
		for _, options := range []ScanOptions{{TimeRange: instant}, {TimeRange: model.AllTime, Timestamps: NewTimestampSet([]int64{timestamp, -5, timestamp})}} {
			actual, stats := listLines(t, options, instant.Contains, scan)
			requireEqual(t, fmt.Sprint("rows at timestamp ", timestamp), fmt.Sprint(expected), fmt.Sprint(actual))
			if int(stats.HeadsDecoded) > len(expected) {
				t.Fatalf("%d heads were decoded for the %d rows at timestamp %d", stats.HeadsDecoded, len(expected), timestamp)
			}
		}
	}
}
