package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/values/gate"
)

// There is no Raft group yet to settle a race between two calls of Init, so each
// first reserves every node that it can see, and gives way if any is taken. Two
// that could see a node in common thus never both go on. A reservation lapses,
// in case the node that made it has died.
const (
	reservationLife = 15 * time.Second
	initRetry       = 400 * time.Millisecond
	initTimeout     = 5 * time.Minute
	enrolPoll       = 20 * time.Millisecond
	enrolTimeout    = 30 * time.Second
)

type reservation struct {
	cluster ident.Cluster
	made    time.Time
}

// bars reports whether the reservation keeps the node out of c.
func (r reservation) bars(c ident.Cluster) bool {
	return r.cluster != 0 && r.cluster != c && time.Since(r.made) < reservationLife
}

func alreadyFounded(name string, setAside bool) error {
	if setAside {
		return api.Errorf(api.CodeAlreadyInitialized, "%s already belongs to a cluster, and has set its disk aside; %s", name, setAsideAdvice)
	}
	return api.Errorf(api.CodeAlreadyInitialized, "%s already belongs to a cluster; new nodes join it by themselves", name)
}

func (d *Directory) reserve(ctx context.Context, c ident.Cluster) error {
	return d.exclusively(ctx, func() error {
		switch {
		case d.Disk.Remembered() != 0:
			return alreadyFounded(d.Self.Name, d.Table() == nil)
		case d.reservation.bars(c):
			return api.Errorf(api.CodeConflict, "another init has reserved %s", d.Self.Name)
		}
		d.reservation = reservation{c, time.Now()}
		return d.Disk.Reserve()
	})
}

func (d *Directory) release(ctx context.Context, c ident.Cluster) error {
	return d.exclusively(ctx, func() error {
		if d.reservation.cluster == c {
			d.reservation = reservation{}
		}
		return nil
	})
}

// Init waits for enough nodes, founds a cluster on all that have come, and
// returns once each has saved it. Its errors are [*api.Error].
func (d *Directory) Init(ctx context.Context, request api.Init) error {
	charter := placement.Charter{Shards: request.Shards, Replicas: request.Replicas, Retention: time.Duration(request.RetentionMs) * time.Millisecond}
	charter.DisksNeverRestored = request.DisksNeverRestored
	if r := request.Restore; r != nil {
		charter.Schemas, charter.HoldDates = r.Schemas, r.HoldDatesMs
		charter.BackupDated = r.AllBreaksDated && r.ClusterVersion >= placement.DatedBackupsVersion
		charter.ServiceHolds = r.ServiceHolds
		charter.LeastRetention = time.Duration(max(r.LeastRetentionMs, 0)) * time.Millisecond
		charter.Unconfirmed = r.Unconfirmed && r.ClusterVersion >= api.UnconfirmedSettingsVersion
		if mayHaveHeldUndated(r) {
			charter.HoldDates = []int64{0}
		}
		charter.Schemas = gate.Restored(charter.Schemas, r.ClusterVersion)
		if err := cmp.Or(d.canRestore(r), checkStandby(r)); err != nil {
			return err
		}
		charter.Standby = r.Standby
		charter.Backup, charter.Epoch, charter.Ancestor = r.Backup, r.Recoveries, ancestorOf(r)
		var err error
		if charter.TokenFloor, err = floorAfter(r, d.Env.Now()); err != nil {
			return err
		}
	}
	if err := checkRetention(request); err != nil {
		return err
	}
	if err := charter.Check(); err != nil {
		return api.Errorf(api.CodeInvalid, "%v", err)
	}
	if request.Nodes < 1 || request.Nodes > placement.MaxSeats {
		return api.Errorf(api.CodeInvalid, "nodes must be from 1 to %d, not %d", placement.MaxSeats, request.Nodes)
	}
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	defer context.AfterFunc(d.ctx, cancel)()

	for {
		changed := d.members.Changed()
		t, err := d.tryFounding(ctx, request.Nodes, charter)
		switch {
		case err == nil:
			return d.awaitFounders(ctx, t)
		case !transient(err):
			return err
		case !pause(ctx, d.Env.Jitter(initRetry), changed, nil):
			return api.Errorf(api.CodeUnavailable, "no cluster was founded: %s", asProblem(err).Detail)
		}
	}
}

