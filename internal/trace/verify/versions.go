package verify

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"instep/internal/engine/disk/record"
	"instep/internal/front/value"
	"instep/internal/model/migrate"
	"instep/internal/trace/feed"
	"instep/runtime/digest"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// A recording may be of several versions of a design. Each has a model of its own, and a node moves to
// the next at the boot that its host made as that version. The evaluator migrates the replayed state
// there, and the boot's digest of the durable variables shows whether the real node did the same.

// lineage is the models of all the versions in a recording.
type lineage struct {
	models []*model
	// links has the resources of all versions. Streams are numbered by it, so that they outlast a change.
	links []schema.Resource
	spans map[int][]feed.Span // the timeline of each host
}

// modelOf gives nil if the check has no such version.
func (v *lineage) modelOf(s *schema.Schema) *model {
	if i := slices.IndexFunc(v.models, func(m *model) bool { return record.SameSchema(m.schema, s) }); i >= 0 {
		return v.models[i]
	}
	return nil
}

// named gives the version whose schema has a hash, or nil.
func (v *lineage) named(hash string) *model {
	if i := slices.IndexFunc(v.models, func(m *model) bool { return m.schema.Hash == hash }); i >= 0 {
		return v.models[i]
	}
	return nil
}

// runBy gives the version that a host ran at a clock, or nil if the check does not know it.
func (v *lineage) runBy(host int, clock uint64) *model {
	if len(v.models) == 1 {
		return v.models[0]
	}
	for _, s := range v.spans[host] {
		if s.From <= clock && clock <= s.Until {
			return v.modelOf(s.Schema)
		}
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

// bindVersions matches designs with the schemas of some hosts' parts. It gives the model of the cluster's own design,
// whose invariants are the ones to evaluate, or of the version that most hosts end in. That is nil if no part has a
// schema.
func bindVersions(d *Design, parts map[int][]*feed.Part, recording *feed.Recording) (m *model, err error) {
	timelines := map[int][]feed.Span{}
	var latest []feed.Span // of each host
	for _, host := range slices.Sorted(maps.Keys(parts)) {
		var spans []feed.Span
		for _, p := range parts[host] {
			spans = append(spans, p.Spans...)
		}
		if len(spans) > 0 {
			latest = append(latest, spans[len(spans)-1])
			timelines[host] = feed.Timeline(spans)
		}
	}
	main := mainSchema(latest, recording)
	if main == nil {
		return nil, nil
	}
	if len(main.Nodes) != recording.Replicas {
		return nil, fmt.Errorf("the recording has groups of %d nodes, and the cluster of %d", len(main.Nodes), recording.Replicas)
	}
	// The folder's design may have changed since d was read from it.
	if d.path == filepath.Clean(recording.Design) && recording.HasSources(main.Hash) {
		if d, err = Open(recording.Sources(main.Hash), recording.Replicas); err != nil {
			return nil, err
		}
	}
	if m, err = bind(d, main); err != nil {
		return nil, err
	}
	for _, s := range latest {
		if record.SameSchema(s.Schema, main) {
			m.format = max(m.format, s.Format)
		}
	}
	m.withBytes = m.format >= firstWithBytes
	m.lineage.spans = timelines
	for _, host := range slices.Sorted(maps.Keys(timelines)) {
		for _, s := range timelines[host] {
			if m.lineage.modelOf(s.Schema) != nil || !recording.HasSources(s.Schema.Hash) {
				continue
			}
			if err := m.lineage.bindStored(s, recording); err != nil {
				return nil, fmt.Errorf("version %s of the design: %w", s.Schema.Hash, err)
			}
		}
	}
	return m, m.lineage.loadMigrations()
}

// errNewVersion says that a host has changed to a version of the design that the check had not allowed for.
// Messages that were sent before then must be converted for it, so the check begins again from its marks.
var errNewVersion = fmt.Errorf("%w: a host has changed its version of the design", errAgain)

// Has implements feed.Versions.
func (v *lineage) Has(s *schema.Schema) bool { return v.modelOf(s) != nil }

// Foresee implements feed.Versions. The lineage may be nil.
func (v *lineage) Foresee(host int, spans ...feed.Span) error {
	for _, s := range spans {
		if v == nil {
			return errNewVersion
		}
		isOnlyVersion := len(v.models) == 1 && v.modelOf(s.Schema) != nil
		isKnown := func(known feed.Span) bool { return record.SameSchema(known.Schema, s.Schema) && known.Until >= s.From }
		if !isOnlyVersion && !slices.ContainsFunc(v.spans[host], isKnown) {
			return errNewVersion
		}
	}
	return nil
}

// requireVersions keeps a check from judging by the wrong design, in a folder that has missed an upgrade.
func requireVersions(parts map[int][]*feed.Part, recording *feed.Recording) error {
	if recording.Installed == nil {
		return nil
	}
	installed := recording.Installed()
	for host, own := range parts {
		if len(own) == 0 || own[len(own)-1].IsEmpty() {
			continue
		}
		hash := own[len(own)-1].Last().Schema.Hash
		if installed != "" && hash != installed && !recording.HasSources(hash) {
			return fmt.Errorf("host %d runs a version of the design that this folder has not been sent; "+
				"use the folder of a machine that runs it, or have `instep upgrade` send it", host)
		}
	}
	return nil
}

func mainSchema(latest []feed.Span, recording *feed.Recording) (main *schema.Schema) {
	var installed string
	if recording.Installed != nil {
		installed = recording.Installed()
	}
	votes := map[string]int{}
	for _, s := range latest {
		if s.Schema.Hash == installed && recording.HasSources(installed) {
			return s.Schema
		}
		votes[s.Schema.Hash]++
		if main == nil || votes[s.Schema.Hash] > votes[main.Hash] {
			main = s.Schema
		}
	}
	return main
}

func (v *lineage) bindStored(s feed.Span, recording *feed.Recording) error {
	d, err := Open(recording.Sources(s.Schema.Hash), recording.Replicas)
	if err != nil {
		return err
	}
	m, err := bind(d, s.Schema)
	if err != nil {
		return err
	}
	m.format = s.Format
	m.withBytes = s.Format >= firstWithBytes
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
func (n *node) follow(b *feed.Batch, workerOf func(*model) *worker) {
	rest := *b
	migratedAt := int64(-1)
	defer func() {
		if f := n.failure; f != nil && f.Event == migratedAt && f.Reason == otherState {
			f.Reason = "the node took over another durable state than the design's migrations make of what its recorded steps left"
		}
	}()
	for len(n.model.lineage.models) > 1 && n.started {
		next := slices.IndexFunc(rest.Items, func(it feed.Item) bool {
			return it.Boot != nil && it.End > n.from && !record.SameSchema(it.Boot.Schema, n.model.schema)
		})
		if next < 0 {
			break
		}
		before, after := rest.Split(next)
		workerOf(n.model).replay(n, &before)
		if n.failure != nil || n.err != nil || n.tracer != nil && n.tracer.stopped {
			return
		}
		rest = after
		n.item = rest.Items[0]
		migratedAt = n.events + 1
		n.migrate(n.model.lineage.modelOf(n.item.Boot.Schema))
		if n.failure != nil || n.err != nil {
			return
		}
	}
	workerOf(n.model).replay(n, &rest)
}

// become gives the node the initial state of a version.
func (n *node) become(m *model) (err error) {
	for _, gap := range n.unauditedGaps() {
		n.keep(&gap)
	}
	trace := n.state.Trace
	n.slotsByVar = nil
	n.seen = sight{}
	n.untracked = everything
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
	c, err := n.conversionTo(to)
	if err == nil {
		err = c.run(n.state, false, func(before value.Value, v *schema.Var) value.Value { return c.passage.Fit(before, v.Type) })
	}
	if err != nil {
		n.fail("the node changes its design, and its migration has no value here: %v", err).Values = true
		return
	}
	if n.err = n.become(to); n.err == nil {
		c.fill(n, value.Keep)
	}
}

// inFlight is the longest, in microseconds, that a message on a lossy link is taken to wait for its receiver to
// change its version.
const inFlight = 10 * 60 * 1e6

// post sends a message, whose bytes have a digest.
func (n *seat) post(to mailbox, lane wire.Lane, body value.Value, hash uint64) {
	n.send(to, lane, hash)
	if len(n.model.passages) > 0 && n.isNoted() {
		n.noteConversion(to, lane, body)
	}
}

// noteConversion adds to the message that was just sent what a receiver of another version would make of it.
func (n *seat) noteConversion(to mailbox, lane wire.Lane, body value.Value) {
	v := n.model.lineage
	reliable := n.model.schema.Resources[to.resource].Kind != "link"
	for _, s := range v.spans[n.group.hosts[to.node]] {
		if s.Until < n.item.Clock || !reliable && s.From > n.item.Clock+inFlight || record.SameSchema(s.Schema, n.model.schema) {
			continue
		}
		reader := v.modelOf(s.Schema)
		if reader == nil {
			continue
		}
		sent := n.boot.outboxes[n.model.stream(to.resource, to.node, lane)].messages
		sent[len(sent)-1].convertedFor = reader
		res := n.model.schema.Counterpart(to.resource, reader.schema)
		if res < 0 || !reader.withBytes {
			return
		}
		t := cmp.Or(reader.schema.Resources[res].Read, &schema.Type{Kind: schema.Boxed})
		var e encoding
		reader.encoderOf(t)(&e, n.model.passages[reader].Fit(body, t))
		if !e.unfit {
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
