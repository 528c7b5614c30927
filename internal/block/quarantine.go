package block

import (
	"encoding/binary"
	"fmt"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// VerifyRecord checks the structure and the checksums of a whole record. It decompresses nothing.
func VerifyRecord(record []byte) error {
	source := recordSource{record: record}
	blockCount, err := source.open(allFrames)
	for index := 0; index < blockCount && err == nil; index++ {
		err = verifyFrames(&source, index)
	}
	return err
}

// verifyFrames checks the checksums of a block whose frames are all fetched.
func verifyFrames(source Source, index int) error {
	info := source.getInfo(index)
	frames := info.resolveFrames(allFrames)
	if info.isVersion1() {
		frames |= 1 << frameLines
	}
	for kind := range frames.all() {
		if _, err := info.openFrame(kind, source.getFrame(index, kind)); err != nil {
			return fmt.Errorf("%s: %w", source.describeBlock(index), err)
		}
	}
	return nil
}

// quarantineMarker takes the position of a section's index. It is not a valid frame, so readers report ErrCorrupt.
const quarantineMarker = "quarantined record"

// QuarantineWriter builds an object that preserves undecodable records. Its footer is valid, but none of its sections is.
// The zero value is ready for use.
type QuarantineWriter struct {
	data     []byte
	sections []model.Section
}

// AddRecord appends the length of record, its bytes and quarantineMarker. Tenants must be added in sorted order.
func (w *QuarantineWriter) AddRecord(tenant string, timeRange model.TimeRange, entryCount int64, record []byte) {
	if len(w.sections) == 0 || w.sections[len(w.sections)-1].Tenant != tenant {
		w.sections = append(w.sections, model.Section{
			Tenant: tenant, Offset: int64(len(w.data)), IndexLength: int64(len(quarantineMarker)), TimeRange: timeRange,
		})
	}
	w.data = binary.AppendUvarint(w.data, uint64(len(record)))
	w.data = append(append(w.data, record...), quarantineMarker...)
	section := &w.sections[len(w.sections)-1]
	section.Length = int64(len(w.data)) - section.Offset
	section.TimeRange = section.TimeRange.Union(timeRange)
	section.EntryCount += entryCount
	section.RawBytes += int64(len(record))
}

// Finish returns the object and its sections.
func (w *QuarantineWriter) Finish() ([]byte, []model.Section) {
	return appendFooter(w.data, new(frame.Encoder), w.sections, footerVersion), w.sections
}
