package membership

import (
	"net/netip"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/membership/membershippb"
)

// largeSets holds the sets of waiting replicas that are too large for a profile, which then has only a
// digest. A reader asks the node for the set, and then others too. The digest vouches for it whoever
// answers, so it gets round a cut link as the profile did.
type largeSets map[ident.Node]*largeSet

type largeSet struct {
	digest Shards
	set    Shards  // the digest, until the set has come
	heard  instant // of the digest
	asked  instant
}

func (s *largeSet) missing() bool { return s.set == s.digest }

// fill replaces the members' digests by their sets. While one is on its way, the member's votes stay as they
// were in the last view, as if the profile were late too. If it does not come, the member has none.
func (sets largeSets) fill(members []Member, last *View, now instant) {
	inUse := map[ident.Node]bool{}
	for i := range members {
		m := &members[i]
		if !m.Voteless.isDigest() {
			continue
		}
		s := sets[m.ID]
		if s == nil || s.digest != m.Voteless {
			s = &largeSet{digest: m.Voteless, set: m.Voteless, heard: now}
		}
		sets[m.ID], inUse[m.ID], m.Voteless = s, true, s.set
		if before, _ := last.Member(m.ID); s.missing() && before.Willing && now.since(s.heard) < leaseTerm {
			m.Voteless = before.Voteless
		}
	}
	for id := range sets {
		if !inUse[id] {
			delete(sets, id)
		}
	}
}

// askForSets sends the questions that are due.
func (m *Membership) askForSets() {
	type question struct {
		beat *membershippb.Beat
		to   netip.AddrPort
	}
	var questions []question
	m.mu.Lock()
	members, now := m.View().members, m.clock.now()
	for i := range members {
		s := m.largeSets[members[i].ID]
		if s == nil || !s.missing() || s.asked != never && now.since(s.asked) < challengeGap {
			continue
		}
		peers := []ident.Node{members[i].ID}
		if s.asked != never {
			peers = append(peers, members[m.cfg.Env.Rand.IntN(len(members))].ID)
		}
		b := m.newBeat()
		s.asked, b.AskShards = now, []byte(s.digest.form)
		for _, peer := range peers {
			if addr, ok := m.addrOf(peer); ok {
				questions = append(questions, question{b, addr})
			}
		}
	}
	m.mu.Unlock()
	for _, q := range questions {
		m.send(q.beat, q.to)
	}
}

// receiveSet handles a question or its answer.
func (m *Membership) receiveSet(b *membershippb.Beat, from netip.AddrPort) {
	told := Shards{string(b.Shards)}
	digest := told.digest()
	m.mu.Lock()
	answer := m.newBeat()
	for _, s := range m.largeSets {
		if s.digest == digest {
			s.set = told
		} else if s.digest.form == string(b.AskShards) && !s.missing() {
			answer.Shards = []byte(s.set.form)
		}
	}
	m.mu.Unlock()
	if len(answer.Shards) > 0 {
		m.send(answer, from)
	} else if len(b.Shards) > 0 {
		wake.Up(m.stirred)
	}
}
