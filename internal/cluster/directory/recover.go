package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Recover is the operator's last resort for groups that have lost most of their
// disks. It asks every node what it holds and returns a plan. It carries the plan
// out only if the request quotes its Confirm, which changes with what would be lost.
//
// No node can tell a lost disk from a long cut; the operator vouches for that.
// Carrying out is one write to the table, which the keepers then obey (takeOver),
// so a crash cannot leave it half done. Its errors are [*api.Error].
func (d *Directory) Recover(ctx context.Context, request api.Recover) (api.Recovery, error) {
	return d.recover(ctx, request, "at an operator's request")
}

func (d *Directory) recover(ctx context.Context, request api.Recover, why string) (api.Recovery, error) {
	if request.Confirm != "" {
		d.confirming.Add(1)
		defer d.confirming.Add(-1)
	}
	// A confirmation goes by the reading that its plan had. Another might outlast every call.
	found, err := d.survey(ctx, request.Confirm == "")
	if err != nil {
		return api.Recovery{}, asProblem(err)
	}
	t := found.table
	d.limitReplays(t, found.survivors)
	salvage := found.withPromises().Salvage(found.survivors, d.Self.ID, found.successors...)
	next := t.With(t.Version, salvage.Rows)
	if !next.Seated(d.Self.ID) {
		return api.Recovery{}, api.Errorf(api.CodeConflict, "%s has no seat in the cluster; ask a node that has", d.Self.Name)
	}
	if err := checkSeatless(next, salvage, d.members.View()); err != nil {
		return api.Recovery{}, err
	}
	if err := checkVersions(t, next, d.members.View()); err != nil {
		return api.Recovery{}, err
	}
	if err := checkRivals(next, salvage); err != nil {
		return api.Recovery{}, err
	}
	if err := checkForks(next, salvage); err != nil {
		return api.Recovery{}, err
	}
	if err := d.compareLogs(ctx, next, salvage, found.survivors); err != nil {
		return api.Recovery{}, err
	}
	plan := describeSalvage(next, salvage, found.unread)
	if t.Restoring && len(plan.Shards) > 0 { // a restore that still runs would go on from where it was, and not load the lost rows again
		return api.Recovery{}, api.Errorf(api.CodeConflict, "the nodes that are left have not seen the restore finish, and so have nothing that its backup lacks; "+
			"bring the others back, or restore again into empty data folders")
	}
	switch {
	case request.Confirm == "":
		return plan, nil
	case request.Confirm != plan.Confirm:
		return plan, api.Errorf(api.CodeConflict, "that plan no longer fits the cluster, and nothing was done; ask for a new one")
	}
	if t.ClusterVersion < d.ReplayVersion {
		if err := d.handOverPromises(ctx, next, salvage.Rows.Shards, found.promises); err != nil {
			return plan, err
		}
	}

	d.Env.Log.Warn("recovering by force "+why, "shards", len(plan.Shards), "directory", plan.Directory, "retiring", nameList(t, salvage.Retire))
	salvage.Rows.Settings = d.settingsAfter(next.Settings, plan)
	if salvage.Forced {
		version := (lineage(t.Version) + 1) << lineageShift
		if err = d.adopt(ctx, t.With(version, salvage.Rows.Stamped(version))); err == nil {
			d.nudge(append(memberIDs(slices.Concat(t.Members, found.successors)), salvage.Readmit...), version)
		}
	} else {
		err = d.orderRecovery(ctx, t, salvage.Rows)
		if waiting := d.votelessInDirectory(t); transient(err) && len(waiting) > 0 {
			err = api.Errorf(api.CodeUnavailable, "%s, and no vote from %s; see /readyz there, and if it waits for disks that are gone for good, "+
				"and its own is no old copy, run `keelhaul vouch` against it first", asProblem(err).Detail, nameList(t, waiting))
		}
	}
	if err != nil {
		return plan, asProblem(err)
	}
	plan.Done = true
	return plan, nil
}

