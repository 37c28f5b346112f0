package proxy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"instep/gateway/redis"
	"instep/gateway/respio"
)

const unknown = "-" + respio.ErrOutcome

// unavailable is a passing fault as a client gets it that names no library.
func unavailable(text string) string { return "-UNAVAILABLE" + strings.TrimPrefix(text, "ERR") }

func TestWritesWhoseRepliesAreLostApplyOnce(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	c.send("add b 1\nadd b 2\nget b\n")
	w.work()
	w.kill()
	w.expect(c, "+OK", "+OK", bulk("012"))
}

// Some versions of redis-py's asyncio client close all their connections at a redirect, and resend what has no reply.
func TestNoClientIsRedirectedHoweverItGreets(t *testing.T) {
	for _, greeting := range []string{"", "client setinfo lib-name billing\n", "client setinfo lib-name redis-py\nclient setinfo lib-ver 7.1.0\n"} {
		w := newWorld(t, "")
		c := w.warm()
		c.send(greeting)
		c.out = nil
		w.stores[0].leader = 2
		c.send("add a 1\nget b\nadd b 1\nsize\n")
		w.expect(c, "+OK", bulk("0"), "+OK", ":2")
	}
}

func TestAPipelineThatPausesWhileTheLeadMovesKeepsItsOrder(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	w.paused[0] = true
	c.send("add b 1\nadd b")
	w.expect(c)
	w.stores[0].leader = 1
	w.expect(w.connect("add a 1\n"), "+OK") // another group is not held up
	c.send(" 2\n")
	w.pass(suspectAfter)
	w.expect(c, "+OK", "+OK")
	w.paused[0] = false
	w.stores[0].leader = 0 // and it runs what it was sent
	c.send("add b 3\nget b\n")
	w.expect(c, "+OK", bulk("0123"))
}

func TestAReadIsNotResentBehindALaterWrite(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	other := w.connect("get b\nget b\n")
	c.send("get b\nadd b 1\nget b\n")
	w.work()
	w.kill()
	w.expect(c, "-UNAVAILABLE read interrupted by a change of leader", "+OK", bulk("01"))
	w.expect(other, bulk("01"), bulk("01"))
}

// The large write goes by the other lane, and so in another session.
func TestAWriteThatWasGivenUpDoesNotLandBehindALaterOne(t *testing.T) {
	w := newWorld(t, "")
	large := fmt.Sprintf("add b %s\n", strings.Repeat("x", largeSize))
	c := w.connect(large)
	w.expect(c, "+OK")
	w.paused[0] = true
	c.send(large)
	w.pass(timeout - tickEvery)
	w.expect(c, unknown)
	w.stores[0].leader = 1
	w.stores[0].values["b"] = ""
	later := w.connect("add b 1\n")
	w.pass(slowestHunt)
	w.expect(later, "+OK")
	w.paused[0] = false
	w.stores[0].leader = 0
	w.expect(w.connect("get b\n"), bulk("1"))
}

func TestAResentReadTellsOfTheWriteThatWasGivenUpBeforeIt(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	slow := w.groups[0].lanes[light].link.stream.(*wire)
	w.paused[0] = true
	c.send("add b 1\n")
	w.pass(timeout / 2)
	c.send("get b\n")
	for len(c.out) == 0 {
		w.pass(tickEvery)
	}
	delayed := slow.out
	slow.sever()
	for _, to := range w.wires {
		to.out = nil // nor does a SESSION.SETTLE on another connection arrive
	}
	w.paused[0] = false
	w.pass(0)
	slow.out = delayed
	w.step(slow)
	c.send("get b\n")
	w.expect(c, unknown, bulk("01"), bulk("01"))
}

func TestOnlyAWriteThatCannotHaveRunOutlivesItsSession(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	c.send("add b 1\n")
	w.work()
	w.kill()
	clear(w.stores[0].sessions)
	c.send("add b 2\nget b\n")
	w.expect(c, unknown, "+OK", bulk("012"))
}

// The store gives the first of these errors to a SESSION.SETTLE that a client sends. A command that a user adds may give any.
func TestAWritesOwnErrorDoesNotEndTheSession(t *testing.T) {
	for _, text := range []string{"ERR unknown command", "NOSESSION", "SKIPPED", "FORGOTTEN"} {
		w := newWorld(t, "")
		other := w.warm()
		c := w.connect(array(bulk("raise"), bulk("b"), bulk(text)))
		other.send("add b 1\nget b\n")
		w.expect(other, "+OK", bulk("01"))
		w.expect(c, "-"+text+" now")
	}
}

