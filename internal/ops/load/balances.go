package load

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

// This file judges ledgers. Their replies must be those of one server, on which each request is one step between its first
// sending and its reply. The judge goes through those moments in order, and keeps every state that such a server could be in.
// Balances follow from which of the requests under way have run, so the states are few, and the search never gives up.

type requestKind int

const (
	opens requestKind = iota
	reads
	transfers
	repeats // a transfer that has had its reply
)

const noFunds = "-NOFUNDS"

// request is all attempts at one command. Its Reply is empty if the client gave up.
type request struct {
	Client int           `json:"client"`
	Words  []string      `json:"request"`
	Reply  string        `json:"reply"`
	Call   time.Duration `json:"call_ns"`
	Return time.Duration `json:"return_ns"`

	kind     requestKind
	from, to int
	amount   int64
	first    *request // that it repeats
}

func (r *request) String() string {
	return fmt.Sprintf("%s, sent at %.4f s, got %s", strings.Join(r.Words, " "), r.Call.Seconds(), cmp.Or(r.Reply, "no reply"))
}

// gist is the reply without an error's explanation.
func (r *request) gist() string {
	if code, _, _ := strings.Cut(r.Reply, " "); strings.HasPrefix(code, "-") {
		return code
	}
	return r.Reply
}

// isKnown is false if the request may take effect at any time, or never. Most errors say nothing of earlier attempts.
func (r *request) isKnown() bool {
	return r.Reply != "" && (r.Reply[0] != '-' || r.gist() == noFunds || r.gist() == "-IDREUSED")
}

// books is a state of the one server.
type books struct {
	balances [ledgerAccounts]int64
	hasRun   [ledgerClients + 1]bool // each client's request under way
}

// run gives the state after a request, and the gist of its reply.
func (b books) run(r *request) (books, string) {
	b.hasRun[r.Client] = true
	switch r.kind {
	case reads:
		return b, "$" + strconv.FormatInt(b.balances[r.from], 10)
	case repeats:
		return b, r.first.gist()
	case opens:
		b.balances[r.from] = ledgerOpening
	case transfers:
		if b.balances[r.from] < r.amount {
			return b, noFunds
		}
		b.balances[r.from] -= r.amount
		b.balances[r.to] += r.amount
	}
	return b, "+OK"
}

// unexplained gives the first request whose reply no order explains, if there is one, and the balances of some order until then.
func (l *ledger) unexplained() (*request, [ledgerAccounts]int64) {
	replies := slices.DeleteFunc(slices.Clone(l.requests), func(r *request) bool { return !r.isKnown() })
	slices.SortFunc(replies, func(a, b *request) int { return cmp.Compare(a.Return, b.Return) })
	var underWay [ledgerClients + 1]*request
	unsent := l.requests
	states := []books{{}}
	for _, answered := range replies {
		for ; len(unsent) > 0 && unsent[0].Call < answered.Return; unsent = unsent[1:] {
			underWay[unsent[0].Client] = unsent[0]
		}
		before := states[0].balances
		states = slices.DeleteFunc(reachable(states, underWay[:]), func(b books) bool { return !b.hasRun[answered.Client] })
		if len(states) == 0 {
			return answered, before
		}
		underWay[answered.Client] = nil
		for i := range states {
			states[i].hasRun[answered.Client] = false
		}
	}
	return nil, states[0].balances
}

// reachable adds the states that follow if any of the requests run, in any order, with the replies that they got.
func reachable(states []books, underWay []*request) []books {
	for i := 0; i < len(states); i++ {
		for _, r := range underWay {
			if r == nil || states[i].hasRun[r.Client] {
				continue
			}
			if next, reply := states[i].run(r); (reply == r.gist() || !r.isKnown()) && !slices.Contains(states, next) {
				states = append(states, next)
			}
		}
	}
	return states
}

// LedgerReport is the verdict on some ledgers. It is a pass if it has no reason.
type LedgerReport struct {
	Transfers int `json:"sent"`
	Succeeded int `json:"succeeded"`
	Crossed   int `json:"between_groups"` // of those that succeeded
	Refused   int `json:"no_funds"`
	Repeats   int `json:"repeats"`
	Reads     int `json:"reads"`
	// Wrong has the reasons for a failure, and Unjudged says why the run is otherwise not enough for a pass.
	Wrong    []string `json:"wrong,omitempty"`
	Unjudged []string `json:"unjudged,omitempty"`

	ledgers []*ledger
}

func judgeLedgers(ledgers []*ledger) *LedgerReport {
	report := &LedgerReport{ledgers: ledgers}
	for _, l := range ledgers {
		before := report.Succeeded
		report.count(l)
		if bad, balances := l.unexplained(); bad != nil {
			report.Wrong = append(report.Wrong, fmt.Sprintf("the transfers are not linearizable: no order of the requests explains this reply"+
				"\n    %v\n    one order until then leaves %v in %v", bad, balances, l.names))
		}
		if i := slices.IndexFunc(l.requests, func(r *request) bool { return !r.isKnown() }); i >= 0 {
			report.Unjudged = append(report.Unjudged, fmt.Sprintf("a client of the transfers gave up: %v", l.requests[i]))
		} else if report.Succeeded == before {
			report.Unjudged = append(report.Unjudged, fmt.Sprintf("no transfer succeeded among accounts in groups %v", l.groups))
		}
	}
	if report.Unjudged == nil && 2*report.Succeeded <= report.Transfers {
		report.Unjudged = []string{"most transfers did not succeed"}
	} else if report.Unjudged == nil && len(ledgers) > 1 && report.Crossed == 0 {
		report.Unjudged = []string{"no transfer between groups succeeded"}
	}
	report.Wrong = report.Wrong[:min(len(report.Wrong), maxExamples)]
	report.Unjudged = report.Unjudged[:min(len(report.Unjudged), maxExamples)]
	return report
}

func (report *LedgerReport) count(l *ledger) {
	for _, r := range l.requests {
		if r.kind == transfers {
			report.Transfers++
		}
		switch {
		case !r.isKnown() || r.kind == opens:
		case r.kind == reads:
			report.Reads++
		case r.kind == repeats:
			report.Repeats++
		case r.gist() == noFunds:
			report.Refused++
		case r.Reply == "+OK":
			report.Succeeded++
			if l.groups[r.from] != l.groups[r.to] {
				report.Crossed++
			}
		}
	}
}

func (report *LedgerReport) String() string {
	return fmt.Sprintf("transfers: %d of %d succeeded, %d of them between groups; %d lacked funds; %d repeats, %d reads of balances",
		report.Succeeded, report.Transfers, report.Crossed, report.Refused, report.Repeats, report.Reads)
}

// WriteHistory writes a line of JSON for each request, ledger by ledger.
func (report *LedgerReport) WriteHistory(w io.Writer) error {
	lines := json.NewEncoder(w)
	for _, l := range report.ledgers {
		for _, r := range l.requests {
			if err := lines.Encode(r); err != nil {
				return err
			}
		}
	}
	return nil
}
