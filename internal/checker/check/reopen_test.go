package check

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

func TestASendDoesNotReopenAConnectionThatARestartEnded(t *testing.T) {
	p, _ := unpack(t, "again")
	r, err := All(t.Context(), p, []project.Check{{Module: p.Module, Config: filepath.Join(p.Dir, "again.cfg")}}, Options{})
	must(t, err)
	var wrong error
	if strings.Contains(r.String(), "assertion failed") {
		wrong = errors.New("the node reads a request of a connection from before its restart")
	}
	known.Issue(t, "a-send-reopens-a-broken-connection", wrong)
}
