package directory

import (
	"context"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/placement"
)

// heatEvery is the time over which a shard's rate of turns is taken. It is long,
// so that a burst is over before anything has moved for it.
const heatEvery = 30 * time.Second

// watchHeat asks every node how busy its shards are, and keeps their Heat
// up to date. A new leader of the directory just starts to measure again.
func (g *governor) watchHeat(ctx context.Context) {
	var before map[ident.Shard]*pb.Tally
	for pause(ctx, heatEvery, nil, nil) {
		now := make(map[ident.Shard]*pb.Tally)
		for _, o := range g.callAll(ctx, memberIDs(g.Table().Members), &pb.Request{Kind: &pb.Request_Tally{Tally: true}}) {
			for _, tally := range o.answer.GetTallies() {
				now[ident.Shard(tally.Shard)] = tally
			}
		}
		rates := make(map[ident.Shard]float64)
		for shard, tally := range now {
			if was := before[shard]; was != nil && was.Token == tally.Token && was.Turns <= tally.Turns {
				rates[shard] = float64(tally.Turns-was.Turns) / heatEvery.Seconds()
			}
		}
		before = now

		// A shard that has changed hosts has no rate, and must not be taken for idle.
		if t := g.Table(); len(rates) == len(t.Shards) && len(t.Reheat(rates)) > 0 {
			asking, cancel := context.WithTimeout(ctx, callTimeout)
			_ = g.submit(asking, func(t *placement.Table) (placement.Rows, error) { // the next round tries again
				return placement.Rows{Shards: t.Reheat(rates)}, nil
			})
			cancel()
		}
	}
}

func (d *Directory) tallies() (tallies []*pb.Tally) {
	if d.Turns != nil {
		d.Turns(func(shard ident.Shard, token ident.Token, turns uint64) {
			tallies = append(tallies, &pb.Tally{Shard: uint32(shard), Token: uint64(token), Turns: turns})
		})
	}
	return tallies
}
