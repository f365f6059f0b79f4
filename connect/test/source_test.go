package test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/test/must"
)

var gatesIn = strings.NewReplacer("shipment", "gate", "payment", "{header: kind, names: {opened: open, passed: pass, rammed: ram}}").Replace(paymentsIn)

func truck(id, gate string) *kgo.Record {
	return record("trucks", fmt.Sprintf(`{"id": %q, "at": {"gate": %q}}`, id, gate), "kind", "passed")
}

// wantDead waits for the dead letters, as "key:code" in the order of their keys, and returns them.
func (w *world) wantDead(want ...string) (letters []*kgo.Record) {
	w.Helper()
	dead := w.follow("dead")
	eventually(w, want, func() any {
		letters = slices.SortedStableFunc(slices.Values(dead()), func(a, b *kgo.Record) int { return slices.Compare(a.Key, b.Key) })
		var got []string
		for _, r := range letters {
			got = append(got, string(r.Key)+":"+header(r, "keelhaul-code"))
		}
		return got
	})
	return letters
}

func TestBadRecordsBecomeDeadLettersAndHoldUpNoOthers(t *testing.T) {
	w := newWorld(t)
	w.makeTopic("in", map[string]*string{"max.message.bytes": new("4000000")})
	noise := make([]byte, 2<<20)
	rand.Read(noise[2:])
	records := []*kgo.Record{
		payment("a", 1), record("a", `{"cents":`, "trace", "t-1"), payment("a", 2),
		record("b", `{"cents": 1, "euros": 1}`), payment("b", 4),
		payment("c", -1), record("c", "\ufeff"+`{"cents": 8}`),
		{Key: []byte("d")}, payment("\xff", 1), record("e", string(noise)),
	}
	w.produce(records...)
	w.configure(servers + paymentsIn)
	w.run().says(`keelhaul_connect_dead_letters_total{name="$NAME-in"} 6`)
	letters := w.wantDead(":too_large", "a:invalid", "b:invalid", "c:refused", "d:invalid", "\xff:invalid")
	if a := letters[1]; string(a.Value) != `{"cents":` || header(a, "trace") != "t-1" || header(a, "keelhaul-topic") != w.topic("in") ||
		header(a, "keelhaul-partition")+"/"+header(a, "keelhaul-offset") != fmt.Sprint(records[1].Partition, "/", records[1].Offset) {
		t.Errorf("a dead letter is %s with %q", a.Value, a.Headers)
	}
	if header(letters[0], "keelhaul-omitted") != "true" || !strings.Contains(header(letters[2], "keelhaul-reason"), "euros") {
		t.Errorf("dead letters have %q and %q", letters[0].Headers, letters[2].Headers)
	}
	for key, cents := range map[string]int{"a": 3, "b": 4, "c": 8} {
		w.wantState("shipment/"+key, "paid_cents", cents)
	}
	w.wantCommitted(len(records))
}

func TestEarlyRecordIsSentAgainThroughACrash(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + gatesIn + "  not_yet_for: 1h")
	c := w.run()
	w.produce(truck("1", "north"), record("trucks", "{}", "kind", "opened"))
	w.wantState("gate/trucks", "open", true)
	w.produce(truck("2", "trucks"), truck("2", "trucks"), truck("3", "trucks"), record("x", "{}", "kind", "rammed"), record("y", "{}", "kind", "painted"))
	w.wantDead("x:handler_failed", "y:unknown_message")
	c.says(`keelhaul_connect_records_total{name="$NAME-in"} 6`)
	time.Sleep(1500 * time.Millisecond) // for a commit that must not pass the first record
	_ = c.end(syscall.SIGKILL)
	c.start()
	c.says(`keelhaul_connect_records_total{name="$NAME-in"} `)
	w.produce(record("north", "{}", "kind", "opened"))
	w.wantCommitted(8)
	w.wantState("gate/north", "trucks", 1)
	w.wantState("gate/trucks", "trucks", 2)
}

func TestRecordThatStaysEarlyBecomesADeadLetter(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + gatesIn + "  not_yet_for: 2s")
	w.run()
	w.produce(truck("1", "north"))
	if letter := w.wantDead("trucks:not_yet")[0]; !strings.Contains(header(letter, "keelhaul-reason"), "the gate is shut") {
		t.Errorf("the dead letter has %q", letter.Headers)
	}
	w.wantCommitted(1)
}

func TestDeadLetterCountsOnceHoweverOftenItIsPutBack(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn)
	w.run()
	w.produce(record("a", `{"cent": 5}`))
	letter := w.wantDead("a:invalid")[0]
	for range 2 {
		w.produce(&kgo.Record{Key: letter.Key, Value: []byte(`{"cents": 5}`), Headers: letter.Headers})
	}
	w.wantCommitted(3)
	w.wantState("shipment/a", "paid_cents", 5)
}

