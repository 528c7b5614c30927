package metric

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/envelope"
	"ringlog/internal/logql/pipeline"
	"ringlog/internal/model"
	"ringlog/internal/status"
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
	if l.MaxSeries > 0 && seriesCount > l.MaxSeries {
		return status.Errorf(status.InvalidArgument,
			"the query has more than %d series, the limit; aggregate with sum by (...), or select fewer streams", l.MaxSeries)
	}
	if l.MaxBytes > 0 && size > l.MaxBytes {
		return status.Errorf(status.InvalidArgument,
			"the query needs more than %d bytes of memory, the limit; use fewer series, a larger step or a shorter time range", l.MaxBytes)
	}
	if l.ReserveBytes != nil {
		if err := l.ReserveBytes(size); err != nil {
			return err
		}
	}
	return l.callCheckpoint()
}

// The approximate bytes of memory that a series and a pane use, without labels and detail.
const (
	seriesSize  = 128
	summarySize = 32
)

// paneSeries holds the non-empty panes of one series, in ascending order.
type paneSeries struct {
	_      struct{} `cbor:",toarray"`
	Labels model.Metadata
	Panes  []summary
	// cursor is the index of the element of Panes that was used last.
	cursor int
}

// Partial is the aggregate of some of the entries of one leaf. However the entries are divided among partials, the
// merged partial is the same. A partial serves one goroutine.
type Partial struct {
	leaf   *Leaf
	steps  Steps
	grid   grid
	limits Limits
	series map[string]*paneSeries
	size   int64
	// sampler is created by the first Add.
	sampler *pipeline.Sampler[paneSeries]
	// isInWindow is a scratch buffer of AddRows.
	isInWindow []bool
}

// NewPartial returns an empty partial. steps must be valid, and equal for all partials of a query.
func (l *Leaf) NewPartial(steps Steps, limits Limits) *Partial {
	return &Partial{leaf: l, steps: steps, grid: l.newGrid(steps), limits: limits, series: map[string]*paneSeries{}}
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
	return p.limits.check(len(p.series), p.size)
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
		if series != nil {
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
	if series := p.series[string(labels)]; series != nil {
		return series, nil
	}
	series := &paneSeries{Labels: slices.Clone(labels)}
	p.series[string(labels)] = series
	p.size += seriesSize + 2*int64(len(labels))
	return series, p.limits.check(len(p.series), p.size)
}

// getPane returns a pane of series, which it inserts if it is missing.
func (p *Partial) getPane(series *paneSeries, index int32) *summary {
	if panes := series.Panes; len(panes) > 0 {
		// The guess is right unless the series has a gap between the last used pane and this one.
		guess := series.cursor + int(index-panes[series.cursor].Pane)
		if guess >= 0 && guess < len(panes) && panes[guess].Pane == index {
			series.cursor = guess
			return &panes[guess]
		}
	}
	position, exists := slices.BinarySearchFunc(series.Panes, index, func(pane summary, index int32) int {
		return cmp.Compare(pane.Pane, index)
	})
	if !exists {
		p.size -= summarySize * int64(cap(series.Panes))
		series.Panes = slices.Insert(series.Panes, position, summary{Pane: index})
		p.size += summarySize * int64(cap(series.Panes))
	}
	series.cursor = position
	return &series.Panes[position]
}

// Merge adds other, a partial of the same leaf and steps, to p.
func (p *Partial) Merge(other *Partial) error {
	for _, series := range other.series {
		if err := p.mergeSeries(series); err != nil {
			return err
		}
	}
	return nil
}

func (p *Partial) mergeSeries(source *paneSeries) error {
	series, err := p.getSeries(source.Labels)
	if err != nil {
		return err
	}
	for index := range source.Panes {
		pane := p.getPane(series, source.Panes[index].Pane)
		p.size -= pane.getDetailSize()
		pane.merge(p.leaf.statistic, &source.Panes[index])
		p.size += pane.getDetailSize()
	}
	return p.limits.check(len(p.series), p.size)
}

// partialVersion is the first byte of an encoded partial. The rest is a CBOR sequence of one or more encodedPartial.
const partialVersion = 3

// maxEncodedSeries bounds the series of one encodedPartial, and so the time between two checkpoints.
const maxEncodedSeries = 512

type encodedPartial struct {
	_         struct{} `cbor:",toarray"`
	Steps     Steps
	Statistic statistic
	Series    []*paneSeries
}

// MarshalBinary encodes p for MergeBinary.
func (p *Partial) MarshalBinary() ([]byte, error) {
	buffer := bytes.NewBuffer([]byte{partialVersion})
	series := slices.Collect(maps.Values(p.series))
	// An empty partial is encoded too, so that the receiver checks its steps.
	for isFirst := true; isFirst || len(series) > 0; isFirst = false {
		count := min(len(series), maxEncodedSeries)
		encoded := encodedPartial{Steps: p.steps, Statistic: p.leaf.statistic, Series: series[:count]}
		if err := cmp.Or(cbor.MarshalToBuffer(&encoded, buffer), p.limits.callCheckpoint()); err != nil {
			return nil, err
		}
		series = series[count:]
	}
	return buffer.Bytes(), nil
}

// MergeBinary adds an encoded partial of the same leaf and steps to p.
func (p *Partial) MergeBinary(data []byte) error {
	if len(data) == 0 {
		return fmt.Errorf("%w: the partial aggregate is empty", envelope.ErrCorrupt)
	}
	if err := envelope.CheckVersion(int(data[0]), partialVersion); err != nil {
		return fmt.Errorf("decode partial aggregate: %w", err)
	}
	for rest, isFirst := data[1:], true; isFirst || len(rest) > 0; isFirst = false {
		var encoded encodedPartial
		var err error
		if rest, err = envelope.UnmarshalFirstCBOR(rest, &encoded); err != nil {
			return fmt.Errorf("decode partial aggregate: %w", err)
		}
		if err := p.mergeEncoded(&encoded); err != nil {
			return err
		}
	}
	return nil
}

func (p *Partial) mergeEncoded(encoded *encodedPartial) error {
	if encoded.Steps != p.steps || encoded.Statistic != p.leaf.statistic {
		return fmt.Errorf("partial aggregate has steps %v and statistic %d; expected %v and %d",
			encoded.Steps, encoded.Statistic, p.steps, p.leaf.statistic)
	}
	for index, series := range encoded.Series {
		if series == nil || slices.ContainsFunc(series.Panes, func(pane summary) bool { return !pane.isValid(p.leaf.statistic) }) {
			return fmt.Errorf("series %d of a partial aggregate is malformed", index)
		}
		if err := p.mergeSeries(series); err != nil {
			return err
		}
	}
	return nil
}
