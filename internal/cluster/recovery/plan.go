package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// A Survey is what the living nodes of one history, and of its ancestors, have.
type Survey struct {
	Coordinator membership.Member
	Living      []membership.Member
	Table       *placement.Table // the newest copy
	Met         []History        // by any node of the table's history
	Strangers   []ident.Node     // living, and of other histories

	Survivors  map[ident.Node][]placement.Holding
	Successors []placement.Member // the survivors that have set their disks aside
	Unread     []string           // the survivors that have set aside a disk of which they cannot tell what it held
}

// A Plan is one way to go on from a survey.
type Plan struct {
	placement.Salvage
	// Next is the table as the plan would leave it, but for its settings and its version.
	Next *placement.Table

	survey  *Survey
	request api.Recover
	floor   ident.Token
}

// Plan refuses if only an operator can tell which of two disks is to go on. Its errors are [*api.Error].
func (s *Survey) Plan(request api.Recover, now time.Time) (*Plan, error) {
	t := s.Table
	terms := placement.Terms{Coordinator: s.Coordinator.ID, Successors: s.Successors, Strangers: s.Strangers, OldFolders: request.OldFolders, Halted: len(s.Met) > 0}
	p := &Plan{Salvage: t.Salvage(s.Survivors, terms), survey: s, request: request}
	p.Next = t.With(t.Version, p.Rows)
	if !p.Next.Seated(s.Coordinator.ID) {
		return nil, conflict("%s has no seat in the cluster; ask a node that has", s.Coordinator.Name)
	}
	known := max(t.Descent.TokenFloor, request.TokensAbove)
	for _, h := range s.Met {
		known = max(known, h.TokenFloor)
	}
	for _, shard := range p.Next.Shards {
		known = max(known, ident.Token(shard.Epoch+1)*api.TokensPerRecovery)
	}
	var err error
	p.floor, err = TokenFloor(now, known)
	return p, cmp.Or(api.CheckTokensAbove(request.TokensAbove), err, p.checkSeatless(), p.checkVersions(), p.checkDoubted(), p.checkForks(), p.checkRestoring())
}

func conflict(format string, args ...any) error { return api.Errorf(api.CodeConflict, format, args...) }

// Found puts the settings of the plan's history, which has that id, among its rows. They are written together.
func (p *Plan) Found(id ident.History) {
	next, settings := p.successor(id), p.Next.Settings
	settings.History, settings.Descent = id, placement.Descent{Ancestors: next.Ancestors, Rivals: next.Rivals, TokenFloor: Stagger(p.floor, id)}
	settings.Unconfirmed = p.leavesUnconfirmed()
	if p.mayMissOrders() && settings.Archive.On() && !settings.Archive.Followed &&
		settings.ClusterVersion >= api.UnconfirmedSettingsVersion {
		settings.Archive.MayBeFollowed = id
	}
	p.Rows.Settings = &settings
}

// mayMissOrders reports whether the plan goes on from a table that no quorum vouches for.
// A standby takes its primary's orders from the archive.
func (p *Plan) mayMissOrders() bool { return p.Forced && !p.Next.StandsBy() }

func (p *Plan) leavesUnconfirmed() bool {
	return p.Next.Unconfirmed || p.mayMissOrders() && p.Next.ClusterVersion >= api.UnconfirmedSettingsVersion
}

func (p *Plan) successor(id ident.History) History {
	return Meetings{HistoryOf(p.survey.Table), p.survey.Met}.Successor(id)
}

// Name also does for a survivor that the table has never had.
func (p *Plan) Name(n ident.Node) string {
	if m := p.Next.Member(n); m != nil {
		return m.Name
	}
	return "node " + n.String()
}

func (p *Plan) names(nodes []ident.Node) (names []string) {
	for _, n := range nodes {
		names = append(names, p.Name(n))
	}
	return names
}

// shards are the rescues of all groups but the directory, which restarts from no log.
func (p *Plan) shards() []placement.Rescue {
	return slices.DeleteFunc(slices.Clone(p.Rescues), func(r placement.Rescue) bool { return r.Shard == ident.Directory })
}

// checkSeatless refuses a plan that passes over the best replica of a shard because its node is in no row, as when two have one name.
func (p *Plan) checkSeatless() error {
	for _, r := range p.shards() {
		for _, m := range p.survey.Living {
			if !slices.Contains(r.Unusable, m.ID) || p.Next.Member(m.ID) != nil {
				continue
			}
			advice := "Stop it to go without what it has"
			if holder := p.Next.Named(m.Name); holder != nil {
				advice = fmt.Sprintf("The node at %s has the same name. Stop the one whose disk is to be left out, and keep its folder", holder.Addr)
			}
			return conflict("%s at %s has more of shard %d than the plan would keep, and can have no seat. %s", m.Name, m.Addr, r.Shard, advice)
		}
	}
	return nil
}

// checkVersions refuses a plan that gives a seat to a node whose program is too old. It would stop as soon as it had the table.
func (p *Plan) checkVersions() error {
	for _, m := range p.survey.Living {
		if err := p.Next.CheckVersion(m.Version); err != nil && p.Next.Seated(m.ID) && !p.survey.Table.Seated(m.ID) {
			return conflict("the plan would give %s a seat, but %v", m.Name, err)
		}
	}
	return nil
}

// checkDoubted refuses a plan that prefers a disk which was set aside as out of date to a replica that runs, or that is under no such doubt.
// That disk is either a copy that went on elsewhere, or has the last of some acknowledged turns.
func (p *Plan) checkDoubted() error {
	for _, r := range p.shards() {
		if r.Rival != 0 {
			return conflict("shard %d would restart from a disk that %s set aside as out of date, and not from the replica on %s. %s",
				r.Shard, p.Name(r.Keeper), p.Name(r.Rival), DoubtedAdvice(p.Name(r.Keeper)))
		}
	}
	return nil
}

