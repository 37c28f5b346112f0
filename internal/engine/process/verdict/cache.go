package verdict

import (
	"bytes"
	"encoding/json"
	"maps"
	"sync"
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
	r.Pins = maps.Clone(r.Pins)
	r.Held = maps.Clone(r.Held)
	r.Copied = maps.Clone(r.Copied)
	r.UnreadAfter = maps.Clone(r.UnreadAfter)
	return &r
}
