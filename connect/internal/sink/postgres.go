package sink

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/cluster"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/connect/internal/job"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The sink's own tables cannot be a type's, whose names begin with a letter.
const (
	cursorsTable, samplesTable, sampledTable, typesTable = "_cursors", "_samples", "_sampled", "_types"
	refusedTable, erasedTable, staleTable, formerTable   = "_refused", "_erased", "_stale", "_former"
)

var ownTables = map[string]string{
	cursorsTable: `(sink text, part text, cursor text NOT NULL, copying boolean NOT NULL, written timestamptz NOT NULL, PRIMARY KEY (sink, part))`,
	samplesTable: `(type text, key text, PRIMARY KEY (type, key))`,
	sampledTable: `(sink text, part text, written timestamptz NOT NULL, PRIMARY KEY (sink, part))`,
	typesTable:   `(type text PRIMARY KEY, sink text NOT NULL)`,
	staleTable:   `(type text PRIMARY KEY, after text NOT NULL)`,
	formerTable:  `(type text, key text COLLATE "C", position bigint NOT NULL, written timestamptz NOT NULL, asked boolean NOT NULL, PRIMARY KEY (type, key))`,
	erasedTable:  `(type text, key text COLLATE "C", PRIMARY KEY (type, key))`,
	refusedTable: `(type text, key text COLLATE "C", part text NOT NULL, position bigint NOT NULL, state bytea NOT NULL, reason text NOT NULL, tried timestamptz NOT NULL, PRIMARY KEY (type, key))`,
}

const (
	// The server ends a writer's session, and so frees its part, after this much silence.
	silence = 5 * time.Second
	// A statement counts as silence until all of it has arrived. So a page has more time for each byte: a full one, all of [writeTimeout].
	timePerByte = writeTimeout / (4 << 20)
)

// tables keeps a row for each actor that has state. A part is claimed by an advisory lock on the
// connection that also writes, so a connector that has lost the lock cannot write either.
type tables struct {
	*config.Sink
	part    string
	db      *pgx.Conn
	cursor  string // as the database has it, but for [incomplete]
	status  *job.Status
	session *cluster.Session // nil in a refill

	anyRefused bool           // the part may have rows in [refusedTable]
	retried    time.Time      // when those were last tried
	nextDrop   time.Time      // of stale rows
	halvings   map[string]int // of [staleRows], by type
	nextSweep  time.Time
	swept      string // the type of the last sweep
}

func connectTables(ctx context.Context, session *cluster.Session, s *config.Sink, part string, status *job.Status) (writer, error) {
	settings, err := s.Postgres.Connection()
	if err != nil {
		return nil, err
	}
	settings.ConnectTimeout = cmp.Or(settings.ConnectTimeout, 10*time.Second)
	settings.RuntimeParams["client_encoding"] = "UTF8"
	db, err := pgx.ConnectConfig(ctx, settings)
	return &tables{Sink: s, part: part, db: db, status: status, session: session, anyRefused: true, halvings: map[string]int{}}, err
}

func (t *tables) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = t.db.Close(ctx)
}

func (t *tables) table(name string) string { return pgx.Identifier{t.Postgres.Schema, name}.Sanitize() }

