package subject

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"instep/internal/ops/workload"
)

// This file finds the designs that escape judgement by not answering.

// fellSilent reports whether a run got too few answers, in all or in its later half.
// A run ends without faults, and its clients then go on until they have enough answers or give up.
func fellSilent(attempts []workload.Attempt) bool {
	const triesForEach = 20
	late := attempts[len(attempts)/2:]
	return answers(attempts) < min(workload.SpareAnswers, len(attempts)/2) || answers(late)*triesForEach < len(late)
}

func answers(attempts []workload.Attempt) (n int) {
	for i := range attempts {
		if attempts[i].Outcome == workload.Answered {
			n++
		}
	}
	return n
}

// kind is the JSON requests of a command in which a Boolean field has one value.
type kind struct {
	command, field string
	value          bool
}

// kinds counts the requests of each kind.
type kinds struct{ sent, answered map[kind]int }

func (k *kinds) add(a *workload.Attempt) {
	if k.sent == nil {
		*k = kinds{map[kind]int{}, map[kind]int{}}
	}
	var fields map[string]json.RawMessage
	if len(a.Request) != 1 || json.Unmarshal([]byte(a.Request[0]), &fields) != nil {
		return
	}
	for field, text := range fields {
		if value := string(text); value == "true" || value == "false" {
			own := kind{a.Command, field, value == "true"}
			k.sent[own]++
			if a.Outcome == workload.Answered {
				k.answered[own]++
			}
		}
	}
}

// enoughTries is so many requests without an answer that faults do not explain it.
const enoughTries = 50

// unansweredWords names the JSON requests that a word of the design selects, and that got no answer.
// A design may drop any other word, and those that are its own.
func (r *Reach) unansweredWords(own []string) (lacks []string) {
	for _, c := range r.Commands {
		_, quoted, _ := strings.Cut(c.Name, " ")
		var word string
		isKnown := c.declared == nil && json.Unmarshal([]byte(quoted), &word) == nil && !slices.Contains(own, word)
		if isKnown && c.Sent >= enoughTries && c.Answered == 0 {
			lacks = append(lacks, fmt.Sprintf("%s was never answered, in %d tries", c.Name, c.Sent))
		}
	}
	return lacks
}

// unanswered names the kinds that got no answer.
// A design may drop what it does not know, so a kind counts only if its opposite was answered.
func (k *kinds) unanswered() (lacks []string) {
	for own, sent := range k.sent {
		if sent >= enoughTries && k.answered[own] == 0 && k.answered[kind{own.command, own.field, !own.value}] > 0 {
			lacks = append(lacks, fmt.Sprintf("%s with %s = %v was never answered, in %d tries",
				own.command, own.field, own.value, sent))
		}
	}
	slices.Sort(lacks)
	return lacks
}
