package standby

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// Promote seals the archive for this cluster, unless that has been done, and returns the cut that the seal names.
// The cluster then opens by itself. Its errors are [*api.Error].
func (a *Agent) Promote(ctx context.Context, asked api.Promote) (api.CutTimes, error) {
	t, err := a.standbyTable()
	if err != nil {
		return api.CutTimes{}, err
	}
	if !asked.PrimaryIsDown {
		return api.CutTimes{}, api.Errorf(api.CodeInvalid, "a primary that cannot reach the archive goes on working, "+
			"so a promotion needs your word that every one of its nodes is stopped")
	}
	if err := checkMeant(t, asked.Replaces); err != nil {
		return api.CutTimes{}, err
	}
	sealed := t.Standby.Promoted
	if t.StandsBy() {
		seal, err := a.seal(ctx, t, asked)
		if err != nil {
			return sealed, asProblem(err)
		}
		sealed = timesOf(seal.Cut)
		wake.Up(a.watcher.hurry)
	}
	if asked.AtMs != 0 && sealed.UntilMs > asked.AtMs {
		return sealed, api.Errorf(api.CodeConflict, "an earlier promotion has chosen the later cut at %s, "+
			"which cannot be changed", archive.Stamp(time.UnixMilli(sealed.UntilMs)))
	}
	return sealed, nil
}

// checkMeant keeps an order that was meant for another cluster from passing as a repeat of this one's promotion.
func checkMeant(t *placement.Table, replaces string) error {
	switch s := t.Standby; {
	case replaces == "" && !t.StandsBy():
		return api.Errorf(api.CodeConflict, "nothing was promoted: this cluster is a primary, which replaced cluster "+
			"%s from the cut at %s; check --url, or if you mean that promotion, add --replaces %[1]s",
			s.Primary, archive.Stamp(time.UnixMilli(s.Promoted.UntilMs)))
	case replaces != "" && replaces != s.Primary:
		return api.Errorf(api.CodeConflict, "nothing was promoted: this cluster was founded as the standby of "+
			"cluster %s, and not of %.64q; check --url", s.Primary, replaces)
	}
	return nil
}

const notAgreed = "the primary has not yet agreed to have a standby"

func asProblem(err error) error {
	_, lasting := errors.AsType[unusable](err)
	if lasting || errors.Is(err, archive.ErrNoCut) || errors.Is(err, archive.ErrDamaged) {
		return api.Errorf(api.CodeConflict, "nothing was promoted: %v", err)
	}
	return api.Errorf(api.CodeUnavailable, "%v; a seal that was sent may yet be written, so ask again", err)
}

// seal competes with the primary's recorder, and with other standbys, for the next record.
func (a *Agent) seal(ctx context.Context, t *placement.Table, asked api.Promote) (*archive.Seal, error) {
	store, err := a.cfg.OpenStore(t.Standby.Place)
	if err != nil {
		return nil, unusable{err}
	}
	there := archive.In(store)
	s := a.survey(ctx)
	for tail := there.Tail(); ; {
		last, err := tail.Newest(ctx)
		if err != nil {
			return nil, err
		} else if err := errors.Join(checkSource(t, last), checkSuccessor(t, last)); err != nil {
			return nil, err
		} else if last.Seal != nil {
			return last.Seal, nil
		}
		cut, err := a.chooseCut(ctx, there, last, s, asked.AtMs)
		if err != nil {
			return nil, err
		}
		seal := &archive.Seal{Successor: t.Cluster, Cut: cut.Cut, ReleaseCalls: asked.ReleaseCalls}
		if err := there.Append(ctx, last.Sealed(seal, a.cfg.Now())); !errors.Is(err, fs.ErrExist) {
			return seal, err
		}
	}
}

// chooseCut fails unless the standby is fit to open at the cut, since a seal cannot be taken back.
func (a *Agent) chooseCut(ctx context.Context, there *archive.Archive, last *archive.Record, s survey,
	atMs int64) (cut *archive.Record, err error) {
	if err := s.leaderless(); err != nil {
		return nil, err
	}
	damaged := slices.IndexFunc(s.shards, func(shard standing) bool { return shard.Damaged })
	switch {
	case !last.Followed:
		return nil, unusablef("%s, and so would not stop; if it is lost, use `keelhaul restore --at`", notAgreed)
	case len(s.unfit) > 0:
		return nil, unusablef("%s", s.unfit[0])
	case atMs != 0:
		cut, err = there.CutAt(ctx, time.UnixMilli(atMs))
	case damaged >= 0:
		return nil, unusablef("%s; give --at with a time before that", s.shards[damaged].Trouble)
	case last.MadeCut():
		cut = last
	default:
		cut, err = there.Record(ctx, last.Cut.Record)
	}
	if err != nil {
		return nil, err
	}
	v, _ := a.watcher.look()
	to, err := a.watcher.aimAt(ctx, there, cut, v.aim)
	if err != nil {
		return nil, err
	} else if to.unfit != "" {
		return nil, unusablef("%s", to.unfit)
	}
	return cut, nil
}
