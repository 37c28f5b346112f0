# How the log file is written

A flush is on every write's path, and its CPU counts against operations per core. Five threads each wrote
their own file on one ext4 virtual disk, four blocks of 4,000 bytes for each `fdatasync`, about 1,000 flushes a
file. Two runs, with other work on the machine:

| Method | Flush p50, µs | Flush p99, µs | One write p50, µs | CPU per flush, µs |
| --- | --- | --- | --- | --- |
| `pwrite`, appending | 513, 542 | 924, 850 | 4.8, 4.2 | 175, 174 |
| `pwrite` after `fallocate` | 422, 456 | 763, 834 | 3.5, 3.6 | 132, 144 |
| `pwrite` over zeros | 261, 288 | 454, 481 | 2.3, 2.2 | 74, 75, and 9 to write the zeros |
| `mmap` after `fallocate` | 602, 644 | 1,092, 1,263 | 4.1, 3.7 | 304, 305 |
| `mmap` over zeros | 460, 456 | 887, 809 | 2.8, 2.9 | 251, 246, and 9 |

A mapping saves the system call but was the dearest in CPU. Writing over zeros halves both the time and the CPU
of appending, so segments are zeroed ahead by another thread. The price is that each byte of log is written to the
disk twice. Segments start at 1 MiB and grow to 32 MiB with the load, so that 600 quiet processes do not each
zero a large file. If the next segment is late, the current one grows, and the loop never waits.

## Torn or damaged

A reader must tell a block torn by a kill from an edited one. The first rule was that a torn block ends in blank
sectors. The test that crashes the host in the middle of each disk operation in turn broke it at crash 85: a block
torn in a segment that had outgrown its zeros ends at the end of the file, and the node booted `unknown` after a mere
kill. Allowing that would have let a flipped bit in a length pass as a torn block, so a block's length now has a parity byte.
