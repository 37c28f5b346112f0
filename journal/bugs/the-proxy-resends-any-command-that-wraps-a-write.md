# The proxy resent any declared command that wraps a write

**Found by** an independent tester (a model) of declared commands.

**How it showed.** With a wrapper that only adds an argument, credits applied twice in failovers.

**Cause.** `command:write` was taken to give an id, whatever the request did.

**Fix.** A command has an id only by `lifetime`, or if it sets the field `id` from an argument that cannot be empty. Any other that cannot be numbered is flagged `bare`: the proxy sends it once, and a strict cluster refuses it. So `bare` writes now work through the proxy too.

**Test.** `TestOnlyARequestWithAnIDCountsAsHavingOne` and `TestWhatTheProxyReadsFromACommand`.
