package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// cursorsTable cannot be a type's, whose names begin with a letter.
const cursorsTable = "_cursors"

// tables keeps a row for each actor that has state. A part is claimed by an advisory lock on the
// connection that also writes, so a connector that has lost the lock cannot write either.
type tables struct {
	*config.Sink
	part   string
	db     *pgx.Conn
	cursor string // as the database has it
}

func connectTables(ctx context.Context, s *config.Sink, part string) (writer, error) {
	settings, err := s.Postgres.Connection()
	if err != nil {
		return nil, err
	}
	settings.ConnectTimeout = cmp.Or(settings.ConnectTimeout, 10*time.Second)
	settings.RuntimeParams["client_encoding"] = "UTF8"
	db, err := pgx.ConnectConfig(ctx, settings)
	return &tables{Sink: s, part: part, db: db}, err
}

func (t *tables) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = t.db.Close(ctx)
}

func (t *tables) table(name string) string { return pgx.Identifier{t.Postgres.Schema, name}.Sanitize() }

func (t *tables) claim(ctx context.Context) (map[string]string, error) {
	var claim pgx.Batch
	// The server must notice soon if this machine vanishes with the lock.
	claim.Queue(`SELECT set_config('tcp_keepalives_idle', '5', false), set_config('tcp_keepalives_interval', '2', false), set_config('tcp_user_timeout', '15000', false)`)
	claim.Queue(`SELECT pg_advisory_lock(hashtextextended($1, 0))`, t.table(string(t.Name))+t.part)
	if err := t.db.SendBatch(ctx, &claim).Close(); err != nil {
		return nil, err
	}
	var cursors map[string]string
	err := t.alone(ctx, func(tx pgx.Tx) error {
		var hasSchema bool // even with IF NOT EXISTS, to create it takes a right to the database
		err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1)`, t.Postgres.Schema).Scan(&hasSchema)
		if err == nil && !hasSchema {
			_, err = tx.Exec(ctx, `CREATE SCHEMA `+pgx.Identifier{t.Postgres.Schema}.Sanitize())
		}
		if err == nil {
			_, err = tx.Exec(ctx, `CREATE TABLE IF NOT EXISTS `+t.table(cursorsTable)+
				` (sink text, part text, cursor text NOT NULL, copying boolean NOT NULL, written timestamptz NOT NULL, PRIMARY KEY (sink, part))`)
		}
		if err != nil {
			return err
		}
		return tx.QueryRow(ctx, `SELECT jsonb_object_agg(part, cursor) FROM `+t.table(cursorsTable)+` WHERE sink = $1`, t.Name).Scan(&cursors)
	})
	t.cursor = cursors[t.part]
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

func (t *tables) prepare(ctx context.Context) error {
	begun := `EXISTS (SELECT FROM ` + t.table(cursorsTable) + ` WHERE sink = $1)`
	return t.alone(ctx, func(tx pgx.Tx) error {
		for _, name := range t.Types {
			var dropped, foreign bool
			table := t.table(name)
			if err := tx.QueryRow(ctx, `SELECT to_regclass($2) IS NULL AND `+begun, t.Name, table).Scan(&dropped); err != nil {
				return err
			} else if dropped {
				return outOfStep{fmt.Errorf("the sink has a cursor, but no table %s", table)}
			} else if _, err := tx.Exec(ctx, t.create(name)); err != nil {
				return err
			} else if err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT key, position, state FROM `+table+`) AND NOT `+begun, t.Name).Scan(&foreign); err != nil {
				return fmt.Errorf("the table %s is not a sink's: %w", table, err)
			} else if foreign {
				return outOfStep{fmt.Errorf("the table %s has rows that this sink did not write", table)}
			}
		}
		return nil
	})
}

// create leaves room in each page, so that most updates need not touch the index.
func (t *tables) create(name string) string {
	return `CREATE TABLE IF NOT EXISTS ` + t.table(name) + ` (key text COLLATE "C" PRIMARY KEY, position bigint NOT NULL, state jsonb NOT NULL) WITH (fillfactor = 70)`
}

func (t *tables) write(ctx context.Context, page client.FeedPage) error {
	err := t.store(ctx, page, func(state []byte) []byte { return state })
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && strings.HasPrefix(refusal.Code, "22") { // a data exception
		err = t.store(ctx, page, storableJSON)
	}
	if err != nil {
		return fmt.Errorf("writing to PostgreSQL: %w", err)
	}
	t.cursor = page.Cursor
	return nil
}

// store sends one batch, which is one transaction.
func (t *tables) store(ctx context.Context, page client.FeedPage, fit func(state []byte) []byte) error {
	var batch pgx.Batch
	actors := latest(page)
	for _, name := range t.Types {
		var keys, ended []string
		var positions []int64
		var states [][]byte
		for _, a := range actors {
			if a.Type == name && a.Ended {
				ended = append(ended, storableKey(a.Key))
			} else if a.Type == name {
				keys, positions, states = append(keys, storableKey(a.Key)), append(positions, int64(a.StatePosition)), append(states, fit(a.State))
			}
		}
		if len(keys) > 0 {
			batch.Queue(`INSERT INTO `+t.table(name)+` AS saved (key, position, state) SELECT * FROM unnest($1::text[], $2::bigint[], $3::jsonb[])
				ON CONFLICT (key) DO UPDATE SET position = excluded.position, state = excluded.state WHERE saved.position < excluded.position`, keys, positions, states)
		}
		if len(ended) > 0 {
			batch.Queue(`DELETE FROM `+t.table(name)+` WHERE key = ANY ($1)`, ended)
		}
	}
	// A copy may have empty pages, so only a turn, or having caught up, shows that it is over.
	// If the cursor is no longer this writer's, as after a refill with other parts, the NULL fails the page.
	unchanged := `coalesce((SELECT cursor FROM ` + t.table(cursorsTable) + ` WHERE sink = $1 AND part = $2 FOR UPDATE), '') = $5`
	batch.Queue(`INSERT INTO `+t.table(cursorsTable)+` AS saved VALUES ($1, $2, CASE WHEN `+unchanged+` THEN $3 END, $4, now()) ON CONFLICT (sink, part)
		DO UPDATE SET cursor = excluded.cursor, copying = saved.copying AND excluded.copying, written = excluded.written`,
		t.Name, t.part, page.Cursor, len(page.Turns) == 0 && !page.CaughtUp, t.cursor)
	return t.db.SendBatch(ctx, &batch).Close()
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
		for _, name := range t.Types {
			// The SELECT fails for a table that is no sink's.
			if _, err := tx.Exec(ctx, t.create(name)+`; SELECT key, position, state FROM `+t.table(name)+` LIMIT 0; TRUNCATE `+t.table(name)); err != nil {
				return fmt.Errorf("emptying %s: %w", t.table(name), err)
			}
		}
		_, err := tx.Exec(ctx, `DELETE FROM `+t.table(cursorsTable)+` WHERE sink = $1`, t.Name)
		return err
	})
}
