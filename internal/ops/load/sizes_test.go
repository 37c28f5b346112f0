package load

import (
	"math/rand/v2"
	"testing"
)

func TestSizesHaveTheirBoundsAndMean(t *testing.T) {
	const draws, largest = 1 << 20, 16 << 10
	for _, mean := range []int{40, 210, 12000} {
		s, random := newSizes(mean, largest), rand.New(rand.NewPCG(1, 2))
		least, most, total := MaxValue, 0, 0
		for range draws {
			size := s.draw(random)
			least = min(least, size)
			most = max(most, size)
			total += size
		}
		if ratio := float64(total) / draws / float64(mean); least != MinValue || most != largest || ratio < 0.98 || ratio > 1.02 {
			t.Errorf("mean %d: sizes from %d to %d, with a mean of %d", mean, least, most, total/draws)
		}
	}
}
