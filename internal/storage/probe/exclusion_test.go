package probe

import (
	"errors"
	"slices"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

func TestCandidatesAfterADeletedRowAreFound(t *testing.T) {
	run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "a"}})}
	stream := Stream{Key: run.Key}
	for timestamp := range int64(3) {
		run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp})
		stream.Fingerprints = append(stream.Fingerprints, Fingerprint{timestamp, hashIdentity(HashKey(run.Key), 0, 0)})
	}
	writer := block.NewObjectWriter(nil, block.FinalOptions)
	writeError := writer.WriteRun(run)
	info, sectionError := writer.EndSection("acme")
	data, _, finishError := writer.Finish()
	read := block.NewBytesReader(data, 0)
	blocks, readError := block.ReadBlockList(info.Section, read)

	var actual []uint32
	err := Set{stream}.VisitCandidates(func(options block.ScanOptions) *block.Scanner {
		options.Exclusions = block.Exclusions{{TimeRange: model.TimeRange{Min: 1, Max: 1}}}
		return block.NewScanner(options)
	}, AppendRefs(nil, "object", blocks), block.NewFetchFunc(func(string) block.ReadFunc { return read }), func(rows *block.Rows) error {
		actual = rows.ListRows(nil)
		return nil
	})
	if err := errors.Join(writeError, sectionError, finishError, readError, err); err != nil || !slices.Equal(actual, []uint32{0, 2}) {
		t.Errorf("the candidates are the rows %v, expected 0 and 2; error %v", actual, err)
	}
}
