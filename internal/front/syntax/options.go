package syntax

import (
	"regexp"
	"slices"
	"strings"

	"instep/internal/front/diag"
)

var optionsLine = regexp.MustCompile(`PlusCal\s+options\s*\(([^)]*)\)`)

var (
	// plainOptions are the translator's options that are obeyed, or that change only how it writes its output.
	plainOptions = []string{"wf", "sf", "wfNext", "nof", "termination", "label", "reportLabels", "nocfg", "unixEOL"}
	// valuedOptions are followed by a value.
	valuedOptions = []string{"labelRoot", "lineWidth", "version"}
)

// parseOptions gives the words of the file's line of PlusCal options, and an error for the first that is not supported.
func parseOptions(file, src string) ([]string, *diag.Error) {
	m := optionsLine.FindStringSubmatchIndex(src)
	if m == nil {
		return nil, nil
	}
	words := strings.Fields(strings.NewReplacer("-", " ", ",", " ").Replace(src[m[2]:m[3]]))
	for i := 0; i < len(words); i++ {
		if slices.Contains(valuedOptions, words[i]) {
			i++
		} else if !slices.Contains(plainOptions, words[i]) {
			pos := diag.Pos{File: file, Line: 1 + strings.Count(src[:m[0]], "\n"), Col: m[0] - strings.LastIndexByte(src[:m[0]], '\n')}
			return words, diag.Errorf(pos, "the PlusCal option %q is not supported", words[i]).
				Notef(diag.Pos{}, "these are: %s", strings.Join(slices.Concat(plainOptions, valuedOptions), ", "))
		}
	}
	return words, nil
}
