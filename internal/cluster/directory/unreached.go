package directory

import (
	"maps"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// unreachedMemory is how long a shard is kept off a node that it could not reach. Nothing shows
// that the link is mended, short of trying the move again.
const unreachedMemory = 5 * time.Minute

// unreached has when each shard last reported a newcomer as out of its reach. A new leader
// of the directory starts without, which costs one more try of such a move.
type unreached map[placement.Newcomer]time.Time

// observe takes in a round's reports, and returns what [placement.Outlook] wants to know.
func (u unreached) observe(reports map[ident.Shard]placement.Report) map[placement.Newcomer]bool {
	now := time.Now()
	for shard, r := range reports {
		for _, n := range r.Unreached {
			u[placement.Newcomer{Shard: shard, Node: n}] = now
		}
	}
	maps.DeleteFunc(u, func(_ placement.Newcomer, said time.Time) bool { return now.Sub(said) >= unreachedMemory })
	lately := make(map[placement.Newcomer]bool, len(u))
	for n := range u {
		lately[n] = true
	}
	return lately
}
