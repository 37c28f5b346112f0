package serve

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"syscall"
	"time"

	"instep/runtime/host"
	"instep/runtime/redis"
)

// metrics answers in Prometheus's text format.
func (s *server) metrics(w http.ResponseWriter, r *http.Request) {
	var stats host.Stats
	var nodes []host.NodeReport
	clients := map[string]redis.Stats{}
	if s.do(r.Context(), func() {
		stats, nodes = s.host.Stats(), s.host.Nodes()
		for res, router := range s.routers {
			clients[s.config.Design.Schema.Resources[res].Name] = router.Stats()
		}
	}) != nil {
		return
	}
	var p page
	p.host(stats)
	p.nodes(nodes)
	p.clients(clients)
	p.process(s.started)
	w.Header().Set("Content-Type", "text/plain; version=0.0.4")
	_, _ = p.WriteTo(w) // the caller sees a broken answer
}

type page struct{ bytes.Buffer }

func (p *page) family(name, kind, help string) {
	fmt.Fprintf(p, "# HELP instep_%s %s\n# TYPE instep_%[1]s %[3]s\n", name, help, kind)
}

func (p *page) counter(name, help string, value float64) {
	p.family(name+"_total", "counter", help)
	fmt.Fprintf(p, "instep_%s_total %v\n", name, value)
}

func (p *page) gauge(name, help string, value float64) {
	p.family(name, "gauge", help)
	fmt.Fprintf(p, "instep_%s %v\n", name, value)
}

func (p *page) histogram(name, help string, h host.Histogram) {
	p.family(name, "histogram", help)
	var below int64
	for i, n := range h.Buckets[:len(h.Buckets)-1] {
		below += n
		fmt.Fprintf(p, "instep_%s_bucket{le=\"%v\"} %d\n", name, h.Bound(i).Seconds(), below)
	}
	fmt.Fprintf(p, "instep_%s_bucket{le=\"+Inf\"} %d\ninstep_%[1]s_sum %[3]v\ninstep_%[1]s_count %[2]d\n", name, h.Count, h.Sum.Seconds())
}

func (p *page) host(s host.Stats) {
	p.counter("iterations", "Turns of the host's loop.", float64(s.Iterations))
	p.counter("steps", "Committed steps.", float64(s.Steps))
	p.counter("step_seconds", "Time spent on steps, aborted ones included.", s.StepTime.Seconds())
	p.counter("requests", "Requests given to the nodes.", float64(s.Requests))
	p.histogram("flush_seconds", "Time of a flush.", s.FlushTime)
	p.histogram("hold_seconds", "Time from a flush's first durable write to its end.", s.HoldTime)
	p.gauge("held_outputs", "Outputs that wait for a flush.", float64(s.Held))
	p.gauge("queued_inputs", "Messages and requests that wait for a step.", float64(s.Inputs))
	p.counter("overflowed_messages", "Messages dropped because a node had too many waiting.", float64(s.Overflowed))
	p.counter("log_blocks", "Blocks written to the log.", float64(s.Log.Blocks))
	p.counter("log_bytes", "Bytes written to the log.", float64(s.Log.Bytes))
	p.gauge("log_position_bytes", "The end of the log.", float64(s.Log.Position))
	p.gauge("log_kept_bytes", "Bytes of log on disk.", float64(s.Log.Kept))
	p.counter("log_unchecked_bytes", "Bytes of log deleted before they were checked.", float64(s.Log.Unchecked))
	p.counter("checkpoints", "Checkpoints written.", float64(s.Log.Checkpoints))
	p.counter("checkpoint_bytes", "Bytes of checkpoints written.", float64(s.Log.CheckpointBytes))
	p.counter("link_sent_messages", "Messages sent to peers.", float64(s.Links.Sent))
	p.counter("link_received_messages", "Messages received from peers.", float64(s.Links.Received))
	p.counter("link_dropped_messages", "Messages dropped for want of a connection or of room.", float64(s.Links.Dropped))
	p.counter("link_sent_bytes", "Bytes sent to peers.", float64(s.Links.SentBytes))
	p.counter("link_refusals", "Handshakes refused.", float64(s.Links.Refusals))
	p.gauge("link_peers", "Hosts that share a group with this one.", float64(s.Links.Peers))
	p.gauge("link_connected_peers", "Those of them that are connected.", float64(s.Links.Connected))
	p.gauge("link_queued_bytes", "Bytes that wait to be sent to peers.", float64(s.Links.Queued))
}

func (p *page) nodes(nodes []host.NodeReport) {
	p.family("node_status", "gauge", "The design's @status variables. Text is in the label value, and TRUE is 1.")
	for _, n := range nodes {
		for _, name := range slices.Sorted(maps.Keys(n.Vars)) {
			labels := fmt.Sprintf("node=\"%d\",group=\"%d\",variable=%q", n.Node.ID, n.Node.Group, name)
			switch v := n.Vars[name].(type) {
			case int64:
				fmt.Fprintf(p, "instep_node_status{%s} %d\n", labels, v)
			case bool:
				fmt.Fprintf(p, "instep_node_status{%s} %d\n", labels, map[bool]int{true: 1}[v])
			case string:
				fmt.Fprintf(p, "instep_node_status{%s,value=%q} 1\n", labels, v)
			}
		}
	}
}

func (p *page) clients(ports map[string]redis.Stats) {
	each := func(name, kind, help string, value func(redis.Stats) int64) {
		p.family(name, kind, help)
		for _, port := range slices.Sorted(maps.Keys(ports)) {
			fmt.Fprintf(p, "instep_%s{port=%q} %d\n", name, port, value(ports[port]))
		}
	}
	each("client_connections", "gauge", "Open connections.", func(s redis.Stats) int64 { return int64(s.Connections) })
	each("client_owed_requests", "gauge", "Requests that wait for their reply.", func(s redis.Stats) int64 { return int64(s.Owed) })
	each("client_buffered_bytes", "gauge", "Bytes held for slow clients and large requests.", func(s redis.Stats) int64 { return int64(s.Buffered) })
	each("client_redirects_total", "counter", "MOVED replies.", func(s redis.Stats) int64 { return s.Redirects })
	each("client_timeouts_total", "counter", "Requests that the node did not answer in time.", func(s redis.Stats) int64 { return s.Timeouts })
	each("client_refusals_total", "counter", "Errors of the gateway's own.", func(s redis.Stats) int64 { return s.Refusals })
	each("client_malformed_total", "counter", "Connections closed for their bytes.", func(s redis.Stats) int64 { return s.Malformed })
}

func (p *page) process(started time.Time) {
	var usage syscall.Rusage
	var memory runtime.MemStats
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // its arguments are good
	runtime.ReadMemStats(&memory)
	p.gauge("start_time_seconds", "When the host started, in Unix time.", float64(started.Unix()))
	p.counter("user_cpu_seconds", "Processor time in the program.", time.Duration(usage.Utime.Nano()).Seconds())
	p.counter("system_cpu_seconds", "Processor time in the kernel.", time.Duration(usage.Stime.Nano()).Seconds())
	p.gauge("heap_bytes", "Bytes of heap in use.", float64(memory.HeapInuse))
	p.counter("garbage_collections", "Garbage collections.", float64(memory.NumGC))
}
