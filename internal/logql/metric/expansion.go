package metric

import "math"

// expansion is a sum of floats without rounding error, so that it does not depend on the order of its terms. Its
// components do not overlap, and ascend in magnitude (Shewchuk, "Adaptive Precision Floating-Point Arithmetic").
// A sum that is not finite has one component.
type expansion []float64

// addExactly returns the rounded sum of a and b, and its error, which is NaN if the sum is not finite.
func addExactly(a, b float64) (total, roundoff float64) {
	total = a + b
	rounded := total - a
	return total, (a - (total - rounded)) + (b - rounded)
}

func (s *expansion) add(term float64) {
	kept := (*s)[:0]
	for _, component := range *s {
		total, roundoff := addExactly(term, component)
		if math.IsNaN(total - total) {
			*s = append(kept[:0], total)
			return
		}
		if roundoff != 0 {
			kept = append(kept, roundoff)
		}
		term = total
	}
	*s = append(kept, term)
}

func (s *expansion) addExpansion(other expansion) {
	for _, component := range other {
		s.add(component)
	}
}

func (s *expansion) addProduct(a, b float64) {
	product := float64(a * b)
	s.add(product)
	if roundoff := math.FMA(a, b, -product); roundoff != 0 {
		s.add(roundoff)
	}
}

// round returns the float nearest to s.
func (s expansion) round() float64 {
	total := 0.0
	for index := len(s) - 1; index >= 0; index-- {
		previous := total
		total += s[index]
		roundoff := s[index] - (total - previous)
		if roundoff == 0 || index == 0 {
			continue
		}
		// If total was rounded at an exact tie, the next component decides the direction.
		if adjusted := total + 2*roundoff; (roundoff < 0) == (s[index-1] < 0) && adjusted-total == 2*roundoff {
			return adjusted
		}
		break
	}
	return total
}
