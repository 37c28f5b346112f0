package history

import (
	"strconv"

	"instep/internal/ops/resp"
)

// Reply is a RESP2 reply.
type Reply = resp.Reply

var (
	ok   = Reply{Text: "+OK"}
	null = Reply{Text: "_"}
)

func number(n int64) Reply      { return Reply{Text: ":" + strconv.FormatInt(n, 10)} }
func failure(text string) Reply { return Reply{Text: "-ERR " + text} }
