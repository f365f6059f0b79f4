package standby

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
)

const (
	// quietFor is the least time that the archive must have had no new record, for its cluster to be taken for down.
	quietFor = 5 * time.Second
	// lastWriteWithin is how long after a promotion's start a write of a primary that has just died may still land.
	lastWriteWithin = 2 * time.Second
	// answerWithin is the time that is left of a request when it says what it waits for.
	answerWithin = time.Second
	// cutLateBy is how much older than the newest record a cut may be, beyond the schedule, to be taken unasked.
	cutLateBy = 10 * time.Second
)

// promotion is one request's way to a seal. A seal cannot be taken back, so none is written unless the standby is sure
// to open at its cut.
type promotion struct {
	*watcher
	survey   func(context.Context, question) survey
	erasures *erasureSearch
	table    *placement.Table
	asked    api.Promote
	store    objects.Store
	there    *archive.Archive // in that store, for reading

	began     time.Time
	last      *archive.Record // the newest
	writtenBy time.Time       // when that was first seen
	cut       *archive.Record
	// named says that --at has chosen the cut, and no later record can change that.
	named, pinned bool
}

// awaited is why there can be no seal yet.
type awaited struct{ error }

func awaitedf(format string, args ...any) error { return awaited{fmt.Errorf(format, args...)} }

// seal returns the record that has this cluster's. It competes with the primary, and with other standbys, for that.
func (p *promotion) seal(ctx context.Context) (*archive.Record, error) {
	p.began = time.Now()
	if v, _ := p.look(); v.newest != nil {
		p.last, p.writtenBy = v.newest, v.writtenBy
	}
	for tail := p.there.Tail(); ; {
		sealed, err := p.try(ctx, tail)
		_, early := errors.AsType[awaited](err)
		// A request that ran out amid a look would not show that it is only waiting.
		deadline, bounded := ctx.Deadline()
		if early && bounded && time.Until(deadline) < answerWithin || !early && !errors.Is(err, fs.ErrExist) {
			return sealed, err
		} else if early && !wake.After(ctx, surveyEvery) {
			return nil, err
		}
	}
}

func (p *promotion) try(ctx context.Context, tail *archive.Tail) (*archive.Record, error) {
	last, err := tail.Newest(ctx)
	if err != nil {
		return nil, err
	} else if err := errors.Join(checkSource(p.table, last), checkSuccessor(p.table, last)); err != nil {
		return nil, err
	} else if last.Seal != nil {
		return last, nil
	} else if !p.table.StandsBy() {
		return nil, unusablef("this cluster serves already, and its seal is no longer in the archive")
	}
	isNew := p.last == nil || p.last.Number != last.Number
	if isNew {
		p.writtenBy = time.Now()
	}
	if p.last = last; p.cut == nil || isNew && !p.named {
		if err := p.chooseCut(ctx); err != nil {
			return nil, err
		}
	}
	// The lease keeps a primary that runs from working beside its successor, but not from losing its last turns.
	mayRun := p.named && !p.asked.PrimaryIsDown
	if !mayRun && p.writtenBy.Sub(p.began) > lastWriteWithin {
		return nil, unusablef("the primary still writes to the archive, and would lose what it acknowledges " +
			"meanwhile; stop its nodes first")
	}
	if err := p.checkErasures(ctx); err != nil {
		return nil, err
	}
	if err := p.checkShards(ctx); err != nil {
		return nil, err
	} else if quiet := p.quiet(); !mayRun && time.Since(p.writtenBy) < quiet {
		return nil, awaitedf("the archive to have had no new record for %v", quiet)
	}
	if !p.pinned {
		if err := p.beside(last).Pin(ctx, p.cut, p.Now()); err != nil {
			return nil, err
		}
		p.pinned = true
	}
	sealed := last.Sealed(&archive.Seal{
		Successor: p.table.Cluster, Cut: p.cut.Cut, ReleaseCalls: p.asked.ReleaseCalls,
		AwaitsStop: !p.asked.PrimaryIsDown,
	}, p.Now())
	return sealed, p.beside(last).Append(ctx, sealed)
}

// beside returns the archive for writes, which fail unless they are made where a record's writer saw its mark. A seal
// beneath a lost mount would open this cluster, and never reach the primary.
func (p *promotion) beside(r *archive.Record) *archive.Archive {
	return archive.In(archive.Marked(p.store, r.Mark))
}

// quiet is how long the archive must have had no new record. Without the operator's word, one must be overdue.
// A primary that runs writes by its schedule, or else to renew its lease, which its nodes begin within some seconds.
func (p *promotion) quiet() time.Duration {
	if p.asked.PrimaryIsDown {
		return quietFor
	}
	return min(p.last.Schedule.CutEvery(), archive.RenewAfter+quietFor) + quietFor
}

