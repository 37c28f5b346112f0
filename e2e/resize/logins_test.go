package resize_test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"instep/internal/engine/process/machine"
	"instep/internal/selftest/known"
)

// sendLogin sends a password to a node, and gives a way to wait for the reply.
func (f *fleet) sendLogin(node int, password string) (reply func() string) {
	conn, err := net.Dial("tcp", f.open("tool").Nodes[node].Client)
	f.must(err)
	_, err = fmt.Fprintf(conn, "*2\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\n", len(password), password)
	f.must(err)
	return func() string {
		line, err := bufio.NewReader(conn).ReadString('\n')
		f.must(err, conn.Close())
		return strings.TrimSpace(line)
	}
}

// missedRotation gives a cluster in which m3 has been paused since before the password "first" was changed, and ended.
func missedRotation(t *testing.T) *fleet {
	f := found(t, "kv", 3, loneGroup+"\npassword = 'first'")
	f.eventually("m3 takes the password", func() bool { return f.sendLogin(2, "first")() == "+OK" })
	f.hang("m3")
	f.instep("rotate", "password", "--password", "second").ends(0)
	f.instep("rotate", "finish").ends(3)
	return f
}

func TestAHostThatWakesTakesNoEndedPassword(t *testing.T) {
	t.Parallel()
	f := missedRotation(t)
	reply := f.sendLogin(2, "first")
	f.signal("m3", machine.HostLock(2), syscall.SIGCONT)
	if got := reply(); got == "+OK" {
		t.Error("it has taken the ended password")
	}
	f.eventually("it takes the new password", func() bool { return f.sendLogin(2, "second")() == "+OK" })
}

func TestAHostThatReachesNobodyTakesNoEndedPassword(t *testing.T) {
	t.Parallel()
	f := missedRotation(t)
	f.cutPower("m1")
	f.cutPower("m2")
	f.signal("m3", machine.HostLock(2), syscall.SIGCONT)
	f.requireSaid(f.sendLogin(2, "first")(), "-LOADING")
	f.start("m1")
	f.eventually("it takes the new password", func() bool { return f.sendLogin(2, "second")() == "+OK" })
	f.requireSaid(f.sendLogin(2, "first")(), "-WRONGPASS")
}

// showsMetrics reports whether a host gives its metrics for a password.
func (f *fleet) showsMetrics(host int, password string) bool {
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, "http://"+f.open("tool").Hosts[host].Admin+"/metrics", nil)
	f.must(err)
	request.SetBasicAuth("", password)
	response, err := http.DefaultClient.Do(request)
	f.must(err)
	f.must(response.Body.Close())
	return response.StatusCode == http.StatusOK
}

func TestAHostThatMissesTheEndOfARotationTakesOnlyTheNewPassword(t *testing.T) {
	t.Parallel()
	for name, plan := range map[string]string{"peers": loneGroup, "alone": "groups = 3\nreplicas = 1\nno_check = true\nno_copy = true"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := found(t, "kv", 3, plan+"\npassword = 'first'")
			f.instep("rotate", "password", "--password", "second").ends(0)
			f.eventually("m3 takes both passwords", func() bool {
				return f.showsMetrics(2, "first") && f.showsMetrics(2, "second") && f.sendLogin(2, "first")() == "+OK"
			})
			f.hang("m3")
			f.instep("rotate", "finish").ends(3)
			f.cutPower("m1")
			f.cutPower("m2")
			f.signal("m3", machine.HostLock(2), syscall.SIGCONT)
			if f.showsMetrics(2, "first") || f.sendLogin(2, "first")() == "+OK" {
				t.Error("it has taken the ended password")
			}
			if !f.showsMetrics(2, "second") || name == "alone" && f.sendLogin(2, "second")() != "+OK" {
				t.Error("it has refused the new password")
			}
		})
	}
}

func TestAHostThatMissesAWholeRotationShowsNoMetricsForTheEndedPassword(t *testing.T) {
	t.Parallel()
	f := missedRotation(t)
	f.cutPower("m1")
	f.cutPower("m2")
	f.signal("m3", machine.HostLock(2), syscall.SIGCONT)
	var wrong error
	if f.showsMetrics(2, "first") {
		wrong = errors.New("it has taken the ended password")
	}
	known.Issue(t, "a-paused-machine-takes-an-ended-password", wrong)
}
