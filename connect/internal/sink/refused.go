package sink

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// An index, a constraint or a generated column that users have added may refuse one actor's state. That must stop no other
// actor's row. So the state waits in [refusedTable], and is reported, until its table takes it or a later turn replaces it.
// A deletion that a foreign key forbids waits there too, as an empty state.

// Every retryPause, so many refused rows are tried again.
const retryPause, retriedRows = 5 * time.Second, 200

// incomplete stands before a part's saved cursor while the part has refused rows. That makes it
// no cursor to a connector that knows nothing of those, which stops where it would leave them out.
const incomplete = "refused:"

// forgetOtherCopies deletes the refused rows that no cursor speaks of. They are from before a refill, whoever made that.
func (t *tables) forgetOtherCopies(batch *pgx.Batch) {
	batch.Queue(`DELETE FROM `+t.table(refusedTable)+` r WHERE type = ANY ($1) AND NOT EXISTS
		(SELECT FROM `+t.table(cursorsTable)+` c WHERE sink = $2 AND c.part = r.part AND cursor LIKE $3)`, t.Types, t.Name, incomplete+"%")
	t.forgetErased(batch)
}

// noRowsFault matches the codes of errors about the connection, the transaction, the server, privileges, or what a table lacks.
// A user's type or function may refuse a row's values with any other.
var noRowsFault = regexp.MustCompile(`^(08|25|26|28|3D|3F|40|53|55|57|58|F0|42501|42703|42P01|42P10|XX001|XX002)`)

// refusal is nil unless an error may be about a row's values.
func refusal(err error) *pgconn.PgError {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && !noRowsFault.MatchString(e.Code) {
		return e
	}
	return nil
}

// putOrSetAside is like [tables.put], for states that PostgreSQL or the table may not take as they are.
func (t *tables) putOrSetAside(ctx context.Context, tx pgx.Tx, actors []*api.FeedActor) error {
	for _, a := range actors {
		if a.Ended {
			a.State = []byte{}
		} else {
			a.State = storableJSON(a.State)
		}
	}
	return t.sift(ctx, tx, actors)
}

// deleteErased deletes the rows of erased actors whose next states have just been refused, and so have not replaced them.
// Those that a foreign key keeps stay in [erasedTable], and are tried again with each later try of the actor.
func (t *tables) deleteErased(ctx context.Context, tx pgx.Tx, page client.FeedPage, name string) error {
	var keys []string
	for _, turn := range page.Turns {
		if turn.Erases && turn.Type == name {
			keys = append(keys, storableKey(turn.Key))
		}
	}
	justRefused := ` WHERE type = ` + literal(name) + ` AND part = ` + literal(t.part) + ` AND tried = now()`
	erased := `SELECT key FROM ` + t.table(erasedTable) + ` JOIN ` + t.table(refusedTable) + ` USING (type, key)` + justRefused + ` AND state <> ''`
	if _, err := tx.Exec(ctx, `INSERT INTO `+t.table(erasedTable)+` SELECT type, key FROM `+t.table(refusedTable)+justRefused+` AND key = ANY ($1) ON CONFLICT DO NOTHING`, keys); err != nil {
		return err
	}
	_, err := tx.Exec(ctx, t.dropStatement(name, erased, "true")+`; DELETE FROM `+t.table(erasedTable)+` e WHERE type = `+literal(name)+`
		AND key IN (`+erased+`) AND NOT EXISTS (SELECT FROM `+t.table(name)+` r WHERE r.key = e.key)`)
	return err
}

//go:embed drop.sql
var dropProgram string

// dropStatement deletes the rows whose keys a query gives, if they meet a condition and nothing forbids it.
func (t *tables) dropStatement(name, keys, condition string) string {
	return `DO ` + literal(strings.NewReplacer("{table}", t.table(name), "{type}", literal(name), "{samples}", t.table(samplesTable),
		"{keys}", keys, "{condition}", condition, "{noRowsFault}", literal(noRowsFault.String())).Replace(dropProgram))
}

// forgetErased is for the actors that no longer wait, whose erased rows are thus deleted or replaced, unless a refill has left them as stale.
func (t *tables) forgetErased(batch *pgx.Batch) {
	for _, name := range t.Types {
		batch.Queue(`DELETE FROM `+t.table(erasedTable)+` e WHERE type = $1 AND NOT EXISTS (SELECT FROM `+t.table(refusedTable)+` r WHERE r.type = e.type AND r.key = e.key)
			AND (SELECT r.position FROM `+t.table(name)+` r WHERE r.key = e.key) IS DISTINCT FROM 0`, name)
	}
}

//go:embed sift.sql
var siftProgram string

