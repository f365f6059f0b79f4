package sink

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A refill skips the turns that the sink had not read, and a copy does not show erasures. If the copy's state is refused, the stale
// row that stays may thus be an erased one. So [formerTable] keeps each stale row's position, and when the sink last wrote
// before the refill, and the cluster says whether an erasure has followed.

// keepPositions comes before the rows of a type lose theirs. Those that are still stale from an earlier refill keep their entries.
func (t *tables) keepPositions(batch *pgx.Batch, name string) {
	batch.Queue(`UPDATE `+t.table(formerTable)+` SET asked = false WHERE type = $1 AND asked`, name)
	batch.Queue(`INSERT INTO `+t.table(formerTable)+` SELECT $1::text, key, position, (SELECT coalesce(max(written), now()) FROM `+t.table(cursorsTable)+` WHERE sink = $2), false
		FROM `+t.table(name)+` WHERE position <> 0 ON CONFLICT (type, key) DO UPDATE SET position = excluded.position, written = excluded.written`, name, t.Name)
}

type formerRow struct {
	Key      string
	Position uint64
	Written  time.Time
}

// findErasures lists such rows in [erasedTable], for their parts to delete. Once the copy is over, the feed brings any later erasure.
func (t *tables) findErasures(ctx context.Context, name string) (gotOn bool, _ error) {
	// At random, so that a shard which is down holds up only its own.
	rows, _ := t.db.Query(ctx, `SELECT key, f.position, f.written FROM `+t.table(refusedTable)+` r JOIN `+t.table(formerTable)+` f USING (type, key)
		WHERE type = $1 AND NOT asked ORDER BY random() LIMIT $2`, name, retriedRows)
	waiting, err := pgx.CollectRows(rows, pgx.RowToStructByPos[formerRow])
	if err != nil {
		return false, err
	}
	asking, cancel := context.WithTimeout(ctx, staleTime)
	defer cancel()
	var asked, erased []string
	var failure error
	for _, row := range waiting {
		is, err := t.erasedSince(asking, name, row)
		if err != nil && len(asked) == 0 {
			failure = fmt.Errorf("asking whether %q was erased before the refill: %w", name+"/"+row.Key, err)
		}
		if err != nil {
			break
		} else if asked = append(asked, row.Key); is {
			erased = append(erased, row.Key)
		}
	}
	if failure != nil {
		t.status.Log.Warn(failure.Error()) // the row is reported as stale meanwhile
	}
	if len(asked) == 0 {
		return false, nil
	}
	return true, t.transact(ctx, func(tx pgx.Tx) error {
		var batch pgx.Batch
		batch.Queue(`INSERT INTO `+t.table(erasedTable)+` SELECT $1::text, key FROM `+t.table(name)+` WHERE key = ANY ($2) AND position = 0 FOR SHARE ON CONFLICT DO NOTHING`, name, erased)
		batch.Queue(`UPDATE `+t.table(formerTable)+` SET asked = true WHERE type = $1 AND key = ANY ($2)`, name, asked)
		return tx.SendBatch(ctx, &batch).Close()
	})
}

// erasedSince is false also where nothing can tell: the cluster keeps no position of an erasure from before its
// version 12, and no time of one from before the retention. The row then stays stale, and is reported.
func (t *tables) erasedSince(ctx context.Context, name string, row formerRow) (bool, error) {
	actor := ident.Actor{Type: name, Key: row.Key}
	if len(row.Key) > ident.MaxKeyBytes { // see [storableKey]
		raw, _ := hex.DecodeString(strings.TrimSpace(row.Key[2:]))
		actor.Key = string(raw)
	}
	erasure, err := t.session.LastErasure(ctx, actor)
	if err != nil || erasure == 0 {
		return false, err
	} else if erasure > row.Position {
		return true, nil
	}
	// A restore or a recovery gives positions to other turns, so after one it is the time that tells.
	first := slices.IndexFunc(t.session.BreaksMs, func(ms int64) bool { return ms > row.Written.UnixMilli() })
	if first < 0 {
		return false, nil
	}
	for turn, err := range t.session.Client.History(ctx, actor.Type, actor.Key, erasure) {
		return uint64(turn.Position) == erasure && turn.TimeMs >= t.session.BreaksMs[first], err
	}
	return false, nil
}
