package sink

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// No erasure reaches the table of a type that has been taken from a sink, so a refill must empty that too,
// unless the type has moved to another sink. [typesTable] says which sink has last written or refilled each.

func (t *tables) noteTypes(batch *pgx.Batch) {
	batch.Queue(`INSERT INTO `+t.table(typesTable)+` SELECT type, $2::text FROM unnest($1::text[]) wanted(type)
		WHERE NOT EXISTS (SELECT FROM `+t.table(typesTable)+` k WHERE (k.type, k.sink) = (wanted.type, $2)) ORDER BY type
		ON CONFLICT (type) DO UPDATE SET sink = excluded.sink`, t.Types, t.Name)
}

// forgetRemoved deletes what the sink's own tables have of such types, and returns those of their tables that still exist.
func (t *tables) forgetRemoved(ctx context.Context, tx pgx.Tx) (removed []string, _ error) {
	rows, _ := tx.Query(ctx, `DELETE FROM `+t.table(typesTable)+` WHERE sink = $1 AND type <> ALL ($2)
		RETURNING type, to_regclass(format('%I.%I', $3::text, type)) IS NOT NULL`, t.Name, t.Types, t.Postgres.Schema)
	types, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Name     string
		HasTable bool
	}])
	if err != nil {
		return nil, err
	}
	var batch pgx.Batch
	for _, typ := range types {
		for _, own := range []string{samplesTable, refusedTable, erasedTable, staleTable, formerTable} {
			batch.Queue(`DELETE FROM `+t.table(own)+` WHERE type = $1`, typ.Name)
		}
		if typ.HasTable {
			removed = append(removed, t.table(typ.Name))
			batch.Queue(`SELECT key, position, state FROM ` + t.table(typ.Name) + ` LIMIT 0`) // which fails for a table that is no sink's
		}
	}
	return removed, t.aboutRemoved(tx.SendBatch(ctx, &batch).Close())
}

func (t *tables) aboutRemoved(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the table of a type that the sink no longer has cannot be emptied; drop it, or to keep its rows give it another sink in %s: %w", t.table(typesTable), err)
}

// refuseUnclaimed fails if the schema has rows in a table of a sink's form that no sink claims. Release 79a1140c
// kept no [typesTable], so they may be those of a type that was taken from this sink.
func (t *tables) refuseUnclaimed(ctx context.Context, tx pgx.Tx) error {
	rows, _ := tx.Query(ctx, `SELECT relname::text, has_table_privilege(c.oid, 'SELECT')
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE nspname = $1 AND relkind IN ('r', 'p') AND NOT relispartition AND relname <> ALL ($2)
		AND relname NOT IN (SELECT type FROM `+t.table(typesTable)+`)
		AND (SELECT count(*) FROM pg_attribute WHERE attrelid = c.oid AND (attname, atttypid) IN
			(('key', 'text'::regtype), ('position', 'bigint'::regtype), ('state', 'jsonb'::regtype))) = 3
		ORDER BY relname`, t.Postgres.Schema, t.Types)
	found, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Name     string
		Readable bool
	}])
	if err != nil {
		return err
	}
	var unclaimed []string
	for _, table := range found {
		mayHaveRows := true
		if table.Readable {
			if err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM `+t.table(table.Name)+`)`).Scan(&mayHaveRows); err != nil {
				return err
			}
		}
		if mayHaveRows {
			unclaimed = append(unclaimed, table.Name)
		}
	}
	if len(unclaimed) == 0 {
		return nil
	}
	return fmt.Errorf("no sink claims the rows of %s, so no erasure may reach them; run the sink that has them, or drop them, "+
		"or for each run INSERT INTO %s VALUES ('TABLE', 'SINK'), with %s to have it emptied, or any other name to keep it",
		strings.Join(unclaimed, ", "), t.table(typesTable), t.Name)
}
