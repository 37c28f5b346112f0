package load

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"time"
)

const (
	subBits = 6 // 64 buckets for each doubling, so a quantile is at most 1.6% too high
	buckets = 26 << subBits
)

// Histogram counts latencies from a microsecond to half an hour.
type Histogram struct {
	counts [buckets]int64
}

// Add counts one latency.
func (h *Histogram) Add(d time.Duration) {
	us := uint64(max(d, 0) / time.Microsecond)
	shift := max(bits.Len64(us)-subBits-1, 0)
	h.counts[min(shift<<subBits+int(us>>shift), buckets-1)]++
}

// Merge adds the counts of o.
func (h *Histogram) Merge(o *Histogram) {
	for i, n := range &o.counts {
		h.counts[i] += n
	}
}

// Count is the number of latencies.
func (h *Histogram) Count() (total int64) {
	for _, n := range &h.counts {
		total += n
	}
	return total
}

// Quantile is an upper bound on the share q of the latencies, or zero if there are none.
func (h *Histogram) Quantile(q float64) time.Duration {
	left := int64(math.Ceil(q * float64(h.Count())))
	for i, n := range &h.counts {
		left -= n
		if n > 0 && left <= 0 {
			shift := max(i>>subBits-1, 0)
			return time.Duration(i-shift<<subBits+1) << shift * time.Microsecond
		}
	}
	return 0
}

// MarshalJSON writes the buckets that are in use, by index.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	used := map[int]int64{}
	for i, n := range &h.counts {
		if n > 0 {
			used[i] = n
		}
	}
	return json.Marshal(used)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (h *Histogram) UnmarshalJSON(text []byte) error {
	var used map[uint]int64
	if err := json.Unmarshal(text, &used); err != nil {
		return err
	}
	for i, n := range used {
		if i >= buckets {
			return fmt.Errorf("a histogram has no bucket %d", i)
		}
		h.counts[i] = n
	}
	return nil
}
