package test

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestTableThatHasLostItsRowsStopsTheSink(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres + "  parts: 2")
	c := w.run()
	w.pay("gone", 1)
	w.wantRows(paid, "[[gone 1]]")
	w.pay("a", 1)
	w.keelhaul("erase", "shipment/gone", "--yes")
	w.wantRows("ALTER TABLE keelhaul.shipment ADD cents bigint GENERATED ALWAYS AS ((state->'paid_cents')::bigint) STORED", "[]")
	w.pay("a", 1)
	for _, statement := range []string{
		"TRUNCATE keelhaul.shipment",
		"DO 'BEGIN DROP TABLE keelhaul.shipment; CREATE TABLE keelhaul.shipment (key text PRIMARY KEY, position bigint, state jsonb); END'",
	} {
		w.wantRows(paid, "[[a 2]]")
		c.says("ready\n")
		w.wantRows(statement, "[]")
		c.says("has lost rows", "refill FILE $NAME-sql")
		w.command(0, "is empty", "refill", w.name+"-sql")
	}
	w.wantRows(paid, "[[a 2]]")
}

func TestTableKeepsASampleWhileAnotherPartDeletesIt(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.pay("gone", 1)
	w.wantRows(paid, "[[gone 1]]")

	settings := must.Get(pgx.ParseConfig(databaseURL(sharedPostgres(), w.name)))
	settings.Password = password
	other := must.Get(pgx.ConnectConfig(t.Context(), settings))
	defer other.Close(t.Context())
	must.Get(other.Exec(t.Context(), "BEGIN; DELETE FROM keelhaul.shipment; DELETE FROM keelhaul._samples"))
	w.pay("a", 1)
	w.wantRows(paid, "[[a 1] [gone 1]]")
	must.Get(other.Exec(t.Context(), "COMMIT"))

	w.wantRows("TRUNCATE keelhaul.shipment", "[]")
	c.says("has lost rows")
}

func TestCopyEndsOnAQuietCluster(t *testing.T) {
	w := newWorld(t)
	w.pay("a", 1)
	w.configure(servers + "sinks:\n" + toPostgres)
	w.run()
	w.wantRows("SELECT copying FROM keelhaul._cursors", "[[false]]")
}

func TestRowThatATableRefusesWaitsAndStopsNoOther(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.pay("a", 1)
	w.wantRows(paid, "[[a 1]]")
	c.stop()
	w.wantRows("CREATE INDEX small ON keelhaul.shipment (((state->'paid_cents')::smallint))", "[]")
	w.pay("a", 100_000)
	w.pay("b", 2)
	w.pay("gone", 100_000)
	c.start()
	w.wantRows(paid, "[[a 1] [b 2]]")
	c.says(`"shipment/a" and of 1 other`)
	c.stop()
	w.keelhaul("erase", "shipment/gone", "--yes")
	c.start()
	w.wantRows("SELECT key FROM keelhaul._refused", "[[a]]")
	w.wantRows("DROP INDEX keelhaul.small", "[]")
	w.wantRows(paid, "[[a 100001] [b 2]]")
	c.says("ready\n")
}

func TestRowThatIsRefusedWithAnyCodeStopsNoOther(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.pay("erased", 1)
	w.wantRows(paid, "[[erased 1]]")
	w.wantRows(`CREATE FUNCTION keelhaul.sound(cents int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
		IF cents = 11 THEN RAISE 'no'; ELSIF cents = 12 THEN RAISE internal_error; END IF;
		ASSERT cents <> 13;
		RETURN cents <> 14 OR (cents || ' &')::tsquery IS NULL;
	END $$`, "[]")
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CHECK (keelhaul.sound((state->'paid_cents')::int))", "[]")
	w.pay("a", 11)
	w.pay("b", 12)
	w.pay("c", 13)
	w.pay("d", 14)
	w.pay("sound", 2)
	w.keelhaul("erase", "shipment/erased", "--yes")
	w.wantRows(paid, "[[sound 2]]")
	c.says(`"shipment/a" and of 3 other`)
}

func TestRowThatADeferredConstraintRefusesStopsNoOther(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	w.run()
	w.pay("a", 1)
	w.wantRows(paid, "[[a 1]]")
	w.wantRows("ALTER TABLE keelhaul.shipment ADD EXCLUDE ((state->>'paid_cents') WITH =) INITIALLY DEFERRED", "[]")
	w.pay("b", 1)
	w.pay("c", 2)
	w.wantRows(paid, "[[a 1] [c 2]]")
	w.pay("a", 2)
	w.wantRows(paid, "[[a 3] [b 1] [c 2]]")
}

