package proxy

import (
	"slices"
	"time"

	"instep/gateway/respio"
)

// The cluster judges each client's password, so the proxy admits just those whom a node with a majority would, also through a rotation.

const (
	maxLogins  = 64 // different ones that are under way
	errNoLogin = "-ERR the proxy cannot have the password checked now\r\n"
)

// login is one question to the cluster. Clients that give the same words meanwhile share it.
type login struct {
	words    []string
	deadline time.Duration
	isAsking bool
	mayPass  bool // some node without a proof has accepted it
	clients  []*client
	reply    []byte // nil until it has ended
}

// logsIn reports whether the cluster takes the arguments of an AUTH, and writes its refusal if not.
// The first call only asks, and sets c.login. The command is run again once the answer has come.
func (c *client) logsIn(e *respio.Encoder, args [][]byte) bool {
	if c.login == nil {
		c.login = c.proxy.askLogin(args)
		c.login.clients = append(c.login.clients, c)
	}
	reply := c.login.reply
	if reply == nil {
		return false
	}
	c.login = nil
	if reply[0] != '+' {
		e.Raw(string(reply))
		c.isEnding = !c.isKnown && string(reply) == errNoLogin // so that its library tries again
		return false
	}
	c.isKnown = true
	return true
}

func (p *proxy) askLogin(args [][]byte) *login {
	words := []string{"AUTH"}
	for _, arg := range args {
		words = append(words, string(arg))
	}
	if i := slices.IndexFunc(p.logins, func(l *login) bool { return slices.Equal(l.words, words) }); i >= 0 {
		return p.logins[i]
	} else if len(p.logins) >= maxLogins {
		return &login{reply: []byte(errNoLogin)}
	}
	l := &login{words: words, deadline: p.net.Now() + p.Timeout}
	p.logins = append(p.logins, l)
	p.askNodes(l)
	return l
}

// askNodes puts a login to each node in turn, until one with a majority has judged it.
// The proxy's own passwords follow the client's, so that a node which refuses that can still give its proof.
func (p *proxy) askNodes(l *login) {
	ask := script{}.add(l.words...)
	for _, password := range p.passwords {
		ask = ask.add("AUTH", password)
	}
	var refusal []byte
	l.isAsking = true
	p.inquire(&inquiry{addrs: p.addrs(), script: ask.add("CLUSTER", "MYID"), needsProof: true, timeout: l.deadline - p.net.Now(),
		judge: func(_ string, replies [][]byte) error {
			verdict := slices.Clone(replies[0])
			if p.byNode[content(parse(replies[len(replies)-2]))] != nil && isProven(replies) {
				l.reply = verdict
				return nil
			} else if verdict[0] == '+' {
				l.mayPass = true
			} else if !isError(verdict, "LOADING") {
				refusal = verdict
			}
			return errUnproven
		},
		done: func(error) {
			l.isAsking = false
			if l.reply == nil && !l.mayPass {
				l.reply = refusal // none can give a proof once the proxy's own passwords have ended
			}
			if l.reply != nil {
				p.endLogin(l)
			}
		}})
}

// tickLogins asks again for those that no node could judge, as in an election.
func (p *proxy) tickLogins() {
	for _, l := range slices.Clone(p.logins) {
		switch {
		case l.isAsking:
		case p.net.Now() < l.deadline:
			p.askNodes(l)
		default:
			l.reply = []byte(errNoLogin)
			p.endLogin(l)
		}
	}
}

func (p *proxy) endLogin(l *login) {
	p.logins = slices.DeleteFunc(p.logins, func(other *login) bool { return other == l })
	if l.reply[0] == '+' {
		p.keepPassword(l.words[len(l.words)-1])
	}
	for _, c := range l.clients {
		c.advance()
	}
}

// keepPassword notes one that the cluster has accepted, so that the proxy outlives a rotation as its clients do.
func (p *proxy) keepPassword(password string) {
	if p.Password != "" && p.passwords[0] != password {
		p.passwords = []string{password, p.passwords[0]}
	}
}
