package verdict

import (
	"bytes"
	"encoding/json"
	"maps"
	"sync"

	"instep/internal/engine/process/deploy"
)

// A host takes several reports each second, and compares each with those that it has. This file saves it from repeating work.

// parsedReport is a report and its JSON.
type parsedReport struct {
	text   []byte
	report Report
}

// lastParsed has a parsedReport for each share. A report is read many times before the next one comes.
var lastParsed sync.Map

// parse gives the report in a share's file, or nil.
func parse(share int, text []byte) *Report {
	if last, ok := lastParsed.Load(share); ok && bytes.Equal(last.(parsedReport).text, text) {
		return last.(parsedReport).report.clone()
	}
	var r Report
	if json.Unmarshal(text, &r) != nil {
		return nil
	}
	lastParsed.Store(share, parsedReport{text, r})
	return r.clone()
}

func (r Report) clone() *Report {
	r.Checked = maps.Clone(r.Checked)
	return &r
}

// lastDivided is the cluster for which a report was last stored, and its shares. The mutex storing guards it.
var lastDivided struct {
	cluster *deploy.Cluster
	shares  []Share
}

// sharesOf is Shares, which takes long for many machines. Nodes never move, so a cluster's shares stay the same.
func sharesOf(c *deploy.Cluster) []Share {
	if lastDivided.cluster != c {
		lastDivided.cluster = c
		lastDivided.shares = Shares(c)
	}
	return lastDivided.shares
}
