package directory

import (
	"context"
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
	"github.com/keelhaul/keelhaul/internal/replication"
)

func enrolled(members []membership.Member) (nodes []ident.Node) {
	for _, m := range members {
		if m.Enrolled() {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

// cannotPlan is for a node that is alive, and so must not be taken for lost.
func cannotPlan(without string, err error) error {
	return api.Errorf(asProblem(err).Code, "cannot plan without %s: %s", without, asProblem(err).Detail)
}

// survey asks every living node of this history and its ancestors for its replicas, and takes the newest table.
func (d *Directory) survey(ctx context.Context, question *pb.Request) (*recovery.Survey, error) {
	found := &recovery.Survey{Coordinator: d.Self, Survivors: make(map[ident.Node][]placement.Holding)}
	if err := d.sortByHistory(ctx, found); err != nil {
		return nil, err
	}
	if err := d.mayCoordinate(found.Living); err != nil {
		return nil, err
	}
	history := d.History()
	outcomes := d.callAll(ctx, mapped(found.Living, func(m membership.Member) ident.Node { return m.ID }), question)
	for i, m := range found.Living {
		a, err := outcomes[i].answer, outcomes[i].err
		if err == nil && ident.History(a.History) == history && a.Version > versionOf(d.Table()) {
			err = d.pull(ctx, m.ID)
		}
		if err == nil && (d.History() != history || !d.greeter.meetings().Own.Continues(ident.History(a.History))) {
			err = errors.New("another recovery has just been carried out; ask for a new plan")
		}
		if err != nil {
			return nil, cannotPlan(m.Name, err)
		}
		found.Survivors[m.ID] = mapped(a.Holdings, decodeHolding)
		if a.Unread {
			found.Unread = append(found.Unread, m.Name)
		}
		if a.Version == 0 {
			found.Successors = append(found.Successors, describedBy(placement.Member{}, m))
		}
	}
	found.Met = d.greeter.meetings().Met
	answers := mapped(outcomes, func(o outcome) *pb.Answer { return o.answer })
	if err := d.chooseTable(found, answers); err != nil {
		return nil, err
	}
	return found, checkStores(found, answers)
}

// sortByHistory greets every living node of the cluster. So the plan knows of all that any node of this history has met.
func (d *Directory) sortByHistory(ctx context.Context, found *recovery.Survey) error {
	living := slices.DeleteFunc(d.members.View().Members(), func(m membership.Member) bool { return m.Cluster == 0 })
	nodes := mapped(living, func(m membership.Member) ident.Node { return m.ID })
	outcomes := d.greeter.greetAll(ctx, nodes)
	for i, o := range outcomes {
		if _, answered := errors.AsType[*api.Error](o.err); o.err != nil && !answered && !errors.Is(o.err, context.DeadlineExceeded) {
			// The connection may have been to the node before its reboot, and idle since.
			o = d.greeter.greetAll(ctx, nodes[i:i+1])[0]
		}
		switch own := d.greeter.meetings().Own; {
		case o.err != nil:
			return cannotPlan(living[i].Name, o.err)
		case d.Table() == nil || own.Continues(ident.History(o.answer.History)):
			found.Living = append(found.Living, living[i])
		default:
			found.Strangers = append(found.Strangers, nodes[i])
		}
	}
	return nil
}

// chooseTable prefers a table that a successor has set aside to this node's own, if it is later and this node could have it.
func (d *Directory) chooseTable(found *recovery.Survey, answers []*pb.Answer) error {
	own := d.Table() // only now, since any pull may have changed it
	found.Table = own
	var doubted string // whose disk the table is from, if that was set aside as out of date
	for i, a := range answers {
		if a.Update == nil {
			continue
		}
		t, err := patch(nil, a.Update)
		if err != nil {
			return cannotPlan(found.Living[i].Name, err)
		}
		fits := own == nil || t.History == own.History || recovery.GoesOver(d.Self.ID, own, t)
		if fits && (found.Table == nil || recovery.Later(t, found.Table)) {
			if found.Table, doubted = t, ""; slices.ContainsFunc(a.Holdings, (*pb.Holding).GetDoubted) {
				doubted = found.Living[i].Name
			}
		}
	}
	switch {
	case found.Table == nil:
		return api.Errorf(api.CodeConflict, "no running node has a readable copy of the cluster's table; start the others, or see `keelhaul disk inspect`")
	case own != nil && doubted != "":
		return api.Errorf(api.CodeConflict, "the newest table is on a disk that %s set aside as out of date, and no running node has it. %s", doubted, recovery.DoubtedAdvice(doubted))
	}
	return nil
}

// checkStores refuses a store that was set aside in a history from which the plan's does not go on. Its replicas may
// have the later epochs, and would be preferred. Whether that history was abandoned only an operator can tell.
func checkStores(found *recovery.Survey, answers []*pb.Answer) error {
	history := recovery.HistoryOf(found.Table)
	for i, a := range answers {
		for _, store := range a.Stores {
			if !history.Continues(ident.History(store.History)) || store.History == 0 && store.Recovered {
				return api.Errorf(api.CodeConflict, "%s has set aside a disk that may be of another forced recovery. If that one was abandoned, stop that node, or move %s out of the data folder. "+
					"If shards may restart from that history, delete the file CONDEMNED in it", found.Living[i].Name, store.Path)
			}
		}
	}
	return nil
}

// mayCoordinate leaves a recovery to a member that has its disk, for as long as there is one.
// A removed node may lead one if no member is left. Those that removed it may have been copies, or be lost in their turn.
func (d *Directory) mayCoordinate(living []membership.Member) error {
	t := d.Table()
	if t != nil {
		if i := slices.IndexFunc(living, func(m membership.Member) bool { return t.Seated(m.ID) }); i >= 0 && !t.Seated(d.Self.ID) {
			return api.Errorf(api.CodeConflict, "%s was removed from the cluster; ask %s, at %s, or stop that node if it is a copy which has run elsewhere",
				d.Self.Name, living[i].Name, living[i].URL)
		}
		return nil
	}
	i := slices.IndexFunc(living, membership.Member.Enrolled)
	switch {
	case len(living) == 0:
		return api.Errorf(api.CodeConflict, "%s", d.Waiting())
	case i < 0 && d.Self.SetAside:
		return nil
	}
	better := living[max(i, 0)]
	return api.Errorf(api.CodeConflict, "%s has no data to recover from; ask %s, at %s", d.Self.Name, better.Name, better.URL)
}

// removedByTheAbsent reports whether this node knows of its removal by nodes that a recovery here would not stop, since they are out of reach.
// It is for after [Directory.mayCoordinate], which refuses a node without a seat if any member is in reach.
func (d *Directory) removedByTheAbsent() bool {
	t, m := d.Table(), d.greeter.meetings()
	return t != nil && !t.Seated(d.Self.ID) || slices.ContainsFunc(m.Met, func(h recovery.History) bool {
		return h.Knows(m.Own.ID) && !slices.ContainsFunc(d.members.View().Members(), func(peer membership.Member) bool { return peer.History == h.ID })
	})
}

// checkSoleCoordinator refuses another node's survey while this one carries out a plan. Two at once would found two
// histories, which would stop each other. Each says that it has begun before it surveys the other, and goes on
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
	if !request.OldFolders && !d.Disk.Trusted() {
		return api.Errorf(api.CodeConflict, "it cannot tell whether its disk is an old copy; stop it if it may be a copy that has run elsewhere, "+
			"run `keelhaul vouch` against it first if its disk is current, or if old folders were put back on purpose, pass --old-folders")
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
	var replicas, remnants []replication.Status
	switch {
	case d.Table() == nil: // its disk is empty, and its store does not run
	case d.Disk.Trusted():
		replicas, remnants, err = d.store.Holdings()
	default: // nor does that of an old copy
		replicas, remnants, err = d.store.SavedHoldings()
	}
	if err != nil {
		return err
	}
	if err := setAside.checkDescent(replicas); err != nil {
		return err
	}
	for i, r := range slices.Concat(replicas, remnants) {
		begun := true
		if !request.OnlyRunning && d.Table().Backup != "" {
			if begun, err = d.store.Begun(r.Descriptor, i >= len(replicas)); err != nil {
				return err
			}
		}
		a.Holdings = append(a.Holdings, encodeHolding(placement.Holding{
			Report: reportOf(r.Descriptor), LastTerm: r.LastTerm, LastIndex: r.LastIndex, Commit: r.Commit, Log: r.Log, SplitTo: r.SplitTo, Remnant: i >= len(replicas),
			Unhosted: !begun,
		}))
	}
	a.Holdings = append(a.Holdings, mapped(setAside.offered(replicas), encodeHolding)...)
	a.Stores, a.Unread = setAside.histories(replicas), setAside.unread
	if setAside.table != nil && d.Table() == nil {
		a.Update, a.NextPage = page(0, setAside.table, request.Page)
	}
	if request.OldFolders && request.Founds != 0 {
		d.rewindsTo.Store(request.Founds)
	}
	return nil
}

// checkAccusers refuses a survey while this disk and a peer may be of two histories.
func (d *Directory) checkAccusers() error {
	if len(d.store.Peers.Accusers()) > 0 { // its terms may be later than the originals', and say nothing of their turns
		return api.Errorf(api.CodeConflict, "a peer saw syncs that its disk never made, so it may be a copy that has run elsewhere; "+
			"stop it, or if it is the disk that the cluster should go on with, run `keelhaul vouch` against it first")
	}
	for _, m := range d.members.View().Members() {
		if d.store.Peers.AccusedBy(m.ID) { // a copy accuses its originals just as they do it
			return api.Errorf(api.CodeConflict, "%s saw syncs that its disk never made, so either of the two may be a copy that has run elsewhere; "+
				"stop the one that is, or if shards may restart from either history, run `keelhaul vouch` against %s now", m.Name, d.Self.Name)
		}
	}
	return nil
}
