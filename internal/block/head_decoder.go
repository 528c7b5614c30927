package block

import (
	"bytes"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// blockDecoder holds the temporary buffers for decoding blocks.
type blockDecoder struct {
	frame.Decoder
	firstTimes, timeDeltas, arrivalLags, origins []int64
}

// decodeKeys decodes the stream keys, with which a head starts.
func (d *blockDecoder) decodeKeys(b *decodedBlock, head []byte) error {
	d.Begin(head)
	d.ReadStrings(&b.keys, d.ReadCount(maxBlockEntries))
	if b.keys.Len() == 0 {
		d.Failf("block has no stream")
	}
	var previous []byte
	for stream := range b.keys.Len() {
		key := b.keys.Get(stream)
		if bytes.Compare(previous, key) >= 0 {
			d.Failf("key of stream %d is empty or out of order", stream)
		}
		previous = key
	}
	return d.Err()
}

// decodeColumns continues with the head that was passed to decodeKeys.
func (d *blockDecoder) decodeColumns(b *decodedBlock) error {
	streamCount := b.keys.Len()
	b.streamOffsets = d.ReadOffsets(b.streamOffsets, streamCount, maxBlockEntries)
	for stream := range streamCount {
		if b.streamOffsets[stream] == b.streamOffsets[stream+1] {
			d.Failf("stream %d has no entry", stream)
			return d.Err()
		}
	}
	rowCount := int(b.streamOffsets[streamCount])
	d.readTimestamps(b, rowCount)
	b.levels = d.ReadColumn(b.levels, rowCount)
	for row, level := range b.levels {
		if uint64(level) >= uint64(model.LevelCount) {
			d.Failf("row %d has the unknown level %d", row, level)
			break
		}
	}
	b.lineOffsets = d.ReadOffsets(b.lineOffsets, rowCount, frame.MaxFieldBytes)
	b.metadataOffsets = d.ReadOffsets(b.metadataOffsets, rowCount, frame.MaxFieldBytes)
	b.encodedIdentity = d.Suspend(b.encodedIdentity[:0])
	return d.Err()
}

func (d *blockDecoder) decodeIdentity(b *decodedBlock) error {
	rowCount := len(b.timestamps)
	d.Resume(b.encodedIdentity)
	d.readPushes(b, rowCount)
	b.positions = d.ReadColumn(b.positions, rowCount)
	b.occurrences = d.ReadColumn(b.occurrences, rowCount)
	return d.End()
}

func (d *blockDecoder) readTimestamps(b *decodedBlock, rowCount int) {
	unit := int64(d.ReadCount(maxTimestampUnit))
	d.firstTimes = d.ReadColumn(d.firstTimes, b.keys.Len())
	d.timeDeltas = d.ReadColumn(d.timeDeltas, rowCount-b.keys.Len())
	b.timestamps = frame.Resize(b.timestamps, rowCount)
	deltas := d.timeDeltas
	for stream, firstTime := range d.firstTimes {
		timestamps := b.timestamps[b.streamOffsets[stream]:b.streamOffsets[stream+1]]
		previous := firstTime * unit
		timestamps[0] = previous
		for i, delta := range deltas[:len(timestamps)-1] {
			timestamp := previous + delta*unit
			if timestamp < previous {
				d.Failf("timestamps of stream %d are out of order", stream)
				return
			}
			timestamps[i+1], previous = timestamp, timestamp
		}
		deltas = deltas[len(timestamps)-1:]
	}
}

func (d *blockDecoder) readPushes(b *decodedBlock, rowCount int) {
	pushCount := d.ReadCount(rowCount)
	d.arrivalLags = d.ReadColumn(d.arrivalLags, pushCount)
	d.origins = d.ReadColumn(d.origins, pushCount)
	b.pushIndexes = d.ReadColumn(b.pushIndexes, rowCount)
	b.pushIndexes[0] = referenceNewPush
	b.pushes = b.pushes[:0]
	var current int64
	for row, reference := range b.pushIndexes {
		switch {
		case reference == referenceSamePush:
		case reference == referenceNewPush && len(b.pushes) < pushCount:
			current = int64(len(b.pushes))
			arrival := b.timestamps[row]/nanosecondsPerMicrosecond + d.arrivalLags[current]
			b.pushes = append(b.pushes, push{arrival, uint64(d.origins[current])})
		case uint64(reference-referenceFirstPush) < uint64(len(b.pushes)):
			current = reference - referenceFirstPush
		default:
			d.Failf("row %d has the invalid push reference %d", row, reference)
			return
		}
		b.pushIndexes[row] = current
	}
}