// sift has the server find the rows at fault. From here that would take round trips for each, and a page could outlast its time.
func (t *tables) sift(ctx context.Context, tx pgx.Tx, actors []*api.FeedActor) error {
	if _, err := tx.Exec(ctx, `SAVEPOINT try`); err != nil {
		return err
	}
	err := t.put(ctx, tx, actors)
	refused := refusal(err)
	if err == nil {
		_, err = tx.Exec(ctx, `RELEASE try`)
	} else if refused != nil {
		_, err = tx.Exec(ctx, `ROLLBACK TO try; RELEASE try`)
	}
	if err != nil || refused == nil {
		return err
	}
	t.anyRefused = true
	name := actors[0].Type
	keys, positions, states := columns(actors)
	if _, err := tx.Exec(ctx, `INSERT INTO `+t.table(refusedTable)+` (key, position, state, type, part, reason, tried)
		SELECT *, $4::text, $5::text, '', now() FROM unnest($1::text[], $2::bigint[], $3::bytea[])`, keys, positions, states, name, t.part); err != nil {
		return err
	}
	_, err = tx.Exec(ctx, t.siftStatement(name))
	return err
}

func (t *tables) siftStatement(name string) string {
	return `DO ` + literal(strings.NewReplacer("{table}", t.table(name), "{name}", literal(t.table(name)), "{type}", literal(name),
		"{refused}", t.table(refusedTable), "{samples}", t.table(samplesTable), "{ifNewer}", ifNewer, "{guard}", literal(guardName),
		"{noRowsFault}", literal(noRowsFault.String())).Replace(siftProgram))
}

// literal is for DO, which takes no arguments.
func literal(text string) string {
	return `E'` + strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(text) + `'`
}

// retryRefused writes those that were tried longest ago, as a page that leaves the cursor where it is.
func (t *tables) retryRefused(ctx context.Context) error {
	if !t.anyRefused || time.Since(t.retried) < retryPause {
		return nil
	}
	defer func() { t.retried = time.Now() }()
	rows, _ := t.db.Query(ctx, `SELECT type, key, position, state FROM `+t.table(refusedTable)+` WHERE type = ANY ($1) AND part = $2 ORDER BY tried LIMIT $3`, t.Types, t.part, retriedRows)
	actors, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (a api.FeedActor, err error) {
		err = row.Scan(&a.Type, &a.Key, &a.StatePosition, (*[]byte)(&a.State))
		a.Ended = len(a.State) == 0
		return a, err
	})
	if err != nil || len(actors) == 0 {
		return err
	}
	if err := t.write(ctx, client.FeedPage{Actors: actors, Cursor: t.cursor}); err != nil || len(actors) < retriedRows {
		return err
	} else if err := t.sweep(ctx); err != nil {
		return err
	}
	return t.write(ctx, client.FeedPage{Cursor: t.cursor}) // which may no longer be [incomplete]
}

// A sweep of one table may take sweepTime. The pause after a sweep is sweepRest times as long as that took.
const sweepTime, sweepRest = 5 * time.Second, 20

// sweep has the server try all of the part's refused rows of one table together, since a cycle of unique values may be longer than a retry.
func (t *tables) sweep(ctx context.Context) error {
	began := time.Now()
	if began.Before(t.nextSweep) {
		return nil
	}
	defer func() { t.nextSweep = time.Now().Add(sweepRest * time.Since(began)) }()
	err := t.db.QueryRow(ctx, `SELECT coalesce(min(type) FILTER (WHERE type > $3), min(type), '') FROM `+t.table(refusedTable)+`
		WHERE type = ANY ($1) AND part = $2`, t.Types, t.part, t.swept).Scan(&t.swept)
	if err != nil || t.swept == "" {
		return err
	}
	err = t.transact(ctx, func(tx pgx.Tx) error {
		var batch pgx.Batch
		batch.Queue(`SELECT set_config('statement_timeout', $1, true)`, fmt.Sprint(sweepTime.Milliseconds()))
		batch.Queue(`SET CONSTRAINTS ALL IMMEDIATE`)
		t.forgetOtherCopies(&batch)
		batch.Queue(`UPDATE `+t.table(refusedTable)+` SET reason = '' WHERE type = $1 AND part = $2`, t.swept, t.part)
		batch.Queue(t.siftStatement(t.swept))
		t.forgetErased(&batch)
		return tx.SendBatch(ctx, &batch).Close()
	})
	if hasCode(err, outOfTime) { // the rows wait on, and are reported
		return nil
	}
	return err
}

func (t *tables) reportRefused(ctx context.Context) error {
	if !t.anyRefused {
		return nil
	}
	var count int
	var first string
	err := t.db.QueryRow(ctx, `SELECT count(*), coalesce(min(type || '/' || key), '') FROM `+t.table(refusedTable)+` WHERE type = ANY ($1) AND part = $2`, t.Types, t.part).Scan(&count, &first)
	if err != nil {
		return err
	}
	var trouble error
	if t.anyRefused = count > 0; t.anyRefused {
		trouble = fmt.Errorf("PostgreSQL refuses the latest change of %q and of %d other actors; the table %s says why", first, count-1, t.table(refusedTable))
	}
	t.status.Report("rows", trouble)
	return nil
}
