package workload

// The constants of the SplitMix64 generator, and the inverses of its multipliers modulo 2^64.
const (
	goldenGamma        = 0x9e3779b97f4a7c15
	multiplier1        = 0xbf58476d1ce4e5b9
	multiplier2        = 0x94d049bb133111eb
	inverseMultiplier1 = 0x96de1b173f119089
	inverseMultiplier2 = 0x319642b2d24d8ec3
)

// mixBits is the output function of SplitMix64, a bijection.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * multiplier1
	value = (value ^ value>>27) * multiplier2
	return value ^ value>>31
}

// unmixBits is the inverse of mixBits.
func unmixBits(value uint64) uint64 {
	value = (value ^ value>>31 ^ value>>62) * inverseMultiplier2
	value = (value ^ value>>27 ^ value>>54) * inverseMultiplier1
	return value ^ value>>30 ^ value>>60
}

func toUnitInterval(bits uint64) float64 { return float64(bits>>11) / (1 << 53) }

// random is a SplitMix64 generator. Unlike those of math/rand, it costs nothing to seed for each line.
type random uint64

func (r *random) drawBits() uint64 {
	*r += goldenGamma
	return mixBits(uint64(*r))
}

// drawUniform returns a number from 0 to count-1. count must be less than 2^32.
func (r *random) drawUniform(count int) int { return int(r.drawBits() >> 32 * uint64(count) >> 32) }

// drawSkewed returns a number from 0 to count-1, of which the lowest eighth is drawn half of the time.
func (r *random) drawSkewed(count int) int {
	point := toUnitInterval(r.drawBits())
	return int(point * point * point * float64(count))
}

func (r *random) drawText(choices []string) string { return choices[r.drawSkewed(len(choices))] }
