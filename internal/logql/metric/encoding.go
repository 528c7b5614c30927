package metric

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"ringlog/internal/envelope"
)

// This file implements the partial aggregate of doc.go. A partial may have a million series or samples, so it is not CBOR,
// whose reflection and allocations cost more than the scan.

// partialVersion is the first byte of an encoded partial.
const partialVersion = 4

const floatBytes = 8

var errMalformedPartial = fmt.Errorf("%w: the partial aggregate is truncated or malformed", envelope.ErrCorrupt)

// MarshalBinary encodes p for MergeBinary.
func (p *Partial) MarshalBinary() ([]byte, error) {
	// A quantile's samples take as much space as in memory. Other partials are several times smaller.
	data := append(make([]byte, 0, p.size/6), partialVersion, byte(p.leaf.statistic))
	data = appendIntegers(data, p.steps.Start, p.steps.End, p.steps.Step, int64(len(p.series.all)))
	for index, series := range p.series.all {
		data = appendIntegers(appendText(data, series.labels), int64(len(series.panes)))
		for pane := range series.panes {
			data = series.panes[pane].appendBinary(data, p.leaf.statistic)
		}
		if index%seriesPerCheckpoint == 0 || p.isLarge(series) {
			if err := p.limits.callCheckpoint(); err != nil {
				return nil, err
			}
		}
	}
	return data, nil
}

func appendIntegers(data []byte, values ...int64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, uint64(value))
	}
	return data
}

func appendText(data, text []byte) []byte {
	return append(appendIntegers(data, int64(len(text))), text...)
}

func appendFloats(data []byte, values []float64) []byte {
	data = slices.Grow(appendIntegers(data, int64(len(values))), floatBytes*len(values))
	for _, value := range values {
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(value))
	}
	return data
}

func (s *exactSum) appendBinary(data []byte) []byte {
	var scaled [2]expansion
	if s.Scaled != nil {
		scaled = *s.Scaled
	}
	return appendFloats(appendFloats(appendFloats(data, s.Unscaled), scaled[largeTerms]), scaled[smallTerms])
}

func (o entryOrder) appendBinary(data []byte) []byte {
	return appendIntegers(data, o.Arrival, int64(o.Origin), int64(o.Position), int64(o.Occurrence))
}

func (s *summary) appendBinary(data []byte, kind statistic) []byte {
	// The low bytes of a round number are zero, so its reversed bytes make a short integer.
	data = appendIntegers(data, int64(s.Pane), s.Count, int64(bits.ReverseBytes64(math.Float64bits(s.Value))))
	switch d := s.Detail; kind {
	case statisticSum, statisticAverage:
		data = d.Sum.appendBinary(data)
	case statisticVariance, statisticDeviation:
		data = d.Squares.appendBinary(d.Sum.appendBinary(data))
	case statisticFirst, statisticLast:
		data = d.Order.appendBinary(appendIntegers(appendText(data, d.Stream), d.Timestamp))
	case statisticQuantile:
		data = appendFloats(data, d.Values)
	case statisticCounterRate:
		data = appendText(appendIntegers(appendFloats(data, d.Values), d.Timestamps...), d.Stream)
		for _, order := range d.Orders {
			data = order.appendBinary(appendIntegers(data, order.StreamOffset))
		}
	default:
	}
	return data
}

// MergeBinary adds an encoded partial of the same leaf and steps to p.
func (p *Partial) MergeBinary(data []byte) error {
	if len(data) == 0 {
		return errMalformedPartial
	}
	if err := envelope.CheckVersion(int(data[0]), partialVersion); err != nil {
		return fmt.Errorf("decode partial aggregate: %w", err)
	}
	d := partialDecoder{rest: data[1:]}
	kind, steps := d.readInteger(), Steps{d.readInteger(), d.readInteger(), d.readInteger()}
	if steps != p.steps || kind != int64(p.leaf.statistic) {
		return fmt.Errorf("partial aggregate has steps %v and statistic %d; expected %v and %d", steps, kind, p.steps, p.leaf.statistic)
	}
	pane := summary{Detail: new(detail)}
	for index := range d.readLength(1) {
		series, err := p.getSeries(d.readText())
		if err != nil {
			return err
		}
		for range d.readLength(1) {
			if d.readSummary(&pane, p.leaf.statistic); d.err != nil {
				return d.err
			}
			p.mergePane(series, &pane)
		}
		if err := cmp.Or(d.err, p.checkMerged(series, index)); err != nil {
			return err
		}
	}
	d.require(len(d.rest) == 0)
	return d.err
}

