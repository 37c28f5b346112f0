package backup

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"instep/gateway/redis"
	"instep/runtime/declare"
)

// crossClaims holds each group's first claim until its second has come. The first group then takes
// the greater run last, and the second the lesser.
func (c *fakeCluster) crossClaims() {
	for id, g := range c.fakes {
		var claims atomic.Int32
		other := [2]chan string{make(chan string, 1), make(chan string, 1)}
		firstDone, secondDone := make(chan struct{}), make(chan struct{})
		g.turn = func(words []string) func() {
			if words[0] != declare.ClaimCommand {
				return func() {}
			}
			nth := claims.Add(1) - 1
			if nth > 1 {
				return func() {}
			}
			other[1-nth] <- words[1]
			if words[1] < <-other[nth] == (id == 0) {
				return func() { close(firstDone); <-secondDone }
			}
			<-firstDone
			return func() { close(secondDone) }
		}
	}
}

func (c *fakeCluster) restoreAtOnce(t *testing.T, files ...string) []error {
	c.crossClaims()
	errs := make([]error, len(files))
	var all sync.WaitGroup
	for i, file := range files {
		all.Go(func() { _, errs[i] = Restore(t.Context(), file, c.Options) })
	}
	all.Wait()
	return errs
}

func TestTwoRestoresOfOneFileBothEnd(t *testing.T) {
	c, file := newFakeCluster(t), sample(t)
	must(t, errors.Join(c.restoreAtOnce(t, file, file)...))
	c.requireServes(t, "a", "b", "c", "d")
}

func TestOfTwoRestoresOfDifferentFilesOneEnds(t *testing.T) {
	c := newFakeCluster(t)
	keys := [][]string{{"a", "b"}, {"c", "d"}}
	errs := c.restoreAtOnce(t, fileOf(t, keys[0]), fileOf(t, keys[1]))
	winner := 0
	if errs[0] != nil {
		winner = 1
	}
	if errs[winner] != nil || errs[1-winner] == nil || !strings.Contains(errs[1-winner].Error(), "other data") {
		t.Fatalf("the restores gave %v", errs)
	}
	c.requireServes(t, keys[winner]...)
}

func TestARestoreTakesBackAGroupThatGotNoKeys(t *testing.T) {
	for empty, keys := range [][]string{{"a", "d"}, {"b", "c"}} {
		c, file := newFakeCluster(t), fileOf(t, keys)
		_, err := Restore(t.Context(), file, c.Options)
		must(t, err)
		c.with(empty, func(g *fakeGroup) { g.run, g.loading = "of another file", true })
		_, err = Restore(t.Context(), file, c.Options)
		must(t, err)
		c.requireServes(t, keys...)
	}
}

func TestARestoreWaitsUntilItIsEnabled(t *testing.T) {
	c, file := newFakeCluster(t), fileOf(t, []string{"a", "b"})
	c.with(1, func(g *fakeGroup) { g.waits = 3 })
	_, err := Restore(t.Context(), file, c.Options)
	must(t, err)
	c.requireServes(t, "a", "b")
}

func TestARestoreThatCannotGoOnFreesItsGroups(t *testing.T) {
	c, file := newFakeCluster(t), sample(t)
	r, err := open(t.Context(), file, &meter{say: t.Logf})
	must(t, err)
	must(t, r.file.Close())
	c.with(0, func(g *fakeGroup) { g.run, g.loading = r.id()+"interrupted", true })
	c.set("a", "of a client")
	if _, err := Restore(t.Context(), file, c.Options); err == nil || !strings.Contains(err.Error(), "other data") {
		t.Errorf("the restore gave %v", err)
	}
	c.requireServes(t, "a")
}

// The file's own messages change the data too, so this may be the only answer that an interrupted restore gets.
func TestARepeatedRestoreSaysThatTheFirstWasComplete(t *testing.T) {
	c, file := newFakeCluster(t), fileOf(t, []string{"a", "b"})
	_, err := Restore(t.Context(), file, c.Options)
	must(t, err)
	c.set("c", "written since")
	if _, err := Restore(t.Context(), file, c.Options); err == nil || !strings.Contains(err.Error(), "already been restored") {
		t.Errorf("the second restore gave %v", err)
	}
	c.with(1, func(g *fakeGroup) { g.run, g.data = "", map[string]string{} })
	if _, err := Restore(t.Context(), file, c.Options); err == nil || !strings.Contains(err.Error(), "other data") {
		t.Errorf("with a group that lacks the file, the restore gave %v", err)
	}
	c.requireServes(t, "b", "c")
}

func TestABackupGoesOnlyIntoADesignWithItsMigrations(t *testing.T) {
	for _, had := range [][]string{nil, {"cents"}} {
		from, file := newFakeCluster(t, had...), filepath.Join(t.TempDir(), "backup")
		from.set("a", "25")
		_, err := Save(t.Context(), file, from.Options)
		must(t, err)
		for _, has := range [][]string{nil, {"cents"}} {
			to := newFakeCluster(t, has...)
			_, err := Restore(t.Context(), file, to.Options)
			if len(had) == len(has) {
				must(t, err)
				to.requireServes(t, "a")
				continue
			}
			if err == nil || !strings.Contains(err.Error(), "cents") {
				t.Errorf("from %v to %v the restore gave %v", had, has, err)
			}
			to.requireServes(t)
		}
	}
}

