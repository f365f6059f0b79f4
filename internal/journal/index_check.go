package journal

import (
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An index's function may change under one version, or be given other states by a changed Migrate or unmarshaler. So a catalog
// also names its last host's program, and any other checks every entry. Queries go on meanwhile, unless an entry differs.
//
// The check is a job with its own progress, and lets the builds go first. So no build waits for it.

// checkedIndexVersion brought a catalog's program, and the check's rows of progress.
const checkedIndexVersion = 12

// IndexJobs are the one that builds a session's indexes, and the one that checks them.
func IndexJobs(s *Session, index Indexer) (build, check *SweepJob) {
	var types []string
	for _, x := range s.Indexes {
		types = append(types, x.Type)
	}
	build, check = indexJob(s, index), s.mendingJob(sweepIndexChecks, slices.Compact(types), index, s.checkPassesOver)
	passed := make(chan struct{})
	build.afterPass = sync.OnceFunc(func() { close(passed) })
	check.prepare = func() error {
		select {
		case <-passed:
			return s.openLateCheck()
		case <-s.ctx.Done():
			return ErrEnded
		}
	}
	return build, check
}

// openLateCheck does what the fence could not, once the cluster's version has risen.
func (s *Session) openLateCheck() error {
	if !s.indexWork.early {
		return nil
	}
	for !s.mayWrite(checkedIndexVersion) {
		if !wake.After(s.ctx, time.Second) {
			return ErrEnded
		}
	}
	groups, err := s.catalogs()
	if err := s.checked(err); err != nil {
		return err
	}
	var rows []*pb.SliceRow
	for _, g := range groups {
		c := new(pb.Catalog)
		if err := decode([]byte{byte(kindSweep)}, []byte(g.row), c); err != nil {
			return s.checked(err)
		} else if c.Program != s.Program {
			c.Program = s.Program
			rows = append(rows, g.put(s.progressOf(sweepIndexChecks).name(), nil), g.put(catalogName, codec.Encode(c)))
		}
	}
	return s.commitSliceRows(s.ctx, rows)
}

// checkPassesOver reports whether the check may end without a state that it cannot index: only other types' queries wait for it.
func (s *Session) checkPassesOver(typ string) (others bool) {
	for _, x := range s.Indexes {
		if waits := s.indexWork.awaits(x.ID, sweepIndexChecks); waits && x.Type == typ {
			return false
		} else if waits {
			others = true
		}
	}
	return others
}
