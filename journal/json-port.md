# The JSON port's cost

A line was validated, decoded into maps and slices by `encoding/json`, and walked by type. A reply was built as maps, marshalled, and
marshalled again inside its envelope. For a first draft of a design, this port is the only one, and it cost more than the design's steps.

The port now cuts a line into its values without building any, and writes the body as the type directs. A reply is appended straight from its body.
`encoding/json` still reads and writes each string that has an escape, and judges whether a refused line was JSON at all. A fuzz test requires that the two agree on that.

| `BenchmarkRoundTrip`, three alternating runs on a busy machine | ns | Allocations |
| --- | --- | --- |
| With `encoding/json` | 5,724, 7,013, 7,982 | 38 |
| Directed by the type | 430, 404, 574 | 1, the body |

Not tried: `json.Decoder.Token` allocates for each token, and `encoding/json/jsontext` needs a `GOEXPERIMENT` in Go 1.26.
Cutting bodies from shared chunks, as the Redis gateway does, would save the last allocation, but a design that keeps one string would then keep its whole chunk.

The cost is about 130 lines of parser of our own. A value that is nested *d* deep is scanned *d* times, and *d* is at most 64.
