package declare

import (
	"fmt"
	"slices"
	"strings"
)

// Backup has the request, as a Term, for each step of a backup or a restore. The port's answers must give the replies that are named here.
// A design that can only be backed up has just State and Page. With Hold and Release, all its groups share one moment.
type Backup struct {
	// State is answered with an array of four strings: the number of keys, the greatest number that the group has
	// handed out, the last restore's run, and "loading" or "serving". A group that keeps time adds that as a fifth.
	State string `toml:"state,omitempty"`
	// Page is answered with an array of the next cursor, or 0 at the end, and then keys and their values.
	// One more item says how many of the last pairs are rows: a key may have any number of those, and only the design can read them.
	// The page at cursor 0 fixes the moment that the connection's later pages show.
	Page string `toml:"page,omitempty"`
	// Hold fixes the moment in place of cursor 0, and keeps the group's writes from taking effect for a short time.
	Hold string `toml:"hold,omitempty"`
	// Cut is a Hold whose moment outlasts the connection and the leader, once its first page has been read.
	// It has a name, which no other has, and may last so many more periods than one.
	Cut string `toml:"cut,omitempty"`
	// Release lets them go on. If the connection's hold has lasted until now, it is answered with the first page's cursor,
	// which is not 0. Otherwise it fails.
	Release string `toml:"release,omitempty"`
	// Claim makes an empty group refuse its clients. This and the next steps are answered with the number of pairs that are loaded.
	Claim string `toml:"claim,omitempty"`
	// Load adds pairs, if the group has loaded just the number that it names.
	Load string `toml:"load,omitempty"`
	// Rows is Load for the pairs that pages have given as rows. Only a design that has rows needs it.
	Rows string `toml:"rows,omitempty"`
	// Messages is Load for messages between groups, each under its key. It runs them.
	Messages string `toml:"messages,omitempty"`
	// Routes is answered with an array of two strings: the group's routes now, and as its incarnation found them.
	Routes string `toml:"routes,omitempty"`
	// Finish lets the group serve. The numbers that it hands out from then on begin at epoch, and its time at time.
	Finish string `toml:"finish,omitempty"`
	// Cancel undoes a Claim after which nothing was loaded.
	Cancel string `toml:"cancel,omitempty"`
}

// The names under which the tools send those requests.
const (
	StateCommand    = "BACKUP.STATE"
	PageCommand     = "BACKUP.PAGE"
	HoldCommand     = "BACKUP.HOLD"
	CutCommand      = "BACKUP.CUT"
	ReleaseCommand  = "BACKUP.RELEASE"
	ClaimCommand    = "BACKUP.CLAIM"
	LoadCommand     = "BACKUP.LOAD"
	RowsCommand     = "BACKUP.ROWS"
	MessagesCommand = "BACKUP.MESSAGES"
	RoutesCommand   = "BACKUP.ROUTES"
	FinishCommand   = "BACKUP.FINISH"
	CancelCommand   = "BACKUP.CANCEL"
)

// MaxCutName and MaxExtensions bound the arguments of a cut.
const MaxCutName, MaxExtensions = 1 << 38, 15

const loadArguments = " run:bytes(1..64) loaded:int(0..) pairs:(bytes bytes)..."

// IsRestoreStep reports whether a command is one by which a restore stops a group or changes its data.
func IsRestoreStep(name string) bool {
	return slices.Contains([]string{ClaimCommand, LoadCommand, RowsCommand, MessagesCommand, FinishCommand, CancelCommand}, strings.ToUpper(name))
}

// Restores reports whether the design can be restored.
func (b Backup) Restores() bool { return b.Claim+b.Load+b.Finish+b.Cancel != "" }

// Holds reports whether the design takes part in fixing one moment for all groups.
func (b Backup) Holds() bool { return b.Hold+b.Release != "" }

// Commands gives the steps as commands for a node's address.
func (b Backup) Commands() ([]Command, error) {
	if b == (Backup{}) {
		return nil, nil
	}
	commands := []Command{
		{Syntax: StateCommand, Request: b.State, Reads: true},
		{Syntax: PageCommand + " cursor:int(0..)", Request: b.Page, Reads: true},
	}
	if b.Holds() {
		commands = append(commands,
			Command{Syntax: HoldCommand, Request: b.Hold, Reads: true},
			Command{Syntax: ReleaseCommand, Request: b.Release, Reads: true})
	}
	if b.Cut != "" {
		commands = append(commands, Command{Syntax: fmt.Sprintf("%s name:int(1..%d) extensions:int(0..%d)", CutCommand, MaxCutName, MaxExtensions), Request: b.Cut})
	}
	if b.Restores() {
		commands = append(commands,
			Command{Syntax: ClaimCommand + " run:bytes(1..64) [TIME time:int(0..)]", Request: b.Claim},
			Command{Syntax: LoadCommand + loadArguments, Request: b.Load},
			Command{Syntax: FinishCommand + " run:bytes(1..64) epoch:int(0..4611686018427387904) [TIME time:int(0..)]", Request: b.Finish},
			Command{Syntax: CancelCommand + " run:bytes(1..64)", Request: b.Cancel})
	}
	if b.Rows != "" {
		commands = append(commands, Command{Syntax: RowsCommand + loadArguments, Request: b.Rows})
	}
	if b.Messages != "" {
		commands = append(commands, Command{Syntax: MessagesCommand + loadArguments, Request: b.Messages})
	}
	if b.Routes != "" {
		commands = append(commands, Command{Syntax: RoutesCommand, Request: b.Routes, Reads: true})
	}
	var given Place
	complete := true
	for i, c := range commands {
		commands[i].Groups = Own
		if c.Request == "" {
			complete = false
		} else {
			given.Source = c.Request
		}
	}
	if !complete {
		return nil, given.Errorf("a backup needs `state` and `page`, and a restore also `claim`, `load`, `finish` and `cancel`").
			Hintf("`hold` and `release` are optional, but go together")
	}
	return commands, nil
}
