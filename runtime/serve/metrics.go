package serve

import (
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/host"
	"instep/internal/engine/process/deploy"
)

// metrics answers Prometheus. The loop keeps plain counters, and they become metrics only here.
func (s *server) metrics(w http.ResponseWriter, r *http.Request) {
	var stats host.Stats
	var nodes []host.NodeReport
	reached := map[int]int{} // by group
	clients := map[string]port.Stats{}
	if s.do(r.Context(), func() {
		stats, nodes = s.host.Stats(), s.shownNodes()
		for _, group := range s.config.Cluster.GroupsOn(s.config.Host) {
			for _, n := range s.config.Cluster.Group(group) {
				if n.Host == s.config.Host || s.isWell(n.Host) {
					reached[group]++
				}
			}
		}
		for res, router := range s.routers {
			clients[s.config.Design.Schema.Resources[res].Name] = router.Stats()
		}
	}) != nil {
		return
	}
	var p page
	p.host(stats)
	p.nodes(nodes)
	p.gauge("replicas", "Nodes in a group.", float64(s.machine.Replicas))
	for group, count := range reached {
		d := describe("reached_nodes", "Nodes of the group that are on this host, or on one that it finds well.", prometheus.Labels{"group": strconv.Itoa(group)})
		p.add(d, prometheus.GaugeValue, float64(count))
	}
	p.clients(clients)
	p.process(s.started)
	p.memory(s.memory.Reading())
	p.checking(s)
	p.certificates(s.config.Cluster.Current().TLS)
	registry := prometheus.NewRegistry()
	registry.MustRegister(p)
	// A compressor would take 2 MiB in each process, for a page of a few kilobytes.
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
}

// page is the metrics of one scrape.
type page []prometheus.Metric

// Describe implements prometheus.Collector. It promises nothing, since labels depend on the design.
func (page) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (p page) Collect(out chan<- prometheus.Metric) {
	for _, m := range p {
		out <- m
	}
}

func describe(name, help string, labels prometheus.Labels) *prometheus.Desc {
	return prometheus.NewDesc("instep_"+name, help, nil, labels)
}

func (p *page) add(d *prometheus.Desc, kind prometheus.ValueType, value float64) {
	*p = append(*p, prometheus.MustNewConstMetric(d, kind, value))
}

func (p *page) counter(name, help string, value float64) {
	p.add(describe(name+"_total", help, nil), prometheus.CounterValue, value)
}

func (p *page) gauge(name, help string, value float64) {
	p.add(describe(name, help, nil), prometheus.GaugeValue, value)
}

func (p *page) histogram(d *prometheus.Desc, h port.Histogram) {
	buckets := map[float64]uint64{}
	below := uint64(0)
	for i, n := range h.Buckets[:len(h.Buckets)-1] {
		below += uint64(n)
		buckets[h.Bound(i).Seconds()] = below
	}
	*p = append(*p, prometheus.MustNewConstHistogram(d, uint64(h.Count), h.Sum.Seconds(), buckets))
}

func (p *page) host(s host.Stats) {
	p.counter("iterations", "Turns of the host's loop.", float64(s.Iterations))
	p.gauge("pace_seconds", "The least time between turns, while turns wait for a core or packets in queues.", s.Pace.Seconds())
	p.counter("steps", "Committed steps.", float64(s.Steps))
	p.counter("step_seconds", "Time spent on steps, aborted ones included.", s.StepTime.Seconds())
	p.counter("requests", "Requests given to the nodes.", float64(s.Requests))
	p.histogram(describe("flush_seconds", "Time of a flush.", nil), s.FlushTime)
	p.histogram(describe("hold_seconds", "Time from a flush's first durable write to its end.", nil), s.HoldTime)
	p.gauge("held_outputs", "Outputs that wait for a flush.", float64(s.Held))
	p.gauge("queued_inputs", "Messages and requests that wait for a step.", float64(s.Inputs))
	p.counter("overflowed_messages", "Messages dropped because a node had too many waiting.", float64(s.Overflowed))
	p.counter("log_blocks", "Blocks written to the log.", float64(s.Log.Blocks))
	p.counter("log_bytes", "Bytes written to the log.", float64(s.Log.Bytes))
	p.gauge("log_position_bytes", "The end of the log.", float64(s.Log.Position))
	p.gauge("log_kept_bytes", "Bytes of log on disk.", float64(s.Log.Kept))
	p.counter("log_unchecked_bytes", "Bytes of log deleted before they were checked.", float64(s.Log.Unchecked))
	p.gauge("disk_budget_bytes", "What the data folder may take.", float64(s.Log.Budget))
	p.gauge("disk_used_bytes", "What the data folder takes.", float64(s.Log.Used))
	p.counter("scrubbed_bytes", "Bytes read back from the disk to look for rot.", float64(s.Log.Scrubbed))
	p.counter("rotten_files", "Files in which the scrub found damage.", float64(s.Log.Rotten))
	p.counter("checkpoints", "Checkpoints written.", float64(s.Log.Checkpoints))
	p.counter("checkpoint_bytes", "Bytes of checkpoints written.", float64(s.Log.CheckpointBytes))
	p.counter("link_sent_messages", "Messages sent to peers.", float64(s.Links.Sent))
	p.counter("link_received_messages", "Messages received from peers.", float64(s.Links.Received))
	p.counter("link_dropped_messages", "Messages dropped for want of a connection or of room.", float64(s.Links.Dropped))
	p.counter("link_sent_bytes", "Bytes sent to peers.", float64(s.Links.SentBytes))
	p.counter("link_refusals", "Handshakes refused.", float64(s.Links.Refusals))
	p.counter("link_suspicions", "Times that a peer's connection closed, or the peer was overdue.", float64(s.Links.Suspicions))
	p.gauge("link_peers", "Hosts that share a group with this one.", float64(s.Links.Peers))
	p.gauge("link_connected_peers", "Those of them that are connected.", float64(s.Links.Connected))
	p.gauge("link_queued_bytes", "Bytes that wait to be sent to peers.", float64(s.Links.Queued))
}