// settingsAfter gives the settings of the history that a plan founds. They are written with its other rows, all or none.
func (d *Directory) settingsAfter(s placement.Settings, _ api.Recovery) *placement.Settings {
	s.History = d.drawHistory()
	return &s
}

// electionWait is long enough for the directory to elect a leader, as it must just after a vouch.
const electionWait = 4 * time.Second

// orderRecovery has the directory's leader write a plan's rows.
func (d *Directory) orderRecovery(ctx context.Context, t *placement.Table, rows placement.Rows) error {
	amendment := encodeRows(rows)
	amendment.Base = t.Version
	request := &pb.Request{Kind: &pb.Request_Amend{Amend: amendment}}
	err := d.order(ctx, t, request)
	for began := time.Now(); transient(err) && time.Since(began) < electionWait && pause(ctx, askInterval/4, nil, nil); {
		if err = d.order(ctx, t, request); api.HasCode(err, api.CodeConflict) { // an earlier try may have lost only its answer
			return api.Errorf(api.CodeConflict, "the table changed meanwhile, perhaps by this very plan; ask for a new one")
		}
	}
	return err
}

// votelessInDirectory lists the directory's replicas that run, but do not vote, as after a reboot. A plan counts on them all the same.
func (d *Directory) votelessInDirectory(t *placement.Table) []ident.Node {
	view := d.members.View()
	return slices.DeleteFunc(slices.Clone(t.Directory.Replicas), func(n ident.Node) bool { return !view.Alive(n) || view.Votes(n, ident.Directory) })
}

// findings is what the living nodes of a cluster have.
type findings struct {
	table      *placement.Table // the newest copy
	survivors  map[ident.Node][]placement.Holding
	successors []placement.Member               // the survivors that have set their disks aside
	promises   map[ident.Node][]placement.Shard // of each survivor that can save any
	unread     []string                         // the survivors that have set aside a disk of which they cannot tell what it held
}

// survey asks every living node of the cluster for its replicas, and takes the newest table.
func (d *Directory) survey(ctx context.Context, reread bool) (*findings, error) {
	living := slices.DeleteFunc(d.members.View().Members(), func(m membership.Member) bool { return m.Cluster == 0 })
	if err := d.mayCoordinate(living); err != nil {
		return nil, err
	}
	nodes := mapped(living, func(m membership.Member) ident.Node { return m.ID })
	found := &findings{survivors: make(map[ident.Node][]placement.Holding), promises: make(map[ident.Node][]placement.Shard)}
	setAside := make([]*placement.Table, len(living)) // of those that have no other table
	excused := make([]bool, len(living))
	var doubted string // whose disk found.table is from, if that was set aside as out of date
	request := &pb.Request{Kind: &pb.Request_Survey{Survey: true}, Page: new(pb.Cursor), Reread: reread}
	for i, o := range d.callAll(ctx, nodes, request) {
		if _, answered := errors.AsType[*api.Error](o.err); o.err != nil && !answered && !errors.Is(o.err, context.DeadlineExceeded) {
			// The connection may have been to the node before its reboot, and idle since.
			o.answer, o.err = d.call(ctx, nodes[i], request)
		}
		if o.err == nil && o.answer.Version > versionOf(d.Table()) {
			o.err = d.pull(ctx, nodes[i])
		} else if o.err == nil {
			o.err = d.checkOlderTable(ctx, nodes[i], o.answer.Version)
		}
		if o.err == nil && o.answer.Update != nil {
			setAside[i], o.err = patch(nil, o.answer.Update)
			excused[i] = o.answer.Excused
		}
		if o.err == nil && versionOf(setAside[i]) > versionOf(found.table) {
			found.table = setAside[i]
			if doubted = ""; slices.ContainsFunc(o.answer.Holdings, (*pb.Holding).GetDoubted) {
				doubted = living[i].Name
			}
		}
		if o.err != nil { // it is alive, so it must not be taken for lost
			return nil, api.Errorf(asProblem(o.err).Code, "cannot plan without %s: %s", living[i].Name, asProblem(o.err).Detail)
		}
		found.survivors[nodes[i]] = mapped(o.answer.Holdings, decodeHolding)
		if o.answer.Unread {
			found.unread = append(found.unread, living[i].Name)
		}
		if o.answer.Promises != nil {
			found.promises[nodes[i]] = decodeRows(o.answer.Promises).Shards
		}
		if o.answer.Version == 0 {
			found.successors = append(found.successors, describedBy(placement.Member{}, living[i]))
		}
	}
	own := d.Table() // only now, since any pull may have changed it
	if err := checkSetAsideTables(own, found.table, setAside, excused, living); err != nil {
		return nil, err
	}
	if versionOf(own) >= versionOf(found.table) {
		found.table = own
	} else if own != nil && doubted != "" {
		return nil, api.Errorf(api.CodeConflict, "the newest table is on a disk that %s set aside as out of date, and no running node has it. %s", doubted, doubtedAdvice(doubted))
	}
	if found.table == nil {
		return nil, api.Errorf(api.CodeConflict, "no running node has a readable copy of the cluster's table; start the others, or see `keelhaul disk inspect`")
	}
	return found, nil
}