// History expires in eras, each a seventh of the retention, and every shard commits eight entries an era to keep time.
// Eras of under a second would keep an idle cluster busy. The upper limit keeps ages from overflowing.
const (
	minRetention = 7 * time.Second
	maxRetention = placement.MaxRetention
)

// checkRetention lets a restore keep whatever its backup had, since an earlier release took any.
func checkRetention(request api.Init) error {
	least, most := minRetention, maxRetention
	if request.Restore != nil {
		least, most = 0, math.MaxInt64
	}
	if ms := request.RetentionMs; ms != 0 && (ms < least.Milliseconds() || ms > most.Milliseconds()) {
		return api.Errorf(api.CodeInvalid, "retention must be from %v to 100 years, not %d ms", minRetention, ms)
	}
	return nil
}

// tryFounding makes one attempt. If it fails, it leaves nothing behind.
func (d *Directory) tryFounding(ctx context.Context, nodes int, charter placement.Charter) (t *placement.Table, err error) {
	visible := d.members.View().Members()
	if i := slices.IndexFunc(visible, func(m membership.Member) bool { return m.Cluster != 0 }); i >= 0 {
		return nil, alreadyFounded(visible[i].Name, visible[i].SetAside)
	}
	if len(visible) < nodes {
		return nil, tooFew(len(visible), nodes)
	}

	cluster := ident.Cluster(d.Env.Rand.Uint64() | 1) // never zero, nor a scoped lineage
	everyone := mapped(visible, func(m membership.Member) ident.Node { return m.ID })
	defer func() {
		if err != nil {
			d.callAll(d.ctx, everyone, &pb.Request{Kind: &pb.Request_Release{Release: uint64(cluster)}})
		}
	}()

	start := time.Now()
	var founders []placement.Member
	version, mostReplicas := d.Self.Version, map[ident.Node]int{}
	for i, o := range d.callAll(ctx, everyone, &pb.Request{Kind: &pb.Request_Reserve{Reserve: uint64(cluster)}}) {
		switch {
		case o.err == nil:
			founders = append(founders, describedBy(placement.Member{}, visible[i]))
			version = min(version, visible[i].Version)
			mostReplicas[everyone[i]] = int(o.answer.GetMostReplicas())
		case asProblem(o.err).Code == api.CodeAlreadyInitialized:
			return nil, o.err
		case !transient(o.err) || everyone[i] == d.Self.ID:
			return nil, errors.New(asProblem(o.err).Detail)
		}
		// Any other is dead, though gossip has yet to notice, or will join later.
	}
	if len(founders) < nodes {
		return nil, tooFew(len(founders), nodes)
	}
	if version < d.Baseline {
		return nil, api.Errorf(api.CodeConflict, "some node speaks only cluster version %d, and this release founds no cluster below %d; "+
			"run it on every node", version, d.Baseline)
	}
	if charter.Backup == "" {
		charter.Ancestor = cluster.ScopedLineage()
		if d.Schemas != nil {
			charter.Schemas = d.Schemas(version)
		}
	}
	if charter.History = d.drawHistory(); charter.TokenFloor != 0 {
		charter.TokenFloor = recovery.Stagger(charter.TokenFloor, charter.History)
	}
	if t, err = placement.Found(cluster, version, founders, charter); err != nil {
		return nil, api.Errorf(api.CodeConflict, "%v", err)
	}
	if t.CallsHeld() {
		t.CallHoldsMs = t.WithHoldAfter(charter.HoldDates, d.Env.Now())
	}
	if err := checkMemory(t, mostReplicas); err != nil {
		return nil, err
	}
	if time.Since(start) > reservationLife/2 {
		return nil, errors.New("the nodes took too long to answer")
	}
	// The cluster exists from here on: the others can pull it from this node.
	return t, d.adopt(ctx, t)
}

