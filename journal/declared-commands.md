# Declared commands

## The problem

The gateway had the store's commands as a Go table, and accepted one type of port. Adding `DEBIT` to a copy of the store passed every
gate, and the tool still answered `ERR unknown command`. With a fork, `DEBIT carol 1.50` reached the design, whose `ToInt` stopped the node.
`serve` switched on `"redis"`, and `internal/ops/cluster` read variables named `sure` and `applied`.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| Keep the store's record, and declare only names and types | A design that was written first has records of its own. A first-draft Multi-Paxos reads `{op, acct, amount}` and replies with a union. |
| A TOML table for each argument and each field | `SET` alone takes about thirty lines, and nested records need a second notation. |
| A TLA+ operator from words to a request, compiled with the design | Most general, but a mistake in it stops a node, every edit reruns the checks, and `COMMAND` could not say where the keys are. |
| Generate Go for each command | Perhaps 15 ns quicker. It would need a second implementation for tools that have no compiled design, and for the benchmark's peers. |
| **A line of syntax, and TLA+ text for the record** | Chosen. The settings already hold TLA+ text, and the line reads like Redis's manual. |

A request compiles to constant bytes with holes, and an answer to a list of bytes to expect and values to pass over. Neither allocates.

## What it costs

`BenchmarkGetAndSet` is one GET and one SET through the gateway alone. In six alternating runs on one core of a busy machine it took
446, 298, 404, 306, 292 and 350 ns with the table in Go, and 475, 325, 473, 338, 338 and 434 ns with declarations: about 20 ns more for each request.

## Decisions along the way

- **Two kinds of redirect.** The gateway took `MOVED` to mean that the node runs nothing later on that connection, and so turned a later timeout into `MOVED`.
  The store keeps that promise and the Multi-Paxos does not, so its clients could have resent a write that had run. A design now says `barred` to promise it.
- **Declarations are in no stamp and no schema hash.** No model reads them. The price is that nothing checks that the model's clients send all that the declarations admit.
- **Settings that declare nothing get the bundled store's declarations,** as far as they fit the types. Copies of the store from 0.1.0 and 0.2.0 thus need no table in Go.
  If the store's port ever changes its type, those declarations must be kept as a file; `TestReleasesStillOpen` will say so.
- **A wrong guess:** that a status variable has its plain type. In the Multi-Paxos, `promised` was boxed. A design with unusual names or types now has its status
  read by name after each turn, which allocates a small map. The usual ones keep the generated accessor.