// DoubtedAdvice says how to leave such a disk out, or let it count.
func DoubtedAdvice(node string) string {
	return "That disk may be a copy which has run elsewhere. `keelhaul disk inspect` on " + node + " names its folder: move that out of the data folder, " +
		"or if shards may restart from that history, delete the file CONDEMNED in it"
}

// checkForks refuses a plan that would drop entries which a survivor knows to be committed, for a shorter log.
func (p *Plan) checkForks() error {
	for _, r := range p.shards() {
		if r.Forked != 0 {
			return conflict("shard %d would restart from %s, which has a later term, but lacks entries that %s knows to be committed. "+
				"Either may be a copy which has run elsewhere. Stop the one whose history is to be given up, or if that is on a disk which it set aside, move that out of the data folder",
				r.Shard, p.Name(r.Keeper), p.Name(r.Forked))
		}
	}
	return nil
}

// checkRestoring refuses since a restore that still runs would go on from where it was, and not load the lost rows again.
// And a part of the rows is no earlier state of a shard, even if the restore has ended on other nodes.
func (p *Plan) checkRestoring() error {
	if p.survey.Table.Restoring && len(p.shards()) > 0 {
		return conflict("the nodes that are left have not seen the restore finish, and so have nothing that its backup lacks; " +
			"bring the others back, or restore again into empty data folders")
	}
	for _, r := range p.shards() {
		// A sole voter has missed nothing.
		if log := cmp.Or(r.Donor, r.From); p.survey.Table.Backup != "" && log != nil && log.Unhosted && len(log.Voters) > 1 {
			return conflict("shard %d would restart from %s, which missed the end of its restore, and may have actors without their ids, timers and mail; "+
				"bring the others back, or restore again into empty data folders, or stop %[2]s to go without what it has", r.Shard, p.Name(r.Keeper))
		}
	}
	return nil
}

// Describe is the plan as an operator sees it. Its Confirm changes with what would be lost or given up.
func (p *Plan) Describe() api.Recovery {
	t, request := p.Next, p.request
	if len(p.Rescues) == 0 && request.TokensAbove < max(t.Descent.TokenFloor, 1) {
		return api.Recovery{}
	}
	plan := api.Recovery{
		Retire: p.names(p.Retire), Replace: p.names(p.Replace), Readmit: p.names(p.Readmit),
		Directory: p.Forced, TokenFloor: p.floor, OldFolders: request.OldFolders,
	}
	if p.mayMissOrders() {
		plan.Settings, plan.Unconfirmed = t.Kept(), p.leavesUnconfirmed()
	}
	for _, h := range p.survey.Met {
		plan.GivesUp = append(plan.GivesUp, h.ID.String())
	}
	slices.Sort(plan.GivesUp)
	digest := xxhash.New()
	fmt.Fprint(digest, t.Cluster, t.History, placement.RestartOf(t.Version), p.Retire, p.Replace, p.Forced, plan.GivesUp, request.TokensAbove, request.OldFolders)
	for _, r := range p.shards() {
		shard := p.describeShard(r)
		fmt.Fprintln(digest, r.Shard, r.Lost, r.Keeper, r.CutShort, r.LogFrom, shard.Start, shard.End, shard.Empty, shard.LastEntry, shard.Forgone, shard.SplitFrom, shard.SetAside)
		if r.From != nil {
			fmt.Fprintln(digest, r.From.Epoch, r.From.LastTerm, r.From.LastIndex)
		}
		plan.Shards = append(plan.Shards, shard)
	}
	if len(plan.Shards) > 0 {
		plan.Unread = slices.Sorted(slices.Values(p.survey.Unread))
		fmt.Fprint(digest, plan.Unread)
	}
	plan.Confirm = fmt.Sprintf("%08x", uint32(digest.Sum64()))
	// The commands of earlier releases leave out these warnings, but every one shows the code.
	if len(plan.Unread) > 0 || slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return len(s.CutShort) > 0 }) {
		plan.Confirm += "_damaged_disk_may_have_more"
	}
	if len(plan.GivesUp) > 0 {
		plan.Confirm += "_gives_up_another_history"
	}
	return plan
}

func (p *Plan) describeShard(r placement.Rescue) api.ShardRecovery {
	all := p.Next.Shard(r.Shard).Range
	shard := api.ShardRecovery{
		Shard: r.Shard, Start: all.Start, End: all.End, PartOf: r.PartOf,
		Lost: p.names(r.Lost), Keeper: p.Name(r.Keeper), Empty: r.From == nil, Unusable: p.names(r.Unusable),
	}
	if r.From == nil {
		return shard
	}
	shard.Overwrites, shard.CutShort = p.names(r.Overwrites), p.names(r.CutShort)
	shard.LastEntry, shard.Forgone, shard.Unconfirmed = r.From.LastIndex, r.Forgone, r.Unconfirmed
	if r.Donor != nil {
		shard.LogFrom, shard.LastEntry = p.Name(r.LogFrom), r.Donor.LastIndex
	}
	if r.From.SetAside {
		shard.SetAside = &api.Salvaged{Cut: r.From.Cut, Slices: int(all.End - all.Start), Unreadable: r.From.Lost(all)}
	}
	shard.Replanned = r.Replanned // it may be a part of that plan's making, which has missed no split
	if log := cmp.Or(r.Donor, r.From); log.Shard != cmp.Or(r.PartOf, r.Shard) && !r.Replanned {
		shard.SplitFrom = log.Shard
	}
	return shard
}
