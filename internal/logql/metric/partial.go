package metric

import (
	"cmp"
	"slices"

	"ringlog/internal/logql/pipeline"
	"ringlog/internal/model"
)

// Limits bounds one Partial, and the vectors that Evaluate holds at one time. A field that is 0 sets no limit.
type Limits struct {
	MaxSeries int
	MaxBytes  int64
	// Checkpoint, if not nil, is called about once for each series that is processed. It may block to let other work
	// run, and its error ends the operation.
	Checkpoint func() error
	// ReserveBytes, if not nil, is called with each size that is within MaxBytes. Its error ends the operation.
	ReserveBytes func(size int64) error
	// ReserveLabels, if not nil, is called with the memory for the labels of one entry, before each Checkpoint of the stages.
	// Its error ends the operation.
	ReserveLabels func(size int64) error
}

func (l Limits) callCheckpoint() error {
	if l.Checkpoint == nil {
		return nil
	}
	return l.Checkpoint()
}

func (l Limits) check(seriesCount int, size int64) error {
	if err := l.checkSize(seriesCount, size); err != nil {
		return err
	}
	return l.callCheckpoint()
}

func (l Limits) checkSize(seriesCount int, size int64) error {
	if l.MaxSeries > 0 && seriesCount > l.MaxSeries {
		return NewLimitError(
			"the query has more than %d series, the limit; aggregate with sum by (...), or select fewer streams", l.MaxSeries)
	}
	if l.MaxBytes > 0 && size > l.MaxBytes {
		return NewLimitError(
			"the query needs more than %d bytes of memory, the limit; use fewer series, a larger step or a shorter time range", l.MaxBytes)
	}
	return l.reserveBytes(size)
}

func (l Limits) reserveBytes(size int64) error {
	if l.ReserveBytes != nil {
		return l.ReserveBytes(size)
	}
	return nil
}

// seriesPerCheckpoint is the number of small series that are merged or encoded between two checkpoints.
const seriesPerCheckpoint = 256

// Partial is the aggregate of some of the entries of one leaf. However the entries are divided among partials, the
// merged partial is the same. A partial serves one goroutine.
type Partial struct {
	leaf   *Leaf
	steps  Steps
	grid   grid
	limits Limits
	series seriesTable
	size   int64
	// ignored stands for the series that filters do not select. Nothing reads its panes.
	filters []SeriesFilter
	ignored paneSeries
	// sampler is created by the first Add.
	sampler *pipeline.Sampler[paneSeries]
	// countedKey is empty, or is the stream that AddCount has set in sampler.
	countedKey model.StreamKey
	// blockPane is the pane of all rows of the argument of AddRows, or severalPanes.
	blockPane int32
	// isInWindow is a scratch buffer of AddRows.
	isInWindow []bool
	sampleBuffers
}

// NewPartial returns an empty partial. steps must be valid, and equal for all partials of a query.
func (l *Leaf) NewPartial(steps Steps, limits Limits) *Partial {
	return &Partial{leaf: l, steps: steps, grid: l.newGrid(steps), limits: limits}
}

// Size returns the approximate bytes of memory that p uses.
func (p *Partial) Size() int64 { return p.size }

// Add aggregates the entries of run that lie in a window and pass the pipeline. It does not apply the selector, and
// retains no memory of run.
func (p *Partial) Add(run model.Run) error {
	p.setStream(run.Key)
	for entries := run.Entries; len(entries) > 0; {
		paneIndex, remaining := p.grid.getPane(entries[0].Timestamp)
		count := 1
		for count < len(entries) && uint64(entries[count].Timestamp-entries[0].Timestamp) < remaining {
			count++
		}
		if paneIndex >= 0 {
			if err := p.addToPane(paneIndex, run.Key, entries[:count]); err != nil {
				return err
			}
		}
		entries = entries[count:]
	}
	return p.limits.check(len(p.series.all), p.size)
}

func (p *Partial) addToPane(paneIndex int32, key model.StreamKey, entries []model.Entry) error {
	if p.leaf.statistic == statisticCount {
		return p.sampler.Count(entries, func(series *paneSeries, count int64) { p.getPane(series, paneIndex).Count += count })
	}
	for index := range entries {
		series, value, err := p.sampler.Sample(&entries[index])
		if err != nil {
			return err
		}
		if series != nil && series != &p.ignored {
			p.addEntrySample(p.getPane(series, paneIndex), value, key, &entries[index])
		}
	}
	return nil
}

func (p *Partial) addEntrySample(pane *summary, value float64, key model.StreamKey, entry *model.Entry) {
	p.size -= pane.getDetailSize()
	pane.add(p.leaf.statistic, sample{value, entry.Timestamp, key, getEntryOrder(entry)})
	p.size += pane.getDetailSize()
}

func (p *Partial) getSeries(labels model.Metadata) (*paneSeries, error) {
	series, addedBytes := p.series.ensureSeries(labels)
	if addedBytes == 0 {
		return series, nil
	}
	p.size += addedBytes
	return series, p.limits.checkSize(len(p.series.all), p.size)
}

// getPane returns a pane of series, which it inserts if it is missing.
func (p *Partial) getPane(series *paneSeries, index int32) *summary {
	if panes := series.panes; len(panes) > 0 {
		// The prediction is right unless the series has a gap between the last used pane and this one.
		prediction := series.cursor + int(index-panes[series.cursor].Pane)
		if prediction >= 0 && prediction < len(panes) && panes[prediction].Pane == index {
			series.cursor = prediction
			return &panes[prediction]
		}
	}
	position, exists := slices.BinarySearchFunc(series.panes, index, func(pane summary, index int32) int {
		return cmp.Compare(pane.Pane, index)
	})
	if !exists {
		p.size -= summarySize * int64(cap(series.panes))
		series.panes = slices.Insert(series.panes, position, summary{Pane: index})
		p.size += summarySize * int64(cap(series.panes))
	}
	series.cursor = position
	return &series.panes[position]
}

// Merge adds other, a partial of the same leaf and steps, to p.
func (p *Partial) Merge(other *Partial) error {
	for index, series := range other.series.all {
		if err := p.mergeSeries(series, index); err != nil {
			return err
		}
	}
	return nil
}

func (p *Partial) mergeSeries(source *paneSeries, sourceIndex int) error {
	series, err := p.getSeries(source.labels)
	if err != nil {
		return err
	}
	for index := range source.panes {
		p.mergePane(series, &source.panes[index])
	}
	return p.checkMerged(series, sourceIndex)
}

func (p *Partial) mergePane(series *paneSeries, source *summary) {
	pane := p.getPane(series, source.Pane)
	p.size -= pane.getDetailSize()
	pane.merge(p.leaf.statistic, source)
	p.size += pane.getDetailSize()
}

// checkMerged follows the merge of the series with sourceIndex into series.
func (p *Partial) checkMerged(series *paneSeries, sourceIndex int) error {
	if sourceIndex%seriesPerCheckpoint == 0 || p.isLarge(series) {
		return p.limits.check(len(p.series.all), p.size)
	}
	return p.limits.checkSize(len(p.series.all), p.size)
}

// isLarge reports whether the work on series may be much more than that of a checkpoint.
func (p *Partial) isLarge(series *paneSeries) bool {
	const maxSmallBytes = 512
	return len(series.labels)+summarySize*len(series.panes) > maxSmallBytes || p.leaf.statistic >= statisticQuantile
}
