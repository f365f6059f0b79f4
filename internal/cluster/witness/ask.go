package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/witness/witnesspb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Questions go out in rounds. Who is asked when decides only how soon the verdict
// comes: what it takes is in evidence.go.
const (
	askEvery = 100 * time.Millisecond

	// A round asks every replica peer, and this many of the others. The answers
	// must fit a socket's buffer, and a node that waits long for the rest of its
	// cluster must not spend its processor on the absent.
	aliveEachRound, absentEachRound = 100, 16

	// patience is for how many rounds a replica peer is awaited although gossip does
	// not know it. A starved process skips rounds, and so does not blame the peer.
	patience = 12

	// After a reboot, a cluster of one listens for this many rounds. That is time for
	// several beats from any node that has it in its roster, or to reach those of --join.
	listenRounds, seekRounds = 7, 2 * patience

	// witnessRounds is for how long a stale disk stays on as a witness for peers that are down.
	witnessRounds = 300
)

// ask sends a round of questions.
func (w *Witness) ask(t *placement.Table, alive map[ident.Node]string) {
	note := &witnesspb.Note{Nonce: w.nonce}
	if claim := w.cfg.Disk.Origin().Claim; isThree(t) {
		note.Syncs, note.Page = claim.Syncs, claim.Page
	}
	question := codec.Encode(note)
	for _, id := range w.nextRound(t, alive) {
		w.cfg.Send(id, question)
	}
	w.askIndirectly(alive, question)
}

// askIndirectly repeats a question through a third node, another in each round, for the peers that are alive and
// have been asked for long. Gossip keeps a peer alive whose link to this node is cut, and the check would wait for the heal.
// To give such a peer up would be simpler, but it may be the only one to know that the disk is old.
func (w *Witness) askIndirectly(alive map[ident.Node]string, question []byte) {
	var silent, heard []ident.Node
	w.mu.Lock()
	for _, id := range slices.Sorted(maps.Keys(alive)) {
		p := w.evidence.peers[id]
		if p != nil && p.owes && p.asked > patience { // even if it has answered once: its claim may be pending
			silent = append(silent, id)
		}
		if p != nil && p.said != nil {
			heard = append(heard, id)
		}
	}
	w.mu.Unlock()
	if len(heard) == 0 || w.cfg.SendVia == nil {
		return
	}
	for _, id := range silent {
		if via := heard[w.cfg.Env.Rand.IntN(len(heard))]; via != id {
			w.cfg.SendVia(via, id, question)
		}
	}
}

// nextRound chooses among the peers whose answer could change the verdict.
func (w *Witness) nextRound(t *placement.Table, alive map[ident.Node]string) []ident.Node {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.evidence.rounds++
	var near, up, absent []ident.Node
	replicas := t.ReplicaPeers(w.evidence.self)
	outOfDate := w.stale.Load() || w.evidence.origin.Verdict == disk.PageAhead
	consider := func(id ident.Node, name string) {
		p := w.evidence.peers[id]
		if p == nil {
			p = &peer{name: name}
			w.evidence.peers[id] = p
		}
		p.owes = false
		switch {
		case p.said != nil && !isThree(t) && !(outOfDate && p.said.Standing == witnesspb.Standing_STANDING_ASKING):
		case replicas[id]:
			near = append(near, id)
		case alive[id] != "":
			up = append(up, id)
		default:
			absent = append(absent, id)
		}
	}
	for _, m := range t.Members {
		if m.ID != w.evidence.self {
			consider(m.ID, m.Name)
		}
	}
	for id, name := range alive {
		if id != w.evidence.self && t.Member(id) == nil && (t.Named(name) != nil || len(t.Members) == 1) {
			consider(id, name)
		}
	}

	round := slices.Concat(near, w.draw(up, aliveEachRound), w.draw(absent, absentEachRound))
	for _, id := range round {
		p := w.evidence.peers[id]
		p.asked, p.owes = p.asked+1, true
	}
	w.owed = len(round)
	return round
}

// draw picks up to n at random, so that nodes which start together ask different peers.
func (w *Witness) draw(ids []ident.Node, n int) []ident.Node {
	w.cfg.Env.Rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[:min(n, len(ids))]
}

// Noted takes in an answer, or replies to a question. It replies whatever the
// state of its own disk, or a cluster that was all restarted would wait for itself.
func (w *Witness) Noted(from ident.Node, packet []byte) (reply []byte) {
	var note witnesspb.Note
	switch {
	case note.UnmarshalVT(packet) != nil:
	case note.Testimony == nil:
		return w.answer(from, &note)
	case note.Nonce == w.nonce: // what cleared an earlier life says nothing of the syncs since
		w.hear(from, note.Testimony)
	}
	return nil
}

// answer replies at once. If a claim has yet to be saved, a second answer follows.
func (w *Witness) answer(to ident.Node, question *witnesspb.Note) []byte {
	w.cfg.Disk.Announce(to)
	said := w.testify(to)
	if question.Page != 0 {
		claim := disk.Claim{Syncs: question.Syncs, Page: question.Page}
		switch granted, ruled := w.cfg.Disk.Rule(to, claim, func() { w.cfg.Send(to, w.answer(to, question)) }); {
		case !ruled:
			said.Ruling = witnesspb.Ruling_RULING_PENDING
		case granted:
			said.Ruling = witnesspb.Ruling_RULING_GRANTED
		default:
			said.Ruling = witnesspb.Ruling_RULING_REFUSED
		}
	}
	return codec.Encode(&witnesspb.Note{Nonce: question.Nonce, Testimony: said})
}

func (w *Witness) testify(about ident.Node) *witnesspb.Testimony {
	said := &witnesspb.Testimony{
		Mark:       w.cfg.Disk.Mark(about),
		RolledBack: w.cfg.Disk.Origin().Verdict == disk.PageAhead,
	}
	if t := w.cfg.Table(); t != nil {
		said.Table = t.Version
	}
	if w.cfg.Disk.Trusted() {
		said.Standing = witnesspb.Standing_STANDING_TRUSTED
	} else if w.stale.Load() {
		said.Standing = witnesspb.Standing_STANDING_STALE
	}
	return said
}

func (w *Witness) hear(from ident.Node, said *witnesspb.Testimony) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.evidence.peers[from]
	if p == nil { // another node has the address of the one that was asked
		return
	}
	p.heard = time.Now()
	// Answers overtake each other, and a peer may crash before saving what it said.
	p.said = &witnesspb.Testimony{
		Mark:     max(said.Mark, p.said.GetMark()),
		Table:    max(said.Table, p.said.GetTable()),
		Standing: max(said.Standing, p.said.GetStanding()),
		Ruling:   max(said.Ruling, p.said.GetRuling()),

		RolledBack: said.RolledBack,
	}
	// Weighing reads the whole table, so it is done for a round and not for an answer.
	if p.owes && said.Ruling != witnesspb.Ruling_RULING_PENDING {
		p.owes = false
		if w.owed--; w.owed == 0 {
			wake.Up(w.news)
		}
	}
}