func TestWithoutSessionsAWriteThatMayHaveRunIsNotResent(t *testing.T) {
	w := newWorld(t, "", func(w *world) { w.isOld = true })
	c := w.warm()
	c.send("add b 1\nonce b id add b 2\nget b\n")
	w.work()
	w.kill()
	w.expect(c, unknown, "+OK", bulk("012"))

	w.pass(surveySoon + plainFor)
	w.isOld = false // an upgrade, which breaks none of the proxy's links
	for range 2 {
		c.send("add b 3\n")
		w.pass(surveySoon + plainFor)
		w.expect(c, "+OK")
	}
	c.send("add b 4\nget b\n")
	w.work()
	w.kill()
	w.expect(c, "+OK", bulk("012334"))
}

func TestACallIsResentOnlyIfThatCannotDoubleIt(t *testing.T) {
	for call, reply := range map[string]string{
		"fcall add 1 b 1":              "+OK",
		"fcall once 1 b id 60 add b 1": "+OK",
		"fcall once 1 b id 0 add b 1":  unknown,
		"fcall once 1 b id 1 add b 1":  unknown,
		"fcall once 1 b id 20 add b 1": unknown,
		"fcall once 1 b id @1 add b 1": "+OK",
	} {
		w := newWorld(t, "")
		c := w.warm()
		c.send(call + "\nfcall get 1 b\n")
		w.work()
		w.kill()
		w.expect(c, reply, bulk("01"))
	}
}

func TestEachGroupIsCountedAndScannedOnceWhileTheLeadMoves(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	c.send("add a 1\nsize\n")
	w.work()
	w.kill()
	w.expect(c, "+OK", ":2")
	cursors := []int{0, 1, 1 << redis.CursorBits, 1<<redis.CursorBits + 1, 0}
	for i, page := range []string{"0/0", "0/1", "1/0", "1/1"} {
		c.send(fmt.Sprintln("scan", cursors[i]))
		w.kill()
		w.expect(c, array(bulk(fmt.Sprint(cursors[i+1])), array(bulk(page))))
	}
}

func TestReplies(t *testing.T) {
	for commands, want := range map[string][]string{
		"mget b\n":                  {array("$-1\r\n", array(bulk("_\r\n"), number(-1)))},
		"get b\nping\nget a\n":      {bulk(""), "+PONG", bulk("")},
		"raise b TRYAGAIN\n":        {"-ERR the cluster answered: TRYAGAIN now"},
		"raise b NOFUNDS\n":         {"-NOFUNDS now"},
		"add b 1 2\n":               {"-" + respio.ErrSyntax},
		"ADD b\n":                   {"-" + respio.ErrArity("add")},
		"watch b\n":                 {"-ERR unknown command 'watch'"},
		"dump\n":                    {"-" + errNoRoute},
		"scan 99999999\nscan x\n":   {"-" + respio.ErrCursor, "-" + respio.ErrCursor},
		"multi\nadd b 1\nexec\n":    {"+OK", "+QUEUED", "-" + respio.ErrAborted},
		"select 0\ncluster slots\n": {"+OK", "-ERR This instance has cluster support disabled"},
	} {
		w := newWorld(t, "")
		w.expect(w.connect(commands), want...)
	}
	w := newWorld(t, "")
	c := w.connect("hello 3\n")
	c.out = nil
	c.send("mget b\n")
	w.expect(c, w.stores[0].apply([]string{"mget"}))
}

// A library's timeout is for the whole pipeline.
func TestALongPipelineForAStalledGroupIsBoundedAndAnsweredInTime(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	w.paused[0] = true
	c.send(strings.Repeat("add b 1\n", 3*maxOwed))
	if owed := len(w.clients[0].owed); owed != maxOwed || !c.paused {
		t.Fatalf("the proxy took %d commands", owed)
	}
	w.pass(timeout + 2*tickEvery)
	w.expect(c, slices.Repeat([]string{unavailable(errLate)}, 3*maxOwed)...)
}

func TestUnfinishedRequestsAreBounded(t *testing.T) {
	w := newWorld(t, "")
	large := array(bulk("add"), bulk("b"), bulk(strings.Repeat("x", respio.MaxValue)))
	var stalled []*wire
	for range maxHeld / respio.MaxValue {
		stalled = append(stalled, w.connect(large[:100]))
	}
	w.pass(tickEvery)
	w.expect(w.connect(large+"add b 1\nget b\n"), unavailable(errNoRoom), "+OK", bulk("1"))
	w.expect(w.connect("*6\r\n"+bulk("once")+bulk("b")+bulk("id")+large[4:]), "-"+respio.LeftOpen(errNoRoom))
	stalled[0].sever()
	w.pass(2 * tickEvery)
	w.expect(w.connect(large), "+OK")
	w.connect(large[:100])
	stalled[1].paused = true // or the world would offer its bytes again and again
	w.pass(stallTimeout + 3*tickEvery)
	w.expect(w.connect(large), "+OK")
}

