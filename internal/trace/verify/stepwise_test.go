package verify_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"instep/internal/trace/verify"
)

// Each formula is false only while n is 301 at the node with the id 2.
func TestEachFormOfAClauseIsJudgedAtEveryStep(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long")
	for _, text := range []string{
		`\A p \in Node : p = 2 => n[p] # 301`,
		`Behind /\ n[2] # 301`,
		`\A p \in DOMAIN n : p # 2 \/ n[p] # 301`,
		`\A p \in {q \in Node : n[q] = 301} : p # 2 /\ Level`,
		`\A p, q \in Node : heard[p][q] >= 0 /\ <<p, n[p]>> # <<2, 301>>`,
		`2 \notin {q \in Node : n[q] = 301}`,
		`LET bad == 300 + 1  Fine(p) == n[p] # bad IN Fine(1 + 1)`,
		`\A i \in n[2]..n[2] : i # 301`,
		`n[2] \in Nat \ {301}`,
		`pc[2] = "run" => n[2] # 301`,
		`LogLast(log[2]) = 0 \/ "none" \in DOMAIN byText[2] \/ n[2] # 301`,
		`1 \div (301 - n[2]) < 5 \/ n[2] > 301`,
	} {
		r.requireCulprit(r.run(keeperOf(r).alone(r), followingWith(text)), 1, 301)
	}
}

func TestAReplayJudgesEachInvariantAtEveryStep(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long")
	for _, text := range []string{
		`\A i \in 1..n[2] * 4 : n[2] # 301`,
		`\A s \in SUBSET {n[2]} : s # {301}`,
		`\A p, q \in Node : (p = 2 /\ n[q] >= 0) => n[p] # 301`,
	} {
		r.requireCulprit(r.run(r.recording(), asking(text)), 1, 301)
	}
	all := []string{"Behind", `n[1] >= 0 /\ Behind`, `\A i \in 1..n[1] * 2 : i > 0`, `n[1] \in (Nat \cup {n[1]}) \ {-1}`}
	if got := r.expect(asking(all...), verify.Pass); !slices.Equal(got.Stepwise, all) || len(got.Sampled) > 0 {
		t.Error(got)
	}
}

func TestTheVerdictSaysWhichInvariantsAFollowerHasSampled(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long")
	stepwise := []string{
		`\A p \in Node : n[p] >= 0 /\ \A q \in DOMAIN heard[p] : heard[p][q] \in Nat`,
		`n[1] \in 0..n[1] * 1000000`,
	}
	sampled := []string{`\A i \in 1..80, j \in 1..80, k \in 1..80 : i + j + k + n[1] > 0`}
	got := r.run(keeperOf(r).alone(r), followingWith(slices.Concat(sampled, stepwise)...))
	lines := got.InvariantLines()
	if got.Result != verify.Pass || !slices.Equal(got.Stepwise, stepwise) || !slices.Equal(got.Sampled, sampled) ||
		!strings.HasSuffix(lines[0], "000 evaluated at every step") || !strings.HasPrefix(lines[1], sampled[0]+" evaluated only at") {
		t.Error(got)
	}
	older := &verify.Result{Invariants: stepwise[:1]}
	if whole := verify.Merge(got, older); !slices.Equal(whole.Stepwise, stepwise[1:]) {
		t.Error(whole)
	}
}

func TestEveryStepIsJudgedWhileVersionsAreMixed(t *testing.T) {
	t.Parallel()
	r := simulate(t, "upgrade")
	opts := verify.Options{RoundBytes: 1 << 20}
	for value := 10; value < r.lastN(2)-10; value += 7 {
		for _, text := range []string{never(2, value), between(2, value, value)} {
			opts.Invariants = []string{text}
			r.requireCulprit(r.run(r.recording(), opts), 2, value)
		}
	}
}

func TestAnInvariantThatAsksInMixedModelIsJudgedOnMixedCuts(t *testing.T) {
	t.Parallel()
	r := simulate(t, "upgrade")
	r.edit("Level ==", "InMixedModel == FALSE\nSpared(p) == LET now == InMixedModel IN now \\/ p\nLevel ==")
	r.next = r.design
	spared := 0
	for low := 10; low < r.lastN(2)-10; low += 10 {
		broken := between(2, low, low+5)
		r.requireCulprit(r.run(r.recording(), asking("Spared(TRUE) /\\ ("+broken+")")), 2, low)
		if r.run(r.recording(), asking(fmt.Sprintf("Spared(%s)", broken), fmt.Sprintf("Spared(%s)", never(2, low)))).Result == verify.Pass {
			spared++
		}
	}
	if spared == 0 {
		t.Error("InMixedModel excused nothing")
	}
}

