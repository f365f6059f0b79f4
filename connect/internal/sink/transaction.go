package sink

import (
	"context"
	_ "embed"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// PostgreSQL's codes for a transaction that it has undone through no fault of a row.
const deadlocked, outOfTime = "40P01", "57014"

func hasCode(err error, code string) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.Code == code
}

var errUnguarded = errors.New("a cascade leads to a table that has no guard")

// transact is for every transaction that writes or deletes actors' rows. It may call f several times.
//
// Parts whose rows swap unique values wait for each other at the index, in an order that neither can know. So a deadlock is no failure.
func (t *tables) transact(ctx context.Context, f func(pgx.Tx) error) error {
	for {
		err := pgx.BeginFunc(ctx, t.db, func(tx pgx.Tx) error {
			if err := f(tx); err != nil {
				return err
			} else if names, err := t.unguarded(ctx); err != nil || len(names) == 0 { // only now do its locks keep a new foreign key out
				return err
			}
			return errUnguarded
		})
		if err == errUnguarded {
			if err = t.guard(ctx); err == nil {
				continue
			}
		}
		if !hasCode(err, deadlocked) {
			return err
		}
	}
}

// A foreign key of a sink's own table may have ON DELETE CASCADE, by which one actor's end would take the rows of live ones.
// Such a table gets a trigger that forbids it, as a key without the cascade would. It acts only in the sessions of sinks.
const guardName, guardSetting = "_keep_live_rows", "keelhaul.sink"

//go:embed guard.sql
var guardProgram string

// unguarded lists the types whose tables need that trigger and lack it, whichever of the schema's sinks has them.
func (t *tables) unguarded(ctx context.Context) ([]string, error) {
	rows, _ := t.db.Query(ctx, `SELECT type FROM (SELECT type FROM `+t.table(typesTable)+` UNION SELECT unnest($1::text[])) known, to_regclass(format('%I.%I', $2::text, type)) id
		WHERE EXISTS (SELECT FROM pg_constraint WHERE conrelid = id AND confdeltype = 'c')
		AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND tgname = $3) ORDER BY type`, t.Types, t.Postgres.Schema, guardName)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

func (t *tables) guard(ctx context.Context) error {
	if names, err := t.unguarded(ctx); err != nil || len(names) == 0 {
		return err
	}
	return t.alone(ctx, func(tx pgx.Tx) error {
		names, err := t.unguarded(ctx)
		for _, name := range names {
			if _, err := tx.Exec(ctx, `CREATE OR REPLACE FUNCTION `+t.table(guardName)+`() RETURNS trigger LANGUAGE plpgsql AS `+literal(guardProgram)+`;
				CREATE TRIGGER `+guardName+` BEFORE DELETE ON `+t.table(name)+` FOR EACH ROW
				WHEN (pg_trigger_depth() > 0 AND current_setting('`+guardSetting+`', true) = 'on') EXECUTE FUNCTION `+t.table(guardName)+`(`+literal(name)+`)`); err != nil {
				return fmt.Errorf("a foreign key of %s has ON DELETE CASCADE, which could take the rows of live actors; leave the cascade out, or let the sink add a trigger: %w", t.table(name), err)
			}
		}
		return err
	})
}
