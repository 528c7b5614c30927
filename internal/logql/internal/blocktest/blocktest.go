// Package blocktest stores entries in blocks for the tests of evaluation on columns.
package blocktest

import (
	"errors"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

// ScanFunc scans stored entries.
type ScanFunc func(options block.ScanOptions, visit func(*block.Rows) error) error

// StoreRuns writes sorted runs with codec, however few bytes they have.
func StoreRuns(t testing.TB, codec block.Codec, runs ...model.Run) ScanFunc {
	t.Helper()
	writer := block.NewObjectWriter(nil, block.WriterOptions{Codec: codec, BlockBytes: block.FinalOptions.BlockBytes})
	for _, run := range runs {
		_ = writer.WriteRun(run) // EndSection returns the error.
	}
	info, sectionErr := writer.EndSection("tenant")
	data, _, finishErr := writer.Finish()
	read := block.NewBytesReader(data, 0)
	blocks, readErr := block.ReadBlockList(info.Section, read)
	if err := errors.Join(sectionErr, finishErr, readErr); err != nil {
		t.Fatal(err)
	}
	refs := make([]block.Ref, len(blocks))
	for index := range blocks {
		refs[index].Info = &blocks[index]
	}
	return func(options block.ScanOptions, visit func(*block.Rows) error) error {
		scanner := block.NewScanner(options)
		defer scanner.Close()
		return scanner.ScanBlocks(refs, block.NewFetchFunc(func(string) block.ReadFunc { return read }), visit)
	}
}
