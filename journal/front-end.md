# The front end supplies the translation's names without translating

**Problem.** The algorithm's text is the source, yet properties use names that only a translation defines
(`pc`, `Next`, `a(self)`, `sm0`), state counts have to match TLC's on that translation, and two public cases
check that one algorithm refines another through `INSTANCE ... WITH pc <- ...`. Reading the corpus's
translations showed what is in the state: frames hold the old values of a procedure's variables, a tail call
restores the caller's variables but not its parameters, and `pc` is sometimes absent.

**Options.** Only the last was built; the others were dropped on paper, so there are no numbers for them.

- Generate TLA+ text, as the translators do, and parse it again. One path for everything, but the generator
  and the trace checker need steps, with reads and edits, and errors would point into generated text.
- Resolve names in file order, with the algorithm's names inserted where its translation stands. A file with
  its translation deleted has no such place, and one corpus file has its algorithm before the module header.
- Fill each module's table of names first and lower each definition on first use. Order stops mattering, and
  the translation's names are definitions whose bodies point at steps.

An algorithm in an instantiated module cannot run, since its variables stand for expressions. Its steps are
lowered by the same code and then turned into actions. `WF` and `ENABLED` there are expanded into state
predicates, because the evaluator's `ENABLED` would range over the wrong variables.

**Definitions see the old state.** The translation primes the variables that a statement names, but not those
inside a definition that it calls. Steps are sequential, so `x := 1; await Ready` would have read the new `x`
where TLC reads the old one. Lowering snapshots the variable and copies the definition, only in steps where
that can differ, so that neither back end needs to know.

**Macros** are expanded with their arguments as closures instead of by substituting text. The account store
nests macros that reuse `with` names, which plain substitution would capture.

**What was wrong at first.**

- `@` on the right of an assignment was refused. PlusCal allows it by accident, since the translation is an
  `EXCEPT`, and ChangRoberts uses it.
- Unknown names were reported together with label errors. One case that has to be refused for a label also
  uses `-` without extending Naturals. Structural errors now stop the run before names are looked up.
- A plain value for a procedure's `ref` parameter was refused. PGo's checker accepts it and makes a variable.
- `A::` was reported at the colons. The translator reports the next line, and the corpus lists only that one.
  The error is now on the labelled statement, with a note at the colons.

**Robustness.** 45,430 random mutations of the corpus files and the test chunks (lines dropped or copied,
names swapped) gave no panic, and the 11,369 that were accepted all passed the well-formedness check that the
tests apply. The only crash that coverage-guided fuzzing found was in the test's own archive reader.

## Small differences from TLC and the translator

- With no `SPECIFICATION`, `INIT` or `NEXT`, the specification is `Spec`. TLC would check only the assumptions.
- A module's definitions may come in any order, and a bound name may hide another name.
- Missing operator parentheses are refused as in TLC (`a /\ b \/ c`), except after a prefix operator:
  `SUBSET S \cup T` is `(SUBSET S) \cup T`.
- `call P(); return;` gives a waiting call of the same procedure its parameters back. The translator forgets to.
- A process, procedure or macro directly after the end of the algorithm is refused. The translator ignores it.
- A macro's own bound names do not capture those of its arguments.
- A process's variable may be declared with `\in` a set that depends on `self`.
- `pc` cannot be assigned, and an algorithm cannot mention its own actions. (As in the translator, `stack` on
  the left of `:=` is the process's own, and elsewhere the whole variable.)
- Text may nest 1,000 levels deep, and a design may expand to 2,000,000 expressions and statements.
