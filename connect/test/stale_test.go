package test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestRefillKeepsNoErasedStateThoughTheNextIsRefused(t *testing.T) {
	w := newWorld(t)
	for _, key := range []string{"alone", "live", "read", "reborn", "unread"} {
		w.pay(key, 100)
	}
	w.keelhaul("erase", "shipment/reborn", "--yes")
	w.pay("reborn", 100)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.wantRows(paid, "[[alone 100] [live 100] [read 100] [reborn 100] [unread 100]]")
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CHECK ((state->'paid_cents')::int % 10 = 0)", "[]")
	w.wantRows("CREATE TABLE notes (box text REFERENCES keelhaul.shipment ON DELETE CASCADE)", "[]")
	w.wantRows("CREATE TABLE claims (box text REFERENCES keelhaul.shipment)", "[]")
	w.wantRows("INSERT INTO notes VALUES ('live'), ('read'), ('reborn'), ('unread')", "[]")
	w.wantRows("INSERT INTO claims VALUES ('read')", "[]")
	w.keelhaul("erase", "shipment/read", "--yes")
	w.wantRows("SELECT key FROM keelhaul._erased", "[[read]]")
	c.stop()
	w.keelhaul("erase", "shipment/alone", "--yes")
	w.keelhaul("erase", "shipment/unread", "--yes")
	for _, key := range []string{"alone", "live", "read", "reborn", "unread"} {
		w.pay(key, 1)
	}
	for range 2 {
		w.command(0, "is empty", "refill", w.name+"-sql")
		w.nowRows("SELECT key FROM keelhaul._erased", "[[read]]")
	}
	c.start()
	w.wantRows(paid, "[[live 100] [read 100] [reborn 100]]")
	w.wantRows("DELETE FROM claims", "[]")
	w.wantRows(paid, "[[live 100] [reborn 100]]")
	w.wantRows("SELECT box FROM notes ORDER BY box", "[[live] [reborn]]")
	w.pay("live", 9)
	w.pay("reborn", 9)
	w.wantRows(paid, "[[live 110] [reborn 110]]")
	w.wantRows("SELECT count(*) FROM keelhaul._stale", "[[0]]")
}

func TestRefillGetsPastACheckThatIsNotValid(t *testing.T) {
	w := newWorld(t)
	w.fillTables()
	w.wantRows("CREATE TABLE notes (box text REFERENCES keelhaul.shipment)", "[]")
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CONSTRAINT large CHECK ((state->'paid_cents')::int > 1) NOT VALID", "[]")
	w.wantRows("COMMENT ON CONSTRAINT large ON keelhaul.shipment IS 'it''s ours'", "[]")
	const check = "SELECT pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'large'"
	before := fmt.Sprint(w.sql(check))
	w.command(0, "is empty", "refill", w.name+"-sql")
	w.nowRows(check, before)
	w.pay("a", 1)
	w.run()
	w.wantRows(paid, "[[a 2]]")
}

// The trigger stands for a large table without an index: more than eight rows at once never get through.
func TestStaleRowsThatAreSlowToDeleteGoAFewAtATime(t *testing.T) {
	w := newWorld(t)
	w.fillTables()
	for _, change := range []string{
		"CREATE TABLE notes (box text REFERENCES keelhaul.shipment)",
		"INSERT INTO keelhaul.shipment SELECT n, 1, '{}' FROM generate_series(1, 20) n",
		"CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1000) WHERE (SELECT count(*) FROM gone) > 8; RETURN NULL; END'",
		"CREATE TRIGGER slow AFTER DELETE ON keelhaul.shipment REFERENCING OLD TABLE AS gone EXECUTE FUNCTION slow()",
	} {
		w.wantRows(change, "[]")
	}
	w.command(0, "is empty", "refill", w.name+"-sql")
	w.run()
	w.wantRows(paid, "[[a 1]]")
}