func (t *tables) claim(ctx context.Context) (map[string]string, error) {
	// The server must notice soon if this machine vanishes with the lock.
	if _, err := t.db.Exec(ctx, `SET tcp_keepalives_idle = 2; SET tcp_keepalives_interval = 1; SET tcp_user_timeout = 5000`); err != nil {
		return nil, err
	}
	// Whatever follows a wait for a lock, here and in [tables.takeSamples], must see what the lock's holder has committed.
	if _, err := t.db.Exec(ctx, `SET default_transaction_isolation = 'read committed'; SET `+guardSetting+` = 'on'`); err != nil {
		return nil, err
	}
	// A statement that waited for the lock would keep its snapshot, and with that every dead row of the database.
	for locked := false; !locked; {
		if err := t.db.QueryRow(ctx, `SELECT pg_try_advisory_lock(hashtextextended($1, 0))`, t.table(string(t.Name))+t.part).Scan(&locked); err != nil {
			return nil, err
		} else if !locked && !job.Sleep(ctx, 250*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	var cursors map[string]string
	err := t.alone(ctx, func(tx pgx.Tx) error {
		var hasSchema bool // even with IF NOT EXISTS, to create it takes a right to the database
		err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1)`, t.Postgres.Schema).Scan(&hasSchema)
		if err == nil && !hasSchema {
			_, err = tx.Exec(ctx, `CREATE SCHEMA `+pgx.Identifier{t.Postgres.Schema}.Sanitize())
		}
		for name, columns := range ownTables {
			if err == nil {
				_, err = tx.Exec(ctx, `CREATE TABLE IF NOT EXISTS `+t.table(name)+columns)
			}
		}
		if err != nil {
			return err
		}
		return tx.QueryRow(ctx, `SELECT jsonb_object_agg(part, cursor) FROM `+t.table(cursorsTable)+` WHERE sink = $1`, t.Name).Scan(&cursors)
	})
	t.cursor = strings.TrimPrefix(cursors[t.part], incomplete)
	return cursors, err
}

// alone runs a transaction that creates things, which two cannot do at once.
func (t *tables) alone(ctx context.Context, f func(pgx.Tx) error) error {
	return pgx.BeginFunc(ctx, t.db, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `SELECT pg_advisory_xact_lock(hashtextextended($1, 0))`, t.table(cursorsTable)); err != nil {
			return err
		}
		return f(tx)
	})
}

func (t *tables) prepare(ctx context.Context) (string, error) {
	// From here on the session is used each second. The kernel of a paused connector would still answer keepalives.
	if _, err := t.db.Exec(ctx, `SELECT set_config(name, $1, false) FROM pg_settings WHERE name IN ('idle_session_timeout', 'idle_in_transaction_session_timeout')`, fmt.Sprint(silence.Milliseconds())); err != nil {
		return "", err
	}
	begun := `EXISTS (SELECT FROM ` + t.table(cursorsTable) + ` WHERE sink = $1)`
	return t.cursor, t.alone(ctx, func(tx pgx.Tx) error {
		for _, name := range t.Types {
			var dropped, foreign bool
			table := t.table(name)
			if err := tx.QueryRow(ctx, `SELECT to_regclass($2) IS NULL AND `+begun, t.Name, table).Scan(&dropped); err != nil {
				return err
			} else if dropped {
				return outOfStep{fmt.Errorf("the sink has a cursor, but no table %s", table)}
			} else if _, err := tx.Exec(ctx, t.create(name)); err != nil {
				return err
			} else if err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT key, position, state FROM `+table+` WHERE position <> 0 OR NOT EXISTS
				(SELECT FROM `+t.table(staleTable)+` s WHERE s.type = $2)) AND NOT `+begun, t.Name, name).Scan(&foreign); err != nil {
				return fmt.Errorf("the table %s is not a sink's: %w", table, err)
			} else if foreign {
				return outOfStep{fmt.Errorf("the table %s has rows that this sink did not write", table)}
			}
		}
		var batch pgx.Batch
		t.forgetUnlessBegun(&batch)
		t.adoptSamples(&batch)
		t.checkSamples(&batch)
		t.takeSamples(&batch)
		return tx.SendBatch(ctx, &batch).Close()
	})
}

func (t *tables) watch(ctx context.Context) error {
	var batch pgx.Batch
	t.checkSamples(&batch)
	if err := t.db.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	} else if err := t.guard(ctx); err != nil { // against the sinks of other schemas
		return err
	} else if err := t.retryRefused(ctx); err != nil {
		return err
	} else if err := t.dropStale(ctx); err != nil {
		return err
	}
	return t.reportRefused(ctx)
}

