package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
)

const (
	// A host is dialled again after a pause that doubles between these.
	minRedial = 10 * time.Millisecond
	maxRedial = 200 * time.Millisecond
	// A stream ends after hostSilence without a byte, or after starveTime without any of the messages that it may be waiting for.
	hostSilence = 2 * time.Second
	starveTime  = time.Second
	// maxStarved is about how much of a stream is read beyond a block that waits for a message.
	maxStarved = 8 << 20
	// maxBurst is about how much of a log is stored between two looks at the room that is left.
	maxBurst = 4 << 20
	// lingerTime is how long a stream goes on that is no longer wanted.
	lingerTime = hostSilence + time.Second
	// adviseEvery is the longest time between two pieces of advice, and upkeepEvery that between two calls of Upkeep.
	adviseEvery = time.Second
	upkeepEvery = 250 * time.Millisecond
	// Bytes are off their machine once this one's kernel has them, and waking costs far more than storing them.
	// So a stream is read when wakeBytes have come, or else together with all the machine's others, each readEvery.
	wakeBytes = 256 << 10
	readEvery = upkeepEvery / 2
	// moment is how long a stream that is ending waits for its last bytes.
	moment = 20 * time.Millisecond
	// maxLead is the most for Task.Lead.
	maxLead = 2 << 30
)

// Keeper runs the copiers of one share on this machine.
type Keeper struct {
	cluster *deploy.Cluster
	share   verdict.Share
	others  []string // the machines that may keep the share too
	room    *Room
	log     *slog.Logger
	client  atomic.Pointer[admin.Client]
	copiers map[int]*Copier // by host
	streams map[int]func()  // by host: ends its streams, and waits for that

	fetching     sync.WaitGroup // the other keepers' states
	stopFetching context.CancelFunc

	unwanted  map[int]time.Time // by host: since when its stream has lingered
	covered   []int             // the hosts whose other streams may be lazy while this machine checks
	isStandby atomic.Bool
	isPartial atomic.Bool // some host of the share is not wanted
}

// OpenKeeper takes over a machine's copies of a share. It streams nothing before Keep. One goroutine calls its methods.
func OpenKeeper(c *deploy.Cluster, machine string, share verdict.Share, room *Room, log *slog.Logger) (*Keeper, error) {
	k := &Keeper{cluster: c, share: share, room: room, log: log, copiers: map[int]*Copier{}, streams: map[int]func(){}}
	k.unwanted = map[int]time.Time{}
	k.others = slices.DeleteFunc(slices.Clone(share.Checkers), func(name string) bool { return name == machine })
	task := TaskOf(c, share.ID)
	k.covered = slices.DeleteFunc(slices.Clone(share.Hosts), func(host int) bool {
		return c.EagerCopies || !failsApart(c, share, machine, host)
	})
	// Thin streams save the network's bytes for a little processor time, which does not pay on one machine.
	if len(k.others) > 0 {
		task.Bodies = new(Bodies)
	}
	var mu sync.Mutex
	failures := admin.Each(share.Hosts, func(host int) error {
		task := task
		task.Host, task.Origin, task.Slots = host, c.Origin(host), slotsOf(c, share, host)
		copier, err := OpenCopier(task)
		mu.Lock()
		defer mu.Unlock()
		k.copiers[host] = copier
		return err
	})
	for _, err := range failures {
		return nil, err
	}
	for _, copier := range k.copiers {
		room.add(copier)
	}
	ctx, cancel := context.WithCancel(context.Background())
	k.stopFetching = cancel
	k.fetching.Go(func() { k.fetchStates(ctx, task) })
	return k, nil
}

