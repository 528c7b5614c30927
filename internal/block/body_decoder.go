package block

import (
	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
)

// Load decodes those of parts that are not loaded yet, at least for the selected rows.
func (r *Rows) Load(parts Parts) error {
	if parts&^r.loaded == 0 {
		return nil
	}
	return r.explainError(r.decodeParts(parts))
}

func (r *Rows) decodeParts(parts Parts) error {
	if parts&PartIdentity != 0 {
		parts |= headParts
	}
	err := r.fetchFrames((parts &^ r.loaded).getFrames())
	for part := PartTimestamps; part != 0 && err == nil; part >>= 1 {
		switch part & parts &^ r.loaded {
		case PartTimestamps:
			err = r.decodeTimestamps()
		case PartLevels:
			err = r.decodeLevels()
		case PartSizes:
			err = r.decodeSizes()
		case PartIdentity:
			err = r.decodeIdentity()
		case PartMetadata:
			err = r.decodeMetadata()
		case PartLines:
			err = r.decodeLines()
		}
		if err == nil {
			r.loaded |= part & parts
		}
	}
	r.countBodyBytes()
	return err
}

func (r *Rows) decodeLines() error {
	r.scanner.stats.BodiesDecoded++
	if !r.info.hasFrame(firstLineFrame) {
		return r.decompressFrame(&r.lines, frameLines)
	}
	reader, err := r.scanner.lineReader.open(r, firstLineFrame, 1)
	if err != nil {
		return err
	}
	r.lines.Reset()
	r.scanner.rows = r.ListRows(r.scanner.rows)
	rows := r.scanner.rows
	if len(rows) == r.rowCount {
		return reader.GetColumn(0).AppendAll(&r.lines)
	}
	if err := reader.GetColumn(0).AppendRows(&r.lines, rows); err != nil {
		return err
	}
	r.spreadOffsets(&r.lines, rows)
	return nil
}

// spreadOffsets converts list, which has a string for each of rows, to a list with one for each row of the block.
func (r *Rows) spreadOffsets(list *shred.Strings, rows []uint32) {
	offsets := frame.Resize(r.scanner.offsets, r.rowCount+1)
	offsets[0] = 0
	index := 0
	for row := range r.rowCount {
		offsets[row+1] = offsets[row]
		if index < len(rows) && int(rows[index]) == row {
			index++
			offsets[row+1] = list.Offsets[index]
		}
	}
	list.Offsets, r.scanner.offsets = offsets, list.Offsets
}

// decompressFrame sets dst to the content of frameLines or frameMetadata.
func (r *Rows) decompressFrame(dst *shred.Strings, kind frameKind) error {
	dst.Data = dst.Data[:0]
	if kind == frameMetadata && !r.HasMetadata() {
		dst.Offsets = frame.ResizeZeroed(dst.Offsets, r.rowCount+1)
		return nil
	}
	if err := r.decodeParts(PartSizes); err != nil {
		return err
	}
	offsets := r.lineOffsets
	if kind == frameMetadata {
		offsets = r.metadataOffsets
	}
	dst.Offsets = append(dst.Offsets[:0], offsets...)
	expectedBytes := int(offsets[r.rowCount])
	if expectedBytes == 0 {
		return nil
	}
	if err := r.readFrameBytes(dst, kind); err != nil {
		return err
	}
	if len(dst.Data) != expectedBytes && len(r.Spans) > 0 {
		return newCorruptionError("frame %d decodes to %d bytes, but the sizes sum to %d", kind, len(dst.Data), expectedBytes)
	}
	return nil
}

func (r *Rows) readFrameBytes(dst *shred.Strings, kind frameKind) error {
	if r.info.isVersion1() {
		return r.decodeVersion1Body(dst, kind)
	}
	if r.scanner.sharedRecord != nil && kind == frameLines {
		lines, err := r.scanner.loadSharedLines(r.Block)
		r.aliasLines(lines)
		return err
	}
	cacheable := r.getCacheableBlock(kind)
	if cacheable != nil && cacheable.cachedLines != nil {
		r.aliasLines(cacheable.cachedLines)
		return nil
	}
	d, err := r.beginFrame(kind)
	if err != nil {
		return err
	}
	cache, offset := r.scanner.options.LineCache, r.info.getExtent(kind).Offset
	if cacheable == nil || !cache.RecordMiss(cacheable.Object, offset) {
		dst.Data = d.ReadBytes(dst.Data)
		return d.End()
	}
	r.aliasLines(d.ReadBytes(nil))
	if err := d.End(); err != nil {
		return err
	}
	cache.SetLines(cacheable.Object, offset, dst.Data)
	return nil
}

// OpenShredded returns the lines as a shredded column, whose fields can be read without rebuilding the lines. It
// returns nil if the lines are byte-compressed.
func (r *Rows) OpenShredded() (*shred.Column, error) {
	if !r.info.hasFrame(firstLineFrame) {
		return nil, nil
	}
	reader, err := r.scanner.lineReader.open(r, firstLineFrame, 1)
	if err != nil {
		return nil, r.explainError(err)
	}
	column := reader.GetColumn(0)
	return &column, nil
}
