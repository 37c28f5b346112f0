package verify_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/trace/page"
	"instep/internal/trace/verify"
)

func (r *recorded) page(redact bool) (*verify.Result, string) {
	var html bytes.Buffer
	result := r.expect(verify.Options{Redact: redact}, verify.Fail)
	check(page.Write(r.t.Context(), &html, r.open(), r.recording(), result, redact))
	return result, html.String()
}

func TestRedactedReportsHoldNoRecordedValue(t *testing.T) {
	t.Parallel()
	for _, bug := range []string{"half a message", "a table loses a value's last byte", "wrapping add"} {
		result, page := simulate(t, "restarts", bug).page(true)
		_, diagram, _ := strings.Cut(page, "<svg")
		for _, text := range []string{result.String(), diagram} {
			if strings.Contains(text, "script") || strings.Contains(text, "922337") || !strings.Contains(text, "left out") {
				t.Errorf("%s: %s", bug, text)
			}
		}
	}
}

// The design's messages hold a script that would change the page's title.
func TestPageInABrowser(t *testing.T) {
	t.Parallel()
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	_, page := simulate(t, "restarts", "half a message").page(false)
	dir := t.TempDir()
	name := filepath.Join(dir, "report.html")
	// Without its policy, the page must be safe by escaping alone.
	check(os.WriteFile(name, []byte(strings.Replace(page, "Content-Security-Policy", "none", 1)), 0o600))
	args := []string{"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + filepath.Join(dir, "profile"), "--dump-dom"}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium does not start as root with it
	}
	dom := string(must(exec.CommandContext(t.Context(), browser, append(args, "file://"+name)...).Output()))
	for _, part := range []string{"<title>instep verify: fail</title>", "&lt;script&gt;document.title", `class="message`, `class="bad"><circle`, "node 0</text>", "node 2</text>"} {
		if !strings.Contains(dom, part) {
			t.Errorf("the page lacks %s", part)
		}
	}
	if strings.Contains(dom, "<script") {
		t.Error("a recorded value became an element")
	}
}