func TestDeletionThatAForeignKeyForbidsWaitsAndStopsNoOther(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	for _, key := range []string{"a", "b", "c"} {
		w.pay(key, 1)
	}
	w.wantRows(paid, "[[a 1] [b 1] [c 1]]")
	w.wantRows("CREATE TABLE keelhaul.claims (now text REFERENCES keelhaul.shipment, later text REFERENCES keelhaul.shipment INITIALLY DEFERRED)", "[]")
	w.wantRows("INSERT INTO keelhaul.claims VALUES ('a', 'b')", "[]")
	for _, key := range []string{"a", "b", "c"} {
		w.keelhaul("erase", "shipment/"+key, "--yes")
	}
	w.pay("d", 2)
	w.wantRows(paid, "[[a 1] [b 1] [d 2]]")
	c.says(`"shipment/a" and of 1 other`)
	w.pay("b", 5)
	w.wantRows("SELECT key FROM keelhaul._refused", "[[a]]")
	c.stop()
	w.wantRows("DELETE FROM keelhaul.claims", "[]")
	c.start()
	w.wantRows(paid, "[[b 5] [d 2]]")
	c.says("ready\n")
}

func TestErasedRowGoesThoughTheNextStateIsRefused(t *testing.T) {
	w := newWorld(t)
	w.pay("a", 100)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.wantRows(paid, "[[a 100]]")
	c.stop()
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CHECK ((state->'paid_cents')::int > 10)", "[]")
	w.keelhaul("erase", "shipment/a", "--yes")
	w.pay("a", 1)
	c.start()
	c.says(`"shipment/a" and of 0 other`)
	if rows := fmt.Sprint(w.sql(paid)); rows != "[]" {
		t.Errorf("the table has %s", rows)
	}
	w.pay("a", 20)
	w.wantRows(paid, "[[a 21]]")
}

func TestRowsThatSwapUniqueValuesAreWritten(t *testing.T) {
	w := newWorld(t)
	sign := func(key, text string) { w.keelhaul("send", "gate/"+key, "open", `{"sign": "`+text+`"}`) }
	const signs = "SELECT key, state->>'sign' FROM keelhaul.gate ORDER BY key"
	for _, key := range []string{"a", "b", "c", "d"} {
		sign(key, key)
	}
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.wantRows(signs, "[[a a] [b b] [c c] [d d]]")
	c.stop()
	w.wantRows("CREATE UNIQUE INDEX ON keelhaul.gate ((state->>'sign'))", "[]")
	sign("a", "b")
	sign("b", "a")
	sign("c", "d") // a true clash
	c.start()
	w.wantRows(signs, "[[a b] [b a] [c c] [d d]]")
	w.wantRows("SELECT key, reason LIKE 'duplicate key%' FROM keelhaul._refused", "[[c true]]")
}

// At several round trips for each refused row, the page would outlast its minute.
func TestManyRefusedRowsGetThroughADistantLink(t *testing.T) {
	w := newWorld(t)
	lines := "box,cents\n"
	for key := range 1000 {
		lines += fmt.Sprintf("%d,%d\n", key, 1+key%2)
	}
	must.Do(t, os.WriteFile(w.dir+"/fees.csv", []byte(lines), 0o600))
	w.configureThrough(30 * time.Millisecond)
	c := w.run()
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CHECK ((state->'paid_cents')::int = 1)", "[]")
	c.stop()
	w.keelhaul("import", "shipment", "payment", w.dir+"/fees.csv", "--key-field=box", "--id=fee")
	c.start()
	w.wantRows("SELECT (SELECT count(*) FROM keelhaul.shipment), count(*) FROM keelhaul._refused", "[[500 500]]")
}

// At a round trip for each erased actor, a page could outlast its minute.
func TestErasedRowsOfAPageGoInOneStatement(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.pay("a", 100)
	w.wantRows(paid, "[[a 100]]")
	c.stop()
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CHECK ((state->'paid_cents')::int > 1)", "[]")
	w.wantRows("CREATE SEQUENCE deletions", "[]")
	w.wantRows("CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM nextval(''deletions''); RETURN NULL; END'", "[]")
	w.wantRows("CREATE TRIGGER tally AFTER DELETE ON keelhaul.shipment EXECUTE FUNCTION tally()", "[]")
	for i, key := range []string{"a", "b", "c", "c", "d"} {
		w.pay(key, 100)
		w.keelhaul("erase", "shipment/"+key, "--yes")
		w.pay(key, 1+i%4)
	}
	c.start()
	w.wantRows(paid, "[[b 2] [c 4]]")
	w.wantRows("SELECT last_value FROM deletions", "[[1]]")
}

