package standby

import (
	"context"
	"errors"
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
	if !asked.PrimaryIsDown && !asked.AwaitPrimary {
		return api.CutTimes{}, api.Errorf(api.CodeInvalid, "a promotion needs your word that every one of the primary's "+
			"nodes is stopped, or your leave to wait until they must have")
	}
	if err := checkMeant(t, asked.Replaces); err != nil {
		return api.CutTimes{}, err
	}
	store, err := a.cfg.OpenStore(t.Standby.Place)
	if err != nil {
		return api.CutTimes{}, asProblem(unusable{err})
	}
	p := promotion{
		watcher: a.watcher, survey: a.survey, erasures: &a.erasures,
		table: t, asked: asked, store: store, there: archive.In(store),
	}
	sealed, err := p.seal(ctx)
	if err == nil {
		err = p.checkRepeat(ctx, sealed)
	}
	if err == nil && sealed.Seal.AwaitsStop && asked.PrimaryIsDown && t.StandsBy() {
		err = p.beside(sealed).NoteStopped(ctx, t.Cluster.String())
	}
	if err != nil {
		return api.CutTimes{}, asProblem(err)
	}
	wake.Up(a.watcher.hurry)
	return timesOf(sealed.Seal.Cut), nil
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
	if problem, ok := err.(*api.Error); ok {
		return problem
	} else if _, early := errors.AsType[awaited](err); early {
		return api.Errorf(api.CodeUnavailable, "%s%v", api.PromotionAwaits, err)
	}
	_, lasting := errors.AsType[unusable](err)
	if lasting || errors.Is(err, archive.ErrNoCut) || errors.Is(err, archive.ErrDamaged) {
		return api.Errorf(api.CodeConflict, "nothing was promoted: %v", err)
	}
	return api.Errorf(api.CodeUnavailable, "%v; a seal that was sent may yet be written, so ask again", err)
}
