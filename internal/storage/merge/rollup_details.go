package merge

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// maxRollupValueBytes bounds the label values in the roll-up of an object.
const maxRollupValueBytes = 512

// AddRollupDetails adds totals and label values to the roll-up that DescribeBlocks gave object. It reads the heads of all blocks.
func AddRollupDetails(object *catalog.Object, read block.ReadFunc) error {
	rollup := object.GetRollup()
	if rollup == nil {
		return nil
	}
	index, err := block.ReadIndexWithoutPostings(object.Section, read, maxRollupTermBytes)
	if err != nil {
		return err
	}
	blocks := index.GetBlocks()
	refs := make([]block.Ref, len(blocks))
	for position := range blocks {
		refs[position].Info = &blocks[position]
	}
	scanner := block.NewScanner(block.ScanOptions{TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true, SkipIdentity: true, NeedsSizes: true})
	defer scanner.Close()
	scan := totalsScan{totals: catalog.Totals{}, metadataNames: map[string]bool{}}
	if err := scanner.ScanBlocks(refs, block.NewFetchFunc(func(string) block.ReadFunc { return read }), scan.addRows); err != nil || scan.isIncomplete {
		return err
	}
	rollup.MetadataNames = slices.Sorted(maps.Keys(scan.metadataNames))
	rollup.LabelValues = selectLabelValues(index, rollup.LabelNames)
	if err := rollup.SetTotals(scan.totals); err != nil {
		return err
	}
	return object.SetRollup(*rollup)
}

// selectLabelValues returns the values of as many of names as fit in maxRollupValueBytes.
func selectLabelValues(index *block.Index, names []string) map[string][]string {
	valuesByLabel, sizes := map[string][]string{}, map[string]int{}
	for _, name := range names {
		if name != model.ServiceNameLabel && index.HasLabelValues(name) {
			valuesByLabel[name], sizes[name] = index.GetLabelValues(name, index.GetBlocks()), len(name)
			for _, value := range valuesByLabel[name] {
				sizes[name] += 1 + len(value)
			}
		}
	}
	totalBytes := 0
	for _, name := range slices.SortedStableFunc(slices.Values(names), func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) }) {
		if totalBytes += sizes[name]; totalBytes > maxRollupValueBytes {
			delete(valuesByLabel, name)
		}
	}
	return valuesByLabel
}

// totalsScan sums the entries of one object.
type totalsScan struct {
	totals        catalog.Totals
	metadataNames map[string]bool
	// isIncomplete is set if a head does not list its metadata names, or if the result cannot fit in a roll-up.
	isIncomplete bool
}

func (s *totalsScan) addRows(rows *block.Rows) error {
	names, isComplete := rows.ListMetadataNames()
	if s.isIncomplete = s.isIncomplete || !isComplete || len(s.totals)+len(s.metadataNames) > catalog.MaxRollupDetailBytes; s.isIncomplete {
		return nil
	}
	for index := range names.Len() {
		s.metadataNames[string(names.Get(index))] = true
	}
	if err := rows.Load(block.PartTimestamps | block.PartLevels | block.PartSizes); err != nil {
		return err
	}
	services := rows.GetLabelColumn(model.ServiceNameLabel)
	// total is that of service in periodRange.
	var total *catalog.Total
	var service []byte
	periodRange := model.EmptyTimeRange
	for _, remaining := range rows.Spans {
		for remaining.From < remaining.To {
			timestamps := rows.Timestamps[remaining.From:remaining.To]
			if !periodRange.Contains(timestamps[0]) || !bytes.Equal(service, services.Get(remaining.Stream)) {
				period := catalog.GetPeriod(timestamps[0])
				service, periodRange = services.Get(remaining.Stream), period.GetTimeRange()
				total = s.totals.GetOrCreate(catalog.TotalKey{Service: string(service), Period: period})
			}
			span := remaining
			span.To = span.From + uint32(sort.Search(len(timestamps), func(row int) bool { return timestamps[row] > periodRange.Max }))
			total.RawBytes += rows.CountRawBytes(span)
			for _, level := range rows.Levels[span.From:span.To] {
				total.EntryCounts[level]++
			}
			remaining.From = span.To
		}
	}
	return nil
}
