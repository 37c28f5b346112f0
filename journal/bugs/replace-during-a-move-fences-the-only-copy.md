# During a move, `replace` fenced a group's only copy

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The goal of a move lost power, and the source, which ran, was replaced. The node then booted blank.

**Cause.** The refusal of a running majority looked only at the nodes that the roster gives a host.

**Fix.** It asks `placement.Holders`.

**Test.** `TestReplaceRefusesTheRunningSourceOfAMove`.