// checkOlderTable refuses a survivor that has a rival's table, which no pull has shown since it is not newer.
// Its replicas may still have the later epochs, and would be preferred to this side's.
func (d *Directory) checkOlderTable(ctx context.Context, peer ident.Node, version uint64) error {
	own := d.Table()
	if lineage(version) == 0 || !mayHaveRivals(own) || version == own.Version && own.Seated(peer) {
		return nil
	}
	t, err := d.fetch(ctx, peer, nil)
	if err == nil && areRivals(own, t) {
		return api.Errorf(api.CodeConflict, "its table cannot be taken: %v", errRival)
	}
	return err
}

// checkSetAsideTables is the same for the tables that the living nodes have set aside. It also compares them with the
// newest among them, since the coordinator may have no table, or one from before either recovery.
func checkSetAsideTables(own, newest *placement.Table, setAside []*placement.Table, excused []bool, living []membership.Member) error {
	for i, t := range setAside {
		if t != nil && own != nil && areRivals(own, t) {
			return api.Errorf(api.CodeConflict, "cannot plan without %s: the table that it has set aside cannot be taken: %v", living[i].Name, errRival)
		}
	}
	for i, t := range setAside {
		if t != nil && areRivals(newest, t) {
			return api.Errorf(api.CodeConflict, "%s has set aside a disk of another forced recovery than %s has; stop every node of the side that is to be given up",
				living[i].Name, living[slices.Index(setAside, newest)].Name)
		}
	}
	// A sound disk can look like this too, if the survivors of a recovery had missed a removal. Only an operator can tell.
	for i, t := range setAside {
		missedIt := func(later *placement.Table) bool { return versionOf(later) > t.Version && missedRestart(later, t) }
		if t != nil && !excused[i] && (missedIt(own) || missedIt(newest)) {
			return api.Errorf(api.CodeConflict, "%s has set aside a disk that may be of another forced recovery. If one was abandoned, stop that node. "+
				"If there was none, the disk may have the last copy of a shard: delete the file CONDEMNED in its folder under set-aside, and ask again", living[i].Name)
		}
	}
	return nil
}

// mayCoordinate leaves a recovery to a node that has its disk, for as long as there is one.
func (d *Directory) mayCoordinate(living []membership.Member) error {
	if d.Table() == nil && len(living) > 0 {
		i := slices.IndexFunc(living, membership.Member.Enrolled)
		if i < 0 && d.Self.SetAside {
			return nil
		}
		better := living[max(i, 0)]
		return api.Errorf(api.CodeConflict, "%s has no data to recover from; ask %s, at %s", d.Self.Name, better.Name, better.URL)
	}
	if t := d.Table(); t != nil && !t.Seated(d.Self.ID) {
		return d.mayCoordinateUnseated(t, living)
	}
	if reason := d.Waiting(); reason != "" {
		return api.Errorf(api.CodeConflict, "%s", reason)
	}
	return nil
}

