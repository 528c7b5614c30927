package pipeline

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

// rebuiltChunkRows is the number of deferred rows whose lines are rebuilt at once, so that they stay in the CPU cache.
const rebuiltChunkRows = 256

// resolveDeferred rejects the deferred rows that fail a line filter or isKept, and deselects all rejected rows. It sets the
// stream of p.program before it calls isKept.
func (p *predicate) resolveDeferred(isKept func(row uint32, entry *model.Entry) (bool, error)) error {
	p.deselectRejected()
	if len(p.deferred) == 0 {
		return p.state.checkpoints.Err()
	}
	slices.Sort(p.deferred)
	if err := p.rows.Load(block.PartTimestamps | block.PartLevels); err != nil {
		return err
	}
	getLine, err := p.openLines()
	if err != nil {
		return err
	}
	getMetadata, err := p.openMetadata()
	if err != nil {
		return err
	}
	var entry model.Entry
	spans, keptCount, stream := p.rows.Spans, 0, uint32(unknownCode)
	for position, row := range p.deferred {
		for row >= spans[0].To {
			spans = spans[1:]
		}
		if spans[0].Stream != stream {
			stream = spans[0].Stream
			p.program.loader.setStream(p.rows.GetKey(stream))
		}
		entry.Timestamp = p.rows.Timestamps[row]
		entry.Level = model.Level(p.rows.Levels[row])
		entry.Metadata = getMetadata(row)
		if entry.Line, err = getLine(position); err != nil {
			return err
		}
		isMatch := matchAll(p.deferredFilters, entry.Line, p.state.checkpoints)
		if isMatch {
			isMatch, err = isKept(row, &entry)
		}
		// The error of a checkpoint makes the result of the stages void, including their error.
		if checkpointErr := p.state.checkpoints.AddWork(1 + len(entry.Line) + len(entry.Metadata)); checkpointErr != nil {
			return checkpointErr
		}
		if err != nil {
			return err
		}
		if isMatch {
			p.deferred[keptCount] = row
			keptCount++
		}
	}
	p.deferred = p.deferred[:keptCount]
	p.deselectRejected()
	return nil
}

// openLines returns a function that must be called with each index of p.deferred in order.
func (p *predicate) openLines() (getLine func(position int) ([]byte, error), err error) {
	if !p.deferredInput.Lines {
		return func(int) ([]byte, error) { return nil, nil }, nil
	}
	shredded, err := p.rows.OpenShredded()
	if err != nil {
		return nil, err
	}
	if shredded == nil {
		return func(position int) ([]byte, error) { return p.rows.GetLine(p.deferred[position]), nil }, p.rows.Load(block.PartLines)
	}
	return func(position int) ([]byte, error) {
		if position%rebuiltChunkRows == 0 {
			p.lines.Reset()
			if err := shredded.AppendRows(&p.lines, p.deferred[position:min(position+rebuiltChunkRows, len(p.deferred))]); err != nil {
				return nil, err
			}
		}
		return p.lines.Get(position % rebuiltChunkRows), nil
	}, nil
}

// openMetadata returns a function whose result has at least the pairs that p.program reads, and is valid until its next call.
func (p *predicate) openMetadata() (getMetadata func(row uint32) model.Metadata, err error) {
	if p.deferredInput.AllMetadata && p.rows.HasMetadata() {
		return p.rows.GetMetadata, p.rows.Load(block.PartMetadata)
	}
	names := slices.DeleteFunc(slices.Clone(p.deferredInput.MetadataNames), func(name string) bool { return !p.rows.MayHaveMetadata(name) })
	columns := make([]*block.Column, len(names))
	for index, name := range names {
		if columns[index], err = p.rows.ReadMetadataColumn(name); err != nil {
			return nil, err
		}
	}
	return func(row uint32) model.Metadata {
		p.metadata = p.metadata[:0]
		for index, column := range columns {
			if column.Codes[row] != absentCode {
				p.metadata = model.AppendMetadataPair(p.metadata, names[index], viewAsString(column.Get(row)))
			}
		}
		return p.metadata
	}, nil
}
