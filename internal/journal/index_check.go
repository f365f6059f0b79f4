package journal

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An index's function may change under one version, or be given other states by a changed Migrate or unmarshaler.
// So an index answers only once its host's executable has checked it.
//
// A catalog names its last host's executable, and the fence of any other opens the slice to the check. A [survey] of each
// type finds the actors that differ, and a sweep mends those. The check's rows of progress are written only after the
// surveys, so a slice that has passed is right under the executable that its catalog names, on any later host.

// surveyPatience is how long a query waits for a survey before it is told to retry. One that began ahead ends much sooner.
const surveyPatience = time.Second

// indexCheck is a session's check.
type indexCheck struct {
	s       *Indexing
	open    []ident.Slice      // that have not passed it, in ascending order
	indexes []app.Index        // all but those that this session builds from nothing
	surveys map[string]*survey // of their types
	noted   atomic.Bool        // the rows of progress say what those have found
}

// start goes on with the surveys that the replica has begun, and adds any others.
func (c *indexCheck) start(s *Indexing, ahead map[string]*survey) {
	c.s, c.surveys = s, map[string]*survey{}
	slices.Sort(c.open)
	for _, x := range c.indexes {
		if len(c.open) == 0 || c.surveys[x.Type] != nil {
			continue
		}
		v := ahead[x.Type]
		if v == nil || v.ended() { // which only a failure does so early
			v = s.Checker.newSurvey(x.Type, c.open)
			context.AfterFunc(s.ctx, v.stop)
		}
		v.begin(true)
		c.surveys[x.Type] = v
	}
	for typ, v := range ahead {
		if c.surveys[typ] != v {
			v.stop()
		}
	}
}

// IndexJobs are the one that builds a session's indexes, and the one that mends what the check has found.
func (s *Indexing) IndexJobs(index Indexer) (build, check *SweepJob) {
	c := &s.indexWork.check
	build = mendingJob(s, sweepIndexes, index, func(r sweptRow) bool { return hasType(s.indexWork.types, r.address) })
	check = mendingJob(s, sweepIndexChecks, index, c.picks)
	check.prepare = c.noteFindings
	return build, check
}

// suspectsOf is for an index whose survey has ended.
func (c *indexCheck) suspectsOf(x app.Index) suspects { return c.surveys[x.Type].suspects[x.ID] }

func (c *indexCheck) picks(r sweptRow) bool {
	actor, _ := ident.ParseActor(r.address)
	return slices.ContainsFunc(c.indexes, func(x app.Index) bool { return c.suspectsOf(x).has(owner{r.address, actor.Slice()}) })
}

// noteFindings waits for the surveys. Then it passes the slices that have no suspect, and has the sweep begin anew in the others.
func (c *indexCheck) noteFindings() error {
	for _, v := range c.surveys {
		select {
		case <-v.done:
		case <-c.s.ctx.Done():
		}
		if err := c.failure(v); err != nil {
			return err
		}
	}
	var sound, suspect catalogGroup
	for _, slice := range c.open {
		group := &sound
		for _, x := range c.indexes {
			if _, has := c.suspectsOf(x)[slice]; has {
				group = &suspect
			}
		}
		group.slices = append(group.slices, uint32(slice))
	}
	name := c.s.sweeps.progressOf(sweepIndexChecks).name()
	rows := []*pb.SliceRow{sound.put(name, codec.Encode(&pb.Swept{Passed: true})), suspect.put(name, nil)}
	err := c.s.commitSliceRows(c.s.ctx, slices.DeleteFunc(rows, func(r *pb.SliceRow) bool { return len(r.Slices) == 0 }))
	c.noted.Store(err == nil)
	return err
}

// failure is nil only if the survey has ended well, and the session has not.
func (c *indexCheck) failure(v *survey) error {
	if !v.ended() || v.err == ErrEnded {
		return ErrEnded
	}
	return c.s.checked(v.err)
}

// await returns [Unbuilt] unless the index has been checked, and mended where it differed.
func (c *indexCheck) await(ctx context.Context, index uint64) error {
	at := slices.IndexFunc(c.indexes, func(x app.Index) bool { return x.ID == index })
	if at < 0 || len(c.open) == 0 {
		return nil
	}
	x := c.indexes[at]
	v := c.surveys[x.Type]
	if !v.ended() {
		ctx, cancel := context.WithTimeout(ctx, surveyPatience)
		defer cancel()
		select {
		case <-v.done:
		case <-ctx.Done():
			return Unbuilt{Checking: true, Slices: min(max(v.slicesLeft(), 1), len(c.open))}
		}
	}
	if err := c.failure(v); err != nil || len(c.suspectsOf(x)) == 0 {
		return err
	} else if !c.noted.Load() {
		return Unbuilt{Slices: min(len(c.suspectsOf(x)), len(c.open))}
	}
	return c.checkMended(x)
}

// checkMended looks only at the index's own suspects, so that a state of another type cannot hold it up.
func (c *indexCheck) checkMended(x app.Index) error {
	progress := c.s.sweeps.progressOf(sweepIndexChecks)
	if status := progress.status(); status.Ended() && status.Unreadable == 0 {
		return nil
	}
	var unbuilt Unbuilt
	err := progress.each(c.s.desc.Range, func(slice ident.Slice, row *pb.Swept) bool {
		if _, suspect := c.suspectsOf(x)[slice]; !suspect {
			return true
		}
		own := slices.IndexFunc(row.Leftovers, func(l *pb.Leftover) bool { return strings.HasPrefix(l.Actor, x.Type+"/") })
		switch unnamed := row.Waiting+row.Unreadable > uint64(len(row.Leftovers)); {
		case own >= 0 || unnamed && len(row.Leftovers) > 0:
			unbuilt.Stuck = row.Leftovers[max(own, 0)]
		case !row.Passed:
			unbuilt.Slices++
		}
		return unbuilt.Stuck == nil
	})
	if err := c.s.checked(err); err != nil || unbuilt == (Unbuilt{}) {
		return err
	}
	return unbuilt
}