// create leaves room in each page, so that most updates need not touch the index.
func (t *tables) create(name string) string {
	return `CREATE TABLE IF NOT EXISTS ` + t.table(name) + ` (key text COLLATE "C" PRIMARY KEY, position bigint NOT NULL, state jsonb NOT NULL) WITH (fillfactor = 70)`
}

func (t *tables) write(ctx context.Context, page client.FeedPage) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	err := t.transact(ctx, func(tx pgx.Tx) error { return t.store(ctx, tx, page, false) })
	if refusal(err) != nil {
		err = t.transact(ctx, func(tx pgx.Tx) error { return t.store(ctx, tx, page, true) })
	}
	if err != nil {
		return fmt.Errorf("writing to PostgreSQL: %w", err)
	}
	t.cursor = page.Cursor
	return nil
}

// store writes a page and its cursor.
func (t *tables) store(ctx context.Context, tx pgx.Tx, page client.FeedPage, sifting bool) error {
	var before, after pgx.Batch
	put := t.put
	if sifting {
		put = t.putOrSetAside
		before.Queue(`SET CONSTRAINTS ALL IMMEDIATE`) // a refusal at the commit would name no row
		t.forgetErased(&before)                       // those whose stale rows a copy has replaced
	}
	t.checkSamples(&before)
	actors := latest(page)
	live, ended := make([][]*api.FeedActor, len(t.Types)), make([][]*api.FeedActor, len(t.Types))
	patience := silence
	for _, a := range actors {
		patience += time.Duration(len(a.Key)+len(a.State)) * timePerByte
	}
	before.Queue(`SELECT set_config('idle_in_transaction_session_timeout', $1, true)`, fmt.Sprint(min(patience, writeTimeout).Milliseconds()))
	for i, name := range t.Types {
		var all []string
		for _, a := range actors {
			if a.Type != name {
				continue
			} else if all = append(all, storableKey(a.Key)); a.Ended {
				ended[i] = append(ended[i], a)
			} else {
				live[i] = append(live[i], a)
			}
		}
		if t.anyRefused {
			before.Queue(`DELETE FROM `+t.table(refusedTable)+` WHERE type = $1 AND key = ANY ($2)`, name, all)
		}
	}
	if sifting || t.anyRefused {
		t.forgetErased(&after)
	}
	t.takeSamples(&after)
	// A copy may have empty pages, so only a turn, or having caught up, shows that it is over.
	// If the cursor is no longer this writer's, as after a refill with other parts, the NULL fails the page.
	unchanged := `coalesce((SELECT cursor FROM ` + t.table(cursorsTable) + ` WHERE sink = $1 AND part = $2 FOR UPDATE), '') IN ($5, $6::text || $5::text)`
	cursor := `CASE WHEN EXISTS (SELECT FROM ` + t.table(refusedTable) + ` WHERE type = ANY ($7) AND part = $2) THEN $6 ELSE '' END || $3::text`
	after.Queue(`INSERT INTO `+t.table(cursorsTable)+` AS saved VALUES ($1, $2, CASE WHEN `+unchanged+` THEN `+cursor+` END, $4, now()) ON CONFLICT (sink, part)
		DO UPDATE SET cursor = excluded.cursor, copying = saved.copying AND excluded.copying, written = excluded.written`,
		t.Name, t.part, page.Cursor, len(page.Turns) == 0 && !page.CaughtUp, t.cursor, incomplete, t.Types)
	t.noteSampled(&after)
	t.noteTypes(&after)
	err := tx.SendBatch(ctx, &before).Close()
	groups := slices.Concat(live, ended)
	for _, alike := range groups {
		if err == nil && len(alike) > 0 {
			err = put(ctx, tx, alike)
		}
	}
	// Only now are all refused states back in their table, where the guard against cascades looks for them.
	for _, alike := range groups {
		if err == nil && sifting && len(alike) > 0 {
			err = t.deleteErased(ctx, tx, page, alike[0].Type)
		}
	}
	if err != nil {
		return err
	}
	return tx.SendBatch(ctx, &after).Close()
}

