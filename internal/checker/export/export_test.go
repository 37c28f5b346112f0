package export

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/front/lower"
)

// exported exports a specification of one state with the formula P, and gives the files' paths.
func exported(t *testing.T, keyword, formula string) []string {
	dir := t.TempDir()
	opts := lower.Options{Module: filepath.Join(dir, "m.tla"), Config: filepath.Join(dir, "m.cfg")}
	for path, text := range map[string]string{
		opts.Module: "---- MODULE m ----\nEXTENDS Integers, TLC, Instep\nCONSTANT Nil\nVARIABLE x\nSpec == x = 0 /\\ [][x' = x]_x\nP == " + formula + "\n====\n",
		opts.Config: "SPECIFICATION Spec\nCONSTANT Nil = Nil\n" + keyword + " P\n",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	d, err := lower.Load(opts)
	if err != nil {
		t.Fatal(err)
	}
	files, err := Write(d, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestTLCGetsTheCheckersAnswerOrStops(t *testing.T) {
	const passes = "No error has been found"
	for _, c := range []struct{ keyword, formula, written, said string }{
		{"INVARIANT", `x = 0 /\ AddFits(40, 40) /\ AddFits(2147483647, 2147483647)`, "Exact!AddFits", passes},
		{"INVARIANT", `x = 0 /\ \A s \in {"0", "100", "-70", "9223372036854775807", "-9223372036854775808"} : IsInt(s)`, "Exact!IsInt", passes},
		{"INVARIANT", `x = 0 /\ \A s \in {"", "-", "-0", "01", "+1", "1a", "--1", "9223372036854775808", "-9223372036854775809", "10000000000000000000", Nil} : ~IsInt(s)`, "Exact!IsInt", passes},
		{"INVARIANT", `\A i \in {x, 7, -100, 2147483647} : ToInt(FromInt(i)) = i`, "Exact!ToInt", passes},
		{"INVARIANT", `ToInt("2147483648") > x`, "Exact!ToInt", "more than 32 bits"},
		{"INVARIANT", `Fingerprint(x..1) = Fingerprint({1, 0}) /\ Fingerprint(x) # Fingerprint(1)`, "Exact!Fingerprint", passes},
		{"INVARIANT", `Bucket("a" :> 1, x, 1) = ("a" :> 1) /\ Bucket(<<>>, 1, 2) = <<>>`, "Exact!Bucket", passes},
		{"INVARIANT", `Bucket("a" :> 1, x, 2) # <<>>`, "Exact!Bucket", "lacks the hash"},
		{"INVARIANT", `ClusterSlot("a") > x`, "Exact!ClusterSlot", "lacks the hash"},
		{"POSTCONDITION", `TLCGet("distinct") = 1`, "POSTCONDITION", passes},
		{"POSTCONDITION", `TLCGet("distinct") = 7`, "POSTCONDITION", "is false"},
	} {
		t.Run(strings.TrimPrefix(c.written, "Exact!"), func(t *testing.T) {
			files := exported(t, c.keyword, c.formula)
			var all []byte
			for _, path := range files {
				text, err := os.ReadFile(path)
				if err != nil {
					t.Fatal(err)
				}
				all = append(all, text...)
			}
			if !strings.Contains(string(all), c.written) {
				t.Errorf("the export lacks %s", c.written)
			}
			jar := os.Getenv("INSTEP_TLC_JAR")
			if jar == "" {
				return
			}
			dir := filepath.Dir(files[0])
			tlc := exec.CommandContext(t.Context(), "java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir="+dir,
				"-cp", jar, "tlc2.TLC", filepath.Base(files[0]))
			tlc.Dir = dir
			if out, err := tlc.CombinedOutput(); !strings.Contains(string(out), c.said) || (err == nil) != (c.said == passes) {
				t.Errorf("TLC (%v) does not say %q:\n%s", err, c.said, out)
			}
		})
	}
}