func TestEventThatItsProducerRepeatsCountsOnceByItsOwnID(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn + "  id: {field: /note}\n  key: {header: box}")
	w.run()
	for i, note := range []string{"one", "two", "one", ""} {
		w.produce(record(fmt.Sprint(i), fmt.Sprintf(`{"cents": 5, "note": %q}`, note), "box", "a"))
	}
	w.wantCommitted(4)
	w.wantState("shipment/a", "paid_cents", 10)
	w.wantDead("3:invalid")
}

func TestRecordsOfAnAbortedTransactionAreNotSent(t *testing.T) {
	w := newWorld(t)
	producer := must.Get(kgo.NewClient(kgo.SeedBrokers(w.kafka.address), kgo.TransactionalID(w.name), kgo.DefaultProduceTopic(w.topic("in"))))
	defer producer.Close()
	for i, end := range []kgo.TransactionEndTry{kgo.TryAbort, kgo.TryCommit, kgo.TryAbort} {
		must.Do(t, producer.BeginTransaction())
		must.Do(t, producer.ProduceSync(t.Context(), payment("a", 1<<i)).FirstErr())
		must.Do(t, producer.EndTransaction(t.Context(), end))
	}
	w.configure(servers + paymentsIn)
	w.run()
	w.wantCommitted(6) // with the three markers
	w.wantState("shipment/a", "paid_cents", 2)
}

func TestTopicThatIsMadeAgainIsReadFromItsStart(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn)
	c, then := w.run(), time.Now()
	produceTheSame := func(count int) { // in key, value, offset and time
		for range count {
			w.produce(&kgo.Record{Key: []byte("a"), Value: []byte(`{"cents":1}`), Timestamp: then})
		}
	}
	produceTheSame(2)
	w.wantCommitted(2)
	w.makeTopic("in", nil)
	produceTheSame(3)
	w.wantState("shipment/a", "paid_cents", 5)
	w.wantCommitted(3)

	// An older broker takes a late commit by the topic's name, so the new topic can have the old one's offsets.
	c.stop()
	group := "keelhaul-connect." + w.name + "-in"
	old := must.Get(w.kafka.admin.FetchOffsets(t.Context(), group)).Offsets()
	w.makeTopic("in", nil)
	produceTheSame(4)
	for number, offset := range old[w.topic("in")] {
		clear(offset.TopicID[:])
		old[w.topic("in")][number] = offset
	}
	must.Do(t, poll(func() error { return w.kafka.admin.CommitAllOffsets(t.Context(), group, old) }))
	c.start()
	w.wantCommitted(4)
	w.wantState("shipment/a", "paid_cents", 9)
}

func TestRecordsThatTheTopicDroppedUnreadStopTheSource(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn)
	c := w.run()
	w.produce(payment("a", 1))
	w.wantCommitted(1)
	c.stop()
	w.produce(payment("a", 2))
	must.Get(w.kafka.admin.DeleteRecords(t.Context(), must.Get(w.kafka.admin.ListEndOffsets(t.Context(), w.topic("in"))).Offsets()))
	w.produce(payment("a", 4))
	c.start()
	c.says("may have been dropped unread")
	w.wantState("shipment/a", "paid_cents", 1)
	w.command(1, "cannot be read from there", "resume", w.name+"-in", time.Now().Format(time.RFC3339))
	w.command(0, "goes on at offset 2", "resume", w.name+"-in", "committed")
	w.wantState("shipment/a", "paid_cents", 5)
}

func TestBadEventThatItsProducerRepeatsStopsNoOther(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn + "  id: {header: event}")
	bad := func(cents string) *kgo.Record { return record("a", `{"cents": "`+cents+`"}`, "event", "1") }
	w.produce(bad("9"), bad("9"), bad("8"), record("a", `{"cents": 1}`, "event", "1"), record("a", `{"cents": 2}`, "event", "2"))
	w.run()
	w.wantDead("a:invalid", "a:invalid", "a:invalid")
	w.wantCommitted(5)
	w.wantState("shipment/a", "paid_cents", 3)
}

func TestDeadLetterKeepsItsProducersHeaders(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn + "  key: {header: keelhaul-key}")
	w.run()
	w.produce(record("x", `{"cent": 5}`, "keelhaul-key", "a"))
	if letter := w.wantDead("x:invalid")[0]; header(letter, "keelhaul-key") != "a" {
		t.Errorf("the dead letter has %q", letter.Headers)
	}
}

func TestPartitionThatIsAddedIsRead(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn)
	w.run()
	w.produce(payment("a", 1))
	w.wantCommitted(1)
	must.Get(w.kafka.admin.CreatePartitions(t.Context(), 1, w.topic("in")))
	must.Do(t, poll(func() error {
		producer := must.Get(kgo.NewClient(kgo.SeedBrokers(w.kafka.address), kgo.DefaultProduceTopic(w.topic("in")), kgo.RecordPartitioner(kgo.ManualPartitioner())))
		defer producer.Close()
		r := payment("b", 2)
		r.Partition = partitions
		return producer.ProduceSync(t.Context(), r).FirstErr()
	}))
	w.wantState("shipment/b", "paid_cents", 2)
}
