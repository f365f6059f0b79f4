package shipping

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

const (
	// quietFor is how long a node goes without news of a record before it looks for a seal itself.
	quietFor = 1500 * time.Millisecond
	// lookAgain is the pause between looks, and lookAgainSoon that of a node which waits to host.
	lookAgain, lookAgainSoon = 500 * time.Millisecond, 100 * time.Millisecond
	// A look gets twice the time of the last, within these bounds.
	leastLook, mostLook = time.Second, storeTimeout
	// peersAsked is how many nodes it asks after each failure.
	peersAsked = 5
)

// sentry keeps a node from hosting once a standby has sealed the archive. Both clusters would
// otherwise fire the same timers, and make the same calls. It does nothing until the cluster has agreed
// to have a standby, before which none can be promoted.
//
//   - A node that starts hosts nothing until it has found no seal. If it cannot reach the archive, it takes the word
//     of a peer that may host. So a region that returns stays silent, and yet a bucket's outage stops no deploy.
//   - A node that runs looks whenever the recorder falls silent, which a seal makes it do.
//   - A node that finds a seal puts that in the table, so that it holds for all nodes, and without the archive.
//
// A running cluster that cannot reach the archive goes on working. That is why a promotion needs an operator's word.
type sentry struct {
	Config
	place *place
	call  func(context.Context, ident.Node, request) (answer, error)

	// Only run uses these.
	archive  *archive.Archive
	tail     *archive.Tail
	patience time.Duration
	warning  rate.Sometimes

	unsealed atomic.Pointer[finding] // the last time that there was no seal
	sealed   atomic.Pointer[finding]
}

// finding is about the archive that was started at one time.
type finding struct {
	started   int64
	at        time.Time
	successor string
}

func (f *finding) isOf(settings api.Archiving) bool {
	return f != nil && f.started == settings.StartedMs
}

func (s *sentry) successor(settings api.Archiving) string {
	if f := s.sealed.Load(); f.isOf(settings) {
		return f.successor
	}
	return settings.Successor
}

func (s *sentry) mayHost(settings api.Archiving) bool {
	switch {
	case !settings.Followed:
		return true
	case s.successor(settings) != "":
		return false
	}
	return s.unsealed.Load().isOf(settings)
}

func (s *sentry) foundNoSeal(settings api.Archiving) {
	s.unsealed.Store(&finding{started: settings.StartedMs, at: time.Now()})
}

// refusal is for the orders that a cluster with a successor does not take.
func (s *sentry) refusal(settings api.Archiving) error {
	if successor := s.successor(settings); successor != "" {
		return api.Errorf(api.CodeConflict, "cluster %s has been promoted in place of this one; to have this one work "+
			"beside it all the same, run `keelhaul archive stop --revive`", successor)
	}
	return nil
}

// mayStop guards the end of the archive, which is the end of the sentry's watch too.
func (s *sentry) mayStop(settings api.Archiving, asked api.StopArchive) error {
	switch err := s.refusal(settings); {
	case asked.Revive:
		return nil
	case err != nil:
		return err
	case settings.Followed && !asked.NoStandby:
		return api.Errorf(api.CodeConflict, "this cluster has had a standby, and without its archive would go on "+
			"working beside one that is promoted; see that none has been, empty their nodes, and add --no-standby")
	}
	return nil
}

func (s *sentry) run(ctx context.Context) {
	for ctx.Err() == nil {
		changed, t := s.Changed(), s.Table()
		if t == nil || !t.Archive.Followed || t.Archive.Successor != "" {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		last := s.unsealed.Load()
		if !s.sealed.Load().isOf(t.Archive) && (!last.isOf(t.Archive) || time.Since(last.at) >= quietFor) {
			err := s.lookInTime(ctx, t)
			if err != nil && !s.mayHost(t.Archive) {
				s.askPeers(ctx, t, err)
			}
		}
		s.pause(ctx, t.Archive)
	}
}

// lookInTime gives the archive little time at first, so that one which hangs does not keep the peers from being asked.
func (s *sentry) lookInTime(ctx context.Context, t *placement.Table) error {
	patience := max(s.patience, leastLook)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	err := s.look(ctx, t)
	if err == nil || ctx.Err() != nil {
		s.patience = min(2*time.Since(began), mostLook)
	}
	return err
}

func (s *sentry) look(ctx context.Context, t *placement.Table) error {
	a, err := s.place.open(ctx, t.Archive)
	if err != nil {
		return err
	}
	if a != s.archive {
		s.archive, s.tail = a, a.Tail()
	}
	newest, err := s.tail.Newest(ctx)
	switch {
	case errors.Is(err, archive.ErrEmpty), err == nil && (newest.Seal == nil || newest.Cluster != t.Cluster):
		s.foundNoSeal(t.Archive)
	case err != nil:
		return err
	default:
		s.sealed.Store(&finding{started: t.Archive.StartedMs, successor: newest.Seal.Successor.String()})
		s.Env.Log.Error("a standby has been promoted in place of this cluster, which hosts nothing from now on",
			"successor", newest.Seal.Successor)
	}
	return nil
}

// pause first puts a seal that this node has found in the table.
func (s *sentry) pause(ctx context.Context, settings api.Archiving) {
	if settings.Successor = s.successor(settings); settings.Successor != "" {
		_ = s.Configure(ctx, settings) // it is repeated until the table has it
	}
	if s.mayHost(settings) || settings.Successor != "" {
		wake.After(ctx, lookAgain)
	} else {
		wake.After(ctx, lookAgainSoon)
	}
}

func (s *sentry) askPeers(ctx context.Context, t *placement.Table, why error) {
	peers := slices.DeleteFunc(slices.Clone(t.Members), func(m placement.Member) bool {
		return m.ID == s.Self || !s.Alive(m.ID)
	})
	s.Env.Rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:min(len(peers), peersAsked)]
	ctx, cancel := context.WithTimeout(ctx, leastLook)
	defer cancel()
	leave := make(chan bool, len(peers))
	for _, m := range peers {
		go func() {
			a, err := s.call(ctx, m.ID, request{Mark: t.Archive.Mark, AsksLeave: true})
			leave <- err == nil && a.MayHost
		}()
	}
	for range peers {
		if <-leave {
			s.foundNoSeal(t.Archive)
			return
		}
	}
	s.warning.Do(func() {
		s.Env.Log.Warn("this node hosts nothing until it has seen that no standby was promoted while it was down; "+
			"mend its access to the archive, or see `keelhaul archive stop --help`", "why", why)
	})
}
