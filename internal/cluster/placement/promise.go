package placement

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A Promise is what a confirmed plan said that a shard would keep of a store that was set aside. Such a disk is
// failing, and may lose more before it is read. Its shard then waits, and the next [Table.Salvage] plans it anew.
//
// The zero Promise asks for nothing. A row has it if it needs no such store, and in a table from before cluster version 7.
type Promise struct {
	// The log is that of this Shard and Epoch, and reaches at least to Last.
	Shard ident.Shard
	Epoch uint32
	Last  ident.Entry
	// Unreadable is how many of the row's slices may start afresh.
	Unreadable int
}

// promise is what restarting from the source keeps.
func (p source) promise() Promise {
	log := p.from.Holding
	if p.donor.Holding != nil {
		log = p.donor.Holding
	}
	if log == nil || !log.SetAside {
		return Promise{}
	}
	return Promise{Shard: log.Shard, Epoch: log.Epoch, Last: ident.Entry{Index: log.LastIndex, Term: log.LastTerm}, Unreadable: p.from.Lost(p.slices)}
}

// hasLog reports whether h has the promised log.
func (p Promise) hasLog(h *Holding) bool {
	return p == Promise{} || h.Shard == p.Shard && h.Epoch == p.Epoch && !p.Last.Later(ident.Entry{Index: h.LastIndex, Term: h.LastTerm})
}

// MayRestartFrom reports whether a holding has all that the row's plan said it would keep of its keeper's.
func (s *Shard) MayRestartFrom(h *Holding) bool {
	p := s.Promised
	return h.Covers(s) && (p == Promise{} || h.Lost(s.Range) <= p.Unreadable && (s.LogFrom != 0 || p.hasLog(h)))
}

// awaitsWhatIsLost reports whether the keeper has yet to get rows or a log from a store that was set aside, and will not get them.
func (s *Shard) awaitsWhatIsLost(usable []survivor) bool {
	if !s.FromSetAside && s.LogFrom == 0 {
		return false
	}
	donors := slices.DeleteFunc(slices.Clone(usable), func(f survivor) bool { return f.node != s.LogFrom || !s.Promised.hasLog(f.Holding) })
	willDo := func(f survivor) bool {
		return f.SetAside == s.FromSetAside && s.MayRestartFrom(f.Holding) && (s.LogFrom == 0 || donorFor(f, s.Range, donors).Holding != nil)
	}
	return !slices.ContainsFunc(usable, func(f survivor) bool { return f.node == s.Replicas[0] && (f.Epoch >= s.Epoch || willDo(f)) })
}

// withPromised adds to a shard's holders the log that an earlier plan promised, as a replica of which no slice can be read.
// So the new plan counts what it forgoes of that, even if the disk is gone.
func (s *Shard) withPromised(holders []survivor, survivingNode ident.Node) []survivor {
	p := s.Promised
	if p == (Promise{}) {
		return holders
	}
	return append(slices.Clone(holders), survivor{node: survivingNode, Holding: &Holding{
		Report:   Report{Shard: p.Shard, Range: s.Range, Epoch: p.Epoch, Generation: s.Generation},
		LastTerm: p.Last.Term, LastIndex: p.Last.Index, SetAside: true, Unreadable: []ident.Range{s.Range},
	}})
}
