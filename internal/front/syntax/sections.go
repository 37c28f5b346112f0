package syntax

import (
	"regexp"
	"slices"
	"strings"
)

// A file can hold further modules after its first, and configurations, each
// between a line like `---- MODULE Name ----` or `---- CONFIG Name ----` and a line of `====`.

var (
	sectionStart = regexp.MustCompile(`^\s*-{4,}\s*(MODULE|CONFIG)\s+(\w+)`)
	sectionEnd   = regexp.MustCompile(`^\s*={4,}`)
)

// section is the lines from index first to index last, both included.
type section struct {
	keyword, name string
	first, last   int
}

// sections finds the modules and configurations that lie side by side in a file.
func sections(lines []string) (found []section) {
	depth := 0
	for i, line := range lines {
		if !strings.Contains(line, "----") && !strings.Contains(line, "====") {
			continue // which is much quicker than the patterns
		}
		if m := sectionStart.FindStringSubmatch(line); m != nil {
			if depth == 0 {
				found = append(found, section{keyword: m[1], name: m[2], first: i, last: len(lines) - 1})
			}
			depth++
		} else if depth > 0 && sectionEnd.MatchString(line) {
			depth--
			if depth == 0 {
				found[len(found)-1].last = i
			}
		}
	}
	return found
}

// firstModule is text up to the section after its first module.
func firstModule(text string) string {
	lines := strings.SplitAfter(text, "\n")
	all := sections(lines)
	next := 1 + slices.IndexFunc(all, func(s section) bool { return s.keyword == "MODULE" })
	if next == 0 || next == len(all) {
		return text
	}
	return strings.Join(lines[:all[next].first], "")
}

// moduleSpan gives the offsets between which the first module of text lies, or those of all of it.
func moduleSpan(text string) (from, to int) {
	lines := strings.SplitAfter(text, "\n")
	for _, s := range sections(lines) {
		if s.keyword == "MODULE" {
			return len(strings.Join(lines[:s.first], "")), len(strings.Join(lines[:s.last+1], ""))
		}
	}
	return 0, len(text)
}

// ModuleIn returns the text of the module of that name in src, on its own lines, or nil.
func ModuleIn(src []byte, name string) []byte { return extract(src, "MODULE", name, 0) }

// ConfigIn returns the text of the configuration of that name in src, on its own lines, or nil.
func ConfigIn(src []byte, name string) []byte { return extract(src, "CONFIG", name, 1) }

// extract leaves out margin lines at each end of the section.
func extract(src []byte, keyword, name string, margin int) []byte {
	lines := strings.SplitAfter(clean(src), "\n")
	for _, s := range sections(lines) {
		if s.keyword == keyword && s.name == name {
			first := s.first + margin
			end := max(first, s.last+1-margin)
			return []byte(strings.Repeat("\n", first) + strings.Join(lines[first:end], ""))
		}
	}
	return nil
}
