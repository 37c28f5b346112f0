# An abandoned `--cert` overrules the certificate that all machines confirmed

**Open.** Found by an independent tester (a model) of the operator's tools. It is the bug of [a lost host's rotations](bug-a-lost-hosts-rotations-bring-a-password-back.md), for the operator's own certificate.

**How it showed.** Two tries of `rotate certificate --cert A` reached only a machine that was then lost. `--cert B` from another folder succeeded. `rotate password` in the first folder then gave every machine A, with exit code 0.
After one try, `replace` gives A to the new machine.

**Cause.** The refusal of a folder that is ahead of all hosts compares only passwords and authorities, since each machine may have a certificate of its own. Of two certificates, the higher number wins.

**Weighed, and not built.** Comparing the certificate too. That misses the equal numbers after one try.

**Test.** `TestAnAbandonedCertificateDoesNotOverruleTheHosts`, which is expected to fail.