func TestRefillSeesAnErasureAtAPositionThatARestoreHasFreed(t *testing.T) {
	w := newWorld(t)
	w.keelhaul("erase", "shipment/reborn", "--yes")
	w.pay("reborn", 10)
	w.pay("erased", 10)
	w.keelhaul("backup", w.dir+"/backup")
	for range 3 {
		w.pay("erased", 10)
	}
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.wantRows(paid, "[[erased 40] [reborn 10]]")
	c.stop()
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CHECK ((state->'paid_cents')::int % 10 = 0)", "[]")
	w.wantRows("CREATE TABLE notes (box text REFERENCES keelhaul.shipment ON DELETE CASCADE)", "[]")
	w.wantRows("INSERT INTO notes VALUES ('erased'), ('reborn')", "[]")
	w.Nodes[0].Kill()
	w.restore()
	w.keelhaul("erase", "shipment/erased", "--yes")
	w.pay("erased", 1)
	w.pay("reborn", 1)
	w.command(0, "is empty", "refill", w.name+"-sql")
	c.start()
	w.wantRows("SELECT count(*) FROM keelhaul._former WHERE asked", "[[2]]")
	w.wantRows(paid, "[[reborn 10]]")
	w.nowRows("SELECT key FROM keelhaul._erased", "[]")
}

func TestRefillSeesAnErasureThatHasOutlivedTheRetention(t *testing.T) {
	w := newWorld(t)
	node := w.Nodes[0]
	node.Kill()
	must.Do(t, node.EmptyDisk())
	must.Do(t, node.Start())
	must.Do(t, poll(func() error { return node.Get(t.Context(), "/healthz", nil) }))
	w.keelhaul("init", "--nodes", "1", "--replicas", "1", "--shards", "2", "--retention", "7s")
	w.keelhaul("erase", "shipment/reborn", "--yes")
	w.pay("reborn", 10)
	w.pay("erased", 10)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.wantRows(paid, "[[erased 10] [reborn 10]]")
	c.stop()
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CHECK ((state->'paid_cents')::int % 10 = 0)", "[]")
	w.wantRows("CREATE TABLE notes (box text REFERENCES keelhaul.shipment ON DELETE CASCADE)", "[]")
	w.wantRows("INSERT INTO notes VALUES ('erased'), ('reborn')", "[]")
	w.keelhaul("erase", "shipment/erased", "--yes")
	eventually(t, "<nil> 0 2", func() any {
		var page api.History
		err := node.Get(t.Context(), "/v1/actors/shipment/erased/history", &page)
		return fmt.Sprint(err, len(page.Turns), page.LastErasure)
	})
	w.pay("erased", 1)
	w.pay("reborn", 1)
	w.command(0, "is empty", "refill", w.name+"-sql")
	c.start()
	w.wantRows("SELECT count(*) FROM keelhaul._former WHERE asked", "[[2]]")
	w.wantRows(paid, "[[reborn 10]]")
	c.says("with the position 0")
}

// Such a row may be from before an erasure that is older than the retention.
func TestRefillKeepsNoRowOfARefusedStateThatNothingRefersTo(t *testing.T) {
	w := newWorld(t)
	w.pay("b", 1)
	w.fillTables()
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CHECK (position < 2)", "[]")
	w.wantRows("CREATE TABLE notes (box varchar(9) REFERENCES keelhaul.shipment ON DELETE CASCADE)", "[]")
	w.wantRows("INSERT INTO notes VALUES ('a')", "[]")
	w.pay("a", 1)
	w.pay("b", 1)
	w.command(0, "is empty", "refill", w.name+"-sql")
	w.run()
	w.wantRows("SELECT count(*) FROM keelhaul._refused", "[[2]]")
	w.wantRows(paid, "[[a 1]]")
}

func TestUsersOpenTransactionHoldsUpOnlyTheStaleRowThatItRefersTo(t *testing.T) {
	w := newWorld(t)
	w.fillTables()
	w.wantRows("CREATE TABLE notes (box text REFERENCES keelhaul.shipment ON DELETE CASCADE)", "[]")
	w.wantRows("INSERT INTO keelhaul.shipment VALUES ('held', 1, '{}'), ('lost', 1, '{}')", "[]")
	w.command(0, "is empty", "refill", w.name+"-sql")
	settings := must.Get(pgx.ParseConfig(databaseURL(sharedPostgres(), w.name)))
	settings.Password = password
	user := must.Get(pgx.ConnectConfig(t.Context(), settings))
	defer user.Close(t.Context())
	must.Get(user.Exec(t.Context(), "BEGIN; INSERT INTO notes VALUES ('held')"))
	w.run()
	w.wantRows(paid, "[[a 1] [held <nil>]]")
	w.pay("a", 1)
	w.wantRows(paid, "[[a 2] [held <nil>]]")
	must.Get(user.Exec(t.Context(), "ROLLBACK"))
	w.wantRows(paid, "[[a 2]]")
}
