package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```$")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	linkTarget  = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

// prose gives a Markdown file without its blocks of code.
func prose(t *testing.T, page string) string {
	text, err := os.ReadFile(page)
	must(t, err)
	return codeBlock.ReplaceAllString(string(text), "")
}

// hasAnchor reports whether one of the page's headings has this anchor, by GitHub's rule.
func hasAnchor(t *testing.T, page, anchor string) bool {
	for _, match := range heading.FindAllStringSubmatch(prose(t, page), -1) {
		words := notInAnchor.ReplaceAllString(strings.ToLower(match[1]), "")
		if strings.ReplaceAll(words, " ", "-") == anchor {
			return true
		}
	}
	return false
}

// checkLinks reports each relative link of the page that leads to no file, or to no heading.
func checkLinks(t *testing.T, page string) {
	text := codeSpan.ReplaceAllString(prose(t, page), "")
	for _, match := range linkTarget.FindAllStringSubmatch(text, -1) {
		link := match[1]
		if strings.Contains(link, "://") {
			continue
		}
		file, anchor, _ := strings.Cut(link, "#")
		target := page
		if file != "" {
			target = filepath.Join(filepath.Dir(page), file)
		}
		if _, err := os.Stat(target); err != nil {
			t.Errorf("%s links to %s, which does not exist", page, link)
		} else if anchor != "" && !hasAnchor(t, target, anchor) {
			t.Errorf("%s links to %s, which has no such heading", page, link)
		}
	}
}

func TestEveryLinkInTheMarkdownResolves(t *testing.T) {
	t.Parallel()
	pages := 0
	must(t, filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		switch {
		case entry.Name() == ".git", path == "../bin", path == "../dist":
			if entry.IsDir() {
				return fs.SkipDir
			}
		case filepath.Ext(path) == ".md":
			checkLinks(t, path)
			pages++
		}
		return nil
	}))
	if pages == 0 {
		t.Error("no page was found")
	}
}
