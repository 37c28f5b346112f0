# `check` failed on an assertion about a name of a `LET`

**Found by** a model that changed the store's transfers.

**How it showed.** `Encode` of a record that was written out, in an operator with parameters, stopped `check` with "follows has no value here". So did any `Assert` in compiled code that used a `LET`'s name for a parameter or a `with`.

**Cause.** The probes of coverage copy each `LET`, and leave assertions as they are. An assertion then called the original definition, which was in no scope.

**Fix.** Such a `LET` keeps its original definitions too. So an assertion still covers no branch.

**Test.** `TestAnAssertionMayUseANameOfALet`.
