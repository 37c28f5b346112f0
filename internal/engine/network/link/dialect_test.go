package link

import "testing"

func TestAnotherVersionWithTheSameEncodingIsADialect(t *testing.T) {
	from, to := dialed(t)
	to.Release = "next"
	to.Understands = func(string) bool { return true }
	from.Understands = to.Understands
	from.carry(to, maxHandshake)
	to.carry(from, maxHandshake)
	from.carry(to, maxHandshake)
	if got := from.Dialect(1); got != "next" {
		t.Errorf("the dialect is %q", got)
	}
}
