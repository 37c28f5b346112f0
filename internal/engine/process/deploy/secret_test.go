package deploy

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Two tools take three machines through the stages at once. Each gives up at a refusal, as the real one does.
func TestRivalChangesOfTheSecretLeaveNoMachineOut(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		machines := []*Cluster{{Secret: "old"}, {Secret: "old"}, {Secret: "old"}}
		type tool struct {
			secret string
			stage  SecretStage
			next   []int
		}
		tools := []*tool{{secret: "1.A"}, {secret: "1.B"}}
		for len(tools) > 0 {
			i := random.IntN(len(tools))
			run := tools[i]
			if len(run.next) == 0 {
				run.next = random.Perm(len(machines))
			}
			err := machines[run.next[0]].TakeSecret(run.secret, run.stage)
			if run.next = run.next[1:]; len(run.next) == 0 {
				run.stage++
			}
			if err != nil || run.stage > OnlySecret {
				tools = slices.Delete(tools, i, i+1)
			}
			for _, from := range machines {
				for _, to := range machines {
					if !slices.Contains(to.Secrets(), from.Secret) {
						t.Fatalf("seed %d: one machine shows %s, and another accepts only %v", seed, from.Secret, to.Secrets())
					}
				}
			}
		}
		for _, m := range machines {
			if !slices.Equal(m.Secrets(), []string{"1.B"}) {
				t.Fatalf("seed %d: a machine ends with %v", seed, m.Secrets())
			}
		}
	}
}
