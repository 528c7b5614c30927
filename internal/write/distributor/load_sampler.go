package distributor

import "math"

// loadSensitivity makes a candidate e times less likely for each 1/loadSensitivity of load. Always taking the least
// loaded one would send every distributor to the same candidate until the next report.
const loadSensitivity = 6

// loadSampler picks one of a sequence of candidates at random, preferring low loads.
type loadSampler struct {
	bestScore float64
}

// offer reports whether the candidate replaces the one picked so far. random is uniform. Samplers that get the same
// random values and similar loads mostly pick the same candidate.
func (s *loadSampler) offer(load float64, random uint64) bool {
	exponential := -math.Log((float64(random>>12) + 0.5) / (1 << 52))
	score := math.Exp(-loadSensitivity*load) / exponential
	isBest := score > s.bestScore
	s.bestScore = max(s.bestScore, score)
	return isBest
}
