package export

import (
	"fmt"
	"regexp"
	"strings"
)

// block is lines of text that keep their alignment, on which bulleted lists depend.
type block []string

// after puts prefix before the first line, and moves the others along with it.
func (b block) after(prefix string) block {
	out := make(block, len(b))
	for i, line := range b {
		out[i] = prefix + line
		prefix = strings.Repeat(" ", len(prefix))
	}
	return out
}

// conjunction makes a bulleted list. An item that is such a list already is spliced in.
func conjunction(items ...block) block {
	var out block
	for _, item := range items {
		if !strings.HasPrefix(item[0], `/\ `) {
			item = item.after(`/\ `)
		}
		out = append(out, item...)
	}
	return out
}

// under puts body on the lines below head.
func under(head string, body block) block { return append(block{head}, body.after("  ")...) }

func tuple(items []string) string { return "<<" + strings.Join(items, ", ") + ">>" }

// applied gives name(args), or name alone if there are none.
func applied(name string, args []string) string {
	if len(args) == 0 {
		return name
	}
	return name + "(" + strings.Join(args, ", ") + ")"
}

// withArity gives name(_, _).
func withArity(name string, n int) string {
	return applied(name, strings.Fields(strings.Repeat("_ ", n)))
}

var escaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`, "\t", `\t`, "\r", `\r`, "\f", `\f`)

func quote(s string) string { return `"` + escaper.Replace(s) + `"` }

// reserved are the keywords, and the names that the extended modules define.
const reserved = `ACTION ASSUME ASSUMPTION AXIOM BOOLEAN BY CASE CHOOSE CONSTANT CONSTANTS COROLLARY DEF DEFINE DEFS
	DOMAIN ELSE ENABLED EXCEPT EXTENDS FALSE HAVE HIDE IF IN INSTANCE LAMBDA LEMMA LET LOCAL MODULE NEW OBVIOUS
	OMITTED ONLY OTHER PICK PROOF PROPOSITION PROVE QED RECURSIVE STATE STRING SUBSET SUFFICES TAKE TEMPORAL THEN
	THEOREM TRUE UNCHANGED UNION USE VARIABLE VARIABLES WITH WITNESS
	Nat Int Seq Len Append Head Tail SubSeq SelectSeq Cardinality IsFiniteSet Print PrintT Assert JavaTime
	TLCGet TLCSet Permutations SortSeq RandomElement Any ToString TLCEval Std Exact`

var (
	notInName = regexp.MustCompile(`[^A-Za-z0-9_]+`)
	badStart  = regexp.MustCompile(`^([0-9_]*$|[WS]F_)`)
)

// identifier makes a legal name out of any text.
func identifier(s string) string {
	s = notInName.ReplaceAllString(s, "_")
	if badStart.MatchString(s) {
		return "op" + s
	}
	return s
}

// names hands out identifiers. TLA+ lets no name hide another.
type names struct {
	live map[string]bool // in scope now
	ever map[string]bool
}

func newNames() names {
	n := names{live: map[string]bool{}, ever: map[string]bool{}}
	for word := range strings.FieldsSeq(reserved) {
		n.live[word] = true
		n.ever[word] = true
	}
	return n
}

func (n names) pick(want string, taken map[string]bool) string {
	want = identifier(want)
	name := want
	for i := 2; taken[name]; i++ {
		name = fmt.Sprintf("%s_%d", want, i)
	}
	n.live[name] = true
	n.ever[name] = true
	return name
}

// global names something at the top level. It may be written ahead of a
// definition that is half done, so it avoids bound names that are out of scope too.
func (n names) global(want string) string { return n.pick(want, n.ever) }

// bind names something until release.
func (n names) bind(want string) string { return n.pick(want, n.live) }

func (n names) release(list ...string) {
	for _, name := range list {
		delete(n.live, name)
	}
}
