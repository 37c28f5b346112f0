# Parts of fixed bugs that are left

A model read the entries of fixed bugs for what they leave open, and listed these, worst first. It ran none of them, and most have no test or line among the known issues.

- False pass: [the-stores-waivers-go-stale](bug-the-stores-waivers-go-stale.md), [older-release-refused-as-unsafe](bug-older-release-refused-as-unsafe.md). The store waives all its edits since each release; the searches are not in CI, and `-check-releases` "has not been run yet".
