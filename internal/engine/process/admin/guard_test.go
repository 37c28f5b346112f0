package admin

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"

	"instep/internal/engine/process/deploy"
)

// overheard gives the bytes of a restart order as they reached a guard, and a function that offers bytes to a guard.
func overheard(t *testing.T, deliver bool) (order string, guard http.Handler, another func() http.Handler) {
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 1, Layout: deploy.NodeLayout, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	another = func() http.Handler {
		return Guard(c, 1<<10, nil, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }))
	}
	guard = another()
	heard := make(chan []byte, 1)
	tap := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == RestartPath {
			text, _ := httputil.DumpRequest(r, true)
			heard <- text
		}
		if deliver || r.URL.Path != RestartPath {
			guard.ServeHTTP(w, r)
		}
	}))
	defer tap.Close()
	c.Hosts[0].Admin = tap.Listener.Addr().String()
	client, _ := NewClient(c)
	if err := client.Restart(t.Context(), 0); deliver && err != nil {
		t.Fatal(err)
	}
	return string(<-heard), guard, another
}

func passes(t *testing.T, guard http.Handler, request string) bool {
	r, err := http.ReadRequest(bufio.NewReader(bytes.NewBufferString(request)))
	if err != nil {
		t.Fatal(err)
	}
	answer := httptest.NewRecorder()
	guard.ServeHTTP(answer, r)
	return answer.Code == http.StatusOK
}

func TestAnOverheardOrderCannotBeRepeated(t *testing.T) {
	order, guard, another := overheard(t, true)
	if passes(t, guard, order) {
		t.Error("the same process took it again")
	}
	if passes(t, another(), order) {
		t.Error("another process took it")
	}
}

func TestAnOverheardOrderCannotBeMadeIntoAnother(t *testing.T) {
	for _, change := range [][2]string{{RestartPath, StorePath}, {"true\n", "null\n"}, {"POST", "PUT"}, {"-1\r\n", "-0\r\n"}} {
		order, guard, _ := overheard(t, false)
		if passes(t, guard, strings.Replace(order, change[0], change[1], 1)) {
			t.Errorf("it was taken with %q for %q", change[1], change[0])
		}
	}
	if order, guard, _ := overheard(t, false); !passes(t, guard, order) {
		t.Error("the order itself was refused")
	}
}

func TestASpentChallengeStaysSpentWhenItIsForgotten(t *testing.T) {
	c := &challenges{prefix: "p-", spent: map[uint64]bool{}}
	first := c.next()
	for challenge, i := first, 0; i < 3*keptSpent; challenge, i = c.next(), i+1 {
		if !c.spend(challenge) {
			t.Fatal("refused", challenge)
		}
	}
	if c.spend(first) || len(c.spent) > 2*keptSpent {
		t.Errorf("%d are kept, or the first was taken again", len(c.spent))
	}
}
