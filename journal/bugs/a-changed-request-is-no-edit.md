# A command's changed `request` is no edit

**Found by** an independent tester (a model), on a real node.

**How it shows.** The `request` of `DEPOSIT` changes from `n |-> n` to `n |-> 1`. `upgrade` exits with 0, as release 0.4.0's does, and `DEPOSIT 1000` then adds 1.

**Cause.** Only the design's code is compared, and a model's clients make their requests without the declarations.

**Fix.** Each command, answer and order that both versions declare is compared as text, without its layout. Forms that only refuse are left out, and so are names that one version lacks.
[A new answer that hides an old one](a-new-answer-that-hides-an-old-one-is-no-edit.md) was not seen until later.

**Cost.** A new option of an old command needs acceptance. The store accepts one more edit, of the order `trust`.

**Test.** `TestAnotherRequestForAnOldCommandIsAnEdit`.
