# A machine's commands are inlined into very long methods

Found by `TestTheStoresCodeIsFormattedAndItsMethodsAreShort`. Five methods of the store's generated Go pass its limit of 250 lines.
`Attempt` has 1,710, the two copies of `TransferStep` 582 each, and the two of `DesignOnce` 297.
At first nine others did: `ringFirst` had 1,772, the two copies of `perform` 1,763 each, the two of `takeRead` 516 and 503, and four more 253 to 320.

**Cause.** The compiler inlines an operator if an argument may fail without being needed (`function` in `internal/compile/types/call.go`).
The state that `Stepped` and `Queried` got had `Lacking(level)`, which it could not show to be total. So `Step`, `Query` and the operators that they passed the state to were written out at each call.
That was read from the code of the first nine. The present five have not been read.

**Open.** Passing such an argument lazily, as recursive operators get theirs, is untried.

**Test.** That test names the five methods, and holds all others to the limit.

**Since then.** The fixes after 0.5.0 took `Attempt` to 4,760 lines, and the receipts of transfers `TransferStep` to 5,971. The store now has `Remember` read all its arguments, so that it is called. That leaves `Redeem`, `TransferStep`, `screen`, `takeOne` and their copies, with 283 to 562.
