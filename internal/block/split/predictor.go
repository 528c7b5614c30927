package split

// predictor selects the value that a number is stored relative to.
type predictor uint8

const (
	predictZero predictor = iota
	predictPrevious
	// The predictor predictClock+i is clock field i of the line's timestamp.
	predictClock
	predictorCount = predictClock + predictor(len(clockDigitCounts))
)

// clockDigitCounts holds the number of digits with which each clock field is printed.
var clockDigitCounts = [...]uint8{2, 2, 2, 3, 6, 8}

// extractClockFields returns the UTC hour, minute and second of timestamp, and three forms of its fraction.
func extractClockFields(timestamp int64) [len(clockDigitCounts)]uint32 {
	seconds, fraction := uint32(uint64(timestamp)/1e9%86400), uint32(uint64(timestamp)%1e9)
	return [...]uint32{seconds / 3600, seconds / 60 % 60, seconds % 60, fraction / 1e6, fraction / 1e3, fraction % 1e8}
}

func encodeZigzag(value int64) int64   { return value<<1 ^ value>>63 }
func decodeZigzag(value uint32) uint32 { return value>>1 ^ -(value & 1) }
