package sink

import (
	"context"
	"fmt"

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
	return fmt.Errorf("the table of a type that the sink no longer has cannot be emptied; drop it, or to keep its rows delete the type from %s: %w", t.table(typesTable), err)
}
