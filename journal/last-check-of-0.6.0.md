# The last check of 0.6.0

All of this ran on one machine of 32 cores, which other tests kept busy.

## The checked upgrade from 0.5.0

On `9c7ed51e`, `instep upgrade kv` took a running store of 0.5.0, with one group of three, to the new one without `--unchecked`. It exited with 0 after 512 searches, in 24 minutes and 2.9 hours of processor time, and `verify` passed.
`TestTheUpgradeAndTheWayBackPassTheirChecks` passed in both directions, at a tenth of that effort. Neither was repeated after [the last change of the library](bugs/a-queued-debit-starves-its-payers-readers.md), and the bank's was not run.

## Leads

Independent testers (models) saw each of these once or a few times. Nobody has traced them.

- A backup that overlapped a `resize`, a `replace` and other faults ran for 45 s. It then exited with 3, still dialling the replaced machine's old address.
- Under a light load, the live verdict stood still for about 70 s across two resizes, and then passed.
- Direct transfers got `outcome unknown` with no recent fault, 6 times in 4 runs. Five came during a resize or a rolling restart.
- A `restore` that a reversal to 0.5.0 had overtaken exited with 2 and `wrong number of arguments`, where the manual says 3. It worked when it was run again.
- One plan's copies, used again on emptied machines with `--found`, gave no serving group. A new plan did.
- A change by `plan` leaves no word of its version, so a disk from before it kept the old one.
- Under `Try`, a plain part of `||` that uses a table which an earlier macro has grown is three to four times slower since [its fix](bugs/try-misses-a-plain-part-behind-a-macro.md).
