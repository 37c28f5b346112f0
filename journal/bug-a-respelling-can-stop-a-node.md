# A respelling that fails where the old code did not is shown to agree

**Open. Found by** an independent tester (a model). `upgrade` approved two changes, as 262fd4c does, after which one request stopped both nodes:

- `n <= Most - balance` became `balance + n <= Most`, which overflows for a deposit of 2^63-1.
- `n # 1000 /\ (n * n) \div (1000 - n) >= 0` had its conjuncts swapped, and so divided by zero.

In both, the new design has the fault by itself, outside its model's values.

**Cause.** The prover shows two spellings equal wherever both are defined. Its sums are unbounded, and it sorts conjuncts (`internal/checker/mixed/forms.go`).

**Why it is open.** It would have to show as well that each operation of the new code is defined wherever the old code was. Without bounds on the operands, no reordered sum would pass. That was not built.

**Test.** `TestChangesThatPassAndShouldNot`, as a known issue.
