package redis

import (
	"testing"

	"instep/internal/engine/clients/port"
)

func TestRedirectsAreCountedAndWaitWhileTheLeaderIsDoubted(t *testing.T) {
	r := newRig("")
	referrals := &r.router.hints.Referrals
	following := port.Status{Role: "follower", Leader: 2, Term: 1}
	r.after(0, following)
	r.send("GET b\r\n")
	r.take()
	r.answer(1, reply{kind: "moved", n: 2})
	r.expect(t, "-MOVED 3300 127.0.0.1:7001\r\n")

	referrals.SetDoubted(0, true)
	r.send("GET b\r\n")
	r.after(doubtHold/2, following)
	r.expect(t, "")
	r.after(0, port.Status{Role: "follower", Leader: 3, Term: 2})
	referrals.SetDoubted(0, false)
	r.after(0, r.status)
	r.expect(t, "-MOVED 3300 127.0.0.1:7002\r\n")

	referrals.SetDoubted(0, true)
	r.send("GET b\r\n")
	r.after(doubtHold, r.status)
	r.expect(t, "-MOVED 3300 127.0.0.1:7002\r\n")

	r.send("GET a\r\nCLUSTER SLOTS\r\n")
	if arrivals := referrals.Arrivals(); arrivals != 1 {
		t.Errorf("the node was given %d batches", arrivals)
	}
	if own, other, visits := referrals.Count(0), referrals.Count(1), referrals.Visits(); own != 3 || other != 1 || visits != 5 {
		t.Errorf("%d and %d referrals, and %d visits", own, other, visits)
	}
}
