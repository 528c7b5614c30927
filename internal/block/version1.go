package block

import (
	"bytes"

	"ringlog/internal/block/shred"
	"ringlog/internal/block/split"
)

// version1FrameCount is the length of Info.Frames in version 1.
const version1FrameCount = 2

// The layouts of a part of a body of version 1.
const (
	layoutPlain = iota
	layoutSplit
)

func (d *blockDecoder) readVersion1Keys(r *Rows) {
	d.ReadStrings(&d.keys, d.ReadCount(maxBlockEntries))
	if d.keys.Len() == 0 {
		d.Failf("block has no stream")
	}
	var previous []byte
	for stream := range d.keys.Len() {
		key := d.keys.Get(stream)
		if bytes.Compare(previous, key) >= 0 {
			d.Failf("key of stream %d is empty or out of order", stream)
			return
		}
		previous = key
	}
	r.keys.setKeys(&d.keys)
}

// finishVersion1Head reads the fields after the levels, which are PartSizes and PartIdentity.
func (d *blockDecoder) finishVersion1Head(r *Rows) error {
	d.readSizes(r)
	r.loaded |= PartSizes
	r.encodedIdentity = d.Suspend(r.encodedIdentity[:0])
	r.rawBytes = r.CountRawBytes(Span{To: uint32(r.rowCount)})
	r.metadataNames.list.Reset()
	r.metadataNames.isUnlisted = r.metadataOffsets[r.rowCount] > 0
	return d.Err()
}

// decodeVersion1Body decodes the lines or the metadata into dst.Data. dst.Offsets is set.
func (r *Rows) decodeVersion1Body(dst *shred.Strings, kind frameKind) error {
	// layoutSplit stores the times in a line relative to its timestamp.
	if err := r.decodeParts(PartTimestamps); err != nil {
		return err
	}
	d, err := r.beginFrame(frameLines)
	if err != nil {
		return err
	}
	for _, storedKind := range [...]frameKind{frameLines, frameMetadata} {
		switch layout := d.ReadCount(layoutSplit); {
		case layout == layoutPlain && storedKind == kind:
			dst.Data = d.ReadBytes(dst.Data)
		case layout == layoutPlain:
			d.SkipBytes()
		case storedKind == kind:
			if dst.Data, err = split.Decode(dst.Data, d.ReadSlice(), dst.Offsets, r.Timestamps); err != nil {
				return err
			}
		default:
			d.ReadSlice()
		}
	}
	return d.End()
}

// readVersion1Extents reads the lengths of the heads and the bodies. All bodies precede all heads.
func (l *sectionLayout) readVersion1Extents(blocks []Info) {
	headLengths := l.decoder.ReadColumn(nil, len(blocks))
	for i, length := range l.decoder.ReadColumn(nil, len(blocks)) {
		blocks[i].Frames = []Extent{{}, l.allocateExtent(length)}
	}
	for i, length := range headLengths {
		blocks[i].Frames[frameHead] = l.allocateExtent(length)
	}
}
