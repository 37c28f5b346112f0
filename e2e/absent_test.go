package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// The variable v is NULL and u is unset, so a choice between them is boxed. Any request but 1 to 4 gives them values.
const absences = `---- MODULE cell ----
EXTENDS Integers, Sequences, Instep
CONSTANT NULL
(* --mpcal cell {
    archetype Cell(ref port[_]) variables v = NULL, u, w = NULL; {
    serve: while (TRUE) {
            with (r = port[self], mixed = IF r.body % 2 = 1 THEN v ELSE u) {
                port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> REPLY];
                if (r.body > 4) { v := 7; u := 8; w := "w"; };
            };
        };
    }
    \* @type: Int -> {n: Int, all: Seq(Int), word: Str};
    variables clients = Ports({1});
    process (C = 1) == instance Cell(ref clients[_]) mapping @1[_] via Port;
} *)
====`

const absencesCommands = `[resource.clients]
protocol = "redis"
[[resource.clients.command]]
syntax = "VALUE i:int"
request = "i"
answer = [{ send = "value n" }]
[[resource.clients.command]]
syntax = "BULK i:int"
request = "i"
answer = [{ send = "bulk n" }]
[[resource.clients.command]]
syntax = "FIRST i:int"
request = "i"
answer = [{ send = "maybe all" }]
[[resource.clients.command]]
syntax = "WORD i:int"
request = "i"
answer = [{ send = "bulk word" }]
[[resource.clients.command]]
syntax = "LINE i:int"
request = "i"
answer = [{ send = "status word" }]
[[resource.clients.command]]
syntax = "FAIL i:int"
request = "i"
answer = [{ send = "error word" }]
`

func TestANullInAReplyIsAnswered(t *testing.T) {
	t.Parallel()
	for name, reply := range map[string]string{
		"typed":       `[n |-> v, all |-> <<v>>, word |-> w]`,
		"boxed parts": `[n |-> mixed, all |-> <<mixed>>, word |-> IF r.body = 3 THEN mixed ELSE w]`,
		"boxed whole": `(IF r.body = 9 THEN {} ELSE IF r.body = 8 THEN <<>> ELSE [n |-> mixed, all |-> <<mixed>>, word |-> w])`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			must(t, os.WriteFile(filepath.Join(dir, "cell.tla"), []byte(strings.Replace(absences, "REPLY", reply, 1)), 0o600))
			must(t, os.WriteFile(filepath.Join(dir, "instep.toml"), []byte("[constants]\nNULL = 'NULL'\n"+absencesCommands), 0o600))
			c := up(t, dir, "--unchecked")
			db := redis.NewClient(&redis.Options{Addr: c.Nodes[0].Client})
			defer func() { _ = db.Close() }()
			expect := func(want, command string, i int) {
				t.Helper()
				if got := strings.TrimSpace(fmt.Sprintln(db.Do(t.Context(), command, i).Result())); got != want {
					t.Fatalf("%s %d gives %q, and not %q", command, i, got, want)
				}
			}
			commands := []string{"value", "bulk", "first"}
			for _, command := range commands {
				for i := range 4 {
					expect("<nil> redis: nil", command, i+1)
				}
			}
			for i := range 4 {
				expect("<nil> redis: nil", "word", i+1)
				expect("<nil> redis: nil", "line", i+1)
				expect("<nil> ERR outcome unknown: no answer is declared for the design's reply", "fail", i+1)
			}
			expect("<nil> redis: nil", "value", 5)
			expect("w <nil>", "word", 1)
			expect("w <nil>", "line", 1)
			expect("<nil> ERR w", "fail", 1)
			for _, command := range commands {
				expect("7 <nil>", command, 1)
			}
			c.restart()
			c.verify()
		})
	}
}