// put writes the rows of some actors of one type, or deletes them if all have ended.
func (t *tables) put(ctx context.Context, tx pgx.Tx, actors []*api.FeedActor) error {
	keys, positions, states := columns(actors)
	if name := actors[0].Type; actors[0].Ended {
		var batch pgx.Batch
		batch.Queue(`DELETE FROM `+t.table(name)+` WHERE key = ANY ($1)`, keys)
		batch.Queue(`DELETE FROM `+t.table(samplesTable)+` WHERE type = $1 AND key = ANY ($2)`, name, keys)
		return tx.SendBatch(ctx, &batch).Close()
	}
	_, err := tx.Exec(ctx, `INSERT INTO `+t.table(actors[0].Type)+` AS saved (key, position, state) SELECT * FROM unnest($1::text[], $2::bigint[], $3::jsonb[]) `+ifNewer, keys, positions, states)
	return err
}

const ifNewer = `ON CONFLICT (key) DO UPDATE SET position = excluded.position, state = excluded.state WHERE saved.position < excluded.position`

func columns(actors []*api.FeedActor) ([]string, []int64, [][]byte) {
	keys, positions, states := make([]string, len(actors)), make([]int64, len(actors)), make([][]byte, len(actors))
	for i, a := range actors {
		keys[i], positions[i], states[i] = storableKey(a.Key), int64(a.StatePosition), a.State
	}
	return keys, positions, states
}

// latest has each of a page's actors once, with its latest state, in the order of the index.
func latest(page client.FeedPage) []*api.FeedActor {
	actors := make([]*api.FeedActor, 0, len(page.Actors)+len(page.Turns))
	for i := range page.Actors {
		actors = append(actors, &page.Actors[i])
	}
	for i := range page.Turns {
		actors = append(actors, &page.Turns[i].FeedActor)
	}
	slices.SortFunc(actors, func(a, b *api.FeedActor) int {
		if order := strings.Compare(a.Key, b.Key); order != 0 {
			return order
		}
		return cmp.Or(strings.Compare(a.Type, b.Type), cmp.Compare(b.StatePosition, a.StatePosition))
	})
	return slices.CompactFunc(actors, func(a, b *api.FeedActor) bool { return a.Key == b.Key && a.Type == b.Type })
}

// empty keeps the tables, with the indexes, views and grants that users have added.
func (t *tables) empty(ctx context.Context) error {
	return t.alone(ctx, func(tx pgx.Tx) error {
		if err := t.refuseUnclaimed(ctx, tx); err != nil {
			return err
		}
		for _, name := range t.Types {
			// The SELECT fails for a table that is no sink's.
			if _, err := tx.Exec(ctx, t.create(name)+`; SELECT key, position, state FROM `+t.table(name)+` LIMIT 0`); err != nil {
				return fmt.Errorf("emptying %s: %w", t.table(name), err)
			}
		}
		if err := t.clear(ctx, tx); err != nil {
			return fmt.Errorf("emptying the tables: %w", err)
		}
		var batch pgx.Batch
		batch.Queue(`DELETE FROM `+t.table(cursorsTable)+` WHERE sink = $1`, t.Name)
		t.forgetUnlessBegun(&batch)
		t.noteTypes(&batch)
		return tx.SendBatch(ctx, &batch).Close()
	})
}

// forgetUnlessBegun deletes the samples and the refused rows of a sink that has no cursor, since they are not of its next copy.
func (t *tables) forgetUnlessBegun(batch *pgx.Batch) {
	batch.Queue(`DELETE FROM `+t.table(samplesTable)+` WHERE type = ANY ($1) AND NOT EXISTS (SELECT FROM `+t.table(cursorsTable)+` WHERE sink = $2)`, t.Types, t.Name)
	t.forgetOtherCopies(batch)
}
