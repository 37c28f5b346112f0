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
	// fairnessOptions exclude each other.
	fairnessOptions = []string{"wf", "sf", "wfNext", "nof"}
	// misplacedOptions are spellings that the translator does not allow in a file.
	misplacedOptions = []string{"lineWidth", "nocfg", "unixEOL", "-unixEOL", "reportLabels", "-reportLabels"}
)

// parseOptions gives the words of the file's line of PlusCal options, and an error for the first that is not supported.
func parseOptions(file, src string) ([]string, *diag.Error) {
	m := optionsLine.FindStringSubmatchIndex(src)
	if m == nil {
		return nil, nil
	}
	spelt := strings.Fields(strings.ReplaceAll(src[m[2]:m[3]], ",", " "))
	words := strings.Fields(strings.ReplaceAll(strings.Join(spelt, " "), "-", " "))
	pos := diag.Pos{File: file, Line: 1 + strings.Count(src[:m[0]], "\n"), Col: m[0] - strings.LastIndexByte(src[:m[0]], '\n')}
	for i := 0; i < len(words); i++ {
		if slices.Contains(valuedOptions, words[i]) {
			i++
		} else if !slices.Contains(plainOptions, words[i]) {
			return words, diag.Errorf(pos, "the PlusCal option %q is not supported", words[i]).
				Notef(diag.Pos{}, "these are: %s", strings.Join(slices.Concat(plainOptions, valuedOptions), ", "))
		}
	}
	return words, droppedOption(pos, spelt)
}

// droppedOption refuses an option that changes the fairness, but that the translator would not obey.
// That stops reading at a misplaced option or a second kind of fairness, and translates all the same.
func droppedOption(pos diag.Pos, spelt []string) *diag.Error {
	var last, fairness string
	for _, option := range spelt {
		name := strings.TrimPrefix(option, "-")
		isFairness := slices.Contains(fairnessOptions, name)
		switch {
		case isFairness && fairness != "" && name != fairness:
			return diag.Errorf(pos, "the PlusCal options %q and %q exclude each other", fairness, name)
		case last != "" && (isFairness || name == "termination"):
			return diag.Errorf(pos, "the PlusCal translator does not allow %q here, and then ignores %q", last, name).
				Notef(diag.Pos{}, "remove the first, or put it last")
		case isFairness && fairness == "":
			fairness = name
		case isFairness || slices.Contains(misplacedOptions, option):
			last = option
		}
	}
	return nil
}