// Node 0 has died before the upgrade, so the cuts stay mixed for good.
func TestADeadNodeOfTheOldVersionExcusesNoInvariantForGood(t *testing.T) {
	t.Parallel()
	r := simulate(t, "upgrade-stalled")
	r.edit("Level ==", "InMixedModel == FALSE\nLevel ==")
	r.next = r.design
	late := r.lastN(2) - 10
	r.expect(asking(`InMixedModel \/ `+never(2, late)), verify.Gaps, "does not hold of the others")
	r.expect(asking(`InMixedModel \/ `+never(2, 2*late)), verify.Pass)
}

// Node 2 runs each version in turn, beside a first node of the same or of the other.
func TestMemosFollowNodesOfAnotherVersion(t *testing.T) {
	t.Parallel()
	r := simulate(t, "upgrade")
	r.edit("Level ==", "InMixedModel == FALSE\nLevel ==")
	r.next = r.design
	mixed := 0
	for value := 10; value < r.lastN(2)-10; value += 17 {
		text := fmt.Sprintf(`n[1] < 0 \/ 2 * n[3] + 0 # %d`, 2*value)
		opts := asking(text)
		opts.RoundBytes = 1 << 20
		r.requireCulprit(r.run(r.recording(), opts), 2, value)
		opts.Invariants = []string{`~InMixedModel \/ ` + text}
		if r.run(r.recording(), opts).Result == verify.Fail {
			mixed++
		}
	}
	if mixed == 0 {
		t.Error("nothing was false only while the versions were mixed")
	}
}

// Judging it at every step would take minutes.
func TestAReplayNamesASlowInvariantAndCanBeInterrupted(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long")
	const slow = `\A i \in 1..300, j \in 1..300, k \in 1..100 : i + j + k + n[1] > 0`
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	opts := asking("Behind", slow)
	opts.RoundBytes = 1 << 20
	opts.Slow = func(invariant string) {
		if invariant == slow {
			cancel()
		}
	}
	if got, err := verify.Run(ctx, r.open(), r.recording(), opts); !errors.Is(err, context.Canceled) {
		t.Error(got, err)
	}
}

func TestAReplayThatIsAskedToSampleSaysSo(t *testing.T) {
	t.Parallel()
	opts := asking("Behind", "n[1] >= 0")
	opts.Samples = true
	got := simulate(t, "long").expect(opts, verify.Pass)
	if !slices.Equal(got.Sampled, opts.Invariants[:1]) || !slices.Equal(got.Stepwise, opts.Invariants[1:]) {
		t.Error(got)
	}
}

// Each formula reads several nodes, and is false only while n is 301 at the one with the id 2. No round ends there.
func TestAMemoIsForgottenWhenAnyOfItsVariablesChanges(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long")
	for _, text := range []string{
		`\A p, q \in Node : p < q => n[p] < 0 \/ <<q, n[q]>> # <<2, 301>>`,
		`\A p \in {q \in Node : n[q] + 1 = 302} : \A q \in Node : p # 2 \/ n[q] < 0`,
		`LET Twice(p) == 2 * n[p] + 0 IN Twice(1) >= 0 /\ (Twice(1) < 0 \/ Twice(2) # 602)`,
		`n[1] < 0 \/ \A i \in n[2] - 1..n[2] : \E j \in {0, 1} : i - j # 300 /\ (i # 301 \/ n[2] * 1 + 0 > i)`,
		`301 \notin n[2]..n[2] + 0 * n[1]`,
		`\A p \in Node : \A q \in {r \in Node : n[r] >= 0} \ {p, 3} : n[p] < 0 \/ <<q, n[q]>> # <<2, 301>>`,
		`\A q \in Node \ {r \in Node : r # 2 \/ n[2] # 301} : n[q] + n[1] < 0`,
		`n[1] < 0 \/ UnpackInt(Unpack(Pack(<<"n", PackInt(n[2])>>))[2]) # 301`,
		`(IF n[1] >= 0 THEN <<n[2], 0>> ELSE <<>>) # <<301, 0 * n[3]>>`,
		`n[1] >= 0 => 1 \div (301 - n[2]) < 5 \/ n[2] > 301`,
	} {
		opts := asking(text)
		opts.RoundBytes = 1 << 20
		r.requireCulprit(r.run(r.recording(), opts), 1, 301)
	}
}

// The recursion keeps these from clauses and memos. The first fails at a new entry, and the second at one that has passed before.
func TestAnInvariantOfEachEntryIsJudgedAtEveryStep(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long")
	r.edit("Level ==", "RECURSIVE Same(_)\nSame(x) == IF x < 0 THEN Same(-x) ELSE x\nDiffers(entry, x) == Same(entry) # x\nLevel ==")
	for _, other := range []string{`301`, `IF n[2] = 301 THEN LogAt(log[2], LogBase(log[2]) + 1) ELSE 0`} {
		opts := asking(`\A i \in LogBase(log[2]) + 1..LogLast(log[2]) : Differs(LogAt(log[2], i), ` + other + `)`)
		opts.RoundBytes = 1 << 20
		r.requireCulprit(r.run(r.recording(), opts), 1, 301)
	}
}