// partialDecoder keeps its first error, after which it reads only zeros.
type partialDecoder struct {
	rest []byte
	err  error
}

func (d *partialDecoder) require(isValid bool) bool {
	if !isValid {
		d.rest, d.err = nil, errMalformedPartial
	}
	return isValid
}

func (d *partialDecoder) readInteger() int64 {
	value, length := binary.Uvarint(d.rest)
	if d.require(length > 0) {
		d.rest = d.rest[length:]
	}
	return int64(value)
}

// readLength reads the length of a list whose elements have at least elementBytes.
func (d *partialDecoder) readLength(elementBytes int) int {
	if length := uint64(d.readInteger()); d.require(length <= uint64(len(d.rest)/elementBytes)) {
		return int(length)
	}
	return 0
}

// readList returns the bytes of a list, which alias the input.
func (d *partialDecoder) readList(elementBytes int) (list []byte) {
	size := elementBytes * d.readLength(elementBytes)
	list, d.rest = d.rest[:size], d.rest[size:]
	return list
}

func (d *partialDecoder) readText() []byte { return d.readList(1) }

// readFloats returns a list in the memory of values.
func (d *partialDecoder) readFloats(values []float64) []float64 {
	list := d.readList(floatBytes)
	values = slices.Grow(values[:0], len(list)/floatBytes)
	for ; len(list) > 0; list = list[floatBytes:] {
		values = append(values, math.Float64frombits(binary.LittleEndian.Uint64(list)))
	}
	return values
}

func (d *partialDecoder) readSum(s *exactSum) {
	s.Unscaled, s.Scaled = d.readFloats(s.Unscaled), nil
	if large, small := d.readFloats(nil), d.readFloats(nil); len(large)+len(small) > 0 {
		s.Scaled = &[2]expansion{largeTerms: large, smallTerms: small}
	}
}

func (d *partialDecoder) readOrder() entryOrder {
	return entryOrder{d.readInteger(), uint64(d.readInteger()), uint32(d.readInteger()), uint32(d.readInteger())}
}

// readSampleOrders overwrites the Stream and the Orders of target, which has its Values.
func (d *partialDecoder) readSampleOrders(target *detail) {
	target.Stream, target.Orders = d.readText(), target.Orders[:0]
	for range target.Values {
		order := sampleOrder{d.readInteger(), d.readOrder()}
		d.require(uint64(order.StreamOffset) < uint64(len(target.Stream)))
		target.Orders = append(target.Orders, order)
	}
}

// readSummary overwrites the fields of s that kind uses. s must have a detail.
func (d *partialDecoder) readSummary(s *summary, kind statistic) {
	paneIndex := d.readInteger()
	s.Pane, s.Count = int32(paneIndex), d.readInteger()
	s.Value = math.Float64frombits(bits.ReverseBytes64(uint64(d.readInteger())))
	d.require(uint64(paneIndex) <= math.MaxInt32 && s.Count > 0)
	switch detail := s.Detail; kind {
	case statisticSum, statisticAverage:
		d.readSum(&detail.Sum)
	case statisticVariance, statisticDeviation:
		d.readSum(&detail.Sum)
		d.readSum(&detail.Squares)
	case statisticFirst, statisticLast:
		detail.Stream, detail.Timestamp = d.readText(), d.readInteger()
		detail.Order = d.readOrder()
	case statisticQuantile, statisticCounterRate:
		detail.Values, detail.Timestamps = d.readFloats(detail.Values), detail.Timestamps[:0]
		d.require(int64(len(detail.Values)) == s.Count)
		if kind == statisticCounterRate {
			for range detail.Values {
				detail.Timestamps = append(detail.Timestamps, d.readInteger())
			}
			d.readSampleOrders(detail)
		}
	default:
	}
}
