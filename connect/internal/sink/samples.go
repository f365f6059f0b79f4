package sink

import (
	"fmt"

	"github.com/jackc/pgx/v5"
)

// A cursor is true only of tables that still have their rows. So [samplesTable] has the key of some row of each, and the sink
// deletes a sample together with its row. One that has no row shows that someone else has emptied the table, or made it again.
// A table's OID or file could not tell that from a dump, a VACUUM FULL or a migration that keeps the rows.
//
// A connector that knows nothing of samples deletes rows without them. So [sampledTable] says when each cursor was
// last written by one that does, and a sample without a row shows nothing while some cursor has been written since.

// unsampled selects those cursors, of the sink that is the statement's second argument.
func (t *tables) unsampled() string {
	return `SELECT FROM ` + t.table(cursorsTable) + ` c WHERE c.sink = $2 AND NOT EXISTS
		(SELECT FROM ` + t.table(sampledTable) + ` n WHERE (n.sink, n.part, n.written) = (c.sink, c.part, c.written))`
}

// adoptSamples drops those that have no row, if the part's last writer may have left them.
func (t *tables) adoptSamples(batch *pgx.Batch) {
	for _, name := range t.Types {
		batch.Queue(`DELETE `+t.withoutRows(name)+` AND EXISTS (`+t.unsampled()+` AND c.part = $3)`, name, t.Name, t.part)
	}
	t.noteSampled(batch)
}

func (t *tables) noteSampled(batch *pgx.Batch) {
	batch.Queue(`INSERT INTO `+t.table(sampledTable)+` SELECT sink, part, written FROM `+t.table(cursorsTable)+` WHERE sink = $1 AND part = $2
		ON CONFLICT (sink, part) DO UPDATE SET written = excluded.written`, t.Name, t.part)
}

// withoutRows is the FROM and WHERE for such samples of a type, which is also the statement's first argument.
func (t *tables) withoutRows(name string) string {
	return `FROM ` + t.table(samplesTable) + ` s WHERE s.type = $1 AND (SELECT r.position FROM ` + t.table(name) + ` r WHERE r.key = s.key) IS NULL`
}

// checkSamples fails the batch if a table has lost its sample. Its locks keep the tables from being emptied until the transaction ends.
func (t *tables) checkSamples(batch *pgx.Batch) {
	for _, name := range t.Types {
		batch.Queue(`SELECT EXISTS (SELECT `+t.withoutRows(name)+`) AND NOT EXISTS (`+t.unsampled()+`)`, name, t.Name).QueryRow(func(row pgx.Row) error {
			var lost bool
			if err := row.Scan(&lost); err != nil || !lost {
				return err
			}
			return outOfStep{fmt.Errorf("the table %s has lost rows that this sink wrote", t.table(name))}
		})
	}
}

// takeSamples gives one to each table that has rows and none. It passes over a row or a sample that another
// part is deleting, and the locks have a part that is about to delete either wait, and so see what this one wrote.
func (t *tables) takeSamples(batch *pgx.Batch) {
	for _, name := range t.Types {
		batch.Queue(`INSERT INTO `+t.table(samplesTable)+` SELECT $1::text, key FROM (SELECT key FROM `+t.table(name)+`
			WHERE NOT EXISTS (SELECT FROM `+t.table(samplesTable)+` s WHERE s.type = $1 FOR KEY SHARE SKIP LOCKED)
			LIMIT 1 FOR KEY SHARE SKIP LOCKED) one ON CONFLICT DO NOTHING`, name)
	}
}
