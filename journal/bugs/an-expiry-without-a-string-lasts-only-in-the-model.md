# An expiry without a string lasted only in the model

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A card's end was kept as the expiry of a key that had no string. Nodes swept it, and the card was valid again.

**Cause.** The model sweeps by the strings, and nodes by the expiries.

**Fix.** The law `OnlyStringsExpire`, for requests, messages and alarms. With it the two agree. Messages and alarms are now also held to `ExpiredStringsAreUnseen`, `AlarmOpsAreListed` and `MessageOpsAreListed`.

**Test.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise`.
