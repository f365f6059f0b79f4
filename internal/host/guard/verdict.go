package guard

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/host/guard/guardpb"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

const (
	// quietHour is for how long a death or a crash counts. A node that has learnt of none since is back at full speed.
	quietHour = time.Hour
	// hangCounts is for how long a call that has overrun in a node may be a death under way.
	hangCounts = 3 * time.Minute
)

// counts reports whether an incident still bears on an executable. An actor that has been fatal stays so until another
// is deployed, since its client may send the message again at any time.
func counts(i *pb.Incident, executable uint64, now time.Time) bool {
	age := now.Sub(time.UnixMilli(i.TimeMs)).Abs()
	switch {
	case i.Kind == pb.Incident_HANG:
		return age < hangCounts
	case i.Kind == pb.Incident_FATAL && i.Executable == executable:
		return true
	}
	return age < quietHour
}

// verdict says which calls run in workers. It never changes, and is nil if none do.
type verdict struct {
	// all, unless empty, says why all do.
	all           string
	actors, codes map[uint64]bool // by their digests
}

func (v *verdict) coversAll() bool { return v != nil && v.all != "" }

func (v *verdict) singlesOut(c *invoke.Call) bool {
	return v != nil && (len(v.actors) > 0 && v.actors[actorDigest(c)] || len(v.codes) > 0 && v.codes[codeDigest(c.Code)])
}

// judge takes incidents that count, and the replicas of each of the node's shards.
func judge(incidents []*pb.Incident, shards [][]ident.Node, executable uint64) *verdict {
	v := &verdict{actors: map[uint64]bool{}, codes: map[uint64]bool{}}
	hungOn := map[uint64]uint64{} // a node for each piece of code
	for _, i := range incidents {
		switch i.Kind {
		case pb.Incident_CRASH:
			if i.Executable == executable {
				v.all = "this program's code has crashed a process in the last hour"
			}
		case pb.Incident_HANG:
			if node, known := hungOn[i.Code]; known && node != i.Node {
				v.codes[i.Code] = true
			}
			hungOn[i.Code], v.actors[i.Actor] = i.Node, true
		case pb.Incident_FATAL, pb.Incident_OVERRUN:
			v.actors[i.Actor] = true
		}
	}
	deaths := deathsOf(incidents)
	if slices.ContainsFunc(shards, func(replicas []ident.Node) bool { return deaths.tooMany(replicas, 0) }) {
		v.all = "too many nodes have ended in the last hour without stopping in order"
	}
	return v
}

// deaths has the number of each node's.
type deaths map[ident.Node]int

func deathsOf(incidents []*pb.Incident) deaths {
	d := deaths{}
	for _, i := range incidents {
		if i.Kind == pb.Incident_DEATH {
			d[ident.Node(i.Node)]++
		}
	}
	return d
}

// tooMany reports whether a shard's replicas, with some more deaths, have had as many as make a majority of them.
func (d deaths) tooMany(replicas []ident.Node, more int) bool {
	for _, node := range replicas {
		more += d[node]
	}
	return more > len(replicas)/2
}

func actorDigest(c *invoke.Call) uint64 {
	return xxhash.Sum64String(c.Input.Actor.Type)*31 + xxhash.Sum64String(c.Input.Actor.Key)
}

func codeDigest(c invoke.Code) uint64 {
	return (xxhash.Sum64String(c.Name)*31+xxhash.Sum64String(c.Part))*31 + uint64(c.Role)
}
