# The order for payees made short pipelines time out

**Found by** an independent reviewer (a model), within an hour of [the fix that caused it](a-pipeline-overtakes-a-transfer-to-another-slot.md). No release has it.

**How it showed.** With no fault, a pipeline of 300 transfers, each followed by a `GET` of its payee, failed at 0.8 s in 8 of 10 runs.

**Cause.** The proxy holds such a read, and all behind it, until the transfer is answered. The time of the waiting commands ran meanwhile.

**Fix.** Each reply of a group that the client gets while its queue is held so starts that time anew. So a library that times each read still hears within `--timeout`, and a stalled group still fails the pipeline.
go-redis times a pipeline whole, and gets no more than its 2 s and `--timeout`. Such a pipeline can now last long, so its writes stay on record for a kill of the proxy.

**Tests.** `TestCommandsThatWaitForTheirClientsTransfersDoNotExpireWhileThoseAreAnswered`, `TestAChainOfTransfersEndsInTimeForItsLibrary` and `TestAWriteBeforeALongChainOfTransfersIsSuspectAfterAKill`.

That fix [made two libraries resend](a-long-chain-of-transfers-is-resent.md), and was narrowed.

**Cost.** The pairs still run one at a time. Letting independent commands pass would need a queue for each group, and was not tried.
