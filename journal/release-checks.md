# Checking a release from outside

## The fixture holds no binary

Later releases must open this one's data. A changed design normally takes over through the old binary, which first
settles the log, so the obvious fixture was a whole cluster folder. That would have put a binary for one architecture
in the repository for each release. A clean stop already leaves only checkpoints to read, so `up` now skips the old
binary if it is missing, and the fixture is a stopped cluster without one: 83 KB when first made.
The price is that no test replays an old release's unsettled log tail with a new runtime.

## A host that died under chaos, and a wrong guess

In the first whole run of the tests, the chaos test with TLS failed: after all hosts of a group were killed and started, most
stayed down. The test deleted their logs. My guess was that a test in another process had taken the ports while they were free, and I
wrote `porttest`, which holds a guard port for each run. The test failed in the same way twice more.

With the logs kept, they ended in a dump of all goroutines, with TLS handshakes among them. A handshake is an
`iter.Pull` coroutine, and Go requires that it is resumed with the thread locked as it was when it began. Hosts dialled while
opening, and the pacer locked the thread afterwards. With the lock taken before opening, the unchanged test passed.
`porttest` stayed: it replaced four ways of choosing ports, and the race that it closes is possible, though it was not seen.

## The demo on a full disk

Installed from a git URL, the demo once ended with `demo: fail`, after 14 gaps. Hosts delete their older segments when a disk
is nearly full, and other work was filling that one. A 6 GiB tmpfs with 5,850 MiB taken gave the same gaps. Deleting is right for a
store, so the demo now says `incomplete` and names the cause.