// Its library may have given up, and sent it again on another connection.
func TestACommandThatCameWhileTheProxyStoodStillIsNotRun(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	w.now += timeout
	c.send("add b 1\n")
	w.expect(c, unavailable(errLate))
}

func TestAProxyThatStopsAnswersWhatItHas(t *testing.T) {
	w := newWorld(t, "")
	c := w.connect("add b 1\n")
	w.stop()
	c.send("add b 2\n")
	w.expect(c, "+OK", unavailable(errStopping))
	if w.pass(longestPipeline + tickEvery); !c.closed || len(w.clients) > 0 {
		t.Error("the silent client is still connected")
	}
}

func TestAProxyThatStopsCutsNoPipelineThatHasWritten(t *testing.T) {
	w := newWorld(t, "")
	writer, reader, midway := w.warm(), w.connect("get b\n"), w.connect("get")
	w.stop()
	w.pass(longestPipeline / 2)
	writer.send("add b 1\n")
	midway.send(" b\n")
	w.expect(writer, unavailable(errStopping))
	w.expect(midway, unavailable(errStopping))
	if !reader.closed {
		t.Error("a silent client that has written nothing is still connected")
	}
}

// Only a connection that the proxy ends has its last replies delivered.
func TestAProxyThatStopsEndsEvenTheConnectionsThatNeverRest(t *testing.T) {
	w := newWorld(t, "")
	busy, midway := w.warm(), w.connect("get")
	for w.stop(); !w.hasStopped() && w.now < 2*(longestPipeline+stopPatience); w.pass(tickEvery) {
		busy.send("ping\n")
	}
	if !w.hasStopped() || !busy.closed || !midway.closed {
		t.Errorf("stopped: %v; closed: %v and %v", w.hasStopped(), busy.closed, midway.closed)
	}
}

func TestATransferWaitsForAWriteToItsPayeeThatWasGivenUp(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	w.paused[0] = true
	c.send("add b 1\n")
	w.pass(timeout)
	w.expect(c, unknown)
	payer := w.connect("fcall give 1 a id 60 b 2\n")
	w.expect(payer)
	w.expect(w.connect("fcall give 1 a b 60 f 2\n"), "+OK") // only its id is like that key
	w.paused[0] = false
	w.expect(payer, "+OK")
	w.expect(w.connect("get b\n"), bulk("012"))
}

func TestAWriteThatWasGivenUpHoldsOnlyItsSlotAndItsClient(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	w.locked = "f" // in another slot of b's group
	w.heldUntil[redis.Slot([]byte("f"))] = heldFor
	c.send("add f 1\n")
	w.expect(c)
	w.locked = w.groups[0].lanes[apart].name // so that it cannot be settled on another connection
	w.pass(timeout)
	w.expect(c, unknown)
	c.send("add b 2\n")
	counter := w.connect("size\n")
	w.expect(w.connect("add b 1\nget b\n"), "+OK", bulk("01"))
	w.locked = ""
	w.expect(c, "+OK")
	w.expect(counter, ":2")
}

func TestANodeWithoutAMajorityJudgesNoLogin(t *testing.T) {
	w := newWorld(t, "old")
	w.expect(w.connect("auth old\nadd a 1\n"), "+OK", "+OK")
	w.outcast, w.accepted, w.stores[0].leader = w.accepted, []string{"new"}, 1
	early := w.connect("auth old\nget a\n")
	if w.pass(timeout + tickEvery); string(early.out) != errNoLogin {
		t.Errorf("while the proxy had only the old password, that got %q", early.out)
	}
	w.expect(w.connect("auth new\nget a\n"), "+OK", bulk("1"))
	w.responsive = "node:0"
	w.expect(w.connect("auth old\nget a\n"), "-"+respio.ErrWrongPass, "-"+respio.ErrNoAuth)
}

func TestALoginWaitsForAnElection(t *testing.T) {
	w := newWorld(t, "word")
	w.stores[0].leader, w.stores[1].leader = 3, 0 // neither is of its group
	c := w.connect("auth word\n")
	w.expect(c)
	w.stores[0].leader = 2
	w.expect(c, "+OK")
}

