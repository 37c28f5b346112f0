package verify

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"instep/internal/engine/disk/record"
	"instep/internal/front/value"
	"instep/internal/model/migrate"
	"instep/runtime/digest"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// A recording may be of several versions of a design. Each has a model of its own, and a node moves to
// the next at the boot that its host made as that version. The evaluator migrates the replayed state
// there, and the boot's digest of the durable variables shows whether the real node did the same.

// span is a stretch of a log that one version wrote.
type span struct {
	schema   *schema.Schema
	format   int
	position int64  // of its start
	from     uint64 // the clock of the block before it
	until    uint64 // that of its last block, or the highest
}

// spansOf divides the end of a log by version. It goes back as far as the versions' sources are at hand.
func spansOf(segments []record.Segment, sources func(hash string) string) (spans []span) {
	until := uint64(math.MaxUint64)
	for _, s := range slices.Backward(segments) {
		if len(spans) > 0 && record.SameSchema(s.Schema, spans[0].schema) {
			spans[0].position = s.Start.Position
			spans[0].from = s.Clock
			continue
		} else if len(spans) > 0 && (sources == nil || sources(s.Schema.Hash) == "") {
			break
		} else if len(spans) > 0 {
			until = spans[0].from
		}
		spans = slices.Insert(spans, 0, span{schema: s.Schema, format: s.Version, position: s.Start.Position, from: s.Clock, until: until})
	}
	return spans
}

// schemaAt is that of the version which wrote the log at a position.
func (l *hostLog) schemaAt(position int64) *schema.Schema {
	for _, s := range slices.Backward(l.spans) {
		if s.position <= position {
			return s.schema
		}
	}
	return l.spans[0].schema
}

// hasVersion reports whether the sources of a version that wrote a log are at hand.
func (l *hostLog) hasVersion(s *schema.Schema) bool {
	return l.sources != nil && l.sources(s.Hash) != ""
}

// lineage is the models of all the versions in a recording.
type lineage struct {
	models []*model
	// links has the resources of all versions. Streams are numbered by it, so that they outlast a change.
	links []schema.Resource
	spans map[int][]span // by host
}

// modelOf gives nil if the check has no such version.
func (v *lineage) modelOf(s *schema.Schema) *model {
	if i := slices.IndexFunc(v.models, func(m *model) bool { return record.SameSchema(m.schema, s) }); i >= 0 {
		return v.models[i]
	}
	return nil
}

// add numbers the streams of one more version.
func (v *lineage) add(m *model) {
	m.lineage = v
	m.salt = uint64(len(v.models))
	m.streams = nil
	v.models = append(v.models, m)
	for res, r := range m.schema.Resources {
		link := m.schema.Counterpart(res, &schema.Schema{Resources: v.links})
		if link < 0 || slices.Contains(m.streams, link) {
			link = len(v.links)
			v.links = append(v.links, r)
		}
		m.streams = append(m.streams, link)
	}
}

// bindVersions is bindLogs for logs that may be of several versions. It gives the model of
// the cluster's own design, whose invariants are the ones to evaluate, or of the version that most logs end in.
func bindVersions(d *Design, logs []*hostLog, recording Recording) (*model, error) {
	spans, err := allSpans(logs)
	if err != nil {
		return nil, err
	}
	main := mainSchema(logs, recording)
	if main == nil {
		return nil, nil
	}
	// The folder's design may have changed since d was read from it.
	if isOwn := d.path == filepath.Clean(recording.Design); isOwn && recording.Sources != nil && recording.Sources(main.Hash) != "" {
		if d, err = Open(recording.Sources(main.Hash), recording.Replicas); err != nil {
			return nil, err
		}
	}
	m, err := bindMain(d, main, logs, recording.Replicas)
	if err != nil {
		return nil, err
	}
	m.lineage.spans = spans
	for _, l := range logs {
		l.lineage = m.lineage
		for _, s := range spans[l.id] {
			if m.lineage.modelOf(s.schema) == nil && recording.Sources != nil && l.hasVersion(s.schema) {
				if err := m.lineage.bindStored(s, recording); err != nil {
					return nil, fmt.Errorf("version %s of the design: %w", s.schema.Hash, err)
				}
			}
		}
	}
	return m, m.lineage.loadMigrations()
}