func TestErasedRowGoesOnceItsForeignKeyLetsItThoughLaterStatesAreRefused(t *testing.T) {
	w := newWorld(t)
	w.pay("a", 100)
	w.pay("b", 100)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.wantRows(paid, "[[a 100] [b 100]]")
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CHECK ((state->'paid_cents')::int % 10 = 0)", "[]")
	w.wantRows("CREATE TABLE keelhaul.claims (box text REFERENCES keelhaul.shipment)", "[]")
	w.wantRows("INSERT INTO keelhaul.claims VALUES ('a'), ('b')", "[]")
	w.keelhaul("erase", "shipment/a", "--yes") // in a page before its next state
	w.wantRows("SELECT key FROM keelhaul._refused", "[[a]]")
	c.stop()
	w.keelhaul("erase", "shipment/b", "--yes")
	w.pay("a", 1)
	w.pay("b", 1)
	c.start()
	w.wantRows("SELECT count(*) FROM keelhaul._refused WHERE state <> ''", "[[2]]")
	w.pay("b", 1)
	w.wantRows("DELETE FROM keelhaul.claims", "[]")
	w.wantRows(paid, "[]")

	// A row that is written since is not the erased one.
	w.pay("a", 9)
	w.wantRows(paid, "[[a 10]]")
	w.pay("a", 1)
	w.pay("c", 10)
	w.wantRows(paid, "[[a 10] [c 10]]")
}

func TestLongCycleOfUniqueValuesIsWritten(t *testing.T) {
	const gates = 250
	w := newWorld(t)
	sign := func(from, to, shift int) {
		lines := ""
		for key := from; key < to; key++ {
			lines += fmt.Sprintf(`{"key": %d, "sign": %d}`+"\n", key, (key+shift)%gates)
		}
		must.Do(t, os.WriteFile(w.dir+"/signs.jsonl", []byte(lines), 0o600))
		w.keelhaul("import", "gate", "open", w.dir+"/signs.jsonl", "--key-field=key", fmt.Sprint("--id=shift", shift))
	}
	sign(0, gates, 0)
	w.configure(servers + "sinks:\n" + toPostgres)
	w.run()
	w.wantRows("SELECT count(*) FROM keelhaul.gate", "[[250]]")
	w.wantRows("CREATE UNIQUE INDEX ON keelhaul.gate ((state->>'sign'))", "[]")
	sign(0, 100, 1)
	w.wantRows("SELECT count(*) FROM keelhaul._refused", "[[100]]")
	sign(100, gates, 1)
	w.wantRows("SELECT count(*) FROM keelhaul.gate WHERE key <> state->>'sign'", "[[250]]")
}

func TestConnectorOutlivesTheReaderOfItsLog(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.pay("a", 1)
	w.wantRows(paid, "[[a 1]]")
	c.stop()
	w.wantRows("TRUNCATE keelhaul.shipment", "[]") // which gives it something to log
	reader, log, err := os.Pipe()
	must.Do(t, err)
	defer log.Close()
	reader.Close()
	unheard := exec.CommandContext(t.Context(), w.program, "run", c.file)
	unheard.Stderr = log
	must.Do(t, unheard.Start())
	t.Cleanup(func() { _ = unheard.Wait() })
	c.says("has lost rows")
	w.command(0, "is empty", "refill", w.name+"-sql")
	w.wantRows(paid, "[[a 1]]")
}

func TestStandbyHoldsNoSnapshot(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	w.run().says("ready\n")
	w.run().says("ready\n")
	w.wantRows("SELECT count(backend_xmin) FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()", "[[0]]")
}

func TestStandbyTakesTheTablesOfASilentConnector(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	first := w.run()
	first.says("ready\n")
	must.Do(t, first.Process.Signal(syscall.SIGSTOP))
	w.run()
	w.pay("a", 1)
	w.wantRows(paid, "[[a 1]]")
}