// mayCoordinateUnseated lets a removed node lead a recovery if no member is left. Those that removed it may have
// been copies, or be lost in their turn. It cannot tell that they do not work on elsewhere, so that takes a vouch.
func (d *Directory) mayCoordinateUnseated(t *placement.Table, living []membership.Member) error {
	if i := slices.IndexFunc(living, func(m membership.Member) bool { return t.Seated(m.ID) }); i >= 0 {
		return api.Errorf(api.CodeConflict, "%s was removed from the cluster; ask %s, at %s, or stop that node if it is a copy which has run elsewhere",
			d.Self.Name, living[i].Name, living[i].URL)
	}
	if !d.vouched.Load() {
		return api.Errorf(api.CodeConflict, "%s was removed from the cluster, and cannot tell whether that works on elsewhere; "+
			"if all its members are gone for good, or were copies, run `keelhaul vouch` against this node first", d.Self.Name)
	}
	return nil
}

// checkSoleCoordinator refuses another node's survey while this one carries out a plan. Two at once would each restart the
// directory on itself, with tables that look alike. Each says that it has begun before it surveys the other, and goes on
// saying so until it has its new table. So one of the two is refused, or sees that table, which its plan does not fit.
//
// The survey of the node with the lower identity waits instead, so that the two do not both give up.
func (d *Directory) checkSoleCoordinator(ctx context.Context, from ident.Node, survey *pb.Request) error {
	for from != d.Self.ID && !survey.OnlyRunning && d.confirming.Load() > 0 {
		if from > d.Self.ID || !pause(ctx, settlePoll, nil, nil) {
			return api.Errorf(api.CodeUnavailable, "a recovery is being confirmed there too, and nothing was done here; ask one node alone for a new plan")
		}
	}
	return nil
}

// describeHoldings answers a survey.
func (d *Directory) describeHoldings(ctx context.Context, a *pb.Answer, request *pb.Request) error {
	if !d.Disk.Trusted() {
		return api.Errorf(api.CodeConflict, "it cannot tell whether its disk is an old copy; stop it if it may be a copy that has run elsewhere, "+
			"or if it is the newest that is left, run `keelhaul vouch` against it first")
	}
	if err := d.checkAccusers(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2) // so that the caller learns what it is waiting for
	defer cancel()
	setAside := new(inventory)
	var err error
	if !request.OnlyRunning {
		if setAside, err = d.inventory(ctx); err != nil {
			return err
		}
	}
	a.Unread = setAside.unread
	if a.Promises, err = d.savedPromises(); err != nil {
		return err
	}
	var replicas, remnants []replication.Status
	if d.Table() != nil { // or else its disk is empty, and its store does not run
		if replicas, remnants, err = d.store.Holdings(); err != nil {
			return err
		}
	}
	if err := setAside.checkDescent(replicas); err != nil {
		return err
	}
	if err := setAside.checkAbandoned(d.Table(), replicas); err != nil {
		return err
	}
	for i, r := range slices.Concat(replicas, remnants) {
		a.Holdings = append(a.Holdings, encodeHolding(placement.Holding{
			Report: reportOf(r.Descriptor), LastTerm: r.LastTerm, LastIndex: r.LastIndex, Commit: r.Commit, Log: r.Log, SplitTo: r.SplitTo, Remnant: i >= len(replicas),
		}))
	}
	a.Holdings = append(a.Holdings, mapped(setAside.offered(replicas), encodeHolding)...)
	if setAside.table != nil && d.Table() == nil { // one that is ahead of the table which admitted this node again is of another history
		a.Update, a.NextPage = page(0, setAside.table, request.Page)
		a.Excused = slices.ContainsFunc(setAside.tables, func(t keptTable) bool { return t.Table == setAside.table && t.store.Excused })
	}
	return nil
}

