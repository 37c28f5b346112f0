package respio

// Version is the release of Redis whose handshake is followed.
const Version = "7.2.0"

// MaxName is the most bytes of a client's name.
const MaxName = 256

// Peer is what a server keeps of a connection's client. Its methods answer the commands
// of their names. Their args include the name, and fit the command's arity.
type Peer struct {
	ID      int64
	Name    string
	RESP3   bool
	InMulti bool // the server must answer all but EXEC, DISCARD and QUIT with Queued
}

// Fits reports whether a command has the right number of args. An arity is that number, or minus the least number.
func Fits(arity int, args [][]byte) bool {
	return len(args) == arity || arity < 0 && len(args) >= -arity
}

// Hello is what a HELLO asks for.
type Hello struct {
	Login   [][]byte // nil, or a user and a password
	version byte     // 0, '2' or '3'
	name    *string
}

// ParseHello reads a HELLO. Its Login is a part of args.
func ParseHello(args [][]byte) (h Hello, refusal string) {
	if len(args) == 1 {
		return h, ""
	} else if !Is(args[1], "2") && !Is(args[1], "3") {
		return h, "NOPROTO unsupported protocol version"
	}
	h.version = args[1][0]
	for rest := args[2:]; len(rest) > 0; {
		switch {
		case Is(rest[0], "auth") && len(rest) >= 3:
			h.Login = rest[1:3]
			rest = rest[3:]
		case Is(rest[0], "setname") && len(rest) >= 2 && len(rest[1]) <= MaxName:
			h.name = new(string(rest[1]))
			rest = rest[2:]
		default:
			return h, ErrSyntax
		}
	}
	return h, ""
}

// Greet grants the HELLO of a client that has logged in.
func (p *Peer) Greet(e *Encoder, h Hello, mode, role string) {
	if h.name != nil {
		p.Name = *h.name
	}
	if h.version != 0 {
		p.RESP3 = h.version == '3'
	}
	proto := 2
	if p.RESP3 {
		proto = 3
	}
	e.RESP3 = p.RESP3
	e.Pairs(7)
	e.Bulks("server", "redis", "version", Version, "proto")
	e.Int(proto)
	e.Bulk("id")
	e.Head(':', p.ID)
	e.Bulks("mode", mode, "role", role, "modules")
	e.Array(0)
}

// Ping answers PING and ECHO.
func (*Peer) Ping(e *Encoder, args [][]byte) {
	switch len(args) {
	case 1:
		e.Raw("+PONG\r\n")
	case 2:
		e.Bulk(view(args[1]))
	default:
		e.Error(ErrArity("ping"))
	}
}

// Client answers CLIENT.
func (p *Peer) Client(e *Encoder, args [][]byte) {
	switch sub := args[1]; {
	case Is(sub, "setinfo") && len(args) == 4:
		e.OK()
	case Is(sub, "setname") && len(args) == 3 && len(args[2]) <= MaxName:
		p.Name = string(args[2])
		e.OK()
	case Is(sub, "getname") && p.Name == "":
		e.Null()
	case Is(sub, "getname"):
		e.Bulk(p.Name)
	case Is(sub, "id"):
		e.Head(':', p.ID)
	case Is(sub, "tracking"):
		e.Error("ERR client-side caching is not supported; turn it off in the client")
	default:
		e.Error(ErrSubcommand(args))
	}
}

// Config answers CONFIG GET, with the two settings that redis-benchmark prints.
func (*Peer) Config(e *Encoder, args [][]byte) {
	switch {
	case !Is(args[1], "get"):
		e.Error(ErrSubcommand(args))
	case Is(args[2], "save"):
		e.Pairs(1)
		e.Bulks("save", "")
	case Is(args[2], "appendonly"):
		e.Pairs(1)
		e.Bulks("appendonly", "yes")
	default:
		e.Pairs(0)
	}
}

// Queued is the reply to a command after MULTI, which never runs.
const Queued = "+QUEUED\r\n"

// Multi answers MULTI. There are no transactions, but only EXEC says so. A library sends a whole transaction before
// it reads, and some stop reading at any earlier error, so that their next command takes one of the later replies.
func (p *Peer) Multi(e *Encoder, _ [][]byte) {
	p.InMulti = true
	e.OK()
}

// Exec answers EXEC.
func (p *Peer) Exec(e *Encoder, _ [][]byte) {
	if p.InMulti {
		e.Error(ErrAborted)
	} else {
		e.Error("ERR EXEC without MULTI")
	}
	p.InMulti = false
}

// Discard answers DISCARD.
func (p *Peer) Discard(e *Encoder, _ [][]byte) {
	if p.InMulti {
		e.OK()
	} else {
		e.Error("ERR DISCARD without MULTI")
	}
	p.InMulti = false
}
