package directory

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// loadSamples is over how many samples a node's load is taken at its highest, so that a lull starts no repair.
const loadSamples = int(30 * time.Second / surveyEvery)

type capacities = map[ident.Node]placement.Capacity

// capacityMeter works out from the nodes' counters what a replica costs each.
type capacityMeter struct {
	before readings
	moved  bool                     // some shard was moving then
	loads  map[ident.Node][]float64 // the last loadSamples of ProcessorsPerReplica
}

func (m *capacityMeter) next(t *placement.Table, now readings) capacities {
	replicas, moving := map[ident.Node]float64{}, false
	for _, s := range t.Shards {
		moving = moving || s.Target != nil
		for _, n := range s.Replicas {
			replicas[n]++
		}
	}
	// Actors are hashed, so shards are about equally large.
	var allBytes, allReplicas float64
	for n, c := range now {
		if used := c.Usage.GetStoreBytes(); used > 0 && replicas[n] > 0 {
			allBytes, allReplicas = allBytes+float64(used), allReplicas+replicas[n]
		}
	}
	all, loads := capacities{}, map[ident.Node][]float64{}
	for _, member := range t.Members {
		n := member.ID
		c, was := now[n], m.before[n]
		loads[n] = m.loads[n]
		if elapsed := c.GetUptimeNs() - was.GetUptimeNs(); was != nil && elapsed > 0 && replicas[n] > 0 {
			load := float64(c.Usage.GetBusyNs()-was.Usage.GetBusyNs()) / float64(elapsed) / replicas[n]
			if (moving || m.moved) && len(loads[n]) > 0 {
				load = min(load, slices.Max(loads[n])) // copies take all that is spare, and would hold each other back
			}
			loads[n] = append(loads[n][max(0, len(loads[n])+1-loadSamples):], load)
		}
		// Before cluster version 12, a node that has set a store aside gives its size and no room, which means no limit.
		unmeasured := c.GetUsage().GetRoomBytes() == 0 && c.GetUsage().GetStoreBytes() == 0
		capacity := placement.Capacity{Unmeasured: unmeasured, Overloaded: c.GetOverloaded() && was.GetOverloaded()}
		if len(loads[n]) > 0 {
			capacity.ProcessorsPerReplica = slices.Max(loads[n])
		}
		if room := c.GetUsage().GetRoomBytes(); room > 0 && allReplicas > 0 {
			capacity.DiskPerReplica = allBytes / allReplicas / float64(room)
			capacity.DiskUsed = float64(c.Usage.GetStoreBytes()) / float64(room)
		}
		all[n] = capacity
	}
	m.before, m.moved, m.loads = now, moving, loads
	return all
}

// watchCapacity measures the nodes for the planner, while any is absent or a plan depends on their room.
func (c *controller) watchCapacity(ctx context.Context) {
	var meter capacityMeter
	for {
		select {
		case <-time.After(c.Env.Pulse.Until(surveyEvery)):
		case <-c.measureNow:
		case <-ctx.Done():
			return
		}
		t, view := c.Table(), c.members.View()
		if c.weighsRoom.Load() || slices.ContainsFunc(t.Members, func(m placement.Member) bool { return !view.Willing(m.ID) }) {
			c.capacities.Store(new(meter.next(t, c.read(ctx, surveyEvery))))
			if c.weighsRoom.Load() {
				wake.Up(c.wake)
			}
		} else {
			meter = capacityMeter{}
			c.capacities.Store(nil)
		}
	}
}

// plan is [placement.Plan] within the capacities that were last measured.
func (c *controller) plan(t *placement.Table, outlook placement.Outlook) placement.Rows {
	outlook.Capacities = make(capacities, len(t.Members))
	for _, m := range t.Members {
		outlook.Capacities[m.ID] = placement.Capacity{Unmeasured: true}
	}
	known := c.capacities.Load()
	if known != nil {
		maps.Copy(outlook.Capacities, *known)
	}
	rows, held := placement.PlanAndExplain(t, outlook)
	if !c.weighsRoom.Swap(held.WeighedRoom) && held.WeighedRoom && known == nil {
		wake.Up(c.measureNow)
	}
	var wait *api.RepairWait
	if len(held.Shards) > 0 && known != nil {
		wait = &api.RepairWait{Shards: len(held.Shards), Room: held.Nodes(placement.ShortOfRoom), Processors: held.Nodes(placement.ShortOfProcessors)}
	}
	if c.repairWait.Swap(wait) == nil && wait != nil {
		c.Env.Log.Warn("repairs wait for capacity; see `keelhaul status`", "shards", wait.Shards, "short_of_room", wait.Room, "too_busy", wait.Processors)
	}
	return rows
}

// RepairWait is nil unless this node leads the directory, and holds repairs back.
func (d *Directory) RepairWait() *api.RepairWait {
	if c := d.controller.Load(); c != nil {
		return c.repairWait.Load()
	}
	return nil
}

func (d *Directory) usage() *pb.Usage {
	u := new(pb.Usage)
	if u.StoreBytes, u.RoomBytes = d.Disk.Usage(); d.Env.Busy != nil {
		u.BusyNs = int64(d.Env.Busy())
	}
	return u
}
