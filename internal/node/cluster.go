package node

import (
	"cmp"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/directory"
)

// answering returns nil if this node may answer clients, and otherwise why not.
// A node that is leaving or stalled may: it passes requests on.
func (l *life) answering() *api.Error {
	if err := l.inTouch(); err != nil {
		return err
	} else if why := closedReason(l.directory.Table(), l.archive.Successor()); why != "" {
		return l.unavailable(why)
	} else if !l.archive.MayHost() { // or else it would say that the shards' replicas are lost
		return l.unavailable(awaitedOfArchive(l.directory.Table()))
	}
	return nil
}

// inTouch is answering, whether or not the cluster is open.
func (l *life) inTouch() *api.Error {
	active := l.active.Load()
	if active && l.members.InMajority() {
		return nil
	}
	if why := l.directory.Waiting(); why != "" {
		return l.unavailable(why)
	}
	if active {
		return api.Errorf(api.CodeMinority, "node %s is not in touch with a majority of the cluster; try another node", l.cfg.Name)
	}
	return l.unavailable(cmp.Or(l.members.Refusal(), l.witness.Waiting(), "it is loading its replicas"))
}

func (l *life) unavailable(why string) *api.Error {
	return api.Errorf(api.CodeUnavailable, "node %s is not ready: %s", l.cfg.Name, why)
}

// cluster is the directory's view of the cluster, with what the node knows of itself.
type cluster struct {
	*directory.Directory
	life *life
}

// Ready is stricter than answering, so that load balancers prefer other nodes.
func (c cluster) Ready() *api.Error { return c.ready(false) }

// ready lets a standby's node pass if asked to, although its shards have no hosts.
func (c cluster) ready(standbyPasses bool) *api.Error {
	l := c.life
	err := l.inTouch()
	standsBy := err == nil && standbyPasses && l.directory.Table().StandsBy()
	if !standsBy {
		err = l.answering()
	}
	switch unsure := l.unsure.Load(); {
	case l.leaving.Load():
		return l.unavailable("it is stopping")
	case err != nil:
		return err
	case l.stalled.Load():
		return l.unavailable("its disk has stalled")
	case !l.hasWorkers():
		return l.unavailable(fmt.Sprint("its worker is not running: ", l.cfg.Trouble()))
	case l.cutOff.Load():
		return l.unavailable(cutOffReason)
	case unsure != nil && (!l.warm.Load() || !c.AnyShardAvailable()): // otherwise it has somewhere to pass requests on to
		return l.unavailable(*unsure)
	case !l.gate.Open():
		return l.unavailable(unregisteredReason)
	case !l.warm.Load() && !standsBy:
		return l.unavailable("the shards are finding their hosts")
	}
	return nil
}

// CaughtUp stays nil once it has been, so that a lag under load takes no node from its load balancer.
// It paces restarts, so a standby's node passes too.
func (c cluster) CaughtUp() *api.Error {
	if err := c.ready(true); err != nil {
		return err
	} else if c.life.whole.Load() {
		return nil
	} else if unsure := c.life.unsure.Load(); unsure != nil {
		return c.life.unavailable("it takes sends, but " + *unsure)
	}
	return c.life.unavailable("it takes sends, but its replicas are still catching up, being rebuilt or having their indexes checked, or it reaches a peer through one node alone; stop no other node")
}

func (c cluster) Status() api.Cluster {
	status := c.Directory.Status()
	status.Standing = c.withReadiness(status.Standing)
	return status
}

func (c cluster) Standing() api.Standing { return c.withReadiness(c.Directory.Standing()) }

func (c cluster) withReadiness(standing api.Standing) api.Standing {
	if err := c.Ready(); err != nil {
		standing.Waiting = err.Detail
	}
	standing.AwaitsVouch = c.awaitsVouch()
	return standing
}
