package metric

import (
	"bytes"
	"cmp"
	"math"

	"ringlog/internal/model"
)

// statistic is what a summary computes from its samples.
type statistic uint8

// The statistics. Those from statisticSum on use summary.Detail.
const (
	statisticCount statistic = iota
	statisticBytes
	statisticMin
	statisticMax
	statisticSum
	statisticAverage
	statisticVariance
	statisticDeviation
	statisticFirst
	statisticLast
	statisticQuantile
	_ // An encoded partial has the number of its statistic, so the number of a deleted one stays unused.
	statisticCounterRate
)

func (s statistic) needsDetail() bool { return s >= statisticSum }

// summary holds what one statistic needs of a set of samples. Adding and merging are associative and commutative.
// The zero value is empty.
type summary struct {
	// Pane is the index of the pane whose samples these are.
	Pane  int32
	Count int64
	// Value is the sum of the byte counts, or the minimum, maximum, first or last value.
	Value  float64
	Detail *detail
}

type detail struct {
	Sum, Squares exactSum
	// Timestamp, Stream and Order belong to the first or last sample.
	Timestamp int64
	Stream    []byte
	Order     entryOrder
	// Values lists all samples for a quantile or counter rate, and Timestamps their times for a counter rate.
	Values     []float64
	Timestamps []int64
	// Orders has an element for each sample of statisticCounterRate. Stream is then a sequence of encoded stream keys.
	Orders []sampleOrder
}

// sampleOrder orders the samples of one timestamp. StreamOffset locates the key of the sample's stream in detail.Stream.
type sampleOrder struct {
	StreamOffset int64
	entryOrder
}

func (d *detail) getStreamKey(order sampleOrder) []byte {
	decoder := partialDecoder{rest: d.Stream[order.StreamOffset:]}
	return decoder.readText()
}

// addOrder appends the order of next to d.Orders. Consecutive samples of one stream share its key.
func (d *detail) addOrder(next sample) {
	offset := int64(len(d.Stream))
	if last := len(d.Orders) - 1; last >= 0 && bytes.Equal(d.getStreamKey(d.Orders[last]), next.stream) {
		offset = d.Orders[last].StreamOffset
	} else {
		d.Stream = appendText(d.Stream, next.stream)
	}
	d.Orders = append(d.Orders, sampleOrder{offset, next.order})
}

// getCounterSample returns the listed sample with index.
func (d *detail) getCounterSample(index int) sample {
	order := d.Orders[index]
	return sample{d.Values[index], d.Timestamps[index], d.getStreamKey(order), order.entryOrder}
}

// sample is a value with the identity that orders it.
type sample struct {
	value     float64
	timestamp int64
	stream    []byte
	order     entryOrder
}

// entryOrder holds the fields by which model.CompareEntries orders equal timestamps, except the line and the metadata.
type entryOrder struct {
	Arrival              int64
	Origin               uint64
	Position, Occurrence uint32
}

func getEntryOrder(entry *model.Entry) entryOrder {
	return entryOrder{Arrival: entry.Arrival, Origin: entry.Origin, Position: entry.Position, Occurrence: entry.Occurrence}
}

func compareEntryOrders(a, b entryOrder) int {
	return cmp.Or(cmp.Compare(a.Arrival, b.Arrival), cmp.Compare(a.Origin, b.Origin),
		cmp.Compare(a.Position, b.Position), cmp.Compare(a.Occurrence, b.Occurrence))
}

// compareSamples orders samples by timestamp, stream, entry order and value.
func compareSamples(a, b sample) int {
	if a.timestamp != b.timestamp {
		return cmp.Compare(a.timestamp, b.timestamp)
	}
	return cmp.Or(bytes.Compare(a.stream, b.stream), compareEntryOrders(a.order, b.order), cmp.Compare(a.value, b.value))
}

// getDetailSize returns the approximate bytes of memory that s.Detail uses.
func (s *summary) getDetailSize() int64 {
	const structSize, sampleOrderSize = 192, 32
	d := s.Detail
	if d == nil {
		return 0
	}
	return int64(structSize + cap(d.Stream) + sampleOrderSize*cap(d.Orders) +
		8*(d.Sum.countComponents()+d.Squares.countComponents()+cap(d.Values)+cap(d.Timestamps)))
}

