package load

import (
	"math"
	"math/rand/v2"
)

// sizes is a distribution of the sizes of values, as a table of its quantiles.
type sizes []int32

// newSizes gives sizes from MinValue to largest by a power law, with a mean. If largest is 0, all have that size.
func newSizes(mean, largest int) sizes {
	if largest == 0 {
		return sizes{int32(mean)}
	}
	s := make(sizes, 1<<14)
	// The mean falls as the exponent rises.
	low, high := -16.0, 17.0
	for range 32 {
		exponent := (low + high) / 2
		if s.fill(exponent, float64(largest)) > float64(mean) {
			low = exponent
		} else {
			high = exponent
		}
	}
	return s
}

// fill takes the quantiles of a bounded Pareto distribution, and gives their mean.
func (s sizes) fill(exponent, largest float64) (mean float64) {
	beyond := math.Pow(MinValue/largest, exponent)
	for i := range s {
		below := float64(i) / float64(len(s)-1)
		s[i] = int32(math.Round(MinValue * math.Pow(1-below+below*beyond, -1/exponent)))
		mean += float64(s[i]) / float64(len(s))
	}
	return mean
}

func (s sizes) draw(r *rand.Rand) int {
	if len(s) == 1 {
		return int(s[0])
	}
	return int(s[r.IntN(len(s))])
}
