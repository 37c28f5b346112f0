package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"

	"instep/gateway/redis"
	"instep/internal/engine/process/deploy"
)

// The clients of a group share a few names, so that their requests meet. They change to new ones
// after tagLife answers or tagDoubts unknown outcomes, which keeps the search for an order short.
const tagLife, tagDoubts = 80, 4

// keysOfTag is the number of keys that share a hash tag.
const keysOfTag = 2

var (
	extremeInts = []int64{math.MaxInt64, math.MaxInt64, math.MinInt64, math.MaxInt64 - 1, math.MinInt64 + 1,
		1 << 62, -1 << 62, 1<<53 + 1, 1 << 32, math.MaxInt32, math.MinInt32, -1, -7, 0}
	extremeTexts = []string{"", "\x00", "\xff\xfe", "a b\r\n\"\\", "é✓", "0", "-1", "007", "1.5",
		"9223372036854775807", "-9223372036854775808", "9223372036854775808", strings.Repeat("long", 1024)}
	integers = regexp.MustCompile(`\b\d{1,19}\b`)
)

// source draws the requests of one group's clients.
type source struct {
	*Description
	rand     *rand.Rand
	cluster  *deploy.Cluster
	group    int
	prefix   string
	extremes bool
	keys     int

	tags            []string // the last is in use
	answers, doubts int      // since it came into use
	tag             string   // of the request that is being drawn
	heard           []int64  // in recent replies, such as a token that a later request must show
	made            int
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

// begin chooses the names for the next request. Now and then they are earlier ones, to see that nothing was lost.
func (s *source) begin() {
	if s.keys > 0 {
		s.tag = s.tagFrom("load.", s.rand.IntN(s.keys/keysOfTag+1))
		return
	}
	if len(s.tags) == 0 || s.answers >= tagLife || s.doubts >= tagDoubts {
		s.addTag()
	}
	s.tag = s.tags[len(s.tags)-1]
	if s.rand.IntN(6) == 0 {
		s.tag = pick(s.rand, s.tags[max(0, len(s.tags)-8):])
	}
}

func (s *source) addTag() {
	s.answers = 0
	s.doubts = 0
	s.made++
	s.tags = append(s.tags, s.tagFrom(s.prefix, s.made))
}

// tagFrom gives a hash tag that belongs to the group, and is another for each number.
func (s *source) tagFrom(prefix string, number int) string {
	tag := "{" + prefix + strconv.Itoa(number) + "}"
	for try := 0; s.cluster.GroupOf(redis.Slot([]byte(tag))) != s.group; try++ {
		tag = fmt.Sprintf("{%s%d.%d}", prefix, number, try)
	}
	return tag
}

// learn takes note of an attempt that has ended.
func (s *source) learn(a *Attempt) {
	const remembered = 6
	switch a.Outcome {
	case Unknown:
		s.doubts++
	case Answered:
		s.answers++
		if s.keys > 0 {
			return // a load has no time to read replies
		}
		for _, text := range integers.FindAllString(a.Reply, remembered/2) {
			// Sums of sums would soon be extreme.
			if n, err := strconv.ParseInt(text, 10, 64); err == nil && n > 0 && (s.extremes || n < 1<<24) {
				s.heard = append(s.heard[max(0, len(s.heard)+1-remembered):], n)
			}
		}
	}
}

func (s *source) goesToExtremes() bool { return s.extremes && s.rand.IntN(8) == 0 }

// integer draws from least to most.
func (s *source) integer(least, most int64) int64 {
	n := s.rand.Int64N(5)
	switch odds := s.rand.IntN(10); {
	case s.goesToExtremes():
		n = pick(s.rand, extremeInts)
		if odds < 3 && len(s.Numbers) > 0 {
			n = pick(s.rand, s.Numbers) + s.rand.Int64N(3) - 1
		}
		return min(max(n, least), most)
	case odds < 2 && len(s.heard) > 0:
		n = pick(s.rand, s.heard)
	case odds < 4:
		n = 1 + s.rand.Int64N(100)
	}
	if n < least && least < math.MaxInt64-n {
		n += least
	}
	return min(max(n, least), most)
}

func (s *source) key() string { return s.tag + pick(s.rand, []string{"a", "a", "b"}) }

// text draws bytes that may be a key or a value.
func (s *source) text() string {
	switch {
	case s.goesToExtremes():
		return pick(s.rand, extremeTexts)
	case s.keys == 0 && s.rand.IntN(8) == 0:
		s.made++
		return s.tag + strconv.Itoa(s.made)
	}
	return s.key()
}

// count draws the size of a collection.
func (s *source) count() int {
	if s.goesToExtremes() {
		return pick(s.rand, []int{0, 12})
	}
	return 1 + s.rand.IntN(3)
}
