package shipping

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// A replica that has just been copied has no entries from before its copy, and may come to lead before the archive has
// them. The other replicas have kept those, so it borrows them. Otherwise each move could leave a gap in the archive's
// log, and stop the cuts until the shard had a new base.

// lendTimeout is how long a replica has to give some entries.
const lendTimeout = 5 * time.Second

// logRequest asks a replica for some of the entries between two positions.
type logRequest struct {
	Shard          ident.Shard
	After, Through replication.Position
}

type logAnswer struct {
	Run replication.Run
	End replication.Position
}

// read is [replication.Lead.ReadLog], also for entries from before the leader's own log.
func (s *shipper) read(ctx context.Context, run replication.Run, j *job) (replication.Run, replication.Position, error) {
	after := j.read.Shipped
	run, end, err := j.lead.ReadLog(ctx, run, after, j.Through)
	listed := s.Table().Shard(j.Shard)
	if !errors.Is(err, replication.ErrNotInLog) || listed == nil {
		return run, end, err
	}
	start, _, err := j.lead.Extent()
	if err != nil {
		return run, after, err
	} else if start.Index > j.Through.Index {
		start = j.Through
	}
	ask := request{Mark: j.mark, Log: &logRequest{j.Shard, after, start}}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(listed.Replicas, listed.Target)))) {
		if node == s.Self || !s.Alive(node) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, lendTimeout+s.Transport.Slack())
		got, _ := s.call(asking, node, ask) // whatever is wrong with this one, the next may have them
		cancel()
		if lent := got.Log; lent != nil && len(lent.Run) > 0 && lent.Run.Leads(after, lent.End) {
			return lent.Run, lent.End, nil
		} else if ctx.Err() != nil {
			return run, after, ctx.Err()
		}
	}
	return run, after, replication.ErrNotInLog
}

func (s *shipper) lend(ctx context.Context, ask logRequest) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, lendTimeout)
	defer cancel()
	run, end, err := s.ReadLog(ctx, ask.Shard, ask.After, ask.Through)
	return answer{Log: &logAnswer{run, end}}, err
}
