package check

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/export"
	"instep/internal/model/project"
)

// tlcSays is what TLC prints for each verdict. An error is whatever else stops it while it runs.
var tlcSays = map[explore.Verdict]*regexp.Regexp{
	explore.OK:        regexp.MustCompile(`No error has been found`),
	explore.Invariant: regexp.MustCompile(`Invariant \w+ is violated`),
	explore.Deadlock:  regexp.MustCompile(`Deadlock reached`),
	explore.Assertion: regexp.MustCompile(`Assert evaluated to FALSE`),
	explore.Property:  regexp.MustCompile(`Temporal propert.* violated|[Pp]roperty .*is violated`),
	explore.Error:     regexp.MustCompile(`(?s)Starting\.\.\..*Error: `),
}

// agreeWithTLC exports a check's model, and compares TLC's verdict, states and depth on it with ours.
func agreeWithTLC(t *testing.T, p *project.Project, c project.Check, lib ...string) {
	jar := os.Getenv("INSTEP_TLC_JAR")
	if jar == "" {
		t.Skip("set INSTEP_TLC_JAR to the path of tla2tools.jar to run it")
	}
	d, err := LoadForExport(p, c, lib)
	must(t, err)
	d.Model.Goals = nil
	want, err := explore.Check(t.Context(), d, explore.Options{Workers: 2})
	must(t, err)
	dir := t.TempDir()
	files, err := export.Write(d, dir)
	must(t, err)
	tlc := exec.CommandContext(t.Context(), "java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xss64m", "-Djava.io.tmpdir="+dir,
		"-cp", jar, "tlc2.TLC", "-noGenerateSpecTE", filepath.Base(files[0]))
	tlc.Dir = dir
	out, err := tlc.CombinedOutput()
	said := string(out)
	if !tlcSays[want.Verdict].MatchString(said) || want.Verdict == explore.OK &&
		(!strings.Contains(said, fmt.Sprintf(" %d distinct states found, 0 states left", want.Distinct)) ||
			!strings.Contains(said, fmt.Sprintf("state graph search is %d.", want.Depth))) {
		t.Errorf("we found %s, %d states, depth %d; TLC (%v) says:\n%s", want.Verdict, want.Distinct, want.Depth, err, said[max(0, len(said)-1500):])
	}
}

func TestTLCAgreesOnTheExportedCorpus(t *testing.T) {
	if os.Getenv("INSTEP_TLC_JAR") == "" {
		t.Skip("set INSTEP_TLC_JAR to the path of tla2tools.jar to run it")
	}
	eachCase(t, func(t *testing.T, c corpusCase, p *project.Project, run project.Check) {
		if c.Result != "reject" {
			agreeWithTLC(t, p, run, corpusLib...)
		}
	})
}