// allSpans gives, by host, the spans of its log and of those after that.
func allSpans(logs []*hostLog) (map[int][]span, error) {
	spans := map[int][]span{}
	for _, l := range logs {
		spans[l.id] = slices.Clone(l.spans)
		earlier := l.Dir
		for _, dir := range l.later {
			segments, err := segmentsOf(dir)
			if err != nil {
				return nil, err
			}
			// An old disk that has come back begins before the log that it replaces, and says nothing of that log's end.
			if began := firstClock(dir); began > firstClock(earlier) {
				endSpans(spans[l.id], began)
			}
			spans[l.id] = append(spans[l.id], spansOf(segments, l.sources)...)
			earlier = dir
		}
	}
	return spans, nil
}

// endSpans notes that a host had left some spans by a clock. A lost log does not show that itself.
func endSpans(spans []span, clock uint64) {
	for i := range spans {
		spans[i].until = min(spans[i].until, clock)
	}
}

// foresees reports whether the lineage has allowed for a host's running a version for as long as a span says.
func (v *lineage) foresees(host int, s span) bool {
	return v.modelOf(s.schema) != nil &&
		slices.ContainsFunc(v.spans[host], func(known span) bool { return record.SameSchema(known.schema, s.schema) && known.until >= s.until })
}

// requireVersions keeps a follower from judging by the wrong design, on a machine that has missed an upgrade.
func requireVersions(logs []*hostLog, recording Recording) error {
	for _, l := range logs {
		if l.schema == nil || recording.Installed == nil {
			continue
		} else if installed := recording.Installed(); installed != "" && l.schema.Hash != installed && !l.hasVersion(l.schema) {
			return fmt.Errorf("host %d runs a version of the design that this folder has not been sent; `instep upgrade` sends it", l.id)
		}
	}
	return nil
}

func mainSchema(logs []*hostLog, recording Recording) (main *schema.Schema) {
	var installed string
	if recording.Installed != nil {
		installed = recording.Installed()
	}
	votes := map[string]int{}
	for _, l := range logs {
		if l.schema == nil {
			continue
		} else if l.schema.Hash == installed && l.hasVersion(l.schema) {
			return l.schema
		}
		votes[l.schema.Hash]++
		if main == nil || votes[l.schema.Hash] > votes[main.Hash] {
			main = l.schema
		}
	}
	return main
}

func (v *lineage) bindStored(s span, recording Recording) error {
	d, err := Open(recording.Sources(s.schema.Hash), recording.Replicas)
	if err != nil {
		return err
	}
	m, err := bind(d, s.schema)
	if err != nil {
		return err
	}
	m.format = s.format
	m.withBytes = s.format >= firstWithBytes
	m.findMacros(false)
	v.add(m)
	return nil
}

// loadMigrations takes each version's migrations from its sources, and not from what the compiler made of them.
func (v *lineage) loadMigrations() (err error) {
	if len(v.models) == 1 {
		return nil
	}
	described := map[*model]*schema.Schema{}
	for _, m := range v.models {
		if m.history, err = migrate.Load(m.design.loaded, m.design.Settings); err != nil {
			return err
		}
		own := *m.schema
		own.Migrations = m.history.Migrations
		described[m] = &own
	}
	for _, from := range v.models {
		from.passages = map[*model]*migrate.Passage{}
		for _, to := range v.models {
			from.passages[to] = migrate.NewPassage(described[from], described[to])
		}
	}
	return nil
}

// follow replays a batch, in which the node may change its version. workerOf gives the worker for a version.
func (n *node) follow(b *batch, workerOf func(*model) *worker) {
	rest := *b
	migratedAt := int64(-1)
	defer func() {
		if f := n.failure; f != nil && f.Event == migratedAt && f.Reason == otherState {
			f.Reason = "the node took over another durable state than the design's migrations make of what its recorded steps left"
		}
	}()
	for len(n.model.lineage.models) > 1 && n.started {
		next := slices.IndexFunc(rest.items, func(it item) bool {
			return it.boot > 0 && it.end > n.from && !record.SameSchema(n.log.schemaAt(it.end-1), n.model.schema)
		})
		if next < 0 {
			break
		}
		size := 0
		for _, it := range rest.items[:next] {
			size += int(it.size)
		}
		workerOf(n.model).replay(n, &batch{rest.items[:next], b.boots, rest.events[:size]})
		if n.failure != nil || n.err != nil || n.tracer != nil && n.tracer.stopped {
			return
		}
		rest = batch{rest.items[next:], b.boots, rest.events[size:]}
		n.item = rest.items[0]
		migratedAt = n.events + 1
		n.migrate(n.model.lineage.modelOf(n.log.schemaAt(n.item.end - 1)))
		if n.failure != nil || n.err != nil {
			return
		}
	}
	workerOf(n.model).replay(n, &rest)
}