// reset empties s, and keeps its buffers.
func (s *summary) reset() {
	s.Count, s.Value = 0, 0
	if d := s.Detail; d != nil {
		d.Sum.reset()
		d.Squares.reset()
		d.Values, d.Timestamps = d.Values[:0], d.Timestamps[:0]
	}
}

func (s *summary) add(kind statistic, next sample) {
	if s.Detail == nil && kind.needsDetail() {
		s.Detail = new(detail)
	}
	switch kind {
	case statisticBytes:
		s.Value += next.value
	case statisticMin, statisticMax:
		s.addExtreme(kind, next.value)
	case statisticVariance, statisticDeviation:
		s.Detail.Squares.addSquare(next.value)
		s.Detail.Sum.add(next.value)
	case statisticSum, statisticAverage:
		s.Detail.Sum.add(next.value)
	case statisticFirst, statisticLast:
		s.addEndpoint(kind, next)
	case statisticCounterRate:
		s.Detail.addOrder(next)
		s.Detail.Timestamps = append(s.Detail.Timestamps, next.timestamp)
		s.Detail.Values = append(s.Detail.Values, next.value)
	case statisticQuantile:
		s.Detail.Values = append(s.Detail.Values, next.value)
	}
	s.Count++
}

// addExtreme ignores NaN, unless all values are NaN.
func (s *summary) addExtreme(kind statistic, value float64) {
	switch {
	case s.Count == 0 || math.IsNaN(s.Value):
		s.Value = value
	case math.IsNaN(value):
	case kind == statisticMin:
		s.Value = min(s.Value, value)
	default:
		s.Value = max(s.Value, value)
	}
}

func (s *summary) getEndpoint() sample {
	return sample{s.Value, s.Detail.Timestamp, s.Detail.Stream, s.Detail.Order}
}

func (s *summary) addEndpoint(kind statistic, next sample) {
	order := compareSamples(next, s.getEndpoint())
	if s.Count == 0 || (order < 0) == (kind == statisticFirst) {
		s.Value = next.value
		s.Detail.Timestamp = next.timestamp
		s.Detail.Stream = append(s.Detail.Stream[:0], next.stream...)
		s.Detail.Order = next.order
	}
}

// merge adds the samples of other to s. It retains no memory of other.
func (s *summary) merge(kind statistic, other *summary) {
	if other.Count == 0 {
		return
	}
	if s.Detail == nil && kind.needsDetail() {
		s.Detail = new(detail)
	}
	switch kind {
	case statisticCount, statisticBytes:
		s.Value += other.Value
	case statisticMin, statisticMax:
		s.addExtreme(kind, other.Value)
	case statisticFirst, statisticLast:
		s.addEndpoint(kind, other.getEndpoint())
	case statisticCounterRate:
		for index := range other.Detail.Orders {
			s.Detail.addOrder(other.Detail.getCounterSample(index))
		}
		fallthrough
	default:
		s.Detail.Sum.addSum(&other.Detail.Sum)
		s.Detail.Squares.addSum(&other.Detail.Squares)
		s.Detail.Values = append(s.Detail.Values, other.Detail.Values...)
		s.Detail.Timestamps = append(s.Detail.Timestamps, other.Detail.Timestamps...)
	}
	s.Count += other.Count
}

// getValue returns a statistic before statisticQuantile. The others have their own windows.
func (s *summary) getValue(kind statistic) float64 {
	switch kind {
	case statisticCount:
		return float64(s.Count)
	case statisticSum:
		return s.Detail.Sum.divide(1)
	case statisticAverage:
		return s.Detail.Sum.divide(s.Count)
	case statisticVariance:
		mantissa, exponent := computeVariance(s.Count, &s.Detail.Sum, &s.Detail.Squares)
		return math.Ldexp(mantissa, 2*exponent)
	case statisticDeviation:
		mantissa, exponent := computeVariance(s.Count, &s.Detail.Sum, &s.Detail.Squares)
		return math.Ldexp(math.Sqrt(mantissa), exponent)
	default:
		return s.Value
	}
}