// checkAccusers refuses a survey while this disk and a peer may be of two histories.
func (d *Directory) checkAccusers() error {
	if len(d.store.Accusers()) > 0 { // its terms may be later than the originals', and say nothing of their turns
		return api.Errorf(api.CodeConflict, "a peer saw syncs that its disk never made, so it may be a copy that has run elsewhere; "+
			"stop it, or if it is the disk that the cluster should go on with, run `keelhaul vouch` against it first")
	}
	for _, m := range d.members.View().Members() {
		if d.store.AccusedBy(m.ID) { // a copy accuses its originals just as they do it
			return api.Errorf(api.CodeConflict, "%s saw syncs that its disk never made, so either of the two may be a copy that has run elsewhere; "+
				"stop the one that is, or if shards may restart from either history, run `keelhaul vouch` against %s now", m.Name, d.Self.Name)
		}
	}
	return nil
}

// checkSeatless refuses a plan that passes over the best replica of a shard because its node is in no row, as when two have one name.
func checkSeatless(t *placement.Table, salvage placement.Salvage, view *membership.View) error {
	for _, r := range salvage.Rescues {
		i := slices.IndexFunc(r.Unusable, func(n ident.Node) bool { return t.Member(n) == nil })
		if i < 0 || r.Shard == ident.Directory {
			continue
		}
		m, _ := view.Member(r.Unusable[i])
		advice := "Stop it to go without what it has"
		if holder := t.Named(m.Name); holder != nil {
			advice = fmt.Sprintf("The node at %s has the same name. Stop the one whose disk is to be left out, and keep its folder", holder.Addr)
		}
		return api.Errorf(api.CodeConflict, "%s at %s has more of shard %d than the plan would keep, and can have no seat. %s", m.Name, m.Addr, r.Shard, advice)
	}
	return nil
}

// checkVersions refuses a plan that gives a seat to a node whose program is too old. It would stop as soon as it had the table.
func checkVersions(t, next *placement.Table, view *membership.View) error {
	for _, m := range view.Members() {
		if err := next.CheckVersion(m.Version); err != nil && next.Seated(m.ID) && !t.Seated(m.ID) {
			return api.Errorf(api.CodeConflict, "the plan would give %s a seat, but %v", m.Name, err)
		}
	}
	return nil
}

// checkForks refuses a plan that would drop entries which a survivor knows to be committed, for a shorter log.
func checkForks(t *placement.Table, salvage placement.Salvage) error {
	for _, r := range salvage.Rescues {
		if r.Forked != 0 && r.Shard != ident.Directory {
			return api.Errorf(api.CodeConflict, "shard %d would restart from %s, which has a later term, but lacks entries that %s knows to be committed. "+
				"Either may be a copy which has run elsewhere. Stop the one whose history is to be given up, or if that is on a disk which it set aside, move that out of the data folder",
				r.Shard, t.Member(r.Keeper).Name, nameOf(t, r.Forked))
		}
	}
	return nil
}

