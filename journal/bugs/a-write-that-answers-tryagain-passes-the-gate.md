# `build` passed a write that answers `TRYAGAIN` after its effect

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A wrong PIN was counted and answered `TRYAGAIN`. The client's library sent it again until the card was blocked.

**Cause.** The law knew only the library's own texts.

**Fix.** It goes by the codes after which libraries resend. Those are refused after an effect and in a `Resolve`, and redirects always.

**Test.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise`.
