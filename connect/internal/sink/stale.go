package sink

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// A refill cannot delete rows that a user's table refers to: a foreign key would forbid it, or take the user's rows of live actors too.
// So they get the position 0, which any state replaces, and those that still have it after the copy are deleted.
// [staleTable] has the types that may have such rows, and the key up to which the present pass has tried them.

// staleRows is how many are deleted at once.
const staleRows = 2000

// clear takes the rows from the sink's tables, or marks them as stale.
func (t *tables) clear(ctx context.Context, tx pgx.Tx) error {
	var all []string
	for _, name := range t.Types {
		all = append(all, t.table(name))
	}
	var referred bool
	if err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_constraint WHERE confrelid = ANY ($1::text[]::regclass[]) AND conrelid <> ALL ($1::text[]::regclass[]))`, all).Scan(&referred); err != nil {
		return err
	} else if !referred {
		_, err := tx.Exec(ctx, `TRUNCATE `+strings.Join(all, ", "))
		return err
	}
	var batch pgx.Batch
	for _, name := range t.Types {
		batch.Queue(`LOCK ` + t.table(name) + ` IN EXCLUSIVE MODE`) // against a writer that has other parts
		batch.Queue(`UPDATE ` + t.table(name) + ` SET position = 0`)
		batch.Queue(`INSERT INTO `+t.table(staleTable)+` VALUES ($1, '') ON CONFLICT DO NOTHING`, name)
	}
	return tx.SendBatch(ctx, &batch).Close()
}

// dropStale is the first part's job, once every part's copy is over.
func (t *tables) dropStale(ctx context.Context) error {
	began := time.Now()
	if t.part != Parts(t.Sink)[0] || began.Before(t.nextDrop) {
		return nil
	}
	defer func() { t.nextDrop = time.Now().Add(sweepRest * time.Since(began)) }()
	rows, _ := t.db.Query(ctx, `SELECT type, after, (SELECT count(*) FROM `+t.table(cursorsTable)+` WHERE sink = $2 AND NOT copying) = $3
		FROM `+t.table(staleTable)+` WHERE type = ANY ($1) ORDER BY type`, t.Types, t.Name, len(Parts(t.Sink)))
	passes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Type, After string
		Copied      bool
	}])
	var trouble error
	for _, pass := range passes {
		trouble = fmt.Errorf("the rows of %s with the position 0 are from before a refill; they go after the copy, unless a foreign key forbids it", t.table(pass.Type))
		if err == nil && pass.Copied {
			err = t.dropSomeStale(ctx, pass.Type, pass.After)
		}
	}
	if err == nil {
		t.status.Report("refill", trouble)
	}
	return err
}

// dropSomeStale leaves the row of an actor whose state waits in [refusedTable].
func (t *tables) dropSomeStale(ctx context.Context, name, after string) error {
	stale := `SELECT key FROM ` + t.table(name) + ` s WHERE position = 0`
	next := stale + ` AND key > ` + literal(after) + ` AND NOT EXISTS (SELECT FROM ` + t.table(refusedTable) + ` r WHERE r.type = ` + literal(name) + ` AND r.key = s.key)`
	return pgx.BeginFunc(ctx, t.db, func(tx pgx.Tx) error {
		var last string
		if err := tx.QueryRow(ctx, `SELECT coalesce(max(key), '') FROM (`+next+` ORDER BY key LIMIT $1) next`, staleRows).Scan(&last); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, `SET CONSTRAINTS ALL IMMEDIATE; `+t.dropStatement(name, next+` AND key <= `+literal(last), "position = 0")+`;
			UPDATE `+t.table(staleTable)+` SET after = `+literal(last)+` WHERE type = `+literal(name)+`;
			DELETE FROM `+t.table(staleTable)+` WHERE type = `+literal(name)+` AND NOT EXISTS (`+stale+`)`)
		return err
	})
}
