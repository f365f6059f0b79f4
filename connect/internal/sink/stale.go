package sink

import (
	"context"
	_ "embed"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// A refill cannot delete rows that a user's table refers to: a foreign key would forbid it, or take the user's rows of live actors too.
// So they get the position 0, which any state replaces, and those that still have it after the copy are deleted.
// [staleTable] has the types that may have such rows, and the key up to which the present pass has tried them.

// At most staleRows are deleted at once, and fewer if that takes over staleTime, since the part's pages wait meanwhile.
const staleRows, staleTime = 2048, 2 * time.Second

// clear takes the rows from the sink's tables, or marks them as stale.
func (t *tables) clear(ctx context.Context, tx pgx.Tx) error {
	removed, err := t.forgetRemoved(ctx, tx)
	if err != nil {
		return err
	}
	all := slices.Clone(removed)
	for _, name := range t.Types {
		all = append(all, t.table(name))
	}
	var referred bool
	if err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_constraint WHERE confrelid = ANY ($1::text[]::regclass[]) AND conrelid <> ALL ($1::text[]::regclass[]))`, all).Scan(&referred); err != nil {
		return err
	} else if !referred {
		_, err := tx.Exec(ctx, `TRUNCATE `+strings.Join(all, ", "))
		return err
	} else if len(removed) > 0 {
		if _, err := tx.Exec(ctx, `TRUNCATE `+strings.Join(removed, ", ")); err != nil {
			return t.aboutRemoved(err)
		}
	}
	var batch pgx.Batch
	batch.Queue(`SET CONSTRAINTS ALL IMMEDIATE`) // a table cannot be altered while checks are pending
	t.forgetErased(&batch)                       // while the positions show which rows have been replaced
	for _, name := range t.Types {
		batch.Queue(`LOCK ` + t.table(name) + ` IN EXCLUSIVE MODE`) // against a writer that has other parts
		t.keepPositions(&batch, name)
		batch.Queue(`DO ` + literal(strings.NewReplacer("{table}", t.table(name), "{name}", literal(t.table(name))).Replace(markProgram)))
		batch.Queue(`INSERT INTO `+t.table(staleTable)+` VALUES ($1, '') ON CONFLICT DO NOTHING`, name)
	}
	return tx.SendBatch(ctx, &batch).Close()
}

//go:embed mark.sql
var markProgram string

// dropStale is the first part's job, once every part's copy is over.
func (t *tables) dropStale(ctx context.Context) error {
	began := time.Now()
	if t.part != Parts(t.Sink)[0] || began.Before(t.nextDrop) {
		return nil
	}
	rest := time.Duration(sweepRest)
	defer func() { t.nextDrop = time.Now().Add(rest * time.Since(began)) }()
	rows, _ := t.db.Query(ctx, `SELECT type, after, (SELECT count(*) FROM `+t.table(cursorsTable)+` WHERE sink = $2 AND NOT copying) = $3
		FROM `+t.table(staleTable)+` WHERE type = ANY ($1) ORDER BY type`, t.Types, t.Name, len(Parts(t.Sink)))
	passes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Type, After string
		Copied      bool
	}])
	var trouble error
	for _, pass := range passes {
		trouble = fmt.Errorf("the rows of %s with the position 0 are from before a refill; they go after the copy, unless a foreign key forbids it", t.table(pass.Type))
		var found, dropped bool
		if err == nil && pass.Copied {
			found, err = t.findErasures(ctx, pass.Type)
		}
		if err == nil && pass.Copied {
			dropped, err = t.dropSomeStale(ctx, pass.Type, pass.After)
		}
		if found || dropped {
			rest = 1
		}
	}
	if err == nil {
		t.status.Report("refill", trouble)
	}
	return err
}

// dropSomeStale reports whether it has got on, so that the next try need not wait long.
//
// An actor whose state waits in [refusedTable] is live, so its row stays while something refers to it. If nothing does, the row goes
// as it would have with a TRUNCATE, since the history may no longer show that the actor has been erased.
func (t *tables) dropSomeStale(ctx context.Context, name, after string) (gotOn bool, _ error) {
	stale, limit := `SELECT key FROM `+t.table(name)+` WHERE position = 0`, staleRows>>t.halvings[name]
	var took time.Duration
	err := t.transact(ctx, func(tx pgx.Tx) error {
		var last, keys, unreferred string
		if err := tx.QueryRow(ctx, `SELECT coalesce(max(key), ''), coalesce(array_agg(key), '{}')::text, (`+unreferredCondition+`)
			FROM (`+stale+` AND key > $1 ORDER BY key LIMIT $2) next`, after, limit, t.table(name)).Scan(&last, &keys, &unreferred); err != nil {
			return err
		}
		waits := `EXISTS (SELECT FROM ` + t.table(refusedTable) + ` r WHERE r.type = ` + literal(name) + ` AND r.key = s.key)`
		var batch pgx.Batch
		batch.Queue(`SET CONSTRAINTS ALL IMMEDIATE`)
		if limit > 1 {
			batch.Queue(`SELECT set_config('statement_timeout', $1, true)`, fmt.Sprint(staleTime.Milliseconds()))
		}
		if err := tx.SendBatch(ctx, &batch).Close(); err != nil {
			return err
		}
		// The lock keeps anything from coming to refer to a row once it has been looked at. One that another transaction holds is left to the next pass.
		began := time.Now()
		var locked string
		if err := tx.QueryRow(ctx, `SELECT coalesce(array_agg(key), '{}')::text FROM (`+stale+` AND key = ANY ($1::text::text[]) FOR UPDATE SKIP LOCKED) free`, keys).Scan(&locked); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, t.dropStatement(name, `SELECT key FROM `+t.table(name)+` s WHERE key = ANY (`+literal(locked)+`::text[]) AND (NOT `+waits+` OR `+unreferred+`)`, "position = 0"))
		if took = time.Since(began); err != nil {
			return err
		}
		batch = pgx.Batch{}
		batch.Queue(`SET LOCAL statement_timeout TO DEFAULT`)
		batch.Queue(`SELECT count(*) < cardinality($1::text::text[]) FROM (`+stale+` AND key = ANY ($1::text::text[])) kept`, keys).QueryRow(func(row pgx.Row) error { return row.Scan(&gotOn) })
		batch.Queue(`UPDATE `+t.table(staleTable)+` SET after = $2 WHERE type = $1`, name, last)
		batch.Queue(`DELETE FROM `+t.table(staleTable)+` WHERE type = $1 AND NOT EXISTS (`+stale+`)`, name)
		batch.Queue(`DELETE FROM `+t.table(formerTable)+` WHERE type = $1 AND NOT EXISTS (SELECT FROM `+t.table(staleTable)+` WHERE type = $1)`, name)
		t.forgetErased(&batch)
		return tx.SendBatch(ctx, &batch).Close()
	})
	if hasCode(err, outOfTime) && limit > 1 {
		t.halvings[name] += min(3, bits.Len(uint(limit))-1)
		return true, nil
	} else if gotOn && took < staleTime/4 {
		t.halvings[name] = max(t.halvings[name]-1, 0)
	}
	return gotOn, err
}

// unreferredCondition selects the text of a condition: that no foreign key refers to the row s of the table $3.
// It is false if the sink may not see all the rows that could, or if a trigger or a rule of the user's might take some.
const unreferredCondition = `SELECT coalesce(string_agg(CASE WHEN has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(conrelid, 'SELECT') AND NOT row_security_active(conrelid)
	THEN format('NOT EXISTS (SELECT FROM %s r WHERE %s)', conrelid::regclass, (
		SELECT string_agg(format('r.%I = s.%I', own.attname, other.attname) || CASE WHEN other.attcollation <> 0 THEN ' COLLATE ' ||
			(SELECT format('%s.%I', collnamespace::regnamespace, collname) FROM pg_collation k WHERE k.oid = coalesce(nullif(own.attcollation, 0), other.attcollation)) ELSE '' END, ' AND ')
		FROM unnest(conkey, confkey) pair(own_number, other_number), pg_attribute own, pg_attribute other
		WHERE (own.attrelid, own.attnum, other.attrelid, other.attnum) = (conrelid, own_number, confrelid, other_number)))
	ELSE 'false' END, ' AND '), 'true') || ' AND ' || NOT (
		EXISTS (SELECT FROM pg_trigger WHERE tgrelid = $3::text::regclass AND NOT tgisinternal AND tgname <> '` + guardName + `')
		OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = $3::text::regclass))
	FROM pg_constraint JOIN pg_class c ON c.oid = conrelid WHERE confrelid = $3::text::regclass`
