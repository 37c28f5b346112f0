package load

import (
	"context"
	"sync"
	"testing"
	"time"
)

// mapClient is a store in memory. A forgetful one keeps only each key's first value.
type mapClient struct {
	sync.Mutex
	values    map[string][]byte
	forgetful bool
}

func (m *mapClient) Get(_ context.Context, key string) ([]byte, error) {
	time.Sleep(100 * time.Microsecond)
	m.Lock()
	defer m.Unlock()
	return m.values[key], nil
}

func (m *mapClient) Set(_ context.Context, key, value string) error {
	m.Lock()
	defer m.Unlock()
	if !m.forgetful || m.values[key] == nil {
		m.values[key] = []byte(value)
	}
	return nil
}

func TestAnswersThroughALibraryAreChecked(t *testing.T) {
	for forgetful, want := range map[bool]string{false: "pass", true: "fail"} {
		g := &Generator{Options: Options{Keys: 2, ValueSize: MinValue}, checker: newChecker(accounts, 2, nil), epoch: time.Now()}
		g.sampler = func() sampler { return newSampler([]uint32{0, 1}, 0) }
		store := &mapClient{values: map[string][]byte{}, forgetful: forgetful}
		var all Report
		for all.Ops < 500 && all.Wrong == 0 || all.Seconds < 0.2 {
			r, err := g.RunThrough(t.Context(), []Client{store, store}, Shape{Writes: 0.5, Pipeline: 4, Duration: 100 * time.Millisecond})
			if err != nil {
				t.Fatal(err)
			}
			all.add(&r.Counts)
			all.Seconds += r.Seconds
		}
		if all.Summarize(); all.Result != want {
			t.Errorf("forgetful %v: %+v", forgetful, all.Counts)
		}
	}
}
