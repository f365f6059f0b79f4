package witness

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/codec"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/placement"
	"github.com/keelhaul/keelhaul/internal/witness/witnesspb"
)

// On three nodes, half of the roster is both peers. With A down, B could not restart
// beside C, although the two are a majority: A may be the only one to know that B's
// disk is old. So on three nodes one peer is enough, with more evidence of B's own.
//
// What must never happen is that two lives go on from one sync number of a disk, for
// the second has forgotten the votes of the first. A life is cleared in one of three ways:
//
//  1. Both peers have a record of it, as in any cluster.
//  2. Its page agrees with the disk (see disk.page), and one peer grants its claim.
//  3. Its last life stopped cleanly and designated a peer, which is trusted and grants
//     its claim. This needs no page, so it serves for a planned reboot.
//
// A second life on the same boot of the same machine has the same page. If the first
// made any sync, the page is ahead of the disk, which rules out 2 and 3.
//
// A second life on another boot or machine has another page, and is refused by any
// peer that the first had asked (see disk.Claim). It remains to show that they meet at one:
//
//   - In 1, an answer counts only once the peer has saved the claim, so both know.
//   - With no designation there is no 3, and only the page that the disk names can use 2.
//     So one of the two lives used 1.
//   - With a designation, 2 takes the designated peer as well, so every way passes it.
//     That is the price of 3, and why a node designates only if it has one peer left.
//     The exception is a peer that has lost its disk, and so can grant nothing any more.
//
// A second life that comes by 1 is left to the marks, as in any cluster.

func isThree(t *placement.Table) bool { return len(t.Members) == 3 }

// clearedByOne reports whether the word of this peer, which has a record, is enough.
func (e *evidence) clearedByOne(t *placement.Table, id ident.Node) bool {
	said, designated := e.peers[id].said, e.origin.Designated
	if !isThree(t) || !t.Seated(id) || said.Ruling != witnesspb.Ruling_RULING_GRANTED {
		return false
	}
	switch e.origin.Verdict {
	case disk.PageAgrees:
		return designated == 0 || designated == id || e.replaced(t, designated)
	case disk.PageLost:
		// An old copy of the peer's disk would have forgotten whom it granted the number to.
		return designated == id && said.Standing == witnesspb.Standing_STANDING_TRUSTED
	}
	return false
}

// oneMayDo tells an operator whose word alone could end the wait, if anyone's could.
func (e *evidence) oneMayDo(t *placement.Table) string {
	switch designated := e.origin.Designated; {
	case !isThree(t) || e.origin.Verdict == disk.PageAhead:
		return ""
	case t.Seated(designated):
		return "the word of " + t.Member(designated).Name + " alone may do; "
	case e.origin.Verdict == disk.PageAgrees:
		return "the word of either may do; "
	}
	return ""
}

// replaced reports whether a disk has lost its seat, or another has answered under its name.
func (e *evidence) replaced(t *placement.Table, old ident.Node) bool {
	if !t.Seated(old) {
		return true
	}
	for id, p := range e.peers {
		if id != old && p.said != nil && p.name == t.Member(old).Name {
			return true
		}
	}
	return false
}

// rollCall asks the peers of a stopping node whether they are there.
type rollCall struct {
	nonce   uint64
	answers chan answer
}

type answer struct {
	from ident.Node
	said *witnesspb.Testimony
}

// Stopping prepares for a planned reboot, which will take the page. If only one of two
// peers is there, it designates that one. Gossip is too slow to say: a peer may have
// failed a moment ago.
func (w *Witness) Stopping() {
	call := &rollCall{nonce: w.cfg.Env.Rand.Uint64(), answers: make(chan answer, 2)}
	w.stopping.Store(call)
	t := w.cfg.Table()
	if t == nil || !isThree(t) || !w.cfg.Disk.Trusted() {
		return
	}
	present := w.callRoll(t, call)
	if len(present) == 2 && w.cfg.Disk.HasPage() {
		return // either peer may be the one to fail, and the page works with both
	}
	for _, m := range t.Members {
		if said := present[m.ID]; said != nil && !said.Stopping && said.Standing != witnesspb.Standing_STANDING_STALE {
			w.cfg.Env.Log.Info("designated a peer, whose word alone will clear this node's disk after a reboot", "peer", m.Name)
			w.cfg.Disk.Designate(m.ID)
			return
		}
	}
}

// callRoll returns the answers of the peers. It awaits each that gossip takes to be alive.
func (w *Witness) callRoll(t *placement.Table, call *rollCall) map[ident.Node]*witnesspb.Testimony {
	question := codec.Encode(&witnesspb.Note{Nonce: call.nonce})
	present := map[ident.Node]*witnesspb.Testimony{}
	for range patience {
		alive, awaited := w.cfg.Alive(), 0
		for _, m := range t.Members {
			if m.ID != w.cfg.Disk.Node() && present[m.ID] == nil && alive[m.ID] != "" {
				w.cfg.Send(m.ID, question)
				awaited++
			}
		}
		for round := time.After(askEvery); awaited > 0; awaited-- {
			select {
			case a := <-call.answers:
				present[a.from] = a.said
			case <-round:
				awaited = 0
			}
		}
	}
	return present
}