// slotsOf lists the slots of a share's nodes on a host.
func slotsOf(c *deploy.Cluster, share verdict.Share, host int) (slots []int) {
	for slot, n := range c.Logged(host) {
		if n.Host == host && slices.Contains(share.Groups, n.Group) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// Keep streams these hosts of the share from now on, and reaches them with a client. The caller repeats it.
// Any other stream lingers until a later call. By then it has shown whether its host was still alive, the next keeper has
// had time to begin, and the streams that stay have been told to do without its messages.
func (k *Keeper) Keep(hosts []int, client *admin.Client) {
	k.client.Store(client)
	k.isPartial.Store(len(hosts) < len(k.copiers))
	var stopping sync.WaitGroup
	defer stopping.Wait()
	for host, copier := range k.copiers {
		switch stop := k.streams[host]; {
		case slices.Contains(hosts, host):
			delete(k.unwanted, host)
			if stop == nil {
				k.streams[host] = k.start(copier)
			}
		case stop == nil:
			copier.Retire()
		case k.unwanted[host].IsZero():
			k.unwanted[host] = time.Now()
		case time.Since(k.unwanted[host]) >= lingerTime:
			stopping.Go(stop)
			delete(k.streams, host)
		}
	}
}

// Close takes what has arrived, and ends the streams. It deletes no copy.
func (k *Keeper) Close() {
	var stopping sync.WaitGroup
	for _, stop := range k.streams {
		stopping.Go(stop)
	}
	stopping.Wait()
	clear(k.streams)
	k.stopFetching()
	k.fetching.Wait()
}

// Pin is Copier.Pin for each host.
func (k *Keeper) Pin(pins map[int]Pin, judged time.Time) {
	for host, pin := range pins {
		if copier := k.copiers[host]; copier != nil {
			copier.Pin(pin, uint64(max(judged.UnixMicro(), 0)))
		}
	}
}

// Pass is Copier.Pass for each host.
func (k *Keeper) Pass(cut uint64) {
	for _, copier := range k.copiers {
		copier.Pass(cut)
	}
}

// Release is Copier.Release for each host. Any goroutine may call it.
func (k *Keeper) Release(pins map[int]Pin) {
	for host, copier := range k.copiers {
		copier.Release(pins[host])
	}
}

// Prepare is Copier.Prepare for each host, and Copier.SkipAhead for a check that skips events.
func (k *Keeper) Prepare(skips bool) {
	for _, copier := range k.copiers {
		copier.Prepare()
		if skips {
			copier.SkipAhead()
		}
	}
}

// AskForCheckpoints has each host that answers save the share's nodes soon, for a check that may have to start there.
func (k *Keeper) AskForCheckpoints() {
	for _, copier := range k.copiers {
		copier.wantsSave.Store(true)
	}
}

// HasShed reports whether a host's copy is live but has given up its bases, so that only Prepare brings them back.
func (k *Keeper) HasShed(host int) bool {
	c := k.copiers[host]
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.receiving
	return p != nil && p.status.State == Live && p.status.Lacking && !p.filling && !c.afresh
}

// Copied gives, by host, the end of the last part that leaves no hole after a pin.
func (k *Keeper) Copied(pins map[int]Pin) map[int]Pin {
	ends := map[int]Pin{}
	for host, c := range k.copiers {
		end := pins[host]
		c.mu.Lock()
		for _, p := range c.parts[max(c.firstWith(end), 0):] {
			if len(p.folder.Segments) > 0 && p.start() <= branchesOf(p.folder.Segments).position(end) {
				end = Pin{Branch: p.status.Branch, Position: p.status.End.Position}
			}
		}
		c.mu.Unlock()
		ends[host] = end
	}
	return ends
}

// HasHeard reports whether a host has granted a stream since the keeper was opened.
func (k *Keeper) HasHeard(host int) bool {
	c := k.copiers[host]
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.grant.Branches != nil
}

// IsUnreachable reports whether a host failed to answer when it was last asked for a stream.
func (k *Keeper) IsUnreachable(host int) bool {
	c := k.copiers[host]
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unreachable
}

func (k *Keeper) start(c *Copier) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	silence := time.NewTimer(math.MaxInt64)
	running.Go(func() { k.subscribe(ctx, c, silence) })
	running.Go(func() { k.topUp(ctx, c, silence) })
	running.Go(func() { k.upkeep(ctx, c) })
	return func() {
		cancel()
		running.Wait()
	}
}

// complain logs an error of this machine's disk, unless it is the last one again.
func (k *Keeper) complain(c *Copier, err error, last *string) {
	failure, isOfDisk := errors.AsType[*fs.PathError](err)
	if isOfDisk && !errors.Is(err, fs.ErrNotExist) && failure.Err.Error() != *last {
		*last = failure.Err.Error()
		k.log.Warn("cannot keep a copy of a host's log", "share", c.Share, "host", c.Host, "error", err)
	}
}

func sleep(ctx context.Context, pause time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(pause):
	}
}

// firstWaking is drawn, since keepers that all woke at once would hold up every node of a group.
var firstWaking = time.Now().Add(-rand.N(time.Second))

// untilNext is the time to the next multiple of a period. Goroutines that wait for those share one waking of the process.
func untilNext(period time.Duration) time.Duration {
	return period - time.Since(firstWaking)%period
}

func (k *Keeper) upkeep(ctx context.Context, c *Copier) {
	var complaint string
	for sleep(ctx, moment); ctx.Err() == nil; sleep(ctx, untilNext(upkeepEvery)) {
		files := FilesAt(ctx, k.client.Load(), []int{c.Host})
		if k.cluster.Hosts[c.Host].Machine == "" {
			files = Files(k.cluster)
		}
		k.complain(c, c.Upkeep(files, k.otherFiles(ctx), k.room.Pressure()), &complaint)
	}
}

// otherFiles gives the Files of the share's other keepers.
func (k *Keeper) otherFiles(ctx context.Context) (others []fs.FS) {
	for _, name := range k.others {
		others = append(others, FilesAt(ctx, k.client.Load(), k.cluster.HostsOf(name)))
	}
	return others
}

// subscribe keeps a stream going until ctx ends.
func (k *Keeper) subscribe(ctx context.Context, c *Copier, silence *time.Timer) {
	var complaint string
	for pause := minRedial; ctx.Err() == nil; sleep(ctx, pause) {
		began := time.Now()
		k.complain(c, k.session(ctx, c, silence), &complaint)
		pause = min(2*pause, maxRedial)
		if time.Since(began) > maxRedial {
			pause = minRedial
		}
	}
	k.complain(c, c.Unreachable(), &complaint)
}