func describeSalvage(t *placement.Table, salvage placement.Salvage, unread []string) api.Recovery {
	plan := api.Recovery{Retire: names(t, salvage.Retire), Replace: names(t, salvage.Replace), Readmit: names(t, salvage.Readmit), Directory: salvage.Forced}
	digest := xxhash.New()
	fmt.Fprint(digest, t.Cluster, lineage(t.Version), salvage.Retire, salvage.Replace)
	for _, r := range salvage.Rescues {
		fmt.Fprint(digest, r.Shard, r.Lost, r.Keeper, r.From == nil, t.Shard(r.Shard).Range)
		if r.Shard == ident.Directory {
			continue
		}
		all := t.Shard(r.Shard).Range
		shard := api.ShardRecovery{
			Shard: r.Shard, Start: all.Start, End: all.End, PartOf: r.PartOf,
			Lost: names(t, r.Lost), Keeper: t.Member(r.Keeper).Name, Empty: r.From == nil, Unusable: names(t, r.Unusable),
		}
		if r.From != nil {
			shard.Overwrites = names(t, r.Overwrites)
			shard.LastEntry, shard.Forgone, shard.Unconfirmed = r.From.LastIndex, r.Forgone, r.Unconfirmed
			fmt.Fprintln(digest, r.From.Epoch, r.From.LastTerm, r.From.LastIndex, r.Forgone)
			if len(r.CutShort) > 0 {
				shard.CutShort = mapped(r.CutShort, func(n ident.Node) string { return nameOf(t, n) })
				fmt.Fprint(digest, r.CutShort)
			}
			if r.Donor != nil {
				shard.LogFrom, shard.LastEntry = nameOf(t, r.LogFrom), r.Donor.LastIndex
				fmt.Fprintln(digest, r.LogFrom, r.Donor.LastIndex)
			}
			if r.From.SetAside {
				shard.SetAside = &api.Salvaged{Cut: r.From.Cut, Slices: int(all.End - all.Start), Unreadable: r.From.Lost(all)}
				fmt.Fprint(digest, *shard.SetAside)
			}
			shard.Replanned = r.Replanned // it may be a part of that plan's making, which has missed no split
			if log := cmp.Or(r.Donor, r.From); log.Shard != cmp.Or(r.PartOf, r.Shard) && !r.Replanned {
				shard.SplitFrom = log.Shard
				fmt.Fprint(digest, shard.SplitFrom)
			}
		}
		plan.Shards = append(plan.Shards, shard)
	}
	if len(plan.Shards) > 0 && len(unread) > 0 {
		plan.Unread = slices.Sorted(slices.Values(unread))
		fmt.Fprint(digest, plan.Unread)
	}
	if len(salvage.Rescues) > 0 {
		plan.Confirm = fmt.Sprintf("%08x", uint32(digest.Sum64()))
	}
	// The commands of earlier releases leave out these two warnings, but every one shows the code.
	if len(plan.Unread) > 0 || slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return len(s.CutShort) > 0 }) {
		plan.Confirm += "_damaged_disk_may_have_more"
	}
	return plan
}

// amend accepts a recovery's rows unless one has changed since they were planned.
func amend(t *placement.Table, u *pb.Update) (placement.Rows, error) {
	rows := decodeRows(u)
	overtaken := lineage(u.Base) != lineage(t.Version) ||
		slices.ContainsFunc(rows.Members, func(m placement.Member) bool { now := t.Member(m.ID); return now != nil && now.Stamp > u.Base }) ||
		slices.ContainsFunc(rows.Shards, func(s placement.Shard) bool { now := t.Shard(s.ID); return now != nil && now.Stamp > u.Base })
	if overtaken {
		return placement.Rows{}, api.Errorf(api.CodeConflict, "the table changed meanwhile, and nothing was done; try again")
	}
	if planned := rows.Settings; planned != nil { // the other settings may have changed since
		rows.Settings = new(t.Settings)
		rows.Settings.History = planned.History
	}
	return conflictIf(rows, t.With(t.Version, rows).Check())
}

// takeOver restarts, with this node as the only voter, each group of which a
// recovery made it the keeper.
func (d *Directory) takeOver(t *placement.Table) {
	held := d.held()
	setAside := importer{directory: d, open: map[string]*disk.Remains{}}
	defer setAside.close()
	// Replays come last, since one may wait long for its donor.
	rows := slices.SortedStableFunc(t.Groups, func(a, b *placement.Shard) int { return cmp.Compare(a.LogFrom, b.LogFrom) })
	for _, row := range rows {
		if !row.Recovering || row.Replicas[0] != d.Self.ID || held[row.ID].Epoch >= row.Epoch {
			continue
		}
		var err error
		if row.FromSetAside {
			err = setAside.bringIn(row)
		}
		if err == nil && row.LogFrom != 0 {
			err = d.replay(t, row)
		} else if err == nil {
			err = d.store.Recover(row.ID, row.Range, row.Generation, row.Epoch)
		}
		if err != nil {
			d.Env.Log.Error("could not recover a group; will try again", "shard", row.ID, "error", err)
		}
	}
}
