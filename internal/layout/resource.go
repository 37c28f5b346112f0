package layout

import (
	"maps"
	"slices"
	"strings"

	"instep/internal/diag"
	"instep/internal/ir"
	"instep/internal/project"
	"instep/runtime/channel"
)

// Kind is the real thing behind a resource.
type Kind string

// The kinds of resource.
const (
	KindLink         Kind = "link"
	KindReliableLink Kind = "reliable-link"
	KindPort         Kind = "port"
	KindTimer        Kind = "timer"
	KindDetector     Kind = "detector"
	KindClock        Kind = "clock"
	KindNonce        Kind = "nonce"
	KindBoot         Kind = "boot"
	KindMemory       Kind = "memory"
	// KindExternal is supplied by a program that embeds the compiled design.
	KindExternal Kind = "external"
	// kindPrivate is no resource: in the settings it gives each node its own copy of a global.
	kindPrivate Kind = project.Private
	// These are only in the settings. A Resource has the kind of their view.
	kindTicker Kind = project.Ticker
	kindInput  Kind = project.Input
	kindOutput Kind = project.Output
)

// View is a way of using a resource. The standard ones are named as their macros.
type View string

// The views.
const (
	// Inline is a design's own macro on node state. Its Model is compiled and replayed.
	Inline         View = ""
	Link           View = "Link"
	EarlyLink      View = "EarlyLink"
	Multicast      View = "Multicast"
	EarlyMulticast View = "EarlyMulticast"
	ReliableLink   View = "ReliableLink"
	// LinkLength reads how many messages wait in the node's own inbox.
	LinkLength View = "LinkLength"
	// LinkEnabled always reads TRUE, and ignores writes. It stands for a macro with which a model disconnects a failed node.
	LinkEnabled View = "LinkEnabled"
	Port        View = "Port"
	EarlyPort   View = "EarlyPort"
	PortClosed  View = "PortClosed"
	Timer       View = "Timer"
	Detector    View = "Detector"
	Clock       View = "Clock"
	Nonce       View = "Nonce"
	Boot        View = "Boot"
	External    View = "External"
	// MemoryPressure reads how near the node's host is to its memory budget.
	MemoryPressure View = "MemoryPressure"
)

// Early reports whether writes through v leave without waiting for a flush.
func (v View) Early() bool { return v == EarlyLink || v == EarlyMulticast || v == EarlyPort }

// kinds lists the views of each kind. The first is what a design's own macro stands for by default.
var kinds = map[Kind][]View{
	KindLink:         {Link, EarlyLink, Multicast, EarlyMulticast, LinkLength, LinkEnabled},
	KindReliableLink: {ReliableLink, LinkLength, LinkEnabled},
	KindPort:         {Port, EarlyPort, PortClosed},
	KindTimer:        {Timer},
	KindDetector:     {Detector},
	KindClock:        {Clock},
	KindNonce:        {Nonce},
	KindBoot:         {Boot},
	KindMemory:       {MemoryPressure},
	KindExternal:     {External},
	kindPrivate:      {Inline},
	kindTicker:       {Timer},
	kindInput:        {External},
	kindOutput:       {External},
}

// kindOf gives the first kind, by name, that has the view.
func kindOf(v View) Kind {
	for _, k := range slices.Sorted(maps.Keys(kinds)) {
		if k != kindTicker && k != kindInput && k != kindOutput && slices.Contains(kinds[k], v) {
			return k
		}
	}
	return ""
}

