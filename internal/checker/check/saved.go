package check

import (
	"encoding/json"
	"errors"
	"os"

	"instep/internal/checker/explore"
	"instep/internal/front/diag"
)

const traceVersion = 1

// savedTrace is the content of a counterexample's file.
type savedTrace struct {
	Version  int             `json:"version"`
	Verdict  explore.Verdict `json:"result"`
	Violated string          `json:"violated,omitempty"`
	explore.Trace
}

// SaveTrace writes r's counterexample, for a later replay.
func SaveTrace(path string, r *explore.Result) error {
	return writeJSON(path, savedTrace{Version: traceVersion, Verdict: r.Verdict, Violated: r.Violated, Trace: *r.Trace})
}

func readTrace(path string) (*explore.Trace, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var saved savedTrace
	if err := json.Unmarshal(text, &saved); err != nil {
		return nil, diag.Errorf(diag.Pos{File: path}, "this is not a saved counterexample: %v", err)
	} else if saved.Version != traceVersion || len(saved.Steps) == 0 {
		return nil, diag.Errorf(diag.Pos{File: path}, "this is not a saved counterexample of version %d", traceVersion)
	}
	return &saved.Trace, nil
}

func writeJSON[T any](path string, content T) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	enc := json.NewEncoder(f)
	enc.SetEscapeHTML(false)
	enc.SetIndent("", " ")
	return errors.Join(enc.Encode(content), f.Close())
}
