# A large credit freezes a bank account

- **Found by** an independent tester (a model).
- **Symptom.** An account with the largest credit could spend nothing after its first income.
- **Cause.** `Free` overflowed.
- **Fix.** It stops at the greatest integer.
- **Test.** `TestTheBanksLargestCreditFreezesNoAccount`.