func TestAFileThatNamesNoMigrationsNeedsTheOperatorsWord(t *testing.T) {
	for _, c := range []struct {
		design, stated []string
		refusal        string
	}{
		{nil, nil, ""},
		{nil, []string{"cents"}, "cents, in place of none"},
		{[]string{"cents", "mills"}, nil, "--migrations=cents,mills"},
		{[]string{"cents", "mills"}, []string{"cents"}, "cents, in place of cents and mills"},
		{[]string{"cents", "mills"}, []string{"cents", "mills"}, ""},
	} {
		to := newFakeCluster(t, c.design...)
		to.Stated = c.stated
		_, err := Restore(t.Context(), sample(t), to.Options)
		if c.refusal == "" {
			must(t, err)
			to.requireServes(t, "a", "b", "c", "d")
			continue
		}
		if err == nil || !strings.Contains(err.Error(), c.refusal) {
			t.Fatalf("%+v: the restore gave %v", c, err)
		}
		to.requireServes(t)
	}
}

func TestTheOperatorsWordDoesNotOverruleAFile(t *testing.T) {
	from, file := newFakeCluster(t), filepath.Join(t.TempDir(), "backup")
	from.set("a", "25")
	_, err := Save(t.Context(), file, from.Options)
	must(t, err)
	to := newFakeCluster(t, "cents")
	to.Stated = []string{"cents"}
	if _, err := Restore(t.Context(), file, to.Options); err == nil || !strings.Contains(err.Error(), "the file names other") {
		t.Errorf("the restore gave %v", err)
	}
	to.requireServes(t)
}

func TestABackupDuringAMigrationIsNotKept(t *testing.T) {
	c, file := newFakeCluster(t), filepath.Join(t.TempDir(), "backup")
	answers := [][]string{{}, {"cents"}}
	c.Migrations = func(context.Context) (now []string, _ error) {
		now, answers = answers[0], answers[1:]
		return now, nil
	}
	_, err := Save(t.Context(), file, c.Options)
	if _, missing := os.Stat(file); !errors.Is(err, ErrUnavailable) || missing == nil {
		t.Errorf("the backup gave %v", err)
	}
}

func TestABackupDescribesTheDesignThatItHasRead(t *testing.T) {
	c, name := newFakeCluster(t), filepath.Join(t.TempDir(), "backup")
	c.set("a", "value")
	var isUpgraded atomic.Bool
	c.fakes[0].turn = func(words []string) func() {
		isUpgraded.CompareAndSwap(false, words[0] == declare.PageCommand)
		return func() {}
	}
	c.Tables, c.Declared = map[string]string{"a": "old"}, []string{"a"}
	c.TablesNow = func(context.Context) (map[string]string, []string, error) {
		if isUpgraded.Load() {
			return map[string]string{"a": "old", "l": "new"}, []string{"a", "l"}, nil
		}
		return c.Tables, c.Declared, nil
	}
	_, err := Save(t.Context(), name, c.Options)
	must(t, err)
	file, err := open(t.Context(), name, &meter{say: t.Logf})
	must(t, err)
	must(t, file.file.Close())
	if file.Tables["l"] != "new" || len(file.Declared) != 2 || file.keys != 1 {
		t.Errorf("the file has %d keys and the tables %v, and declares %v", file.keys, file.Tables, file.Declared)
	}
}

func TestAFileThatCannotBeRestoredReplacesNoBackup(t *testing.T) {
	for reason, spoil := range map[string]func(*fakeCluster){
		"the limits are": func(c *fakeCluster) { c.set("b", strings.Repeat("x", redis.MaxValue+1)) },
		"in two parts":   func(c *fakeCluster) { c.with(0, func(g *fakeGroup) { g.data["a"] = "astray" }) },
	} {
		c, file := newFakeCluster(t), filepath.Join(t.TempDir(), "backup")
		c.set("a", "1")
		_, err := Save(t.Context(), file, c.Options)
		must(t, err)
		good, err := os.ReadFile(file)
		must(t, err)
		spoil(c)
		result, err := Save(t.Context(), file, c.Options)
		must(t, err)
		if kept, _ := os.ReadFile(file); !bytes.Equal(kept, good) || !strings.Contains(result.Unfit, reason) || !isBackup(result.File) {
			t.Errorf("where %q was due, the result is %+v", reason, result)
		}
	}
}

func TestABackupWhoseFolderIsNotFlushedSaysThatItIsWritten(t *testing.T) {
	flush := syncDir
	t.Cleanup(func() { syncDir = flush })
	syncDir = func(string) error { return syscall.EIO }
	file := filepath.Join(t.TempDir(), "backup")
	if _, err := Save(t.Context(), file, newFakeCluster(t).Options); !errors.Is(err, ErrUnflushed) || !isBackup(file) {
		t.Errorf("the backup gave %v", err)
	}
}

func TestANodeOfAnotherClusterIsNeitherReadNorLoaded(t *testing.T) {
	c, other := newFakeCluster(t), newFakeCluster(t)
	c.Cluster.Nodes[0].Client = other.Cluster.Nodes[0].Client
	must(t, c.Cluster.Reindex())
	c.Patience = 0
	_, saved := Save(t.Context(), filepath.Join(t.TempDir(), "backup"), c.Options)
	_, restored := Restore(t.Context(), sample(t), c.Options)
	for _, err := range []error{saved, restored} {
		if err == nil || !strings.Contains(err.Error(), "is not node 0 of this cluster") {
			t.Errorf("the error is %v", err)
		}
	}
	other.requireServes(t)
}
