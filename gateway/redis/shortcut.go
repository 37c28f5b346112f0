package redis

import (
	"encoding/binary"
	"fmt"
	"slices"

	"instep/internal/engine/clients/quota"
	"instep/runtime/declare"
)

// Most requests are a declared command with its fixed arguments alone, from a connection that is far from its bounds.
// A shortcut knows such a command by its first bytes, and takes a stretch of them without looking at the connection's
// state again. It refuses nothing: whatever it does not take is left for the general path. See journal/shortcuts.md.

const (
	headWords = 3 // of 8 bytes, which hold a command's count and name
	// maxShortArgs arguments of up to 9,999 bytes make a request that no connection is too crowded to send.
	maxShortArgs = quota.Small / 10_100
)

// pattern is up to 8 bytes that a word must begin with.
type pattern struct{ mask, want uint64 }

func (p pattern) matches(word uint64) bool { return word&p.mask == p.want }

// patternOf matches the first 8 bytes of a text. If it folds, it takes the text's lower-case letters in any case.
func patternOf(text string, folds bool) (p pattern) {
	for i, b := range []byte(text[:min(len(text), 8)]) {
		mask := byte(0xff)
		if folds && b >= 'a' && b <= 'z' {
			mask &^= 'a' - 'A'
		}
		p.mask |= uint64(mask) << (8 * i)
		p.want |= uint64(b&mask) << (8 * i)
	}
	return p
}

// shortcut is a form of a command with one key, as a client sends it with no option and nothing that repeats.
type shortcut struct {
	head     [headWords]pattern
	headSize int
	args     int
	key      int  // its place among them
	checks   bool // some arguments do not take all bytes
	form     *form
}

// shortcuts gives one for each form that is the first to take as many arguments as it has fixed ones.
func (cmd *command) shortcuts() (all []shortcut) {
	for i, f := range cmd.forms {
		count := f.syntax.Fixed
		takes := func(f *form) bool {
			least, more := f.syntax.Arity()
			return count == least || count > least && more
		}
		head := fmt.Sprintf("*%d\r\n$%d\r\n%s\r\n", 1+count, len(cmd.name), cmd.name)
		if slices.IndexFunc(cmd.forms, takes) != i || f.request == nil || f.groups != "" || len(f.keys) != 1 ||
			count > maxShortArgs || len(head) > 8*headWords {
			continue
		}
		s := shortcut{headSize: len(head), args: count, key: f.keys[0], checks: !f.syntax.TakesAnyWords(), form: f}
		for w := range s.head {
			s.head[w] = patternOf(head[min(8*w, len(head)):], true)
		}
		all = append(all, s)
	}
	return all
}

// parseShort reads the command that p begins with, if it is whole and has a shortcut. Otherwise s is nil.
func (c *Codec) parseShort(p []byte, args *[maxShortArgs][]byte) (s *shortcut, size int) {
	if len(p) < 8*headWords {
		return nil, 0
	}
	first, second := binary.LittleEndian.Uint64(p), binary.LittleEndian.Uint64(p[8:])
	for i := 0; ; i++ {
		if i >= len(c.shortcuts) {
			return nil, 0
		}
		s = &c.shortcuts[i]
		if s.head[1].matches(second) && s.head[0].matches(first) &&
			s.head[2].matches(binary.LittleEndian.Uint64(p[16:])) {
			break
		}
	}
	size = s.headSize
	for i := range args[:s.args] {
		if size+7 > len(p) {
			return nil, 0
		}
		h := (*[7]byte)(p[size : size+7])
		n := int(h[1] - '0')
		if h[0] != '$' || n > 9 {
			return nil, 0
		}
		// Unrolled, since a loop over the digits costs as much as the rest of the command.
		switch {
		case h[2]-'0' > 9:
			size += 4
		case h[3]-'0' > 9:
			n = n*10 + int(h[2]-'0')
			size += 5
		case h[4]-'0' > 9:
			n = n*100 + int(h[2]-'0')*10 + int(h[3]-'0')
			size += 6
		default:
			n = n*1000 + int(h[2]-'0')*100 + int(h[3]-'0')*10 + int(h[4]-'0')
			size += 7
		}
		end := size + n
		if end+2 > len(p) || !endsLine(p, size) || !endsLine(p, end+2) {
			return nil, 0
		}
		args[i] = p[size:end]
		size = end + 2
	}
	return s, size
}

func endsLine(p []byte, end int) bool { return string(p[end-2:end]) == "\r\n" }

// takeShort submits the commands that p begins with, for as long as each has a shortcut and nothing makes it wait.
func (c *conn) takeShort(p []byte) (used int) {
	r := c.router
	if !c.known || c.InMulti || c.isAsking || c.Skips() || r.Clients.Crowded() ||
		c.unread() > maxUnread {
		return 0
	}
	var l *lane
	for used < len(p) && !c.owedMost() {
		s, size := r.codec.parseShort(p[used:], &r.shortArgs)
		if s == nil || c.isShutOut(s.form) || c.mayFollowRead(s.form) {
			break
		}
		values := declare.Values(r.shortArgs[:s.args])
		slot := Slot(values[s.key])
		g := r.gateways[r.cluster.GroupOf(slot)]
		if g != c.g && (!c.atHost || g == nil) || g.stopping || g.abandoned.bytes >= maxPending ||
			g.busy() && c.expected()+c.cost(s.form, slot, 1, size) > c.place.limit || c.joinsRush(g, s.form, slot) {
			break
		}
		if s.checks {
			if r.request.matcher.Match(s.form.syntax, values) != declare.Fits {
				break
			}
			values = r.request.matcher.Values
		}
		if l == nil || l.g != g {
			if c.ring == nil && !c.seat.Admit() { // one with a ring has been admitted, and its seat is out of the cache
				break
			}
			l = c.laneTo(g)
			c.g = g
			c.active = c.heard
			c.Need = 0
			g.probed = c.heard
		}
		c.send(l, s.form, slot, 1, r.encode(s.form, values, size))
		used += size
	}
	return used
}
