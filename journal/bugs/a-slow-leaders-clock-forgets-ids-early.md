# A slow leader's clock forgets ids early

- **Found by** an independent tester (a model).
- **Symptom.** A deposit with an id ran twice, and a lease had two holders.
- **Cause.** A poll's result never aged, so a slow clock was trusted as it passed through it.
- **Fix.** A leader goes by its clock only for 500 ms of a timer, after a poll that agreed with that clock.
- **Test.** The scene `slow-clocks`.
