package metric

import (
	"math"
	"math/big"
)

// An expansion is exact only while nothing overflows or underflows. A term with a magnitude above maxUnscaled, or below
// its reciprocal, is therefore multiplied by 2^-scaleExponent or 2^scaleExponent and summed separately. Every scaled term
// can be squared, and 2^63 squares can be added, without leaving the range of a float64.
const (
	maxUnscaled   = 0x1p300
	scaleExponent = 600
	// exactPrecision is enough bits for any product of two sums of float64 values.
	exactPrecision = 4500
)

// The indexes of exactSum.Scaled.
const (
	largeTerms = iota
	smallTerms
)

// exactSum is a sum of floats, or of their squares, without rounding error. It does not depend on the order of its
// terms, and so not on how they are divided among workers.
type exactSum struct {
	Unscaled expansion
	// Scaled is nil until a term needs it. Terms that are not finite count as large.
	Scaled *[2]expansion
}

func (s *exactSum) reset() { *s = exactSum{Unscaled: s.Unscaled[:0]} }

func (s *exactSum) countComponents() int {
	if s.Scaled == nil {
		return cap(s.Unscaled)
	}
	return cap(s.Unscaled) + cap(s.Scaled[largeTerms]) + cap(s.Scaled[smallTerms])
}

func (s *exactSum) ensureScaled() *[2]expansion {
	if s.Scaled == nil {
		s.Scaled = new([2]expansion)
	}
	return s.Scaled
}

// scaleTerm returns the expansion for term, and term in the scale of that expansion.
func (s *exactSum) scaleTerm(term float64) (*expansion, float64) {
	switch magnitude := math.Abs(term); {
	case term == 0 || 1/maxUnscaled <= magnitude && magnitude <= maxUnscaled:
		return &s.Unscaled, term
	case magnitude < 1:
		return &s.ensureScaled()[smallTerms], math.Ldexp(term, scaleExponent)
	}
	return &s.ensureScaled()[largeTerms], math.Ldexp(term, -scaleExponent)
}

func (s *exactSum) add(term float64) {
	target, scaled := s.scaleTerm(term)
	target.add(scaled)
}

// addSquare adds the square of term. A sum holds either only squares or none.
func (s *exactSum) addSquare(term float64) {
	target, scaled := s.scaleTerm(term)
	target.addProduct(scaled, scaled)
}

func (s *exactSum) addSum(other *exactSum) {
	s.Unscaled.addExpansion(other.Unscaled)
	if other.Scaled != nil {
		for index, terms := range other.Scaled {
			s.ensureScaled()[index].addExpansion(terms)
		}
	}
}

// getNonFinite returns the sum if one of its terms is infinite or NaN.
func (s *exactSum) getNonFinite() (value float64, ok bool) {
	if s.Scaled != nil {
		value = s.Scaled[largeTerms].round()
	}
	return value, math.IsNaN(value) || math.IsInf(value, 0)
}

// convertToBig returns the value of a finite sum. power is 2 for a sum of squares, and 1 otherwise.
func (s *exactSum) convertToBig(power int) *big.Float {
	total := new(big.Float).SetPrec(exactPrecision)
	var component big.Float
	addComponents := func(terms expansion, exponent int) {
		for _, term := range terms {
			total.Add(total, component.SetMantExp(component.SetFloat64(term), exponent))
		}
	}
	addComponents(s.Unscaled, 0)
	if s.Scaled != nil {
		addComponents(s.Scaled[largeTerms], power*scaleExponent)
		addComponents(s.Scaled[smallTerms], -power*scaleExponent)
	}
	return total
}

// divideRounded returns the quotient with the precision of a float64, and any exponent.
func divideRounded(dividend, divisor *big.Float) *big.Float {
	const float64Precision = 53
	return new(big.Float).SetPrec(float64Precision).Quo(dividend, divisor)
}

// divide returns the float nearest to s / count.
func (s *exactSum) divide(count int64) float64 {
	if s.Scaled == nil && (count == 1 || len(s.Unscaled) == 1) {
		return s.Unscaled.round() / float64(count)
	}
	if value, ok := s.getNonFinite(); ok {
		return value
	}
	quotient, _ := divideRounded(s.convertToBig(1), new(big.Float).SetInt64(count)).Float64()
	return quotient
}

// computeVariance returns the population variance of count values, from their sum and their sum of squares, as
// mantissa * 4^exponent. Its square root may be in the range of a float64 although it is not.
func computeVariance(count int64, sum, squares *exactSum) (mantissa float64, exponent int) {
	if _, ok := sum.getNonFinite(); ok {
		return math.NaN(), 0
	}
	divisor := new(big.Float).SetPrec(exactPrecision).SetInt64(count)
	total := sum.convertToBig(1)
	dividend := squares.convertToBig(2)
	dividend.Sub(dividend.Mul(dividend, divisor), total.Mul(total, total))
	variance := divideRounded(dividend, divisor.Mul(divisor, divisor))
	exponent = variance.MantExp(nil) / 2
	mantissa, _ = variance.SetMantExp(variance, -2*exponent).Float64()
	return mantissa, exponent
}
