package history

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"instep/internal/ops/resp"
)

// parse reads lines of the form "conn call return command = reply", with ? for no reply.
func parse(t *testing.T, text string) (attempts []Attempt) {
	for line := range strings.SplitSeq(text, ";") {
		var a Attempt
		sent, reply, _ := strings.Cut(line, " = ")
		if _, err := fmt.Sscan(sent, &a.Conn, &a.Call, &a.Return); err != nil {
			t.Fatal(err)
		}
		if a.Words = strings.Fields(sent)[3:]; reply != "?" {
			a.Reply = &Reply{Text: reply}
		}
		attempts = append(attempts, a)
	}
	return attempts
}

func TestVerdicts(t *testing.T) {
	for _, c := range []struct{ name, want, history string }{
		{"a read during a write", "pass", "1 0 9 SET k 1 = +OK; 2 1 2 GET k = _; 2 3 4 GET k = $1"},
		{"a stale read", "fail", "1 0 1 SET k 1 = +OK; 2 2 3 GET k = _"},
		{"a read that goes back", "fail", "1 0 9 SET k 1 = +OK; 2 1 2 GET k = $1; 3 3 4 GET k = _"},
		{"an unknown write lands late", "pass", "1 0 1 SET k 1 = -ERR outcome unknown; 2 2 3 GET k = _; 2 4 5 GET k = $1"},
		{"an unknown write lands twice", "fail", "1 0 1 INCR k = ?; 2 4 5 GET k = $2"},
		{"a redirected write lands", "fail", "1 0 1 SET k 1 = -MOVED 1 a:1; 2 2 3 GET k = $1"},
		{"an interrupted read", "pass", "1 0 1 GET k = -ERR read interrupted by a change of leader"},
		{"an error that the command cannot have", "fail", "1 0 1 GET k = -ERR what"},
		{"a pipeline in order", "pass", "1 0 5 GET k = _; 1 0 5 SET k 1 = +OK; 1 0 5 GET k = $1"},
		{"a read passes a write", "fail", "1 0 5 SET k 1 = +OK; 1 0 5 GET k = _"},
		{"a write passes a read", "fail", "1 0 5 GET k = $1; 1 0 5 SET k 1 = +OK"},
		{"a request applies once", "pass", "1 0 1 ONCE k 0 x INCR k = ?; 2 2 3 GET k = $1; 3 4 5 ONCE k 0 x INCR k = :1; 2 6 7 GET k = $1"},
		{"a request applies twice", "fail", "1 0 1 ONCE k 0 x INCR k = ?; 3 4 5 ONCE k 0 x INCR k = :2"},
		{"a request gets two answers", "fail", "1 0 1 ONCE k 0 x INCR k = :1; 1 4 5 ONCE k 0 x INCR k = :2"},
		{"half of an MSET", "fail", "1 0 9 MSET {t}a 1 {t}b 1 = +OK; 2 1 2 EXISTS {t}a {t}b = :1"},
		{"counters", "pass", "1 0 1 SET k 07 = +OK; 1 2 3 INCR k = -ERR value is not an integer or out of range;" +
			"1 4 5 SET k 9223372036854775807 IFEQ 07 GET = $07; 1 6 7 DECRBY k -1 = -ERR increment or decrement would overflow"},
	} {
		if v := Check(parse(t, c.history), 0); v.Result != c.want {
			t.Errorf("%s: %s, %s", c.name, v.Result, v.Reason)
		}
	}
}

func TestLongHistoryWithUnknownOutcomes(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 1)), Store{}
	var attempts []Attempt
	for i := range 500 {
		at := time.Duration(10 * i)
		a := Attempt{Conn: i, Words: RandomCommand(r, "t", fmt.Sprint("v", i), s["{t}a"]), Call: at - time.Duration(r.IntN(30)), Return: at + time.Duration(r.IntN(30))}
		if i%50 != 0 {
			a.Reply = new(s.Do(a.Words))
		} else if r.IntN(2) == 0 {
			s.Do(a.Words)
		}
		attempts = append(attempts, a)
	}
	if v := Check(attempts, 0); v.Result != "pass" || v.Unknown != 10 {
		t.Fatalf("%+v", v)
	}
	v := Check(append(attempts[:120], parse(t, "999 9000 9001 GET {t}a = $never")...), 0)
	if v.Result != "fail" || v.Bad[len(v.Bad)-1].Reply.Text != "$never" {
		t.Fatal(v.Result)
	}
}

func TestReadReply(t *testing.T) {
	r := bufio.NewReader(strings.NewReader("+OK\r\n*3\r\n$2\r\na\n\r\n$-1\r\n:4\r\n*1\r\n*0\r\n\r\n5\r\n"))
	for _, want := range []string{"+OK", "[$a\n _ :4]", "malformed", "malformed", "malformed"} {
		if got, err := resp.ReadReply(r); got.String() != want && (err == nil || !strings.HasPrefix(err.Error(), want)) {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
}