// become gives the node the initial state of a version.
func (n *node) become(m *model) (err error) {
	if m == n.model {
		return nil
	}
	trace := n.state.Trace
	n.model = m
	n.member = &m.members[n.index]
	n.step = nil
	if n.state, err = m.initial(n.member, nil); err != nil {
		return err
	}
	n.state.Trace = trace
	if n.tracer != nil {
		n.tracer.adapt(m)
	}
	return nil
}

// adapt makes the query's expression one of a version. A version that lacks its names shows no value.
func (t *tracer) adapt(m *model) {
	t.expr = nil
	if e, err := m.lower("expression", t.Expr); err == nil {
		t.expr = e
	}
}

// migrate takes the node's durable variables to another version.
func (n *node) migrate(to *model) {
	type key struct {
		name, process string
		nth           int
	}
	// each visits the stored variables. Namesakes are told apart by their order.
	each := func(visit func(key, schema.Var, *value.Value)) {
		counts := map[key]int{}
		for k, v := range n.stored.Vars {
			if _, held := n.place(k); v.Durable && held != nil {
				first := key{v.Name, v.Process, 0}
				visit(key{v.Name, v.Process, counts[first]}, v, held)
				counts[first]++
			}
		}
	}
	n.state.PutDeferred()
	stored := map[key]value.Value{}
	byName := map[string]value.Value{}
	each(func(k key, _ schema.Var, held *value.Value) {
		stored[k] = *held
		byName[k.name] = *held
	})
	passage := n.model.passages[to]
	route, err := schema.RouteBetween(passage.From, passage.To)
	owner := to
	if route.Back {
		owner = n.model
	}
	var made map[string]value.Value
	if err == nil {
		made, err = owner.history.Made(route, byName)
	}
	if err != nil {
		n.fail("the node changes its design, and its migration has no value here: %v", err).Values = true
		return
	}
	n.err = n.become(to)
	if n.err != nil {
		return
	}
	each(func(k key, v schema.Var, held *value.Value) {
		before, has := made[k.name]
		if !has {
			before, has = stored[k]
		}
		if has {
			*held = value.Keep(passage.Fit(before, v.Type))
		}
	})
}

// inFlight is the longest, in microseconds, that a message on a lossy link is taken to wait for its receiver to change its version.
const inFlight = 10 * 60 * 1e6

// post sends a message, whose bytes have a digest.
func (n *seat) post(to mailbox, lane wire.Lane, body value.Value, hash uint64) {
	n.send(to, lane, hash)
	if len(n.model.passages) > 0 && n.group != nil {
		n.noteConversion(to, lane, body)
	}
}

// noteConversion adds to the message that was just sent what a receiver of another version would make of it.
func (n *seat) noteConversion(to mailbox, lane wire.Lane, body value.Value) {
	v := n.model.lineage
	reliable := n.model.schema.Resources[to.resource].Kind != "link"
	for _, s := range v.spans[n.group.hosts[to.node]] {
		if s.until < n.item.clock || !reliable && s.from > n.item.clock+inFlight || record.SameSchema(s.schema, n.model.schema) {
			continue
		}
		reader := v.modelOf(s.schema)
		if reader == nil {
			continue
		}
		res := n.model.schema.Counterpart(to.resource, reader.schema)
		if res < 0 || !reader.withBytes {
			return
		}
		t := cmp.Or(reader.schema.Resources[res].Read, &schema.Type{Kind: schema.Boxed})
		var e encoding
		reader.encoderOf(t)(&e, n.model.passages[reader].Fit(body, t))
		if !e.unfit {
			sent := n.boot.outboxes[n.model.stream(to.resource, to.node, lane)].messages
			sent[len(sent)-1].converted = digest.Bytes(e.bytes) + reader.salt
		}
		return
	}
}

// encoderOf is newEncoder, once for each type.
func (m *model) encoderOf(t *schema.Type) encoder {
	known, ok := m.encoders.Load(t)
	if !ok {
		known, _ = m.encoders.LoadOrStore(t, newEncoder(t, m.symbols))
	}
	return known.(encoder)
}