// checkMemory refuses a table that gives a founder more replicas than it has said it can keep. Shards never merge, so that could not be undone.
func checkMemory(t *placement.Table, most map[ident.Node]int) error {
	replicas := map[ident.Node]int{}
	for _, s := range t.Shards {
		for _, n := range s.Replicas {
			replicas[n]++
		}
	}
	for _, m := range t.Members {
		if has, limit := replicas[m.ID], most[m.ID]; limit != 0 && has > limit {
			return api.Errorf(api.CodeInvalid, "%s would keep %d of the %d shards, and its --memory is enough for %d; "+
				"choose fewer shards, which split as the cluster grows, or give the nodes more memory", m.Name, has, len(t.Shards), limit)
		}
	}
	return nil
}

func tooFew(have, want int) error {
	return fmt.Errorf("only %d of %d nodes have met; check that the others are running and that their --join reaches this one", have, want)
}

func (d *Directory) awaitFounders(ctx context.Context, t *placement.Table) error {
	ctx, cancel := context.WithTimeout(ctx, enrolTimeout)
	defer cancel()
	missing := memberIDs(t.Members)
	for {
		var still []ident.Node
		for i, o := range d.callAll(ctx, missing, &pb.Request{Kind: &pb.Request_Nudge{Nudge: t.Version}}) {
			if o.answer.GetVersion() == 0 && d.Table().Seated(missing[i]) {
				still = append(still, missing[i])
			}
		}
		if missing = still; len(missing) == 0 {
			return nil
		}
		if !pause(ctx, enrolPoll, nil, nil) {
			return api.Errorf(api.CodeUnavailable, "the cluster is founded, but %s did not confirm; they will join it when they can", nameList(t, missing))
		}
	}
}

// enrol commits b, which holds the node's first table, with the node's identity
// and the replicas that it founds. It runs under d.adopting.
//
// An identity enrols once, so none of these replicas can have voted before. A
// founder that comes late skips any group that has changed since: it cannot know
// the descriptor, and will be sent a snapshot if it still belongs.
func (d *Directory) enrol(b *disk.Batch, t *placement.Table) error {
	self := t.Member(d.Self.ID)
	if err := d.foundReplicas(b, t, self); err != nil {
		return err
	}
	if err := d.Disk.Enrol(b, t.Cluster); err != nil {
		return err
	}
	d.Env.Log.Info("enrolled in the cluster", "cluster", t.Cluster, "seat", self.Seat, "nodes", len(t.Members), "shards", len(t.Shards))
	return nil
}

// wasFounder reports whether an earlier life of this node has a seat, in a cluster that has had no recovery and no vouch.
func (d *Directory) wasFounder(t *placement.Table) bool {
	was := t.Member(d.Disk.Reserved())
	return was != nil && t.Seated(was.ID) && t.Version < vouchLeap && was.Name == d.Self.Name && !d.members.View().Alive(was.ID)
}

// resume enrols that life, and ends this one: see [disk.Disk.Resume].
func (d *Directory) resume(t *placement.Table) error {
	return d.exclusively(d.ctx, func() error {
		if d.Table() != nil {
			return nil
		}
		b := d.Disk.DB.NewBatch()
		defer b.Close()
		d.greeter.write(b, d.greeter.meetings().Enter(recovery.HistoryOf(t)))
		copied.write(b, diff(0, t))
		if err := d.foundReplicas(b, t, t.Member(d.Disk.Reserved())); err != nil {
			return err
		}
		return d.Disk.Resume(b, t.Cluster)
	})
}

func (d *Directory) foundReplicas(b *disk.Batch, t *placement.Table, self *placement.Member) error {
	switch {
	case self == nil:
		return fmt.Errorf("cluster %v has not admitted this node", t.Cluster)
	case d.reservation.bars(t.Cluster):
		return errors.New("an init has reserved this node for another cluster")
	}
	for s := range t.Groups {
		if self.Admitted == placement.FirstVersion && s.Generation == 1 && slices.Contains(s.Replicas, self.ID) {
			// The order of preference may have changed; the descriptor must not.
			desc := replication.NewDescriptor(s.ID, s.Range, slices.Sorted(slices.Values(s.Replicas)))
			desc.Epoch = s.Epoch
			if err := replication.Found(b, desc); err != nil {
				return err
			}
		}
	}
	return nil
}
