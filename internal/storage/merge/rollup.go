package merge

import (
	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// BuildRollup sets the roll-up of object, whose bytes are data. It decodes the index, and the heads of blocks with several services.
func BuildRollup(object *catalog.Object, data []byte) error {
	extent := block.GetIndexExtent(object.Section)
	index, err := block.ParseIndex(object.Section, data[extent.Offset:][:extent.Length])
	if err != nil {
		return err
	}
	builder, blocks := catalog.NewRollupBuilder(), index.GetBlocks()
	builder.AddLabelNames(index.GetLabelNames(blocks))
	var mixed []block.Ref
	for position := range blocks {
		if service, isOnlyService := blocks[position].GetService(); isOnlyService {
			builder.AddService(string(service), blocks[position].RawBytes)
		} else {
			mixed = append(mixed, block.Ref{Info: &blocks[position]})
		}
	}
	scanner := block.NewScanner(block.ScanOptions{
		TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true, SkipIdentity: true, SkipTimes: true, NeedsSizes: true,
	})
	defer scanner.Close()
	fetch := block.NewFetchFunc(func(string) block.ReadFunc { return block.NewBytesReader(data, 0) })
	err = scanner.ScanBlocks(mixed, fetch, func(rows *block.Rows) error {
		return rows.VisitStreams(block.Intervals{}, func(stream block.StreamStats) error {
			builder.AddService(string(stream.Key.Get(model.ServiceNameLabel)), stream.RawBytes)
			return nil
		})
	})
	if err != nil {
		return err
	}
	return object.SetRollup(builder)
}
