# `MGET` of several busy payers starves

- **Found by** an independent tester (a model).
- **Symptom.** 59 of 60 reads of ten busy payers got `TRYAGAIN`.
- **Cause.** A key that came free was locked again while the read waited for the others.
- **Fix.** A request keeps each key that it has waited for, until it is taken.
- **Test.** None of its own.
