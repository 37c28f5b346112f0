package syntax

import "strings"

// operator is an operator's precedence range. Two operators whose ranges
// overlap need parentheses, unless they are the same associative one.
type operator struct {
	name   string
	lo, hi int
	assoc  bool
	prefix bool
}

var (
	infixOps  = map[string]*operator{}
	prefixOps = map[string]*operator{}
	// symbols maps every spelling of a punctuation token to its canonical one.
	symbols = map[string]string{}
)

// longestSymbol is the length in bytes of the longest key of symbols that is not a \word.
const longestSymbol = len("∀∀")

func init() {
	for _, g := range []struct {
		lo, hi int
		assoc  bool
		names  string
	}{
		{1, 1, false, `=>`},
		{2, 2, false, `<=> ~> -+->`},
		{3, 3, true, `/\ \/`},
		{5, 5, false, `= # < > <= >= \in \notin \subseteq \subset \supseteq \supset -| ::= := =| |- |= \approx \asymp
			\cong \doteq \gg \ll \prec \preceq \propto \sim \simeq \sqsubset \sqsubseteq \sqsupset \sqsupseteq \succ \succeq`},
		{5, 14, true, `\cdot`},
		{6, 6, true, `@@`},
		{7, 7, false, `:> <:`},
		{8, 8, false, `\`},
		{8, 8, true, `\cap \cup`},
		{9, 9, false, `.. ...`},
		{9, 13, false, `!!`},
		{9, 13, true, `## $ $$ ?? \sqcap \sqcup \uplus`},
		{9, 14, false, `\wr`},
		{10, 10, true, `+ ++ \oplus`},
		{10, 11, false, `%`},
		{10, 11, true, `%% | ||`},
		{10, 13, true, `\X`},
		{11, 11, true, `- -- \ominus`},
		{13, 13, true, `& && * ** \odot \otimes \o \bigcirc \bullet \star`},
		{13, 13, false, `/ // \oslash \div`},
		{14, 14, false, `^ ^^`},
	} {
		for _, name := range strings.Fields(g.names) {
			infixOps[name] = &operator{name: name, lo: g.lo, hi: g.hi, assoc: g.assoc}
			symbols[name] = name
		}
	}
	for _, op := range []operator{
		{name: "~", lo: 4, hi: 4}, {name: "[]", lo: 4, hi: 15}, {name: "<>", lo: 4, hi: 15},
		{name: "ENABLED", lo: 4, hi: 15}, {name: "UNCHANGED", lo: 4, hi: 15},
		{name: "SUBSET", lo: 8, hi: 8}, {name: "UNION", lo: 8, hi: 8}, {name: "DOMAIN", lo: 9, hi: 9},
	} {
		op.prefix = true
		prefixOps[op.name] = &op
	}
	prefixOps["-"] = &operator{name: "-.", lo: 12, hi: 12, prefix: true}
	for _, s := range strings.Fields(`( ) [ ] { } << >> ]_ >>_ , ; : :: . ! @ == <- -> |-> ~ [] <> ' ^+ ^* ^# -. \A \E \AA \EE`) {
		symbols[s] = s
	}
	for _, group := range []string{
		`/\ \land ∧`, `\/ \lor ∨`, `~ \lnot \neg ¬`, `<=> \equiv ≡ ⇔ ⟺`, `=> ⇒ ⟹`, `# /= ≠`, `<= =< \leq ≤`, `>= \geq ≥`,
		`\cap \intersect ∩`, `\cup \union ∪`, `\X \times ×`, `\o \circ ∘`, `\A \forall ∀`, `\E \exists ∃`, `\AA ∀∀`, `\EE ∃∃`,
		`\oplus (+) ⊕`, `\ominus (-) ⊖`, `\odot (.) ⊙`, `\oslash (/) ⊘`, `\otimes (\X) ⊗`, `\in ∈`, `\notin ∉`,
		`\subseteq ⊆`, `\subset ⊂`, `\supseteq ⊇`, `\supset ⊃`, `== ≜`, `<- ← ⟵`, `-> → ⟶`, `|-> ↦ ⟼`, `<< ⟨ 〈`, `>> ⟩ 〉`,
		`>>_ ⟩_ 〉_`, `[] □ ◻`, `<> ◇ ◊ ⋄`, `~> ↝ ⇝`, `-+-> ⇸ ⥅`, `.. ‥`, `... …`, `:: ∷`, `:= ≔`, `::= ⩴`, `\div ÷`, `' ′`,
		`\prec ≺`, `\preceq ⪯ ≼`, `\succ ≻`, `\succeq ⪰ ≽`, `\ll ≪`, `\gg ≫`, `\sqsubset ⊏`, `\sqsubseteq ⊑`, `\sqsupset ⊐`,
		`\sqsupseteq ⊒`, `\sqcap ⊓`, `\sqcup ⊔`, `\uplus ⊎`, `\approx ≈`, `\cong ≅`, `\sim ∼`, `\simeq ≃`, `\asymp ≍`,
		`\doteq ≐`, `\propto ∝`, `\cdot ⋅`, `\bullet ●`, `\star ⋆`, `\bigcirc ◯`, `\wr ≀`, `|- ⊢`, `-| ⊣`, `|= ⊨`, `=| ⫤`,
		`|| ‖`, `!! ‼`, `?? ⁇`, `^+ ⁺`,
	} {
		spellings := strings.Fields(group)
		for _, s := range spellings[1:] {
			symbols[s] = spellings[0]
		}
	}
}

// unicodeNames are the letters that stand for a name.
var unicodeNames = map[rune]string{'ℕ': "Nat", 'ℤ': "Int", 'ℝ': "Real"}

// keywords are the words that TLA+ reserves. Proof keywords that are also
// ordinary words are left out: the parser looks for those by spelling.
var keywords = wordSet(`ASSUME ASSUMPTION AXIOM BY CASE CHOOSE CONSTANT CONSTANTS COROLLARY DOMAIN ELSE ENABLED
	EXCEPT EXTENDS IF IN INSTANCE LAMBDA LEMMA LET LOCAL MODULE OTHER PROPOSITION PROVE RECURSIVE SUBSET THEN
	THEOREM UNCHANGED UNION VARIABLE VARIABLES WITH`)

// algorithmKeywords cannot name a variable or start an expression inside an algorithm.
var algorithmKeywords = wordSet(`assert await begin call define do either else elsif end fair goto if macro or print
	procedure process return skip then variable variables when while with`)

func wordSet(words string) map[string]bool {
	set := map[string]bool{}
	for _, w := range strings.Fields(words) {
		set[w] = true
	}
	return set
}

func isPostfix(s string) bool { return s == "'" || s == "^+" || s == "^*" || s == "^#" }
