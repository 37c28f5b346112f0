# A folder that watches a repair keeps the ended secret

**Found by** an independent tester (a model) of the fix that renews the secret after a repair. It is **open.**

**How it shows.** `status` runs in a loop during a repair. Afterwards, with one machine down, `rotate password` from that folder exits with 3, since a machine that has left "could fetch the new credentials". No machine takes that secret.

**Cause.** The folder fetches the secrets between the renewal's two stages, gets both, and asks again only for a later one. By reading, a machine that is given this file would take the ended secret again.

**A sketch, not tried.** Give a folder only the secret that is shown, or have hosts report the age of their oldest.
