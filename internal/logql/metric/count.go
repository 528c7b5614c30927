package metric

import (
	"bytes"
	"cmp"

	"ringlog/internal/block"
	"ringlog/internal/logql/pipeline"
	"ringlog/internal/model"
)

// CountsColumns reports whether l counts entries, and reads only their stream, level and metadata.
func (l *Leaf) CountsColumns() bool {
	return l.statistic == statisticCount && l.Pipeline.GetLineUse() == pipeline.LineUnused
}

// ReadsLines reports whether l needs more of the lines than a search for literal text does.
func (l *Leaf) ReadsLines() bool { return l.Pipeline.GetLineUse() == pipeline.LineRead }

// AddColumns counts the entries of one stream that have no metadata which the leaf reads. The leaf must satisfy
// CountsColumns. timestamps is sorted and not empty, and levels holds a model.Level for each.
func (p *Partial) AddColumns(key model.StreamKey, timestamps, levels []int64) error {
	p.setStream(key)
	for len(timestamps) > 0 {
		paneIndex, remaining := p.grid.getPane(timestamps[0])
		count := countWithin(timestamps, remaining)
		if paneIndex >= 0 {
			if err := p.countLevels(paneIndex, levels[:count]); err != nil {
				return err
			}
		}
		timestamps, levels = timestamps[count:], levels[count:]
	}
	return p.limits.check(len(p.series.all), p.size)
}

// countWithin returns the number of the sorted timestamps that are less than duration after the first.
func countWithin(timestamps []int64, duration uint64) int {
	count := len(timestamps)
	if uint64(timestamps[count-1]-timestamps[0]) >= duration {
		for count = 1; uint64(timestamps[count]-timestamps[0]) < duration; count++ {
		}
	}
	return count
}

func countByLevel(levels []int64) (counts [model.LevelCount]int64) {
	// Two tables halve the wait for the previous increment of the same element.
	var otherCounts [model.LevelCount]int64
	for ; len(levels) >= 2; levels = levels[2:] {
		counts[model.Level(levels[0])%model.LevelCount]++
		otherCounts[model.Level(levels[1])%model.LevelCount]++
	}
	if len(levels) == 1 {
		counts[model.Level(levels[0])%model.LevelCount]++
	}
	for level, count := range otherCounts {
		counts[level] += count
	}
	return counts
}

func (p *Partial) countLevels(paneIndex int32, levels []int64) error {
	if len(levels) == 1 {
		return p.addCount(paneIndex, model.Level(levels[0]), 1)
	}
	for level, count := range countByLevel(levels) {
		if count > 0 {
			if err := p.addCount(paneIndex, model.Level(level), count); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Partial) addCount(paneIndex int32, level model.Level, count int64) error {
	series, err := p.sampler.SampleLevel(level)
	if series != nil && err == nil {
		p.getPane(series, paneIndex).Count += count
	}
	return err
}

func (p *Partial) setStream(key model.StreamKey) {
	if p.sampler == nil {
		p.sampler = pipeline.NewSampler(p.leaf.Pipeline, p.resolveSeries)
		p.sampler.SetCheckpoint(func() error {
			if p.limits.ReserveLabels != nil {
				if err := p.limits.ReserveLabels(p.sampler.GetLabelBytes()); err != nil {
					return err
				}
			}
			return p.limits.callCheckpoint()
		})
	}
	p.sampler.SetStream(key)
	p.countedKey = p.countedKey[:0]
}

// GetPaneEnd returns the last timestamp that is in the same windows as timestamp.
func (p *Partial) GetPaneEnd(timestamp int64) int64 {
	_, remaining := p.grid.getPane(timestamp)
	return subtractSaturating(timestamp, 1-int64(remaining))
}

// AddCount adds count entries to the pane of timestamp. The leaf must satisfy CountsColumns, and the entries have no
// metadata that it reads.
func (p *Partial) AddCount(key model.StreamKey, level model.Level, timestamp, count int64) error {
	paneIndex, _ := p.grid.getPane(timestamp)
	if paneIndex < 0 {
		return nil
	}
	if len(key) > 0 && bytes.Equal(key, p.countedKey) {
		return cmp.Or(p.addCount(paneIndex, level, count), p.limits.checkSize(len(p.series.all), p.size))
	}
	p.setStream(key)
	p.countedKey = append(p.countedKey, key...)
	if err := p.addCount(paneIndex, level, count); err != nil {
		return err
	}
	return p.limits.check(len(p.series.all), p.size)
}

// IsDecidedByHead reports whether AddColumns can replace AddRows for rows.
func (p *Partial) IsDecidedByHead(rows *block.Rows) bool {
	p.setStream(nil)
	return p.leaf.statistic == statisticCount && p.sampler.IsDecidedByHead(rows)
}
