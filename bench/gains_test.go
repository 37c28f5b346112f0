package main

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// The machine drifts, each slice is noisy, and one in twenty stalls.
// Two standard errors must still cover the truth about 19 times in 20.
func TestGainsAreFoundThroughDriftAndStalls(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	truth := []float64{1.08, 1.02, 1, 0.95}
	const runs = 100
	covered := 0
	for range runs {
		var taken []slice
		speed := 1e6
		for range 300 {
			draw := random.Uint()
			for _, bits := range []uint{draw, ^draw} {
				speed *= math.Exp(0.02 * random.NormFloat64())
				ops := speed * math.Exp(0.05*random.NormFloat64())
				s := slice{took: time.Second}
				for j, factor := range truth {
					if s.on = append(s.on, bits>>j&1 == 1); s.on[j] {
						ops *= factor
					}
				}
				if random.IntN(20) > 0 {
					s.answers.Ops = int64(ops)
				}
				taken = append(taken, s)
			}
		}
		for j, g := range gains(taken, sliceFigures[0].of) {
			if g.standardError > 0.01 {
				t.Fatalf("a gain of %v is too vague", g)
			}
			if math.Abs(g.log-math.Log(truth[j])) <= 2*g.standardError {
				covered++
			}
		}
	}
	if share := float64(covered) / float64(runs*len(truth)); share < 0.92 || share > 0.985 {
		t.Errorf("the ranges covered the truth in %.3f of the cases", share)
	}
}
