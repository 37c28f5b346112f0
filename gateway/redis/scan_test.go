package redis

import (
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// answerAll gives each of a node's requests the same reply, and shows the requests.
func (n *fakeNode) answerAll(a reply) (shown string) {
	requests, _ := n.Requests()
	for _, q := range requests {
		shown += showRequest(q.Body)
		n.Reply(q.Conn, q.Seq, a.body())
	}
	return shown
}

func page(words ...string) reply { return reply{kind: "list", items: [][]string{words}} }

// scanOnce sends a SCAN, requires that it reaches a group with a cursor, and gives the next cursor and the keys.
func (h *hostRig) scanOnce(t *testing.T, command string, group int, place string, a reply) (next, keys string) {
	t.Helper()
	h.send(command + "\n")
	if asked := h.nodes[group].answerAll(a); !strings.HasPrefix(asked, `scan  ["`+place+`"`) {
		t.Fatalf("for %s, group %d was asked %q", command, group, asked)
	}
	lines := strings.Split(string(h.out), "\r\n")
	h.out = nil
	for i := 5; i < len(lines); i += 2 {
		keys += lines[i]
	}
	return lines[2], keys
}

func TestAScanOfAHostGoesThroughTheGroupsThatItLeads(t *testing.T) {
	h := newHostRig()
	next, keys := h.scanOnce(t, "scan 0 match [ab]", 0, "0", page("64", "a", "b", "c"))
	if keys != "ab" {
		t.Errorf("the pattern left %q", keys)
	}
	next, _ = h.scanOnce(t, "scan "+next, 0, "64", page("0"))
	if next, keys = h.scanOnce(t, "scan "+next, 1, "0", page("0", "d")); next != "0" || keys != "d" {
		t.Errorf("the last page is %s %q", next, keys)
	}

	h.lead(1, false)
	if next, _ = h.scanOnce(t, "scan 0", 0, "0", page("0")); next != "0" {
		t.Errorf("the scan goes on, at %s, to a group that the host does not lead", next)
	}
	h.lead(0, false)
	h.send("scan 0\nscan x\nscan -1\nscan 18446744073709551615\n")
	h.expect(t, "*2\r\n$1\r\n0\r\n*0\r\n"+strings.Repeat("-"+errCursor+"\r\n", 3))
}

func TestAScanFollowsAGroupThatMovedBeforeItsTurn(t *testing.T) {
	h := newHostRig()
	next, _ := h.scanOnce(t, "scan 0", 0, "0", page("64"))
	h.lead(1, false)
	next, _ = h.scanOnce(t, "scan "+next, 0, "64", page("0"))
	h.send("scan " + next + "\n")
	h.nodes[1].answerAll(reply{kind: "moved", n: 2})
	if got := string(h.out); next == "0" || !strings.HasPrefix(got, "-MOVED 8192 ") {
		t.Errorf("the cursor is %s, and its reply %q", next, got)
	}
}

func TestAHostAddsUpTheSizesOfTheGroupsThatItLeads(t *testing.T) {
	h := newHostRig()
	h.send("dbsize\nping\n")
	h.nodes[1].answerAll(reply{kind: "int", n: 30})
	h.expect(t, "")
	h.nodes[0].answerAll(reply{kind: "int", n: 12})
	h.expect(t, ":42\r\n+PONG\r\n")

	h.send("dbsize\n")
	h.nodes[1].answerAll(reply{kind: "int", n: 30})
	h.nodes[0].answerAll(reply{kind: "moved", n: 2})
	h.lead(0, false)
	h.expect(t, "-"+errInterrupted+"\r\n")

	h.send("dbsize\n")
	h.nodes[1].answerAll(reply{kind: "int", n: 30})
	h.expect(t, ":30\r\n")
}

func TestPatternsMatchAsTheirRegularExpressionsDo(t *testing.T) {
	meanings := map[string]string{"a": "a", "b": "b", "*": ".*", "?": ".", `\*`: `\*`, "[ab]": "[ab]", "[^a]": "[^a]", "[c-a]": "[a-c]", `[\]*]`: `[\]*]`}
	items := rapid.SampledFrom([]string{"a", "b", "*", "*", "?", `\*`, "[ab]", "[^a]", "[c-a]", `[\]*]`})
	rapid.Check(t, func(t *rapid.T) {
		var pattern, expression string
		for _, item := range rapid.SliceOfN(items, 0, 5).Draw(t, "items") {
			pattern += item
			expression += meanings[item]
		}
		compiled := regexp.MustCompile("^" + expression + "$")
		for _, text := range rapid.SliceOfN(rapid.StringOfN(rapid.RuneFrom([]rune("abc*]")), 0, 6, -1), 20, 20).Draw(t, "texts") {
			if got := matches([]byte(pattern), []byte(text)); got != compiled.MatchString(text) {
				t.Fatalf("%q against %q gives %v", pattern, text, got)
			}
		}
	})
}
