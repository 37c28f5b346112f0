package serve

import (
	"fmt"
	"log/slog"
	"os"
	"sync"

	"instep/internal/engine/process/outlet"
	"instep/runtime/data"
)

// queuePrints sends what a design prints through o, so that no step waits for standard error.
func queuePrints(o *outlet.Outlet) {
	data.PrintLine = func(text string) { o.Put(len(text), func() { fmt.Fprintln(os.Stderr, text) }) }
}

// embeddedPrints gives the one queue for the prints of all nodes that a program embeds.
var embeddedPrints = sync.OnceValue(func() *outlet.Outlet {
	o := outlet.New(slog.Default())
	queuePrints(o)
	return o
})
