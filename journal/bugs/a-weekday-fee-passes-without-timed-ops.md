# A fee by the day of the week passed without `TimedOps`

**Found by.** An independent tester (a model) of [the law that finds a use of the time](a-daily-limit-passes-without-timed-ops.md).

**How it showed.** An op that was not in `TimedOps` looked a fee up by `s.now`. `build` passed it. A group gives such an op no fresh time.

**Cause.** The law compared the results at three times, which all had one fee.

**Fix.** In a state without expiries, such a request must also run with a time that is no number. Any computation with it is then an error of the check, which names the place.

**Test.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise`.

**Left.** A use of the time that needs an expiry in the state is still only compared at three times.
