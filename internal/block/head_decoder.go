package block

import (
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// blockDecoder holds the temporary buffers for decoding blocks.
type blockDecoder struct {
	frame.Decoder
	firstTimes, arrivalLags, origins, pushCodes, resendDelays []int64
	// keys holds the stream keys of a head of version 1.
	keys frame.Strings
}

// readFrame fetches and verifies a frame, and returns its fields.
func (r *Rows) readFrame(kind frameKind) ([]byte, error) {
	if err := r.fetchFrames(1 << kind); err != nil {
		return nil, err
	}
	return r.info.openFrame(kind, r.source.getFrame(r.Block, kind))
}

func (r *Rows) fetchFrames(frames frameSet) error {
	r.scanner.setCurrent(r)
	r.readFrames |= frames
	return r.source.fetchFrames(r.Block, frames)
}

// beginFrame returns the scanner's decoder, positioned at the first field of a frame.
func (r *Rows) beginFrame(kind frameKind) (*blockDecoder, error) {
	fields, err := r.readFrame(kind)
	r.scanner.decoder.Resume(fields)
	return &r.scanner.decoder, err
}

// decodeKeys decodes the stream keys, with which a head starts.
func (r *Rows) decodeKeys() error {
	d, err := r.beginFrame(frameHead)
	if err != nil {
		return err
	}
	if r.info.isVersion1() {
		d.readVersion1Keys(r)
	} else {
		r.keys.read(&d.Decoder)
	}
	return d.Err()
}

// decodeColumns decodes the rest of the head, except that it only locates the timestamps and the levels. It must directly
// follow decodeKeys.
func (r *Rows) decodeColumns() error {
	d := &r.scanner.decoder
	streamCount := r.keys.streamCount
	r.streamOffsets = d.ReadOffsets(r.streamOffsets, streamCount, maxBlockEntries)
	for stream := range streamCount {
		if r.streamOffsets[stream] == r.streamOffsets[stream+1] {
			d.Failf("stream %d has no entry", stream)
			return d.Err()
		}
	}
	r.rowCount = int(r.streamOffsets[streamCount])
	if expected := r.info.EntryCount; expected != 0 && expected != int64(r.rowCount) {
		d.Failf("head has %d entries, but the index expects %d", r.rowCount, expected)
	}
	r.encodedTimestamps = d.GetUnread()
	d.ReadCount(maxTimestampUnit)
	d.SkipColumn(streamCount)
	d.SkipColumn(r.rowCount - streamCount)
	r.encodedLevels = d.GetUnread()
	d.SkipColumn(r.rowCount)
	if r.info.isVersion1() {
		return d.finishVersion1Head(r)
	}
	r.rawBytes = int64(d.ReadCount(2 * frame.MaxFieldBytes))
	r.metadataNames.read(&d.Decoder)
	return d.End()
}

func (r *Rows) decodeTimestamps() error {
	d := &r.scanner.decoder
	d.Resume(r.encodedTimestamps)
	unit := int64(d.ReadCount(maxTimestampUnit))
	d.firstTimes = d.ReadColumn(d.firstTimes, r.keys.streamCount)
	r.timestampMemory = frame.Resize(r.timestampMemory, r.rowCount)
	r.Timestamps = r.timestampMemory
	// The deltas occupy the end of r.Timestamps, where each is read before a timestamp overwrites it.
	deltas := d.ReadColumn(r.Timestamps[r.keys.streamCount:], r.rowCount-r.keys.streamCount)
	for stream, firstTime := range d.firstTimes {
		timestamps := r.Timestamps[r.streamOffsets[stream]:r.streamOffsets[stream+1]]
		timestamps[0] = firstTime * unit
		if !sumDeltas(timestamps[1:], deltas, timestamps[0], unit) {
			d.Failf("timestamps of stream %d are out of order", stream)
		}
		deltas = deltas[len(timestamps)-1:]
	}
	return d.Err()
}

// sumDeltas sets timestamps to the running sums of deltas times unit, and reports whether those ascend from previous.
func sumDeltas(timestamps, deltas []int64, previous, unit int64) bool {
	for index, delta := range deltas[:len(timestamps)] {
		timestamp := previous + delta*unit
		if timestamp < previous {
			return false
		}
		timestamps[index] = timestamp
		previous = timestamp
	}
	return true
}

func (r *Rows) decodeLevels() error {
	d := &r.scanner.decoder
	d.Resume(r.encodedLevels)
	r.levelMemory = d.ReadColumn(r.levelMemory, r.rowCount)
	r.Levels = r.levelMemory
	for row, level := range r.Levels {
		if uint64(level) >= uint64(model.LevelCount) {
			return newCorruptionError("row %d has the unknown level %d", row, level)
		}
	}
	return d.Err()
}

func (d *blockDecoder) readSizes(r *Rows) {
	r.lineOffsets = d.ReadOffsets(r.lineOffsets, r.rowCount, frame.MaxFieldBytes)
	r.metadataOffsets = d.ReadOffsets(r.metadataOffsets, r.rowCount, frame.MaxFieldBytes)
}

func (r *Rows) decodeSizes() error {
	d, err := r.beginFrame(frameSizes)
	if err != nil {
		return err
	}
	d.readSizes(r)
	return d.End()
}

func (r *Rows) decodeIdentity() error {
	d := &r.scanner.decoder
	if r.info.isVersion1() {
		d.Resume(r.encodedIdentity)
	} else if _, err := r.beginFrame(frameIdentity); err != nil {
		return err
	}
	rowCount := r.rowCount
	d.readPushes(r, rowCount)
	r.positions = d.ReadColumn(r.positions, rowCount)
	r.occurrences = d.ReadColumn(r.occurrences, rowCount)
	if d.Err() == nil && d.HasFields() && !r.info.isVersion1() {
		d.resendDelays = d.ReadColumn(d.resendDelays, len(d.origins))
		for index := range r.pushes {
			r.pushes[index].resendDelay = d.resendDelays[index]
		}
	}
	return d.End()
}

func (d *blockDecoder) readPushes(r *Rows, rowCount int) {
	pushCount := d.ReadCount(rowCount)
	d.arrivalLags = d.ReadColumn(d.arrivalLags, pushCount)
	d.origins = d.ReadColumn(d.origins, pushCount)
	d.pushCodes = d.ReadColumn(d.pushCodes, rowCount)
	r.pushIndexes = frame.Resize(r.pushIndexes, rowCount)
	if !decodeCodes(r.pushIndexes, d.pushCodes[1:], 0, uint32(pushCount)) {
		d.Failf("push codes do not match the %d pushes", pushCount)
		return
	}
	r.pushes = r.pushes[:0]
	for row, index := range r.pushIndexes {
		if int(index) == len(r.pushes) {
			arrival := r.Timestamps[row]/nanosecondsPerMicrosecond + d.arrivalLags[index]
			r.pushes = append(r.pushes, push{arrival: arrival, origin: uint64(d.origins[index])})
		}
	}
}
