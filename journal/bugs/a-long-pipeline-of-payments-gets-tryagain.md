# A long pipeline of payments gets `TRYAGAIN`

- **Found by** an independent tester (a model).
- **Symptom.** 1,286 of 1,500 fees got `TRYAGAIN` in a healthy cluster.
- **Cause.** Requests aged while they only stood behind others.
- **Fix.** None is overdue while its connection moves.
- **Test.** None of its own.
