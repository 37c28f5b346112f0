package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"instep/internal/ops/load"
)

// Separate machines all follow the same schedule, which each takes from its own command line. Between two steps
// they meet: each sends its figures to the chair, which answers when all have. So steps begin together, whatever
// the machines' clocks say. An answer holds only a random name for the run, or the reason why the run is over.
// A machine that has failed still comes, so that all learn why.

// meetingTime is how long a machine waits for the others.
const meetingTime = 3 * time.Minute

// part is what one machine brings to a meeting.
type part struct {
	Machine  int
	Schedule string // all must have the same
	Failure  string
	Report   *load.Report    // from a load machine
	Usage    usage           // from a server
	SliceCPU []time.Duration // from a server, while levers are drawn
}

// meeting is the parts that the machines brought after one step.
type meeting struct {
	parts   map[int]part
	whole   chan struct{} // is closed when all have come
	failure error
}

func newMeeting() *meeting { return &meeting{parts: map[int]part{}, whole: make(chan struct{})} }

// chair holds the meetings. It runs on the first load machine.
type chair struct {
	machines      int
	schedule, run string

	mu         sync.Mutex
	open, last *meeting
}

// startChair listens at an address until stop is called.
func startChair(address string, machines int, schedule string) (c *chair, stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, nil, err
	}
	c = &chair{machines: machines, schedule: schedule, run: rand.Text(), open: newMeeting()}
	server := &http.Server{Handler: c, ReadHeaderTimeout: meetingTime}
	go func() { _ = server.Serve(listener) }()
	return c, func() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second) // for the last answers to leave
		defer cancel()
		_ = server.Shutdown(ctx)
		_ = server.Close()
	}, nil
}

func (c *chair) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var p part
	if err := json.NewDecoder(r.Body).Decode(&p); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	m := c.arrive(p)
	select {
	case <-m.whole:
	case <-time.After(meetingTime):
	}
	if err := c.outcome(m); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	_, _ = io.WriteString(w, c.run)
}

// arrive adds a part to the open meeting, and gives that.
func (c *chair) arrive(p part) *meeting {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := c.open
	if p.Schedule != c.schedule {
		p.Failure = "it has another kit or other flags"
	}
	if p.Failure != "" && m.failure == nil {
		m.failure = fmt.Errorf("machine %d: %s", p.Machine, p.Failure)
	}
	m.parts[p.Machine] = p
	if len(m.parts) == c.machines {
		close(m.whole)
		c.last = m
		c.open = newMeeting()
	}
	return m
}

// outcome says why the run cannot go on after a meeting.
func (c *chair) outcome(m *meeting) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var missing []int
	for i := range c.machines {
		if _, came := m.parts[i]; !came {
			missing = append(missing, i)
		}
	}
	if m.failure == nil && len(missing) > 0 {
		m.failure = fmt.Errorf("machines %v did not come in %v", missing, meetingTime)
	}
	return m.failure
}

// total adds up the parts of the last whole meeting.
func (c *chair) total() (sum part, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.last.parts {
		sum.Usage.add(p.Usage)
		for i, cpu := range p.SliceCPU {
			if i == len(sum.SliceCPU) {
				sum.SliceCPU = append(sum.SliceCPU, 0)
			}
			sum.SliceCPU[i] += cpu
		}
		if sum.Report == nil {
			sum.Report = p.Report
		} else if p.Report != nil {
			p.Report.Start = sum.Report.Start // they began together, though their clocks may differ
			err = errors.Join(err, sum.Report.Merge(p.Report))
		}
	}
	return sum, err
}

// attend brings a part to the chair at an address, waits for the other machines, and gives the run's name.
func attend(ctx context.Context, address string, p part) (run string, err error) {
	body, err := json.Marshal(&p)
	if err != nil {
		return "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address, bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	response, err := meetingClient.Do(request)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", errors.New(string(bytes.TrimSpace(answer)))
	}
	return string(answer), err
}

// meetingClient uses no proxy.
var meetingClient = &http.Client{Transport: &http.Transport{}, Timeout: meetingTime + time.Minute}
