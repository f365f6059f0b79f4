package shipping

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
)

// errGone is for a cluster that may have agreed to a standby. It has then written records, and a seal may have gone with them.
var errGone = errors.New("the place lacks this cluster's archive, so nothing shows whether a standby has been " +
	"promoted; bring the place back, or if none has been, see `keelhaul archive stop --help`")

// errLeft is for a cluster that has been recovered from a table older than an `archive stop`. A record in the place that
// it has left would give it a lease which no standby in a later place can end.
var errLeft = errors.New("this cluster had stopped its archive here, which the survivors of its recovery missed, so it may " +
	"have a standby elsewhere; see that it has none, and run `keelhaul archive stop --no-standby`")

// laterHistory shows a cluster that has just started to be an old copy. One that runs may be a copy's original.
type laterHistory struct{ error }

// handedOver is the seal of a standby that this cluster has agreed to, whether or not its table remembers that.
type handedOver struct {
	error
	successor string
}

// newest is [lastOf] the table's archive.
func (p *place) newest(ctx context.Context, t *placement.Table) (*archive.Archive, *archive.Record, error) {
	a := p.at(t.Archive)
	last, err := lastOf(ctx, a, t)
	if errors.Is(err, archive.ErrNoMark) && t.Archive.NeedsLease() {
		return nil, nil, errGone
	}
	// Only an ancestor's note counts, so that no copy's stop, nor one that failed, ends a cluster that runs.
	if ancestors := t.Descent.Ancestors; err == nil && t.Archive.NeedsLease() && len(ancestors) > 0 {
		if left, err := a.WasLeft(ctx, t.Archive.StartedMs, ancestors); err != nil {
			return nil, nil, err
		} else if left {
			return nil, nil, errLeft
		}
	}
	return a, last, err
}

// lastOf returns the newest record, or an empty one, if it is for the table's cluster to go on from there.
// Every writer of a record passes here, and so does `archive start`.
func lastOf(ctx context.Context, a *archive.Archive, t *placement.Table) (*archive.Record, error) {
	const advice = "start an archive in a new place"
	last, err := a.Newest(ctx)
	switch {
	case errors.Is(err, archive.ErrEmpty) && t.Archive.NeedsLease():
		return nil, errGone
	case errors.Is(err, archive.ErrEmpty):
		return new(archive.Record), nil
	case errors.Is(err, archive.ErrDamaged):
		return nil, fmt.Errorf("%w; %s", err, advice)
	case err != nil:
		return nil, err
	case last.Seal != nil:
		err := fmt.Errorf("the archive has been handed over to cluster %v", last.Seal.Successor)
		if last.Cluster == t.Cluster && last.Followed {
			return nil, handedOver{err, last.Seal.Successor.String()}
		}
		return nil, err
	case last.Cluster != t.Cluster:
		return nil, fmt.Errorf("the place has the archive of cluster %v, and this is %v; %s",
			last.Cluster, t.Cluster, advice)
	case !recovery.HistoryOf(t).Knows(last.History):
		return nil, laterHistory{fmt.Errorf("the archive has gone on in history %v, which a recovery has founded "+
			"without these nodes; stop them, or stop that history and then %s", last.History, advice)}
	}
	// Writers take some seconds to notice that, and their last records name what is gone.
	if err := a.Sees(ctx, last.Mark); errors.Is(err, archive.ErrNoMark) && t.Archive.NeedsLease() {
		return nil, errGone
	} else if errors.Is(err, archive.ErrNoMark) {
		return nil, errors.New("the place has only the remains of a deleted archive; delete those too, or " + advice)
	} else if err != nil {
		return nil, err
	}
	return last, nil
}
