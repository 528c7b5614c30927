package metric

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql/pipeline"
	"ringlog/internal/model"
)

// rowReader is the state of Partial.AddRows.
type rowReader struct {
	columns pipeline.Columns
	// usesHeads is true if the head and the sizes of a block suffice, unless it has metadata that the leaf reads.
	usesHeads bool
	entries   []model.Entry
}

func (l *Leaf) newRowReader() *rowReader {
	return &rowReader{
		columns:   l.Pipeline.Columns(),
		usesHeads: (l.statistic == statisticCount || l.statistic == statisticBytes) && l.Pipeline.ReadsOnlyLabelsAndLength(),
	}
}

// NewScanOptions returns the options of a scan whose rows go to a partial of WithoutDecidedFilters. They serve one
// goroutine.
func (l *Leaf) NewScanOptions(keys block.KeyRange, timeRange model.TimeRange) block.ScanOptions {
	reader := l.WithoutDecidedFilters().newRowReader()
	readsMetadata := reader.columns.AllMetadata || len(reader.columns.MetadataNames) > 0
	options := block.ScanOptions{
		Selector: l.Pipeline.Selector(), KeyRange: keys, TimeRange: timeRange, SkipIdentity: true,
		SkipLines: reader.usesHeads || !reader.columns.Lines, SkipMetadata: reader.usesHeads || !readsMetadata,
		NeedsSizes: reader.usesHeads && l.statistic == statisticBytes,
	}
	if l.Pipeline.HasLineFilter() {
		options.LineFilter = l.Pipeline.NewLineFilter()
	}
	if name, filter := l.Pipeline.NewParsedLabelFilter(); filter != nil {
		options.ParsedLabel = name
		options.ParsedLabelFilter = filter
	}
	return options
}

// AddRows is Add for the selected rows of a block. It may deselect rows that give no sample.
func (p *Partial) AddRows(rows *block.Rows) error {
	if p.reader == nil {
		p.reader = p.leaf.newRowReader()
	}
	columns := &p.reader.columns
	readsMetadata := columns.AllMetadata && rows.HasMetadata() || slices.ContainsFunc(columns.MetadataNames, rows.MayHaveMetadata)
	if p.reader.usesHeads && !readsMetadata {
		return p.addHeads(rows)
	}
	var parts block.Parts
	if columns.Lines {
		parts |= block.PartLines
	}
	if readsMetadata {
		parts |= block.PartMetadata
	}
	if err := rows.Load(parts); err != nil {
		return err
	}
	for _, span := range rows.Spans {
		p.reader.entries = p.reader.entries[:0]
		for row := span.From; row < span.To; row++ {
			p.reader.entries = append(p.reader.entries, rows.GetEntry(row))
		}
		if err := p.Add(model.Run{Key: rows.GetKey(span.Stream), Entries: p.reader.entries}); err != nil {
			return err
		}
	}
	return nil
}

func (p *Partial) addHeads(rows *block.Rows) error {
	if p.leaf.statistic == statisticBytes {
		return p.addSizes(rows)
	}
	for _, span := range rows.Spans {
		if err := p.AddColumns(rows.GetKey(span.Stream), rows.Timestamps[span.From:span.To], rows.Levels[span.From:span.To]); err != nil {
			return err
		}
	}
	return nil
}

func (p *Partial) addSizes(rows *block.Rows) error {
	if err := rows.Load(block.PartSizes); err != nil {
		return err
	}
	for _, span := range rows.Spans {
		p.setStream(rows.GetKey(span.Stream))
		for row := span.From; row < span.To; row++ {
			paneIndex, _ := p.grid.getPane(rows.Timestamps[row])
			if paneIndex < 0 {
				continue
			}
			series, err := p.sampler.SampleLevel(model.Level(rows.Levels[row]))
			if err != nil {
				return err
			}
			if series != nil {
				p.getPane(series, paneIndex).add(statisticBytes, sample{value: float64(rows.GetLineBytes(row))})
			}
		}
	}
	return p.limits.check(len(p.series), p.size)
}
