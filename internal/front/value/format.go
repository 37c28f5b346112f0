package value

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// String writes v as TLA+ text.
func (v Value) String() string { return v.Brief(math.MaxInt) }

// Brief is String, cut short with "..." after about limit bytes.
func (v Value) Brief(limit int) string {
	p := printer{limit: limit}
	p.value(v)
	if p.Len() > limit {
		return p.String()[:limit] + "..."
	}
	return p.String()
}

type printer struct {
	strings.Builder
	limit int
}

func (p *printer) value(v Value) {
	switch v.Kind() {
	case KindNone:
		p.WriteString("(no value)")
	case KindModel:
		p.WriteString(v.Text())
	case KindBool:
		p.WriteString(strings.ToUpper(strconv.FormatBool(v.Bool())))
	case KindInt:
		p.WriteString(strconv.FormatInt(v.Int(), 10))
	case KindString:
		p.quote(v.Text())
	case KindSet:
		p.list("{", ", ", "}", v, func(int) {})
	case KindSeq:
		p.list("<<", ", ", ">>", v, func(int) {})
	case KindBigSet:
		if v.Len() > p.limit {
			fmt.Fprintf(p, "(a set of %d members)", v.Len())
		} else {
			p.value(v.Plain())
		}
	case KindBig:
		if v.Len() > p.limit {
			fmt.Fprintf(p, "(a function with %d keys)", v.Len())
		} else {
			p.value(v.Plain())
		}
	case KindFunc:
		if v.IsRecord() {
			p.list("[", ", ", "]", v, func(i int) { p.WriteString(v.Key(i).Text() + " |-> ") })
		} else {
			p.list("(", " @@ ", ")", v, func(i int) {
				p.value(v.Key(i))
				p.WriteString(" :> ")
			})
		}
	}
}

func (p *printer) list(open, between, end string, v Value, key func(int)) {
	p.WriteString(open)
	for i, x := range v.Items() {
		if p.Len() > p.limit {
			return
		} else if i > 0 {
			p.WriteString(between)
		}
		key(i)
		p.value(x)
	}
	p.WriteString(end)
}

// quote uses TLA+'s escapes, and \xNN for the other bytes that are not printable ASCII.
func (p *printer) quote(s string) {
	p.WriteByte('"')
	for i := 0; i < len(s) && p.Len() <= p.limit; i++ {
		if j := strings.IndexByte("\"\\\n\t\r\f", s[i]); j >= 0 {
			p.WriteString(`\` + `"\ntrf`[j:j+1])
		} else if s[i] < ' ' || s[i] > '~' {
			fmt.Fprintf(p, `\x%02x`, s[i])
		} else {
			p.WriteByte(s[i])
		}
	}
	p.WriteByte('"')
}

// IsRecord reports whether v is a Func whose keys are all strings that can be field names.
func (v Value) IsRecord() bool {
	if v.Kind() != KindFunc {
		return false
	}
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	for _, k := range v.keys() {
		if k.Kind() != KindString || !strings.ContainsAny(k.Text(), letters) || strings.Trim(k.Text(), letters+"0123456789_") != "" {
			return false
		}
	}
	return true
}

// Difference shows two values of one name in Brief, narrowed to a part in which they differ.
func Difference(name string, a, b Value, limit int) (ofA, ofB string) {
	if a.IsFunc() && b.IsFunc() {
		a = a.Plain()
		b = b.Plain()
		for _, f := range []Value{a, b} {
			for i := range f.Len() {
				x, _ := a.Get(f.Key(i))
				if y, _ := b.Get(f.Key(i)); !Equal(x, y) {
					return Difference(name+"["+f.Key(i).Brief(limit)+"]", x, y, limit)
				}
			}
		}
	}
	return name + " = " + a.Brief(limit), name + " = " + b.Brief(limit)
}
