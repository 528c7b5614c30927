package merge

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/storage/summary"
	"ringlog/internal/version"
)

// A summary follows the footer of its object. An ID sketch may follow it. They end with a trailer: the length and the checksum of
// both in 4 bytes each, and sortedMagic or joinedMagic.
const (
	sortedMagic = "RLSM"
	joinedMagic = "RLJN"
)

// idSketchFeature is the ID sketch of an object, and its location in the sources of a task.
var idSketchFeature = version.Feature{Name: "stored ID sketches", Version: 3}

// appendSummary appends the summary to the finished object data, and records its location in object. Only a joined object
// gets the details of a roll-up: it is written once, outside the write path, and stays until it expires. For the same reason, only a
// compaction writes an ID sketch.
func (m *localMerge) appendSummary(ctx context.Context, data []byte, object *catalog.Object) ([]byte, error) {
	built, err := summary.Build(nil, object.Section, block.NewBytesReader(data, 0), m.Class == sched.Round, m.budget.IndexBytes)
	object.SummaryOffset, object.SummaryLength = int64(len(data)), int64(len(built))
	if err == nil && m.Class == sched.Compaction && m.store.IsFeatureActive(idSketchFeature) {
		built, err = block.AppendIDSketch(built, data, object.Section, func() error { return m.slot.Checkpoint(ctx) })
	}
	if err == nil && object.IsJoined {
		err = AddRollupDetails(object, block.NewBytesReader(data, 0))
	}
	if err != nil {
		return nil, fmt.Errorf("summarize object %s: %w", object.Key(), err)
	}
	data = append(data, built...)
	data = binary.LittleEndian.AppendUint32(data, uint32(len(built)))
	data = binary.LittleEndian.AppendUint32(data, envelope.Checksum(built))
	if object.IsJoined {
		return append(data, joinedMagic...), nil
	}
	return append(data, sortedMagic...), nil
}

// Footer is what an object says about itself.
type Footer struct {
	Sections []model.Section
	IsJoined bool
}

// ReadTenantFooter is ReadFooter for an object that may have a summary. It verifies the checksum of that.
func ReadTenantFooter(ctx context.Context, source bucket.Bucket, key string, size int64) (Footer, error) {
	return readTenantFooter(NewBucketReader(ctx, source, key), key, size)
}

func readTenantFooter(read block.ReadFunc, key string, size int64) (footer Footer, err error) {
	var trailer [catalog.SummaryTrailerBytes]byte
	trailerOffset := size - int64(len(trailer))
	if trailerOffset >= 0 {
		if err := read(trailerOffset, trailer[:]); err != nil {
			return footer, err
		}
	}
	length := int64(binary.LittleEndian.Uint32(trailer[:]))
	footer.IsJoined = string(trailer[8:]) == joinedMagic
	if (footer.IsJoined || string(trailer[8:]) == sortedMagic) && length <= trailerOffset {
		size = trailerOffset - length
		stored := make([]byte, length)
		if err := read(size, stored); err != nil {
			return footer, err
		}
		if envelope.Checksum(stored) != binary.LittleEndian.Uint32(trailer[4:]) {
			return footer, fmt.Errorf("object %s: %w: the checksum of its summary is wrong", key, block.ErrCorrupt)
		}
	}
	if footer.Sections, err = block.ReadSections(size, read); err != nil {
		return footer, fmt.Errorf("object %s: %w", key, err)
	}
	return footer, nil
}

// DescribeBlocks sets the key bounds, IsDense and Rollup of object from its index.
func DescribeBlocks(object *catalog.Object, read block.ReadFunc) error {
	index, err := readDescribedIndex(object, read)
	if err != nil {
		return fmt.Errorf("object %s: %w", object.Key(), err)
	}
	blocks := index.GetBlocks()
	if len(blocks) == 0 {
		return fmt.Errorf("object %s: %w: it has no blocks", object.Key(), block.ErrCorrupt)
	}
	bounds := blocks[0]
	for _, info := range blocks {
		if bytes.Compare(info.FirstKey, bounds.FirstKey) < 0 {
			bounds.FirstKey = info.FirstKey
		}
		if bytes.Compare(info.LastKey, bounds.LastKey) > 0 {
			bounds.LastKey = info.LastKey
		}
	}
	object.IsDense = bounds.Codec != block.FastOptions.Codec
	object.SetKeyBounds(bounds.FirstKey, bounds.LastKey)
	return nil
}
