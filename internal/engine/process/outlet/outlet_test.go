package outlet

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHungWriterHoldsUpNobodyAndLossesAreCounted(t *testing.T) {
	from, to := io.Pipe() // nothing reads it until all has been logged
	o := New(slog.New(slog.NewTextHandler(to, nil)))
	const sent = 40
	numbers := []int{0}
	for ; numbers[0] < sent; numbers[0]++ {
		o.Logger().With("host", 1).Info(strings.Repeat("x", 1<<20), "numbers", numbers)
	}
	go func() {
		o.Flush()
		_ = to.Close()
	}()
	lines := bufio.NewScanner(from)
	lines.Buffer(nil, 2<<20)
	got := 0
	for lines.Scan() && strings.HasSuffix(lines.Text(), fmt.Sprintf("host=1 numbers=[%d]", got)) {
		got++
	}
	if last := lines.Text(); got < 10 || !strings.HasSuffix(last, fmt.Sprintf("count=%d", sent-got)) || lines.Scan() {
		t.Errorf("%d messages came in order, and then %.200q", got, last)
	}
}

func TestABriefFlushEndsThoughMessagesKeepComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := New(slog.New(slog.DiscardHandler))
		for range 100 {
			o.Put(1, func() { time.Sleep(time.Second) })
		}
		began := time.Now()
		o.FlushBriefly()
		if took := time.Since(began); took != 5*time.Second {
			t.Errorf("it took %v", took)
		}
		o.Flush()
	})
}
