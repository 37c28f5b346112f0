package storesim_test

import (
	"flag"
	"regexp"
	"testing"

	"instep/internal/selftest/storeplant"
)

var planted = flag.Int("planted", 0, "plant each of the mistakes, and give each this many seeds")

var failedSeed = regexp.MustCompile(`(?m)^seed \d+.*$`)

// TestPlantedBugs shows that the simulator can fail. With -planted it reports on every
// mistake; most need the model checker's deeper schedules.
func TestPlantedBugs(t *testing.T) {
	t.Parallel()
	for _, plant := range storeplant.All {
		if !plant.Simulated && *planted == 0 {
			continue
		}
		t.Run(plant.Name, func(t *testing.T) {
			replicas := 3
			if plant.Five {
				replicas = 5
			}
			said, _ := simulate(t, compile(t, replicas, plant), 1, max(*planted, 200))
			if caught := failedSeed.FindString(said); caught != "" {
				t.Log("caught by", caught)
			} else if t.Log("not caught:", said); plant.Simulated {
				t.Fail()
			}
		})
	}
}
