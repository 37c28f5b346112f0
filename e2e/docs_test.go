package e2e

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

var fenced = regexp.MustCompile("(?ms)^( *)```(\\w+)(?: file=(\\S+))?\n(.*?)^ *```$")

var upOnLibrary = regexp.MustCompile(`^instep (up (kv|stock|\.) --dir \w+ --replicas 3|plan kv .*|upgrade (kv|--reverse) --dir run$)`)

// follow does what a page tells its reader to, in an empty folder. A block with file=NAME is
// saved, with the test's port in place of 7000. In a console block, each line that begins
// with $ is run, and the lines after it must be in its output, in order.
// A block may be indented, as in a list. Several pages are followed one after the other.
func follow(t *testing.T, pages ...string) {
	var text []byte
	for _, page := range pages {
		content, err := os.ReadFile(page)
		must(t, err)
		text = append(text, content...)
	}
	if _, err := exec.LookPath("redis-cli"); err != nil && bytes.Contains(text, []byte("$ redis-cli")) {
		t.Skip("redis-cli is not installed")
	}
	sh := shell{t: t, dir: t.TempDir(), port: freePorts(t)}
	t.Cleanup(func() { removeAll(t, sh.dir) })
	commands := 0
	for _, block := range fenced.FindAllStringSubmatch(string(text), -1) {
		body := strings.ReplaceAll("\n"+block[4], "\n"+block[1], "\n")[1:]
		if kind, file := block[2], filepath.Join(sh.dir, block[3]); block[3] != "" {
			body = strings.Replace(body, "port = 7000", "port = "+sh.port, 1)
			must(t, os.MkdirAll(filepath.Dir(file), 0o700))
			must(t, os.WriteFile(file, []byte(body), 0o600))
		} else if kind == "console" {
			for _, part := range strings.Split("\n"+body, "\n$ ")[1:] {
				command, want, _ := strings.Cut(part, "\n")
				if upOnLibrary.MatchString(command) && stampsAreStale(t) {
					command += " --unchecked" // or it would check the whole library; .ci/run requires fresh stamps
				}
				sh.run(command, want)
				commands++
			}
		}
	}
	if commands == 0 || sh.code != 0 {
		t.Fatalf("%d commands ran, and the last gave exit code %d", commands, sh.code)
	}
}

// removeAll stops the clusters in the folders of dir. They may be the machines of one, which share their witnesses' folder.
func removeAll(t *testing.T, dir string) {
	files, _ := filepath.Glob(filepath.Join(dir, "*", "cluster.toml"))
	for _, file := range files {
		_ = exec.Command(tool, "down", "--dir", filepath.Dir(file)).Run() // it gives 3 while another machine runs
	}
	for _, file := range files {
		remove(t, filepath.Dir(file))
	}
}

type shell struct {
	t         *testing.T
	dir, port string
	code      int
	output    string
}

// run runs a command. Only `echo $?` may follow one that fails.
func (s *shell) run(command, want string) {
	if s.code != 0 && command != "echo $?" {
		s.t.Fatalf("the command before %q failed:\n%s", command, s.output)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-c", "(exit "+strconv.Itoa(s.code)+"); "+command)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "PATH="+filepath.Dir(tool)+":"+os.Getenv("PATH"), "INSTEP_PORT="+s.port)
	began := time.Now()
	output, _ := cmd.CombinedOutput() // the exit code tells
	s.t.Logf("%5.1f s  %s", time.Since(began).Seconds(), command)
	s.code, s.output = cmd.ProcessState.ExitCode(), string(output)
	rest := s.output
	for line := range strings.Lines(want) {
		pattern := strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSuffix(line, "\n")), `\.\.\.`, ".*")
		if pattern == ".*" {
			continue
		}
		at := regexp.MustCompile("(?m)^" + pattern + "$").FindStringIndex(rest)
		if at == nil {
			s.t.Fatalf("$ %s\n%s\nlacks the line\n%s", command, output, line)
		}
		rest = rest[at[1]:]
	}
}

func TestTheTutorial(t *testing.T) {
	t.Parallel()
	follow(t, "../docs/tutorial.md")
}

func TestTheReadme(t *testing.T) {
	t.Parallel()
	follow(t, "../README.md")
}

func TestTheProceduresOfAnOperator(t *testing.T) {
	t.Parallel()
	follow(t, "../docs/operating.md", "../docs/repairing.md", "../docs/resizing.md")
}

func TestTheEmbeddingExample(t *testing.T) {
	t.Parallel()
	follow(t, "../docs/embedding.md")
}

func TestTheExamplesOfTheReferencePages(t *testing.T) {
	t.Parallel()
	for _, page := range []string{"checking", "compiling", "coverage", "designs", "mailboxes", "recording", "replication", "time", "security", "settings", "splitting", "testing", "values"} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			follow(t, "../docs/"+page+".md")
		})
	}
}

func TestNewKeepsWhatIsThere(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	instep(t, 0, "new", dir)
	edit(t, filepath.Join(dir, "tickets.cfg"), "MaxCrashes = 1", "MaxCrashes = 2")
	if _, said := instep(t, 2, "new", dir); !strings.Contains(said, "is not empty") {
		t.Errorf("it said %s", said)
	}
	edit(t, filepath.Join(dir, "tickets.cfg"), "MaxCrashes = 2", "")
}

func TestAReplyMayBeMergedFromRecords(t *testing.T) {
	t.Parallel()
	dir := design(t, "../designs/tickets")
	edit(t, filepath.Join(dir, "tickets.tla"), "[conn |-> request.conn, seq |-> request.seq, body |-> n]", "[body |-> n] @@ request")
	c := up(t, dir)
	if out, _ := instep(t, 0, "call", "--dir", c.Dir, `"take"`); string(out) != "1\n" {
		t.Errorf("the reply is %s", out)
	}
	c.verify()
}

func TestCallThroughAPasswordAndTLS(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/tickets"), "--password", "open sesame", "--tls", "clients")
	if out, _ := instep(t, 0, "call", "--dir", c.Dir, `"take"`); string(out) != "1\n" {
		t.Errorf("the reply is %s", out)
	}
	for _, bad := range [][]string{{"take"}, {"7"}, {`"take"`, "--node", "1"}, {`"take"`, "--nth", "1"}} {
		instep(t, 2, append([]string{"call", "--dir", c.Dir}, bad...)...)
	}
	c.verify()
}
