package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Backups is this node's part in backups and restores. Its errors are [*api.Error].
type Backups interface {
	Mark(context.Context, api.Mark) (api.Marked, error)
	Hold(holder string, h api.Hold) (api.Held, error)
	ReadCut(api.CutPage) (api.Rows, error)
	Load(context.Context, api.Cargo) (api.Loaded, error)
	FinishRestore(ctx context.Context, backup string, releaseCalls bool) error
}

// maxEpoch leaves a mistaken request no way to use the epochs up.
const maxEpoch = 1 << 53

const maxHolderBytes = 64

var typeRows = []string{"application/octet-stream"}

// backupRoutes serves /v1/backup and /v1/restore.
type backupRoutes struct {
	Backups Backups
	Speaks  func(version uint32) bool
	status  func(*exchange) error // answers with the cluster's
}

var errOldCommand error = api.Errorf(api.CodeConflict, "this keelhaul command is too old to back up this cluster, "+
	"and would leave out what a restore needs; use the command of the nodes' release")

// markShard serves POST /v1/backup/mark.
func (g backupRoutes) markShard(x *exchange) error {
	var mark api.Mark
	if err := x.readOrder(&mark, `{"slice": N, "epoch": N}`); err != nil {
		return err
	}
	if mark.Slice >= ident.Slices || mark.Epoch >= maxEpoch {
		return invalid("slice must be below %d, and epoch below 2^53", ident.Slices)
	}
	// A command drops what it does not know from its manifest. So it says which version's origin it keeps.
	keepsOrigin, _ := strconv.Atoi(x.r.URL.Query().Get("origin"))
	needed := api.OriginVersion
	if g.Speaks != nil && !g.Speaks(api.OriginVersion) {
		needed = api.EarlierOriginVersion
	}
	if keepsOrigin < needed {
		return errOldCommand
	}
	ctx, cancel := x.workContext()
	defer cancel()
	marked, err := g.Backups.Mark(ctx, mark)
	if err != nil {
		return err
	} else if marked.Unconfirmed && keepsOrigin < api.UnconfirmedSettingsVersion {
		return errOldCommand
	}
	return x.respond(marked)
}

// holdCuts serves POST /v1/backup/hold.
func (g backupRoutes) holdCuts(x *exchange) error {
	var hold api.Hold
	if err := x.readOrder(&hold, `{"epoch": N, "release": true or false}`); err != nil {
		return err
	}
	// The name is not in the body, where the nodes of earlier releases would refuse it.
	holder := x.r.URL.Query().Get("holder")
	if len(holder) > maxHolderBytes {
		return invalid("a holder's name has at most %d bytes", maxHolderBytes)
	}
	held, err := g.Backups.Hold(holder, hold)
	if err != nil {
		return err
	}
	return x.respond(held)
}

// readCut serves POST /v1/backup/rows.
func (g backupRoutes) readCut(x *exchange) error {
	var page api.CutPage
	if err := x.readOrder(&page, `{"epoch": N, "cut": CUT, "after": KEY}`); err != nil {
		return err
	}
	if page.Epoch == 0 {
		return invalid("there is no cut of epoch 0")
	}
	if err := x.memory.growBulk(limits.PageFull); err != nil {
		return err
	}
	rows, err := g.Backups.ReadCut(page)
	if err != nil {
		return err
	}
	x.write(http.StatusOK, typeRows, rows)
	return nil
}

// loadRows serves POST /v1/restore/rows.
func (g backupRoutes) loadRows(x *exchange) error {
	query := x.r.URL.Query()
	slice, badSlice := strconv.ParseUint(query.Get("slice"), 10, 14)
	age, badAge := strconv.ParseUint(query.Get("age_ms"), 10, 42)
	coming, badComing := strconv.ParseUint(cmp.Or(query.Get("coming"), "0"), 10, 31)
	marked, badMarked := strconv.ParseUint(cmp.Or(query.Get("erasures_marked_from"), "0"), 10, 64)
	if errors.Join(badSlice, badAge, badComing, badMarked) != nil {
		return invalid("%s takes ?backup=ID&slice=N&age_ms=N", x.r.URL.Path)
	}
	rows, bad := x.readBody(limits.Page)
	if bad != nil {
		return bad
	}
	ctx, cancel := x.workContext()
	defer cancel()
	loaded, err := g.Backups.Load(ctx, api.Cargo{
		Backup: query.Get("backup"), Slice: ident.Slice(slice), AgeMs: age, Rows: rows,
		Alone: query.Get("alone") == "true", Coming: int(coming), ErasuresMarkedFrom: ident.Token(marked),
	})
	if err != nil {
		return err
	}
	return x.respond(loaded)
}

// finishRestore serves POST /v1/restore/finish.
func (g backupRoutes) finishRestore(x *exchange) error {
	var request struct {
		Backup string `json:"backup"`
	}
	if err := x.readOrder(&request, `{"backup": ID}`); err != nil {
		return err
	}
	ctx, cancel := x.workContext()
	defer cancel()
	releaseCalls := x.r.URL.Query().Get("release_calls") == "true"
	if err := g.Backups.FinishRestore(ctx, request.Backup, releaseCalls); err != nil {
		return err
	}
	return g.status(x)
}
