package live

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"instep/internal/ops/load"
	"instep/internal/ops/resp"
	"instep/internal/ops/workload"
)

const (
	// A group has not served if it was silent for most of a run and for briefSilence, or for lastSilence at its end.
	briefSilence = 2 * time.Second
	lastSilence  = 5 * time.Second
)

// service is whether a run's answers show a cluster that served it.
type service struct {
	begin   time.Duration
	pause   time.Duration   // that a client makes between two requests
	last    []time.Duration // by group, the time of its last answer
	silence []time.Duration // by group, the longest time between two answers
	errors  map[string]int64
	example map[string]string // by command, an error: a failure of its code, if it had one
	served  map[string]bool   // the commands that had another answer
}

func newService(groups int, begin, pause time.Duration) service {
	return service{
		begin: begin, pause: pause, last: slices.Repeat([]time.Duration{begin}, groups), silence: make([]time.Duration, groups),
		errors: map[string]int64{}, example: map[string]string{}, served: map[string]bool{},
	}
}

// note takes an attempt. The failure of a command's code is an answer here, though it is a refusal in a history.
func (s service) note(a *workload.Attempt, group int) {
	if a.Outcome != workload.Answered && !strings.HasPrefix(a.Reply, "-"+resp.CodeFailed) {
		return
	}
	s.silence[group] = max(s.silence[group], a.Return-s.last[group])
	s.last[group] = a.Return
	if text, isError := strings.CutPrefix(a.Reply, "-"); isError && !json.Valid([]byte(a.Reply)) {
		s.errors[a.Command]++
		if !strings.HasPrefix(s.example[a.Command], resp.CodeFailed) {
			s.example[a.Command] = text
		}
	} else if !strings.HasPrefix(a.Command, "TICKET ") && !strings.HasPrefix(a.Command, "SESSION.") { // which no machine runs
		s.served[a.Command] = true
	}
}

// conclude adds what keeps a run from passing to its report.
func (s service) conclude(end time.Duration, r *load.Report) {
	for group, last := range s.last {
		longest := max(s.silence[group], end-last)
		if last > s.begin && (end-last > lastSilence+2*s.pause || longest > max((end-s.begin)/2, briefSilence+2*s.pause)) {
			r.Unanswered++
			r.GapsMs[group] = max(r.GapsMs[group], float64(longest.Milliseconds()))
			r.Examples = append(r.Examples, fmt.Sprintf("group %d stopped answering for %.1f s", group, longest.Seconds()))
		}
	}
	// Among many keys, a right command may meet only its own errors, as a debit does on empty accounts.
	for _, command := range slices.Sorted(maps.Keys(s.errors)) {
		if count := s.errors[command]; !s.served[command] && (strings.HasPrefix(s.example[command], resp.CodeFailed) || len(s.served) == 0) {
			r.Errors += count
			r.Examples = append(r.Examples, fmt.Sprintf("%s got only errors, such as: %s", command, s.example[command]))
		}
	}
}
