package handover_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/handover"
	"instep/internal/engine/process/placement"
	"instep/runtime/schema"
)

// givenUp is a move at a later stage, whose parent has died before or after it packed.
func givenUp(t *testing.T, stage placement.Stage, hasPacked bool) (*move, *handover.Parent) {
	m := packed(t)
	m.source.Hosts[heir].Stage = stage // the target has the same rows
	if !hasPacked {
		m.must(os.RemoveAll(filepath.Join(m.source.DataDir(parent), "parcels")))
	}
	return m, &handover.Parent{Cluster: m.source, ID: parent}
}

func TestAReclaimedCopyComesAfterTheFenceAndWithoutAWitness(t *testing.T) {
	for _, hasPacked := range []bool{false, true} {
		t.Run(fmt.Sprint("packed ", hasPacked), func(t *testing.T) {
			m, p := givenUp(t, placement.Rebuilding, hasPacked)
			_, err := p.Keep()
			m.must(err)
			m.reclaims = true
			if _, err := m.arrive(func(_, host int) (bool, bool) { return host == 2, false }); err == nil || m.hasData() {
				t.Fatal("a peer has not confirmed, and the heir may boot")
			}
			for failing := 1; !m.hasData(); failing++ {
				hasWitness, err := m.arrive(func(call, _ int) (bool, bool) { return call == failing, false })
				if hasWitness || m.hasData() != (err == nil) || failing > 100 {
					t.Fatalf("attempt %d gave %v, and the witness: %v", failing, err, hasWitness)
				}
			}
		})
	}
}

func TestAKeptCopyHasTheShadows(t *testing.T) {
	m, p := givenUp(t, placement.Rebuilding, false)
	m.must(os.WriteFile(filepath.Join(m.source.DataDir(parent), record.ShadowName(0)), []byte("the last flush"), 0o600))
	_, unkept := p.Keep()
	m.reclaims = true
	_, err := m.arrive(never)
	m.must(unkept, err)
	if shadow, err := os.ReadFile(filepath.Join(m.target.DataDir(heir), record.ShadowName(0))); string(shadow) != "the last flush" {
		t.Fatal(shadow, err)
	}
}

func TestAReclaimOverwritesNoLog(t *testing.T) {
	m, _ := givenUp(t, placement.Rebuilding, true)
	m.must(os.WriteFile(filepath.Join(m.target.DataDir(heir), record.SegmentName(1)), []byte("its own"), 0o600))
	m.reclaims = true
	if _, err := m.arrive(never); err == nil || m.hasData() {
		t.Fatal("the heir has taken the copy")
	}
}

func TestAClosedHostKeepsWhatNoHeirHasTaken(t *testing.T) {
	for _, hasPacked := range []bool{false, true} {
		t.Run(fmt.Sprint("packed ", hasPacked), func(t *testing.T) {
			m, p := givenUp(t, placement.Open, hasPacked)
			for range 2 {
				kept, err := p.ClearAway()
				if len(kept) != 1 || err != nil {
					t.Fatal(kept, err)
				}
				_, err = os.Stat(filepath.Join(kept[0], record.SegmentName(1)))
				m.must(err)
			}
		})
	}
}

func TestALaterMoveKeepsAParcelThatWasNotTaken(t *testing.T) {
	m, p := givenUp(t, placement.Open, true)
	later := &m.source.Hosts[heir-1]
	later.Parent, later.Stage = parent, placement.Arriving
	m.must(p.Pack(m.source, witness))
	_, err := os.Stat(filepath.Join(m.source.DataDir(parent), fmt.Sprint("kept-for-", heir), record.SegmentName(1)))
	m.must(err)
}

func TestNothingIsKeptOfNodesThatWereHandedOver(t *testing.T) {
	m := packed(t)
	_, err := m.arrive(never)
	m.must(err)
	m.source.Hosts[heir].Stage = placement.Open
	kept, err := (&handover.Parent{Cluster: m.source, ID: parent}).ClearAway()
	if _, missing := os.Stat(m.source.DataDir(parent)); kept != nil || err != nil || missing == nil {
		t.Fatal(kept, err)
	}
}

func TestNothingIsKeptOfALogThatRanWithoutTheNodes(t *testing.T) {
	m, p := givenUp(t, placement.Rebuilding, false)
	header := record.Header{Version: record.Version, Number: 1, Schema: &schema.Schema{}}
	header.Vacant = []int{0}
	segment, _, err := header.Blocks()
	m.must(err, os.WriteFile(filepath.Join(m.source.DataDir(parent), record.SegmentName(1)), segment, 0o600))
	if folder, err := record.List(os.DirFS(m.source.DataDir(parent))); err != nil || len(folder.Segments) != 1 {
		t.Fatal("the segment is not whole: ", err)
	}
	if kept, err := p.Keep(); kept != nil || err != nil {
		t.Fatal(kept, err)
	}
}
