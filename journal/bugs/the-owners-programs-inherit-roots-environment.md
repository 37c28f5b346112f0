# A user's programs inherited root's environment

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After root ran `up` on another user's folder, that user read root's variables in `/proc`.

**Cause.** The tool changed its user, and kept its environment.

**Fix.** `deploy.Environment` gives such programs only listed variables, and the user's `HOME`. A process that becomes the user for good takes that environment itself, which covers all that it starts.

**Test.** `TestAUsersProgramGetsNothingOfRootsEnvironment`.
