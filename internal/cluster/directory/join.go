package directory

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const (
	joinRetry = 500 * time.Millisecond
	joinRest  = 50 * time.Millisecond // the least time between attempts
)

// join returns once the node has a table, is closed, or must start again. A node never founds a
// cluster by itself: it waits to see one, or to be told of one by an init.
func (d *Directory) join() {
	var seen *placement.Table // kept between attempts, so that each pulls only what changed
	for d.Table() == nil {
		changed := d.members.Changed()
		peer := d.rumour.take(versionOf(seen))
		if peer == 0 {
			peer = d.anyEnrolled()
		}
		if m, _ := d.members.View().Member(peer); m.Addr == d.Self.Addr {
			peer = 0 // a former disk, whose address now leads here
		}
		if peer != 0 {
			var err error
			if seen, err = d.tryJoining(peer, seen); err == nil || errors.Is(err, disk.ErrResumed) {
				return
			}
			d.refused(err)
			// That may be the table of a history that was given up, whose version would hide the cluster's for ever.
			if seen != nil && d.seesOtherHistory(seen.History) && !d.members.View().Willing(peer) {
				seen = nil
				d.rumour.take(math.MaxUint64) // which is of that table too
				pause(d.ctx, joinRetry, d.Changed(), nil)
			}
		}
		if !pause(d.ctx, joinRest, d.Changed(), nil) || !pause(d.ctx, d.Env.Jitter(joinRetry), d.rumour.wake, changed) {
			return
		}
	}
}

// tryJoining returns the newest table that it saw, even if it fails.
func (d *Directory) tryJoining(peer ident.Node, seen *placement.Table) (*placement.Table, error) {
	t, err := d.fetch(d.ctx, peer, seen)
	if err != nil {
		return nil, err
	}
	if t.ClusterVersion < d.Baseline {
		return nil, api.Errorf(api.CodeConflict, "the cluster is at version %d, and this release joins none below %d; "+
			"stop all its nodes, and start this release on each (docs/upgrading.md)", t.ClusterVersion, d.Baseline)
	}
	if t.Member(d.Self.ID) == nil {
		if err := t.CheckVersion(d.Self.Version); err != nil {
			return t, api.Errorf(api.CodeConflict, "%v", err)
		}
		if t.Version == placement.FirstVersion && d.wasFounder(t) {
			return t, d.resume(t)
		}
		if d.MayJoin != nil {
			if err := d.MayJoin(t); err != nil {
				return t, err
			}
		}
		self := encodeMember(describedBy(placement.Member{}, d.Self))
		leader, err := d.callLeader(d.ctx, t, &pb.Request{Kind: &pb.Request_Admit{Admit: self}})
		// Once the table has changed, this disk is more likely an old copy, which is best replaced. But a shard may need that life.
		if api.HasCode(err, api.CodeConflict) && d.wasFounder(t) {
			return t, d.resume(t)
		} else if err != nil {
			return t, err
		}
		if t, err = d.fetch(d.ctx, leader, t); err != nil {
			return nil, err
		}
	}
	return t, d.adopt(d.ctx, t)
}

// refused keeps the reason for [Directory.Waiting], and logs it if it is new.
func (d *Directory) refused(err error) {
	reason := asProblem(err).Detail
	if transient(err) { // a node that nobody can answer takes the others for dead
		reason += "; if the cluster is well, check this node's --advertise"
	}
	if last := d.refusal.Swap(&reason); last != nil && *last == reason || d.ctx.Err() != nil {
		return
	}
	log := d.Env.Log.Error
	if asProblem(err).Code.Retryable() {
		log = d.Env.Log.Info
	}
	log("not admitted to the cluster yet", "reason", reason)
}

// Waiting says why this node has no seat in a cluster, or one in a cluster with two histories. It is empty otherwise.
func (d *Directory) Waiting() string {
	if reason := d.greeter.halted(); reason != "" {
		return reason
	}
	if t := d.Table(); t != nil && t.Seated(d.Self.ID) {
		return ""
	} else if t != nil {
		return errRemoved.Error()
	}
	known, reason := d.knownCluster(), d.refusal.Load()
	stranger, torn := d.members.Stranger()
	switch {
	case d.Self.SetAside && reason != nil:
		return fmt.Sprintf("this node has set its disk aside, and waits to be admitted to cluster %v again: %s; %s", known, *reason, setAsideAdvice)
	case d.Self.SetAside:
		return fmt.Sprintf("this node has set its disk aside, and waits for cluster %v to rebuild it; %s", known, setAsideAdvice)
	case reason != nil && torn && stranger.Cluster != known:
		return fmt.Sprintf("this node has met two clusters, and waits to be admitted to the first, %v, while %s at %s belongs to %v; "+
			"stop the nodes of the one that was given up, as by a restore, or correct --join. The first says: %s", known, stranger.Name, stranger.Addr, stranger.Cluster, *reason)
	case reason != nil:
		return "this node is waiting to be admitted: " + *reason
	case known != 0:
		return fmt.Sprintf("this node will join cluster %v, to which its peers belong, once that can admit it", known)
	}
	return "this node belongs to no cluster yet; it will join that of its peers, and if they have none, run `keelhaul init`"
}

// knownCluster is the cluster that this node remembers or, failing that, that a peer belongs to.
func (d *Directory) knownCluster() ident.Cluster {
	known := d.Disk.Remembered()
	for _, m := range d.members.View().Members() {
		known = cmp.Or(known, m.Cluster)
	}
	return known
}