func (b *builder) findResources() {
	views := map[*ir.Var][]*ir.View{}
	for _, role := range b.Roles {
		for _, p := range role.Processes {
			for _, v := range p.Views {
				views[v.Var] = append(views[v.Var], v)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(b.settings.Resources)) {
		if !slices.ContainsFunc(b.design.Vars, func(v *ir.Var) bool { return v.Name == name }) {
			b.errs = append(b.errs, diag.Errorf(settingsFile, "resource.%s: the design has no variable %s", name, name).
				Notef(diag.Pos{}, "its variables are %s", b.variableNames()))
		}
		if r := b.settings.Resources[name]; r.Replies != "" && (r.Kind != project.Input || b.settings.Resources[r.Replies].Kind != project.Output) {
			b.badSetting("resource.%s: only an input has replies, and they are a resource of kind \"output\"", name)
		}
	}
	for _, v := range b.design.Vars {
		b.findResource(v, views[v])
	}
}

// findResource decides whether v is a resource, and what each of its views is.
func (b *builder) findResource(v *ir.Var, views []*ir.View) {
	settings := b.settings.Resources[v.Name]
	kind := Kind(settings.Kind)
	if kind != "" && kinds[kind] == nil {
		b.errs = append(b.errs, diag.Errorf(settingsFile, "resource.%s: unknown kind %q", v.Name, kind).
			Notef(diag.Pos{}, "the kinds are %s", join(slices.Sorted(maps.Keys(kinds)))))
		return
	}
	for _, view := range views {
		if view.Standard {
			b.views[view] = View(view.Macro)
		} else if name, ok := settings.Views[view.Macro]; ok {
			b.views[view] = View(name)
		}
		if named := b.views[view]; kind == "" && named != Inline {
			if kind = kindOf(named); kind == "" {
				b.badSetting("resource.%s: there is no standard view %s", v.Name, named)
				return
			}
		}
	}
	if kind == "" || kind == kindPrivate {
		return
	}
	if len(views) == 0 && settings.Kind != "" {
		b.badSetting("resource.%s: no compiled process takes %s by ref, so it cannot be of kind %q", v.Name, v.Name, kind)
		return
	}
	for _, view := range views {
		if b.views[view] == Inline {
			b.views[view] = kinds[kind][0]
		}
		if !slices.Contains(kinds[kind], b.views[view]) {
			b.errs = append(b.errs, diag.Errorf(view.Pos, "%s is a %s, and %s is not a view of one", v.Short, kind, b.views[view]).
				Notef(diag.Pos{}, "the views of a %s are %s", kind, join(kinds[kind])))
		}
	}
	switch kind {
	case kindTicker:
		kind = KindTimer
	case kindInput, kindOutput:
		kind, settings.Protocol = KindExternal, string(kind)
		if b.settings.IsReply(v.Name) {
			settings.Protocol = channel.Reply
		}
	}
	b.Resources = append(b.Resources, &Resource{Var: v, Kind: kind, Index: len(b.Resources), Settings: settings})
}

func join[S ~string](names []S) string {
	texts := make([]string, len(names))
	for i, name := range names {
		texts[i] = string(name)
	}
	return strings.Join(texts, ", ")
}

func (b *builder) variableNames() string {
	var names []string
	for _, v := range b.design.Vars {
		names = append(names, v.Name)
	}
	return join(names)
}

// Unkeyed reports whether compiled code maps the whole of r's variable, and not a part of it for each id.
func (l *Layout) Unkeyed(r *Resource) (unkeyed bool) {
	l.eachView(r, func(_ *Role, v *ir.View) { unkeyed = unkeyed || !v.Indexed && !r.Var.PerSelf })
	return unkeyed
}

func (l *Layout) eachView(r *Resource, visit func(*Role, *ir.View)) {
	for _, role := range l.Roles {
		for _, p := range role.Processes {
			for _, v := range p.Views {
				if v.Var == r.Var && v.Standard {
					visit(role, v)
				}
			}
		}
	}
}

// ownEnds has the kinds of which each real node has its own, and the operators that make one for each id.
var ownEnds = map[Kind]string{KindPort: "Ports", KindClock: "Clocks", KindBoot: "Boots"}

// CheckEnds refuses a standard port, clock or boot of which the model has one for several
// nodes: that would promise what no real one gives. nodes counts a role's.
func (l *Layout) CheckEnds(nodes func(*Role) int) error {
	var errs diag.List
	for _, r := range l.Resources {
		if ownEnds[r.Kind] == "" || !l.Unkeyed(r) {
			continue
		}
		users, count := map[*Role]bool{}, 0
		l.eachView(r, func(role *Role, _ *ir.View) {
			if !users[role] {
				users[role], count = true, count+nodes(role)
			}
		})
		if count > 1 {
			errs = append(errs, diag.Errorf(r.Var.Pos, "%d nodes share %s in the model, but each real node has its own %s", count, r.Var.Short, r.Kind).
				Notef(diag.Pos{}, "declare it as %s(ids), map it as %s[_], and use it at self", ownEnds[r.Kind], r.Var.Short))
		}
	}
	return errs.Err()
}
