package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/archive/replay"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
)

// laterErasures is what becomes of the actors that were erased after a cut. Only the operator can say,
// since the erasure may be the very mistake that is being undone.
type laterErasures struct {
	choice  string // empty, or one of the two below
	archive *archive.Archive
	cut     *archive.Record
	// extracts is for a command that opens no cluster, and so can repeat none.
	extracts bool
	// noneThrough is the record as far as which the archive has been found to have none, or zero if that is unknown.
	noneThrough uint64
}

const repeatErasures, undoErasures = "repeat", "undo"

// erasuresAtOnce is how many are repeated at a time.
const erasuresAtOnce = 64

func (e *laterErasures) addFlag(flags *pflag.FlagSet) {
	usage, allowed := "with --at, `repeat` the erasures that came after the cut, or undo them", `"repeat" or "undo"`
	if e.extracts {
		usage, allowed = "`undo` the erasures that came after the cut", `"undo"`
	}
	flags.Func("later-erasures", usage, func(text string) error {
		if e.choice = text; text != undoErasures && (text != repeatErasures || e.extracts) {
			return errors.New("must be " + allowed)
		}
		return nil
	})
}

// each returns the last record that it has read.
func (e *laterErasures) each(ctx context.Context, visit func(api.LostEffect)) (uint64, error) {
	newest, err := e.archive.Newest(ctx)
	if err != nil {
		return 0, err
	}
	search := replay.Search{Cut: e.cut}
	return newest.Number, search.Continue(ctx, e.archive, newest, backup.DefaultParallel, func(effect api.LostEffect) error {
		if effect.Erased {
			visit(effect)
		}
		return nil
	})
}

// addTo has a standby look on from where [laterErasures.before] has stopped, since its primary may still run.
func (e *laterErasures) addTo(request *api.Promote) {
	request.NoErasureThrough, request.IgnoreLaterErasures = e.noneThrough, e.noneThrough == 0
}

// before fails if the cut at a time would undo an erasure, and the operator has not chosen. It does not stop at damage
// after the cut, which is a reason to go back to that.
func (e *laterErasures) before(ctx context.Context, log io.Writer, a *archive.Archive, at time.Time) error {
	cut, err := a.CutAt(ctx, at)
	if e.archive, e.cut = a, cut; err != nil || e.choice != "" {
		return err
	}
	var last string
	found := 0
	through, err := e.each(ctx, func(effect api.LostEffect) { found, last = found+1, effect.Actor })
	advice := "Add --later-erasures repeat, or if they are the mistake, --later-erasures undo"
	if e.extracts {
		advice = "Add --later-erasures undo, and repeat them whenever that backup is restored"
	}
	switch gaps, _ := errors.AsType[replay.Gaps](err); {
	case found > 0:
		return api.Errorf(api.CodeConflict, "nothing was done: the archive has %s from after that cut, such as of %q, "+
			"whose data would be served again. `keelhaul archive lost PLACE --at %s` lists them. %s",
			count(found, "erasure"), last, archive.Stamp(cut.Cut.Until), advice)
	case len(gaps) > 0:
		return api.Errorf(api.CodeConflict, "nothing was done: actors may have been erased after that cut, and %v. "+
			"Add --later-erasures undo, and repeat the erasures of those times from your own list", gaps)
	case errors.Is(err, archive.ErrDamaged):
		fmt.Fprintf(log, "Not all erasures after the cut can be listed: %v. Repeat them from your own list.\n", err)
		return nil
	}
	e.noneThrough = through
	return err
}

// after is for a cluster that has just opened at the cut. An erasure's id is made from the lost one's turn,
// so that it counts once however often the command is repeated.
func (e *laterErasures) after(ctx context.Context, conn *connection, log io.Writer) error {
	if e.choice != repeatErasures || e.cut == nil {
		return nil
	}
	cluster, err := conn.newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	var erasing errgroup.Group
	erasing.SetLimit(erasuresAtOnce)
	found := 0
	_, unread := e.each(ctx, func(effect api.LostEffect) {
		found++
		erasing.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, conn.timeout)
			defer cancel()
			a, err := parseActor(effect.Actor)
			if err == nil {
				id := fmt.Sprintf("repeated-erasure/%d/%d", effect.Position, effect.TimeMs)
				_, err = cluster.Send(ctx, client.Erasure(a.Type, a.Key, id))
			}
			return err
		})
	})
	if err := errors.Join(erasing.Wait(), unread); err != nil {
		return fmt.Errorf("the cluster serves, but not all later erasures have been repeated: %w; erase what "+
			"`keelhaul archive lost PLACE --at %s` lists", err, archive.Stamp(e.cut.Cut.Until))
	}
	fmt.Fprintf(log, "Repeated %s from after the cut.\n", count(found, "erasure"))
	return nil
}
