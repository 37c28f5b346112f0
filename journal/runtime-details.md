# Rules of the runtime that a user need not know

The manual once described these mechanisms, with their thresholds. An operator can do without them, so they are kept here for whoever changes them.
They are as of release 0.3.0.

## Descriptors and clients' buffers

A host divides its limit on open files (`ulimit -Hn`, or `LimitNOFILE`), so that no number of connections can take those that its log needs.

| For | Share | When it is used up |
| --- | --- | --- |
| The log and the process | 40, and 1/32 of the limit up to 256 | |
| Links | Two for each peer, and 1/16 up to 1,024 for handshakes | The oldest handshake is closed. |
| The admin endpoint | 1/32, up to 256 | The connection that has been idle longest is closed. |
| Clients of all ports | The rest. Seven eighths of it, and at most 20,000, go to clients that have logged in and sent a request. | The oldest connection that has not done so is closed. If there is none to spare, a new client's first request gets `ERR max number of clients reached`, or `too many connections` in JSON. |

A host keeps up to 256 MiB of replies that clients have not read, and as much of requests that have not arrived whole. A client
with more than 64 KiB of either loses its connection if it moves no byte for 20 s, or for 1 s while the host holds half its bound.
At the bound, the connection that has held the most for the longest is closed at once.
