# A table whose key begins with an integer passed the gate

**Found by.** An independent tester (a model) of the compiler and the gate.

**How it showed.** With `Key <- Int \X STRING`, every model wrote its rows, and real nodes answered `CROSSSLOT`.

**Cause.** A row belongs to the slot of its key's first part, and the manual said its first string. A record's parts are in the order of their names. The trial did not look at a request's reply.

**Fix.** The trial refuses a declared request that writes a row of another slot with the command's key in a later part. The manual has the true rule.

**Not chosen.** To go by the first string would move stored rows to other slots.

**Test.** `TestACommandMustKeepToWhatIsDeclared`.