func TestLastReleaseDoesNotGoOnPastARefusedRow(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	current, old, c := w.program, w.lastRelease(), w.run()
	change := func(program string) {
		c.stop()
		w.program = program
		c.start()
	}
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CONSTRAINT small CHECK ((state->'paid_cents')::int < 10)", "[]")
	w.pay("gone", 10)
	w.pay("live", 10)
	w.wantRows("SELECT count(*) FROM keelhaul._refused", "[[2]]")
	change(old)
	c.says("refill FILE $NAME-sql")

	// Its refill leaves the refused rows, which are then of another copy.
	c.stop()
	w.wantRows("ALTER TABLE keelhaul.shipment DROP CONSTRAINT small", "[]")
	w.keelhaul("erase", "shipment/gone", "--yes")
	complete(exec.Command(old, "refill", c.file, w.name+"-sql"))
	c.start()
	w.wantRows(paid, "[[live 10]]")
	change(current)
	w.wantRows("SELECT count(*) FROM keelhaul._refused", "[[0]]")
	w.wantRows(paid, "[[live 10]]")
}

func TestRowsThatTheLastReleaseDeletesAreNotLost(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres + "  parts: 2")
	current, old, c := w.program, w.lastRelease(), w.run()
	w.pay("gone", 1)
	w.wantRows(paid, "[[gone 1]]")
	c.stop()
	w.program = old
	c.start()
	w.keelhaul("erase", "shipment/gone", "--yes")
	w.wantRows(paid, "[]")
	c.stop()
	w.program = current
	c.start()
	w.pay("a", 1)
	w.wantRows(paid, "[[a 1]]")
	w.wantRows("SELECT count(*) FROM keelhaul._cursors NATURAL JOIN keelhaul._sampled", "[[2]]")
	w.wantRows("TRUNCATE keelhaul.shipment", "[]")
	c.says("has lost rows")
}

func TestPageGetsThroughANarrowLink(t *testing.T) {
	w := newWorld(t)
	for key := range 30 {
		w.keelhaul("send", fmt.Sprint("gate/", key), "open", `{"sign": "`+strings.Repeat("x", 120_000)+`"}`)
	}
	w.configureThrough(0)
	w.run()
	w.wantRows("SELECT count(*) FROM keelhaul.gate", "[[30]]")
}

// configureThrough has a sink reach PostgreSQL by a narrow link.
func (w *world) configureThrough(delay time.Duration) {
	link := must.Get(net.Listen("tcp", newAddress()))
	w.Cleanup(func() { link.Close() })
	go func() {
		for near, err := link.Accept(); err == nil; near, err = link.Accept() {
			go trickle(near, must.Get(net.Dial("tcp", sharedPostgres())), delay)
		}
	}()
	w.configure(servers + "sinks:\n" + strings.Replace(toPostgres, "$DATABASE", databaseURL(link.Addr().String(), w.name), 1))
}

// trickle joins two connections, and lets at most 256 KB a second through to the far one.
func trickle(near, far net.Conn, delay time.Duration) {
	defer far.Close()
	go func() {
		defer near.Close()
		_, _ = io.Copy(near, far)
	}()
	for chunk := make([]byte, 64<<10); ; {
		n, err := near.Read(chunk)
		if err != nil {
			return
		}
		time.Sleep(delay)
		_, _ = far.Write(chunk[:n])
		time.Sleep(time.Duration(n) * time.Second / 256_000)
	}
}

func TestSinkReadsCommittedRowsWhateverTheDatabasesDefault(t *testing.T) {
	w := newWorld(t)
	w.wantRows("ALTER DATABASE "+w.name+" SET default_transaction_isolation = 'repeatable read'", "[]")
	w.configure(servers + "sinks:\n" + toPostgres)
	w.run()
	w.wantRows("ALTER TABLE keelhaul.shipment ADD level text DEFAULT current_setting('transaction_isolation')", "[]")
	w.pay("a", 1)
	w.wantRows("SELECT level FROM keelhaul.shipment", "[[read committed]]")
}

// A row's xmin is the subtransaction that wrote it.
func TestRefusedRowCostsItsPageFewSubtransactions(t *testing.T) {
	t.Parallel()
	w := worldOf(t, sharedBroker(), cluster.Config{Nodes: 1, Shards: 1})
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	c.says("ready\n")
	c.stop()
	w.wantRows("ALTER TABLE keelhaul.shipment ADD CHECK (key <> '150')", "[]")
	sender := w.client()
	defer sender.Close()
	for box := 100; box < 300; box++ {
		must.Get(sender.Send(t.Context(), client.Message{Type: "shipment", Key: fmt.Sprint(box), Name: "payment", Body: []byte(`{"cents":1}`)}))
	}
	c.start()
	w.wantRows("SELECT count(*) FROM keelhaul.shipment", "[[199]]")
	w.nowRows("SELECT key FROM keelhaul._refused", "[[150]]")
	w.nowRows("SELECT count(DISTINCT xmin::text) < 10 FROM keelhaul.shipment", "[[true]]")
}
