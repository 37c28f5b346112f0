package audit

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// This file has the model of expiry, ids and transfers. A book is four keys, in any groups, whose names end in a to d.
// Its commands must be linearizable together, so transfers must be strictly serializable.

const (
	serializable = "transfers, expiry and other commands are strictly serializable"
	sameReply    = "an id applies once, and repeats its reply"
	timely       = "a group's time never goes back, and keeps to the clocks"

	noFunds = "-NOFUNDS"
	never   = int64(1) << 60
)

// interval is the Unix milliseconds that a time may be.
type interval struct{ from, to int64 }

func (i interval) plus(ms int64) interval { return interval{i.from + ms, i.to + ms} }

func (i interval) within(j interval) interval { return interval{max(i.from, j.from), min(i.to, j.to)} }

func (i interval) isEmpty() bool { return i.from > i.to }

func unixMilli(at time.Duration) int64 { return epoch.Add(at).UnixMilli() }

type account struct {
	value    string // as GET would answer
	expires  bool
	deadline interval
}

type sheet [4]account

var blankSheet = sheet{{value: null}, {value: null}, {value: null}, {value: null}}

func (s *sheet) at(key string) *account { return &s[key[len(key)-1]-'a'] }

// deed is a command, with all its attempts if it has an id.
type deed struct {
	op                // its args are without the id: "TRANSFER from to amount", or the command inside once
	clock    interval // what its group's time may be when it runs
	mayBeAny bool     // it has no reply
}

func (d deed) keys() []string {
	switch d.args[0] {
	case "MGET":
		return d.args[1:]
	case "TRANSFER":
		if !strings.HasPrefix(d.reply, noFunds) { // which the payer alone decides
			return d.args[1:3]
		}
	}
	return d.args[1:2]
}

func integer(text string) int64 {
	n, _ := strconv.ParseInt(strings.TrimLeft(text, ":$"), 10, 64)
	return n
}

// step gives each sheet that the deed may leave. Each key that it uses may have expired or not, as far as the clock allows.
func (s sheet) step(d deed) (next []sheet) {
	sheets := []sheet{s}
	for _, key := range d.keys() {
		var aged []sheet
		for _, s := range sheets {
			a := *s.at(key)
			if a.expires && a.deadline.from <= d.clock.to {
				gone := s
				*gone.at(key) = account{value: null}
				aged = append(aged, gone)
			}
			if a.expires {
				s.at(key).deadline.from = max(a.deadline.from, d.clock.from)
			}
			if !s.at(key).deadline.isEmpty() {
				aged = append(aged, s)
			}
		}
		sheets = aged
	}
	for _, s := range sheets {
		if reply := s.apply(d); d.mayBeAny || reply == d.reply || reply == noFunds && strings.HasPrefix(d.reply, noFunds) {
			next = append(next, s)
		}
	}
	return next
}

// apply runs a deed on keys that have not expired, and returns its reply.
func (s *sheet) apply(d deed) string {
	a, rest := s.at(d.args[1]), d.args[2:]
	truth := func(is bool) string { return map[bool]string{false: ":0", true: ":1"}[is] }
	switch old := *a; d.args[0] {
	case "GET":
		return a.value
	case "MGET":
		reply := "*"
		for _, key := range d.args[1:] {
			reply += s.at(key).value + "\n"
		}
		return reply
	case "DEL":
		*a = account{value: null}
		return truth(old.value != null)
	case "INCRBY":
		return a.add(rest[0])
	case "TRANSFER":
		return transfer(a, s.at(rest[0]), rest[1])
	case "SET":
		if slices.Contains(rest, "NX") && old.value != null || slices.Contains(rest, "XX") && old.value == null {
			return null
		}
		a.value = "$" + rest[0]
		a.expire(d.clock, rest[1:])
		return "+OK"
	case "GETEX":
		a.expire(d.clock, rest)
		return a.value
	case "PEXPIRE":
		a.expire(d.clock, []string{"PX", rest[0]})
		return truth(old.value != null)
	case "PERSIST":
		a.expire(d.clock, nil)
		return truth(old.expires)
	case "PTTL":
		return a.tell(d.reply, d.clock)
	case "PEXPIRETIME":
		return a.tell(d.reply, interval{})
	}
	panic("the model has no command " + d.args[0])
}

func (a *account) add(amount string) string {
	c := cell{value: [3]string{a.value}}
	reply := c.add("a", amount)
	a.value = c.value[0]
	return reply
}

func transfer(from, to *account, amount string) string {
	payer := *from
	switch left := payer.add("-" + amount); {
	case left == notInteger:
		return left
	case strings.HasPrefix(left, ":-") || left == overflow:
		return noFunds
	}
	if reply := to.add(amount); strings.HasPrefix(reply, "-") {
		return reply
	}
	*from = payer
	return "+OK"
}

