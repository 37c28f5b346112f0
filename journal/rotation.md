# Rotating passwords and certificates

**The problem.** The password and the authority were fixed for life, and the authority's key was on every machine, so one stolen disk could sign any certificate.

**Reaching the machines.** A rolling restart after copying files by hand closes connections, and misses a machine that is away. The roster already reaches every machine, is saved
before it is confirmed, and is passed on to those that return. Credentials ride in it, encrypted with the cluster's secret, under a counter of their own so that a `replace` from a stale folder cannot undo them.

**Reaching the connections.** Hosts, supervisors, checkers and tools all hold TLS settings for long. Telling each of them would need a hook in each. Instead a handshake or a login looks at
the cluster file, which costs one `stat`. Go cannot change a client's roots, so the check of the server's certificate is made in `VerifyConnection`, and a test holds both ends to it.

**One certificate for all machines.** The folder is copied whole, so a key for each machine would still be on all of them. The cost is that a stolen machine can pose as another until the authority is replaced.

**Where the key goes.** Throwing it away would make every `replace` a change of authority for all clients. A file beside the folder needs a writable parent, and is not found from another copy. It is in the
user's configuration folder, named by the authority. `replace` goes on without it: replacing the authority needs every machine, so refusing could leave a dead one in place for good.

## A reviewer's leads

A model that read 0.5.0 suspected these.

| Lead | Outcome |
| --- | --- |
| While the old secret works, a replaced machine can fetch a new password. | True. [Each rotation now ends that secret first](bugs/a-removed-machine-fetches-the-new-password.md), or changes nothing. |
| A machine that joins during `replace` misses the new secret. | True. The renewal asks for joins before each stage, and stops with the old secret in force: `TestAMachineThatJoinsDuringARenewalIsNotLockedOut`. A join in the moment between that question and the stage is still missed, and its log then asks for `cluster.toml`. |
| An own certificate is not checked for the goals of an unfinished resize, or for spares. | True for goals: `TestAnOwnCertificateMustCoverTheGoalsOfAResize`. A spare has no clients, and `resize` and repair check it before it gets a node. |
| The advice for a replaced disk leaves out an own certificate's key. | True, and added. |
| `ProtectHome` hides the authority's key from a repair. | True. The repair is refused with that reason, and the manual now says where to put the key. |
| `up` and `join` leave an existing folder at mode 755. | No harm was found: the files with credentials have mode 600, and the folders below it 700. |