func (p *promotion) chooseCut(ctx context.Context) (err error) {
	last, at := p.last, time.UnixMilli(p.asked.AtMs)
	late := last.Time.Sub(last.Cut.From)
	p.named, p.pinned = p.asked.AtMs != 0 && last.Time.After(at), false
	switch {
	case !last.Followed:
		return unusablef("%s, and so would not stop; if it is lost, use `keelhaul restore --at`", notAgreed)
	case p.asked.AtMs != 0:
		p.cut, err = p.there.CutAt(ctx, at)
	case last.MadeCut():
		p.cut = last
	case late > last.Schedule.CutEvery()+cutLateBy:
		return unusablef("the primary ran for %v after its newest cut, and all that it acknowledged then would be "+
			"lost, in every shard; if it cannot be brought back to make a cut, accept that with --at %s",
			late.Round(time.Second), archive.Stamp(last.Cut.Until))
	default:
		p.cut, err = p.there.Record(ctx, last.Cut.Record)
	}
	if err != nil {
		return err
	}
	v, _ := p.look()
	to, err := p.aimAt(ctx, p.there, p.cut, v.aim)
	if err != nil {
		return err
	} else if to.unfit != "" {
		return unusablef("%s", to.unfit)
	} else if p.asked.PrimaryIsDown {
		return nil
	}
	origin, err := p.there.Origin(ctx, last)
	if err == nil && min(origin.ClusterVersion, p.table.ClusterVersion) < archive.LeaseVersion {
		return unusablef("below cluster version %d a primary keeps to no lease; stop every one of its nodes, and "+
			"give --primary-is-down", archive.LeaseVersion)
	}
	return err
}

// checkErasures leaves that to the command until every node knows how a request says to ignore them.
// No primary that runs is sealed off before that.
func (p *promotion) checkErasures(ctx context.Context) error {
	if p.asked.AtMs == 0 || p.asked.IgnoreLaterErasures || p.table.ClusterVersion < api.LaterErasuresVersion {
		return nil
	}
	return p.erasures.check(ctx, p.there, p.cut, p.last, p.asked.NoErasureThrough)
}

// checkShards returns nil only if every slice's leader has said that it can reach the cut.
func (p *promotion) checkShards(ctx context.Context) error {
	s := p.survey(ctx, question{Cut: p.cut.Number})
	if len(s.unfit) > 0 {
		return unusablef("%s", s.unfit[0])
	}
	for _, shard := range s.shards {
		if !shard.Damaged {
			continue
		}
		advice := "choose another time, or leave out --at"
		if shard.CutMs != 0 && shard.CutMs < p.cut.Cut.From.UnixMilli() {
			advice = fmt.Sprintf("give --at %s, as far as which it has come, or an earlier time",
				archive.Stamp(time.UnixMilli(shard.CutMs)))
		}
		return unusablef("%s cannot reach the cut at %s: %s; %s", describeShard(shard.Range),
			archive.Stamp(p.cut.Cut.Until), shard.Trouble, advice)
	}
	if err := s.leaderless(); err != nil {
		return awaitedf("a leader: %w", err)
	}
	// A node of cluster version 13 answers no question, so its shards count only once they are at the cut.
	if shard, found := s.firstUnsure(p.cut.Number); found && shard.Trouble != "" {
		return awaitedf("%s: %s", describeShard(shard.Range), shard.Trouble)
	} else if found {
		return awaitedf("%s to read all that it needs for the cut", describeShard(shard.Range))
	} else if !s.coordinated && p.table.ClusterVersion >= archive.LeaseVersion {
		return awaitedf("the directory to have a leader")
	}
	return nil
}

// checkRepeat fails unless a seal is the one that this request would have written.
func (p *promotion) checkRepeat(ctx context.Context, sealed *archive.Record) error {
	seal, wanted := sealed.Seal, sealed.Cut
	if at := time.UnixMilli(p.asked.AtMs); p.asked.AtMs != 0 && at.Before(seal.Cut.Until) {
		wanted = archive.Cut{}
	} else if p.asked.AtMs != 0 && seal.Cut.Record != sealed.Cut.Record {
		cut, err := p.there.CutAt(ctx, at)
		switch {
		case errors.Is(err, archive.ErrNoCut): // so no later one is that old
			wanted = seal.Cut
		case err != nil:
			return err
		default:
			wanted = cut.Cut
		}
	}
	var differs string
	switch {
	case wanted.Record != seal.Cut.Record:
		differs = "chosen another cut"
	case seal.ReleaseCalls && !p.asked.ReleaseCalls:
		differs = "let calls leave at once (`keelhaul calls hold --service` stops them as soon as the cluster serves)"
	case !seal.ReleaseCalls && p.asked.ReleaseCalls:
		differs = "held the calls until `keelhaul calls release`"
	default:
		return nil
	}
	flags := "--at " + archive.Stamp(seal.Cut.Until)
	if seal.ReleaseCalls {
		flags += " --release-calls"
	}
	return api.Errorf(api.CodeConflict, "an earlier promotion has %s, which cannot be changed; it goes on, and to "+
		"repeat it give %s", differs, flags)
}
