package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestDotsAfterALinkMeanWhatTheyDoToOtherPrograms(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/tickets"))
	beside, link := filepath.Join(filepath.Dir(c.Dir), "beside"), filepath.Join(t.TempDir(), "link")
	must(t, os.Mkdir(beside, 0o700))
	must(t, os.Symlink(beside, link))
	name := "../" + filepath.Base(c.Dir)
	instep(t, 0, "status", "--dir", link+"/"+name)

	status := exec.Command(tool, "status", "--dir", name)
	status.Dir = link // this sets PWD, as a shell does
	if said, err := status.CombinedOutput(); err != nil || !strings.Contains(string(said), "1 of 1") {
		t.Errorf("%v: %s", err, said)
	}
}

func TestANameThatIsNotUTF8IsNotChangedInSilence(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	if _, said := instep(t, 2, "new", filepath.Join(parent, "k\xf6ln")); !strings.Contains(said, "UTF-8") || len(must1(os.ReadDir(parent))) > 0 {
		t.Errorf("new said: %s", said)
	}
}
