package live

import (
	"testing"
	"time"

	"instep/internal/ops/load"
	"instep/internal/ops/resp"
	"instep/internal/ops/workload"
)

func TestOnlyAClusterThatServedPasses(t *testing.T) {
	const failure = "-" + resp.CodeFailed
	for name, test := range map[string]struct {
		reply         string // to one of two commands
		silent, again int    // seconds of 25
		want          string
	}{
		"all is answered":     {":1", 0, 0, "pass"},
		"a negative number":   {"-1", 0, 0, "pass"},
		"a short outage":      {":1", 10, 13, "pass"},
		"its own errors":      {"-ERR no such account", 0, 0, "pass"},
		"only failures":       {failure, 0, 0, "incomplete"},
		"down at the end":     {":1", 18, 25, "incomplete"},
		"down for most of it": {":1", 2, 24, "incomplete"},
	} {
		outcome := workload.Answered
		if test.reply == failure {
			outcome = workload.Refused
		}
		s := newService(1, 0, 0)
		for second := range 25 {
			if at := time.Duration(second) * time.Second; second < test.silent || second >= test.again {
				s.note(&workload.Attempt{Command: "BALANCE", Reply: ":1", Outcome: workload.Answered, Return: at}, 0)
				s.note(&workload.Attempt{Command: "DEPOSIT", Reply: test.reply, Outcome: outcome, Return: at}, 0)
			}
		}
		report := &load.Report{GapsMs: []float64{0}}
		s.conclude(25*time.Second, report)
		if report.Summarize(); report.Result != test.want {
			t.Errorf("%s: %s, with %q", name, report.Result, report.Examples)
		}
	}
}

func TestAMachineThatGivesOnlyErrorsDoesNotPass(t *testing.T) {
	s := newService(1, 0, 0)
	s.note(&workload.Attempt{Command: "TICKET key:key", Reply: ":1", Outcome: workload.Answered, Return: time.Second}, 0)
	s.note(&workload.Attempt{Command: "DEPOSIT", Reply: "-ERR no such account", Outcome: workload.Answered, Return: time.Second}, 0)
	report := &load.Report{GapsMs: []float64{0}}
	s.conclude(time.Second, report)
	if report.Summarize(); report.Result != "incomplete" {
		t.Error(report.Result)
	}
}