// expire goes by options as SET has them. The one for the expiry comes first.
func (a *account) expire(clock interval, options []string) {
	switch option := slices.Concat(options, []string{""})[0]; {
	case a.value == null, option == "KEEPTTL":
	case option == "PX":
		a.expires, a.deadline = true, clock.plus(integer(options[1]))
	case option == "PXAT":
		a.expires, a.deadline = true, interval{}.plus(integer(options[1]))
	default:
		a.expires, a.deadline = false, interval{}
	}
}

// tell returns the reply if it can be the time from origin to the deadline, and learns the deadline from it.
func (a *account) tell(reply string, origin interval) string {
	switch {
	case a.value == null:
		return ":-2"
	case !a.expires:
		return ":-1"
	}
	if a.deadline = a.deadline.within(origin.plus(integer(reply))); a.deadline.isEmpty() || integer(reply) < 0 {
		return "another time"
	}
	return reply
}

// bare gives a command without FCALL and its id.
func bare(args []string) []string {
	switch {
	case args[0] != "FCALL":
		return args
	case args[1] == "transfer":
		return []string{"TRANSFER", args[3], args[6], args[7]}
	}
	return args[6:]
}

func (o op) id() string {
	if o.args[0] != "FCALL" {
		return ""
	}
	return o.args[4]
}

func (o op) asksOutcome() bool { return o.args[0] == "FCALL" && o.args[1] == "outcome" }

// merge makes one op of all that was sent with an id, which lasts from the first attempt that may have run to the first result.
// The first attempt has the id's command. Another command is sent with it only after a result.
func merge(attempts []op) (merged op, mayHaveRun bool, found []finding) {
	if attempts[0].asksOutcome() { // The command found no connection.
		attempts = append([]op{{args: []string{"unsent"}, reply: "-unsent"}}, attempts...)
	}
	merged = op{args: attempts[0].args, group: attempts[0].group, conn: attempts[0].conn, call: math.MaxInt64, done: math.MaxInt64}
	for _, o := range attempts {
		isOwn := slices.Equal(o.args, merged.args)
		if isOwn && o.outcome() != refused {
			merged.call, mayHaveRun = min(merged.call, o.call), true
		}
		if o.outcome() == answered && (isOwn || o.asksOutcome() && o.reply != null) && o.done < merged.done {
			merged.reply, merged.done = o.reply, o.done
		}
	}
	for _, o := range attempts {
		isOwn, isLate := slices.Equal(o.args, merged.args), o.call > merged.done
		isWrong := o.outcome() == answered && (o.reply != merged.reply || !mayHaveRun || !isOwn && !o.asksOutcome())
		switch code, _, _ := strings.Cut(strings.Replace(o.reply, "-ERR the cluster answered: ", "-", 1), " "); {
		case o.asksOutcome() && o.reply == null:
			if isWrong = isLate; !isLate {
				merged.call = max(merged.call, o.call)
			}
		case code == "-TRYAGAIN" || code == "-OOM":
			isWrong = isLate && !o.asksOutcome()
		case code == "-IDREUSED":
			isWrong = isOwn
		case code == "-IDEXPIRED":
			isWrong = true
		}
		if isWrong {
			found = append(found, finding{sameReply, fmt.Sprintf("%v; its first result was %v", o, merged)})
		}
	}
	return merged, mayHaveRun, found
}

// judgeBook checks a book's ops. Their ids outlast the run, and none of their commands answers null.
func judgeBook(ops []op, clockOf func(op) interval) (found []finding) {
	var commands []op
	byID := map[string][]op{}
	for _, o := range ops {
		if o.id() != "" {
			byID[o.id()] = append(byID[o.id()], o)
		} else if o.outcome() != refused && (o.outcome() == answered || !o.isRead()) {
			commands = append(commands, o)
		}
	}
	for _, attempts := range byID {
		merged, mayHaveRun, wrong := merge(attempts)
		if found = append(found, wrong...); mayHaveRun && wrong == nil {
			commands = append(commands, merged)
		}
	}
	if found != nil {
		return found
	}
	var history []porcupine.Operation
	for _, o := range commands {
		if o.outcome() == unknown {
			o.done = math.MaxInt64
		}
		d := deed{o, clockOf(o), o.outcome() != answered}
		d.args = bare(o.args)
		history = append(history, porcupine.Operation{Input: d, Call: int64(o.call), Return: int64(o.done)})
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{blankSheet} },
		Step: func(state, input, _ any) (next []any) {
			for _, s := range state.(sheet).step(input.(deed)) {
				next = append(next, s)
			}
			return next
		},
	}
	switch porcupine.CheckOperationsTimeout(model.ToModel(), history, 3*time.Minute) {
	case porcupine.Illegal:
		return []finding{{serializable, "the book of " + keyOf(ops[0].args)}}
	case porcupine.Unknown:
		return []finding{{decided, "the book of " + keyOf(ops[0].args)}}
	}
	return nil
}
