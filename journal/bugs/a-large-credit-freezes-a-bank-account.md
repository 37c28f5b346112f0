# A large credit freezes a bank account

- **Found by** an independent tester (a model).
- **Symptom.** An account with the largest credit could spend nothing after its first income.
- **Cause.** `Free` overflowed.
- **Fix.** From level 56, such a sum covers any amount.
- **Test.** `TestTheBanksLargestCreditFreezesNoAccount`.
