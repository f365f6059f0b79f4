package standby

import (
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// surveyEvery is how often the shards are asked whether they have reached a sealed cut.
const surveyEvery = 100 * time.Millisecond

// coordinator keeps the table in step with the primary's, for as long as its node leads the directory.
type coordinator struct {
	Config
	watcher *watcher
	survey  func(context.Context, question) survey

	origin archive.Object // that it has last put in the table
}

func (c *coordinator) run(ctx context.Context) {
	for ctx.Err() == nil {
		v, changed := c.watcher.look()
		var again <-chan time.Time
		if v.aim != nil && !c.mirror(ctx, v) {
			again = time.After(surveyEvery)
		}
		select {
		case <-changed:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// mirror reports whether the table now has all that a view's aim asks of it.
func (c *coordinator) mirror(ctx context.Context, v view) (done bool) {
	to := v.aim
	m := api.Mirror{Origin: to.origin, Edges: to.cut.Edges()}
	if to.cut.Origin != c.origin || !slices.Equal(m.Edges, c.Table().Standby.Edges) {
		if c.Mirror(ctx, m) != nil {
			return false
		}
		c.origin = to.cut.Origin
	}
	if to.seal == nil {
		return true
	} else if !v.primaryStopped {
		return false
	}
	s := c.survey(ctx, question{})
	if !s.allReached(to.order) || len(s.unfit) > 0 {
		return false
	}
	m.Opening = &api.Opening{
		Cut: timesOf(to.seal.Cut), TokensAbove: s.highestToken(), ReleaseCalls: to.seal.ReleaseCalls,
	}
	return c.Mirror(ctx, m) == nil
}
