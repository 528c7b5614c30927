package merge

import (
	"context"
	"encoding/binary"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/storage/summary"
)

// A summary follows the footer of its object. It ends with a trailer: its length and its checksum in 4 bytes each, and
// summaryMagic.
const (
	summaryMagic        = "RLSM"
	summaryTrailerBytes = 8 + len(summaryMagic)
)

// appendSummary appends the summary to the finished object data, and records its location in object.
func appendSummary(data []byte, object *catalog.Object, withTimestamps bool) ([]byte, error) {
	built, err := summary.Build(nil, object.Section, block.NewBytesReader(data, 0), withTimestamps)
	if err != nil {
		return nil, fmt.Errorf("summarize object %s: %w", object.Key(), err)
	}
	object.SummaryOffset = int64(len(data))
	object.SummaryLength = int64(len(built))
	data = append(data, built...)
	data = binary.LittleEndian.AppendUint32(data, uint32(len(built)))
	data = binary.LittleEndian.AppendUint32(data, envelope.Checksum(built))
	return append(data, summaryMagic...), nil
}

// ReadTenantFooter is ReadFooter for a tenant object. It verifies the checksum of the summary, if there is one.
func ReadTenantFooter(ctx context.Context, source bucket.Bucket, key string, size int64) ([]model.Section, error) {
	var trailer [summaryTrailerBytes]byte
	trailerOffset := size - int64(len(trailer))
	if trailerOffset >= 0 {
		if err := source.ReadRange(ctx, key, trailerOffset, trailer[:]); err != nil {
			return nil, fmt.Errorf("object %s: %w", key, err)
		}
	}
	length := int64(binary.LittleEndian.Uint32(trailer[:]))
	if string(trailer[8:]) != summaryMagic || length > trailerOffset {
		return ReadFooter(ctx, source, key, size)
	}
	stored := make([]byte, length)
	if err := source.ReadRange(ctx, key, trailerOffset-length, stored); err != nil {
		return nil, fmt.Errorf("object %s: %w", key, err)
	}
	if envelope.Checksum(stored) != binary.LittleEndian.Uint32(trailer[4:]) {
		return nil, fmt.Errorf("object %s: %w: the checksum of its summary is wrong", key, block.ErrCorrupt)
	}
	return ReadFooter(ctx, source, key, trailerOffset-length)
}