// session is one stream.
func (k *Keeper) session(ctx context.Context, c *Copier, silence *time.Timer) error {
	// Once the stream has begun it outlives ctx for a moment, to take what has arrived.
	connection, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	outlive := context.AfterFunc(ctx, hangUp)
	request, _ := json.Marshal(c.Request()) // its types cannot fail
	client := k.client.Load()
	conn, answer, err := client.Stream(connection, c.Host, StreamPath, request)
	outlive()
	var grant Grant
	if err != nil || json.Unmarshal(answer, &grant) != nil {
		return c.Unreachable()
	}
	grant.generation = client.Generation(c.Host)
	if err := c.Begin(grant); err != nil {
		return errors.Join(err, c.End(false))
	}
	wakeAt(conn, wakeBytes)
	byHost, err := k.receive(ctx, c, conn, grant, silence)
	return errors.Join(err, c.End(byHost))
}

// isThin reports whether messages should be left out of the share's streams.
func (k *Keeper) isThin() bool {
	for _, c := range k.copiers {
		if !c.offersBodies() {
			return false
		}
	}
	return !k.isPartial.Load()
}

// receive stores a stream from one generation of a host until it ends, and reports whether it was the host's end that did.
// A machine that has been replaced is cut off like one that has fallen silent.
func (k *Keeper) receive(ctx context.Context, c *Copier, conn net.Conn, grant Grant, silence *time.Timer) (byHost bool, _ error) {
	var told Advice
	var toldAt time.Time
	heard := time.Now()
	fed := heard
	var lastOffered uint64
	for pause := moment; ; pause = untilNext(readEvery) {
		isLast := ctx.Err() != nil
		if isLast {
			pause = moment
		}
		isPaused := c.Paused()
		advice := Advice{
			Pin: c.Released(), Thin: grant.Batches && k.isThin(), Save: c.wantsSave.Swap(false), Proof: grant.Proof(k.cluster),
			Role: k.role(c.Host, !isPaused && time.Since(fed) < 2*readEvery),
		}
		if advice != told || time.Since(toldAt) >= adviseEvery {
			told = advice
			toldAt = time.Now()
			_ = conn.SetWriteDeadline(toldAt.Add(adviseEvery))
			_ = json.NewEncoder(conn).Encode(advice) // what has arrived is still to be read
		}
		if isPaused && !isLast {
			sleep(ctx, pause)
			heard = time.Now()
			continue
		}
		before := c.at.Place
		isFull := c.Starved() && len(c.arrived)-c.taken > maxStarved
		arrived, readErr, err := receiveFor(c, conn, pause, isFull)
		k.room.grow(c.at.Place.Position - before.Position)
		now := time.Now()
		if isFull {
			heard = now
		}
		if arrived > 0 {
			heard = now
			if silence.Stop(); c.IsLazy() {
				silence.Reset(topUpAfter)
			}
		}
		if !c.Starved() || c.at.Place != before {
			fed = now
		} else if offered := k.offeredBefore(c.starvedAt); offered != lastOffered {
			fed, lastOffered = now, offered // the message may be in a stream that is only slow
		}
		isReplaced := k.client.Load().Generation(c.Host) != grant.generation
		hasBroken := !errors.Is(readErr, os.ErrDeadlineExceeded) || now.Sub(heard) > hostSilence || isReplaced
		switch {
		case err != nil || now.Sub(fed) > starveTime || isLast && !hasBroken:
			return false, err
		case hasBroken && !c.Starved():
			return true, nil
		case hasBroken:
			time.Sleep(moment)
		}
	}
}

// offeredBefore grows for as long as bytes come on some stream that has yet to reach a clock.
func (k *Keeper) offeredBefore(clock uint64) (sum uint64) {
	for _, c := range k.copiers {
		if c.offeredUntil.Load() < clock {
			sum += c.received.Load()
		}
	}
	return sum
}

// unread stands in for a stream that is not to be read for now.
type unread struct{}

func (unread) Read([]byte) (int, error) { return 0, os.ErrDeadlineExceeded }

// receiveFor calls Receive for a while. If the copier is full, that only stores what it has read.
func receiveFor(c *Copier, conn net.Conn, pause time.Duration, isFull bool) (arrived int, readErr, err error) {
	if isFull {
		time.Sleep(min(pause, moment))
		return c.Receive(unread{})
	}
	if err := conn.SetReadDeadline(time.Now().Add(pause)); err != nil {
		return 0, err, nil
	}
	for from := c.at.Place.Position; readErr == nil && err == nil; {
		if c.at.Place.Position-from > maxBurst {
			return arrived, os.ErrDeadlineExceeded, nil
		}
		var n int
		n, readErr, err = c.Receive(conn)
		arrived += n
	}
	return arrived, readErr, err
}

// wakeAt asks the kernel to wake a reader only for this many bytes. A read still gets whatever has arrived. It is only advice.
func wakeAt(conn net.Conn, bytes int) {
	if raw, err := beneathTLS(conn).(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) })
	}
}
