# EXPIRE on a full store passes the memory budget

**Found by** an independent tester (a model) of the core.

- **Promise.** R18: "Each host keeps its resident size under a budget". R19: from 75% it "answers `OOM` to every write that may add data".
- **Do.** No fault. `--memory 128`. Write keys until `OOM`. Then give each key a TTL, as an operator would to make room later.
- **Expected.** Hosts stay under 128 MiB, as in the control (`PERSIST`).
- **Got.** Every `EXPIRE` runs, and all replicas grow together. With keys of 44 bytes: 108 MiB when full, 256 MiB after 750,000 of 1,154,000 keys. The script uses longer keys to save time. Under a cgroup's limit, all replicas would be killed at once (not tried).
- **Cause.** designs/kv/Commands.tla:18 has `expire` and its kin, and `getex`, in `FreeingOps`, which `TakeOne` (Intake.tla, `noRoom`) exempts at any pressure. A first expiry adds a row and an item of `expiring`, each with a copy of the key.
- **How often.** 2 of 2 runs. The control was right.
- **Fix.** A key's first expiry gets `OOM` once the leader's reserve is spent too. Until then an operator can still set expiries to make room.
- **What failed.** A step cannot read a gauge within its loop over a batch, so it reads that first.
- **Test.** The scene `full-memory`.