func (p *page) nodes(nodes []host.NodeReport) {
	const help = "The design's @status variables. Text is in the label value, and TRUE is 1."
	for _, n := range nodes {
		place := prometheus.Labels{"node": strconv.Itoa(n.Node.ID), "group": strconv.Itoa(n.Node.Group)}
		failed := describe("node_failed", "1 if a failed step has stopped the node.", place)
		p.add(failed, prometheus.GaugeValue, flag01(n.Failure != ""))
		p.add(describe("node_requests_total", "Requests given to the node.", place), prometheus.CounterValue, float64(n.Requests))
		p.add(describe("node_steps_total", "The node's committed steps.", place), prometheus.CounterValue, float64(n.Steps))
		for name, v := range n.Vars {
			labels := prometheus.Labels{"node": place["node"], "group": place["group"], "variable": name}
			value := 0.0
			switch v := v.(type) {
			case int64:
				value = float64(v)
			case bool:
				value = flag01(v)
			case string:
				labels["value"] = strings.ToValidUTF8(v, "\uFFFD")
				value = 1
			default:
				continue
			}
			p.add(describe("node_status", help, labels), prometheus.GaugeValue, value)
		}
	}
}

func (p *page) clients(ports map[string]port.Stats) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	each := func(name string, kind prometheus.ValueType, help string, value func(port.Stats) int64) {
		for resource, stats := range ports {
			p.add(describe(name, help, prometheus.Labels{"port": resource}), kind, float64(value(stats)))
		}
	}
	each("client_connections", gauge, "Open connections.", func(s port.Stats) int64 { return int64(s.Connections) })
	each("client_owed_requests", gauge, "Requests that wait for their reply.", func(s port.Stats) int64 { return int64(s.Owed) })
	each("client_buffered_bytes", gauge, "Bytes held for slow clients and large requests.", func(s port.Stats) int64 { return int64(s.Buffered) })
	each("client_redirects_total", counter, "Replies that sent a client to another node.", func(s port.Stats) int64 { return s.Redirects })
	each("client_timeouts_total", counter, "Requests that the node did not answer in time.", func(s port.Stats) int64 { return s.Timeouts })
	each("client_refusals_total", counter, "Errors of the gateway's own.", func(s port.Stats) int64 { return s.Refusals })
	each("client_stalled_total", counter, "Connections closed because their clients stopped reading or sending.", func(s port.Stats) int64 { return s.Stalled })
	each("client_malformed_total", counter, "Connections closed for their bytes.", func(s port.Stats) int64 { return s.Malformed })
	for resource, stats := range ports {
		const help = "Time from reading a request to its node's answer, or its timeout."
		p.histogram(describe("client_request_seconds", help, prometheus.Labels{"port": resource}), stats.Latency)
	}
}

func (p *page) certificates(t deploy.TLS) {
	const help = "When the first certificate that a stream needs expires, in Unix time."
	for stream, at := range t.Expiries() {
		expiry := describe("certificate_expiry_time_seconds", help, prometheus.Labels{"stream": stream})
		p.add(expiry, prometheus.GaugeValue, float64(at.Unix()))
	}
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