func TestClientsNeedAPasswordThatTheClusterTakesNow(t *testing.T) {
	w := newWorld(t, "old")
	w.expect(w.connect("get b\nauth wrong\nhello 3\nauth old\nadd b 1\n"),
		"-"+respio.ErrNoAuth, "-"+respio.ErrWrongPass, "-"+respio.ErrNoAuth, "+OK", "+OK")
	w.accepted = []string{"new"}
	w.kill()
	w.expect(w.connect("hello 2 auth default old\nget b\n"), "-"+respio.ErrWrongPass, "-"+respio.ErrNoAuth)
	w.expect(w.connect("auth default new\nget b\n"), "+OK", bulk("1"))
}

func TestARedirectTellsWhereAllNodesHaveMoved(t *testing.T) {
	w := newWorld(t, "word")
	c := w.connect("auth word\nadd b 1\n")
	w.expect(c, "+OK", "+OK")
	w.moves = [6]int{1, 1, 1, 1, 1, 1}
	w.stores[0].leader++
	c.send("add b 2\n")
	w.expect(c, "+OK")
	w.pass(2 * surveySoon)
	later := w.connect("auth word\nadd a 1\nget b\n")
	w.pass(timeout)
	w.expect(later, "+OK", "+OK", bulk("12"))
}

func TestAnIdleProxyFollowsTheMovesOfAllNodes(t *testing.T) {
	w := newWorld(t, "word")
	for move := range 6 { // each of three machines is replaced twice, well within surveyEvery
		for _, to := range w.wires {
			if to.node%3 == move%3 {
				to.sever()
			}
		}
		w.moves[move%3]++
		w.moves[move%3+3]++
		w.pass(2 * surveySoon)
	}
	c := w.connect("auth word\nadd a 1\nadd b 2\n")
	w.pass(timeout)
	w.expect(c, "+OK", "+OK", "+OK")
}

func TestAProxyWithTheWrongPasswordDoesNotStart(t *testing.T) {
	for password, accepted := range map[string][]string{"": {"right"}, "wrong": {"right"}, "needless": nil} {
		w := newWorld(t, password, func(w *world) { w.accepted = accepted })
		if w.listener != nil || !strings.Contains(fmt.Sprint(w.failure), "password") {
			t.Errorf("with %q for %q, the failure is %v", password, accepted, w.failure)
		}
	}
	if err := Run(t.Context(), nil, nil, Options{Listen: "0.0.0.0:6379"}); !strings.Contains(fmt.Sprint(err), "beyond loopback") {
		t.Errorf("with no password and any address, the failure is %v", err)
	}
}

func TestAClusterThatTakesAnothersPlaceGetsNoneOfItsWrites(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	c.send("add b 1\n")
	w.work()
	w.kill()
	w.found("restored")
	w.expect(w.connect("get b\n")) // not before a seed has named that cluster
	w.pass(timeout)
	w.expect(c, unknown)
	c.send("add b 2\nget b\n")
	w.expect(c, "+OK", bulk("2"))
}

func TestALoneReadWaitsBehindNoWriteAndNeitherBehindALargeValue(t *testing.T) {
	w := newWorld(t, "")
	w.stores[0].values["f"] = strings.Repeat("x", largeSize) // in another slot of b's group
	var clients []*wire
	commands := []string{"get f\n", "add b 1\n", "get b\n"}
	for _, command := range commands {
		clients = append(clients, w.connect(command))
	}
	w.pass(tickEvery)
	for i, c := range clients {
		c.send(commands[i])
	}
	for weight, l := range w.groups[0].lanes {
		if len(l.waiting) != 1 || l.waiting[0].client != clients[2-weight].handler {
			t.Errorf("lane %d has %d requests, or that of another client", weight, len(l.waiting))
		}
	}
}

func TestNoReadIsAnsweredAheadOfAWriteThatItsLeaderLost(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	c.send("add b 1\nget b\n")
	w.send()
	w.wires[len(w.wires)-1].lose()
	w.expect(c, "+OK", bulk("01"))
}

func TestAClientChangesLanesOnlyOnceItsRequestsAreAnswered(t *testing.T) {
	w := newWorld(t, "")
	large := strings.Repeat("x", largeSize)
	c := w.connect("add b 1\nadd b " + large + "\nget b\n")
	if lanes := w.groups[0].lanes; len(lanes[light].waiting) != 1 || len(lanes[heavy].waiting) > 0 {
		t.Error("the large write did not wait")
	}
	w.expect(c, "+OK", "+OK", bulk("1"+large))
}

