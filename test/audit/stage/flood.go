package stage

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// flood is a caller that knows nothing of Retry-After. It sends each message once,
// so a turn for one that was turned away cannot be put down to a retry.
type flood struct {
	*stage
	caller
	over     atomic.Bool
	refusals atomic.Int64
	open     sync.WaitGroup
}

// flooded has one token offer too much through every node, beside the usual load and
// a light caller under another. A host is paused and then killed before the flood ends.
func flooded(offer func(*flood)) func(*stage) {
	return func(s *stage) {
		f := &flood{stage: s, caller: caller{record.Heavy, s.addSender(record.Heavy)}}
		light := caller{record.Light, s.addSender(record.Light)}
		s.found()
		s.startShipments()
		fee := func() message {
			return s.compose(pick(shipments), "customs_fee", object{"account": keyOf(pick(accounts)), "cents": 1})
		}
		s.spray(0.02, func() { s.sendAs(light, s.goodNode(), fee(), 1000) })
		sleep(5)

		start := record.Now()
		offer(f)
		sleep(15)
		victim := s.hostOf(shipments[0])
		s.newFault("stop3", victim).pauseFor(3, victim)
		sleep(5)
		s.newFault("kill", victim).stopFor(5, (*node).kill, victim)
		sleep(7)
		f.over.Store(true)
		s.record.Add(record.Event{Kind: record.Flood, Start: start})
		s.expect("complete", "the flood was more than the cluster took", true, f.refusals.Load() > 0)

		s.spray(0.1, func() { s.sendAs(f.caller, s.goodNode(), fee(), 1000) })
		s.awaitWhole("flood")
		f.open.Wait()
		sleep(12)
		s.finish()
	}
}

// addSender makes a token before any node runs, so that all have it from their start.
func (s *stage) addSender(name string) string { return s.addToken(name, "--role", "send") }

// every does something at a steady rate until the flood is over, whatever the answers.
func (f *flood) every(gap time.Duration, do func()) {
	f.open.Go(func() {
		for range time.Tick(gap) {
			if f.over.Load() {
				return
			}
			f.open.Go(do)
		}
	})
}

func (f *flood) count(answers ...record.Event) {
	for _, e := range answers {
		if e.Status == http.StatusTooManyRequests {
			f.refusals.Add(1)
		}
	}
}

// manySends offers some twenty processors' worth of turns, among them fees, in batches and singly.
func manySends(f *flood) {
	toilers, payers := numbered("locker/f", 150), numbered("shipment/f", 50)
	f.track(slices.Concat(toilers, payers)...)
	fee := func(note string) message {
		return f.compose(payers[rand.N(1+rand.N(len(payers)))], "customs_fee", object{"account": keyOf(pick(accounts)), "cents": 1, "note": note})
	}
	draw := func() message {
		if chance(25) {
			return fee("")
		}
		return f.compose(pick(toilers), "toil", object{})
	}
	f.every(20*time.Millisecond, func() {
		messages := make([]message, 100)
		for i := range messages {
			messages[i] = draw()
		}
		f.count(f.batchAs(f.caller, f.anyNode(), messages, 2000)...)
	})
	f.every(4*time.Millisecond, func() { f.count(f.sendAs(f.caller, f.anyNode(), draw(), 2000)) })
	bulk := strings.Repeat("n", 100<<10)
	f.every(100*time.Millisecond, func() { f.count(f.sendAs(f.caller, f.anyNode(), fee(bulk), 2000)) })
}

// largeReplies sends small batches whose states and replies each come to more than a node's memory, and reads those states.
func largeReplies(f *flood) {
	many, body := numbered("crate/f", 150), packing([]byte("ballast"), 1<<20)
	f.track(many...)
	reader := f.addToken("heavy-reader", "--role", "read")
	f.every(3*time.Second, func() {
		var messages []message
		for _, crate := range many {
			messages = append(messages, f.compose(crate, "pack", body))
		}
		f.count(f.batchAs(f.caller, f.anyNode(), messages, 2000)...)
	})
	sleep(2) // for the nodes to load the token
	f.every(2*time.Second, func() {
		n := f.anyNode()
		each(many[:40], func(crate string) {
			e := record.Event{Kind: record.Read, Actor: crate}
			e.Answer = f.answer(f.doFor(&e, n, "GET", route(crate), "", 2000, "Authorization", reader))
			f.record.Add(e)
			f.count(e)
		})
	})
}

// watchMemory records each rise in the peak of a node's resident memory, as the kernel has it.
func (s *stage) watchMemory() {
	peaks := map[int64]int{}
	for ; ; sleep(0.25) {
		for _, n := range s.nodes() {
			pid, kib := n.pid.Load(), 0
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // it may have ended
			_, rest, _ := strings.Cut(string(status), "VmHWM:")
			if fmt.Sscan(rest, &kib); kib > peaks[pid] {
				peaks[pid] = kib
				s.record.Add(record.Event{Kind: record.Resident, Node: n.name, Bytes: kib << 10, Limit: s.plan.memory()})
			}
		}
	}
}

// memory is each node's --memory, or the most that its default can be.
func (p Plan) memory() int {
	if p.flags == nil || !slices.Contains(p.flags(0), "--memory") {
		return 4 << 30
	}
	flags, count, unit := p.flags(0), 0, ""
	_, err := fmt.Sscanf(flags[slices.Index(flags, "--memory")+1], "%d%s", &count, &unit)
	must(err)
	return count << map[string]int{"MiB": 20, "GiB": 30}[unit]
}
