package merge

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// maxRollupTermBytes bounds the memory of the terms that are decoded for a roll-up. An index with more gives none.
const maxRollupTermBytes = 1 << 20

// readDescribedIndex returns the index of object, and sets its roll-up if the index has the labels for one.
func readDescribedIndex(object *catalog.Object, read block.ReadFunc) (*block.Index, error) {
	index, err := block.ReadIndexWithoutPostings(object.Section, read, maxRollupTermBytes)
	object.Rollup = nil
	if err != nil || !index.HasLabelNames() || !index.HasLabelValues(model.ServiceNameLabel) {
		return index, err
	}
	blocks := index.GetBlocks()
	rollup := catalog.Rollup{LabelNames: index.GetLabelNames(blocks), Services: index.GetLabelValues(model.ServiceNameLabel, blocks)}
	// The keys without a service are at one end of their block.
	if slices.ContainsFunc(blocks, func(info block.Info) bool {
		return len(info.FirstKey.Get(model.ServiceNameLabel)) == 0 || len(info.LastKey.Get(model.ServiceNameLabel)) == 0
	}) {
		rollup.Services = slices.Insert(rollup.Services, 0, "")
	}
	return index, object.SetRollup(rollup)
}
