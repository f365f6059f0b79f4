package sink

import (
	"fmt"

	"github.com/jackc/pgx/v5"
)

// A cursor is true only of tables that still have their rows. So [samplesTable] has the key of some row of each, and the sink
// deletes a sample together with its row. One that has no row shows that someone else has emptied the table, or made it again.
// A table's OID or file could not tell that from a dump, a VACUUM FULL or a migration that keeps the rows.

// checkSamples fails the batch if a table has lost its sample. Its locks keep the tables from being emptied until the transaction ends.
func (t *tables) checkSamples(batch *pgx.Batch) {
	for _, name := range t.Types {
		batch.Queue(`SELECT EXISTS (SELECT FROM `+t.table(samplesTable)+` s WHERE s.type = $1 AND
			(SELECT r.position FROM `+t.table(name)+` r WHERE r.key = s.key) IS NULL)`, name).QueryRow(func(row pgx.Row) error {
			var lost bool
			if err := row.Scan(&lost); err != nil || !lost {
				return err
			}
			return outOfStep{fmt.Errorf("the table %s has lost rows that this sink wrote", t.table(name))}
		})
	}
}

// takeSamples gives one to each table that has rows and none. It passes over a row that another
// part is deleting, and the lock has a part that is about to delete it wait, and so see the sample.
func (t *tables) takeSamples(batch *pgx.Batch) {
	for _, name := range t.Types {
		batch.Queue(`INSERT INTO `+t.table(samplesTable)+` SELECT $1::text, key FROM (SELECT key FROM `+t.table(name)+`
			WHERE NOT EXISTS (SELECT FROM `+t.table(samplesTable)+` s WHERE s.type = $1) LIMIT 1 FOR KEY SHARE SKIP LOCKED) one ON CONFLICT DO NOTHING`, name)
	}
}