// The node sends one large reply in each tick, as if that had many MiB.
func TestUnexpectedlyLargeRepliesTimeOutNoOtherClient(t *testing.T) {
	w := newWorld(t, "")
	w.stores[0].values["f"] = strings.Repeat("x", largeSize)
	other := w.warm()
	reader := w.connect(strings.Repeat("get b\n", lightWindow)) // so that small replies are expected
	w.pass(timeout)
	reader.out = nil
	w.paused[0] = true
	reader.send("add b 2\n" + strings.Repeat("get f\n", lightWindow-1))
	other.send("add b 1\n")
	for len(other.out) == 0 {
		for _, to := range w.wires {
			for len(to.in) < largeSize && w.step(to) {
			}
		}
		w.pass(tickEvery)
	}
	w.paused[0] = false
	w.expect(other, "+OK")
	w.expect(reader, append([]string{"+OK"}, slices.Repeat([]string{bulk(w.stores[0].values["f"])}, lightWindow-1)...)...)
	w.expect(w.connect("get b\n"), bulk("021"))
}

func TestATransferThatWaitsHoldsUpNoOtherClient(t *testing.T) {
	w := newWorld(t, "")
	other := w.warm()
	w.locked = "f" // in another slot of b's group
	var payers []*wire
	for range mostApart - 1 {
		payers = append(payers, w.connect("pay f id 60\nadd b 1\n"))
	}
	other.send("add b 2\npay b id 60\n")
	w.expect(other, "+OK", "+OK")
	for range 3 {
		payers = append(payers, w.connect("pay f id 60\nadd b 1\n"))
	}
	w.pass(2 * heldAfter)
	payers = append(payers, w.connect("get f\n"))
	other.send("get b\n")
	w.expect(other, bulk("02"))
	if lanes := len(w.groups[0].lanes); lanes != int(apart)+mostApart {
		t.Errorf("the group has %d lanes", lanes)
	}
	w.locked = ""
	w.expect(payers[len(payers)-1], bulk(""))
	for _, c := range payers[:len(payers)-1] {
		w.expect(c, "+OK", "+OK")
	}
}

func TestANodeChecksPrefixesByTheLibraryOfEachClient(t *testing.T) {
	const call = "fcall once 1 app:{b} id 60 add {b} 1\n"
	w := newWorld(t, "")
	named, other := w.connect("client setinfo lib-name redis-py\n"+call), w.connect(call)
	named.send(call)
	w.expect(named, "+OK", "+OK", "+OK")
	w.expect(other, "-ERR prefix unknown")
	w.expect(w.connect("client setinfo lib-name ioredis\n"+call), "+OK", "-ERR prefix off")
	w.expect(w.connect("client setinfo lib-name ioredis\nclient no-prefix on\n"+call), "+OK", "+OK", "+OK")
}

// The first write is under way when its group falls silent, and the second is never sent.
func TestPHPRedisGetsCodesAtWhichItThrows(t *testing.T) {
	for name, want := range map[string][]string{
		"":         {unknown, unavailable(errLate)},
		"phpredis": {"-UNKNOWN outcome unknown: the write may still take effect", unavailable(errLate)},
		"redis-py": {unknown, "-" + errLate},
	} {
		w := newWorld(t, "")
		c := w.warm()
		if name != "" {
			c.send("client setinfo lib-name " + name + "\n")
			w.expect(c, "+OK")
		}
		w.paused[0] = true
		for _, reply := range want {
			c.send("add b 1\n")
			w.pass(timeout)
			w.expect(c, reply)
		}
	}
}

func TestAWriteThatWasGivenUpDoesNotLandBehindItsClientsCommandForAnotherGroup(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	w.locked = "f" // in b's group
	c.send("add f 1\n")
	for len(c.out) == 0 {
		w.pass(tickEvery)
	}
	c.out = nil
	c.send("add a 1\n")
	for len(c.out) == 0 {
		w.pass(tickEvery)
	}
	w.locked = ""
	if w.expect(c, "+OK"); w.stores[0].values["f"] != "" {
		t.Error("the first write ran after the second")
	}
}

func TestAWriteToASilentGroupHoldsItsClientsOtherCommandsOnlyForAMoment(t *testing.T) {
	w := newWorld(t, "")
	c := w.warm()
	w.paused[0] = true
	c.send("add b 1\n")
	w.pass(timeout)
	w.expect(c, unknown)
	c.send("add a 1\n")
	w.expect(c)
	w.pass(timeout / 2)
	w.expect(c, "+OK")
	c.send("get a\n")
	w.expect(c, bulk("1"))
}
