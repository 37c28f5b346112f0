package redis

import (
	"strings"
	"testing"

	"instep/gateway/respio"
)

func TestIORedisIsNotLeftToResendDependentCommandsApart(t *testing.T) {
	const fund, pay = "fcall once 1 a one 60 incr a\n", "fcall transfer 1 {a}x two 60 {c} 1\n"
	marks := strings.NewReplacer("-"+respio.LeftOpen(errApart), "unknown", "-"+respio.ErrInterrupted, "interrupted", "-MOVED", "moved")
	for _, c := range []struct {
		version        string
		isStrict       bool
		pipeline, want string
	}{
		{"6.2.0", true, fund + fund + "get a\nget d\n", "moved unknown interrupted moved"},
		{"6.2.0", true, "get a\nget a\n" + fund, "moved moved unknown"},
		{"6.2.0", true, "get d\n" + pay, "moved unknown"},
		{"6.2.0", true, pay + "get d\n", "moved interrupted"},
		{"6.2.0", false, fund + fund, "moved moved"},
		{"5.8.2", true, fund + fund, "moved moved"},
	} {
		r := newRig("")
		r.router.cluster.StrictLibraries = c.isStrict
		r.send("client setinfo lib-name ioredis\nclient setinfo lib-ver " + c.version + "\n")
		for range 2 { // each pipeline is judged by itself
			var got []string
			for line := range strings.Lines(r.gives(c.pipeline)) {
				got = append(got, strings.Fields(marks.Replace(line))[0])
			}
			if strings.Join(got, " ") != c.want {
				t.Errorf("%+v gave %q", c, got)
			}
		}
	}
}
