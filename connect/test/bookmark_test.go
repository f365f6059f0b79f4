package test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/released"
)

func (w *world) group() string { return "keelhaul-connect." + w.name + "-in" }

// backUp returns a function that restores the backup, waits for a connector to stop and ask, and resumes its source.
func (w *world) backUp() (restore func(*connector)) {
	began := time.Now()
	w.keelhaul("backup", w.dir+"/backup")
	return func(c *connector) {
		w.Helper()
		w.Nodes[0].Kill()
		w.restore()
		c.says("resume FILE $NAME-in oldest")
		w.command(0, "goes on at offset", "resume", w.name+"-in", began.Format(time.RFC3339))
	}
}

func TestDroppedRecordsStopASourceThatHasNoOffsetForThem(t *testing.T) {
	t.Parallel()
	for name, earlier := range map[string]int{"its offsets have expired": 1, "the partition was quiet": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.configure(servers + paymentsIn)
			c := w.run()
			c.says("ready\n")
			for range earlier {
				w.produce(payment("a", 1))
			}
			w.wantCommitted(earlier)
			c.stop()
			eventually(t, 0, func() any { _, _ = w.kafka.admin.DeleteGroup(t.Context(), w.group()); return w.committed() })
			w.produce(payment("a", 2))
			must.Get(w.kafka.admin.DeleteRecords(t.Context(), must.Get(w.kafka.admin.ListEndOffsets(t.Context(), w.topic("in"))).Offsets()))
			w.produce(payment("a", 4))
			w.command(1, "dropped unread", "check")
			c.start()
			c.says("dropped unread")
			w.command(0, "goes on at offset", "resume", w.name+"-in", "committed")
			w.wantState("shipment/a", "paid_cents", earlier+4)
		})
	}
}

func TestResumeGoesBackPastAChangeThatGaveNoRecordAnotherID(t *testing.T) {
	t.Parallel()
	source := servers + strings.NewReplacer("shipment", "gate", "payment", "{header: kind, names: {opened: open, paid: toll}}").Replace(paymentsIn)
	for name, change := range map[string]func(*world, *kgo.Record){
		"a new kind of record": func(w *world, _ *kgo.Record) { w.configure(strings.Replace(source, "paid:", "passed: pass, paid:", 1)) },
		"an offset set by Kafka's tools": func(w *world, last *kgo.Record) {
			var back kadm.Offsets
			back.AddOffset(last.Topic, last.Partition, last.Offset, -1)
			must.Do(w, poll(func() error { return w.kafka.admin.CommitAllOffsets(w.Context(), w.group(), back) }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.configure(source)
			c, restore, last := w.run(), w.backUp(), record("north", "{}", "kind", "paid")
			w.produce(record("north", "{}", "kind", "opened"), record("north", "{}", "kind", "paid"), last)
			w.wantCommitted(3)
			c.stop()
			change(w, last)
			w.command(0, "ok", "check")
			c = w.run()
			w.produce(record("north", "{}", "kind", "paid"))
			w.wantCommitted(4)
			restore(c)
			w.wantState("gate/north", "trucks", 3)
		})
	}
}

func TestIDsChangeOnlyAfterAStopThatLeftNothingAppliedBeyondTheOffsets(t *testing.T) {
	w := newWorld(t)
	before := servers + gatesIn + "  not_yet_for: 1h\n"
	after := before + "  id: {header: event}"
	w.configure(before)
	c := w.run()
	w.produce(truck("1", "north"), record("trucks", "{}", "kind", "opened"))
	w.wantState("gate/trucks", "open", true)
	c.stop()
	w.configure(after)
	w.command(1, "did not stop cleanly", "resume", w.name+"-in", "committed")

	w.keelhaul("send", "gate/north", "open", "{}")
	c.start() // with the file that it had
	w.wantCommitted(2)
	c.stop()
	w.produce(record("trucks", `{"sign": 1}`, "kind", "opened", "event", "e"))
	w.command(0, "goes on at offset 2", "resume", w.name+"-in", "committed")
	c = w.run()
	w.wantState("gate/trucks", "sign", 1)

	_ = c.end(syscall.SIGKILL)
	w.produce(record("trucks", "{}", "kind", "opened", "event", "f"))
	w.configure(before)
	w.command(1, "did not stop cleanly", "resume", w.name+"-in", "committed")
}

func TestRefusedRecordThatWasPutBackCountsOnceAfterARestore(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + strings.NewReplacer("shipment", "gate", "payment", "toll").Replace(paymentsIn))
	c := w.run()
	w.keelhaul("backup", w.dir+"/backup")
	w.produce(record("north", "{}"))
	letter := w.wantDead("north:refused")[0]
	w.keelhaul("send", "gate/north", "open", "{}")
	w.produce(&kgo.Record{Key: letter.Key, Value: letter.Value, Headers: slices.DeleteFunc(letter.Headers, func(h kgo.RecordHeader) bool { return h.Key == "keelhaul-id" })})
	w.wantCommitted(2)
	w.Nodes[0].Kill()
	w.restore()
	w.keelhaul("send", "gate/north", "open", "{}")
	c.says("resume FILE $NAME-in oldest")
	w.command(0, "goes on at offset 0", "resume", w.name+"-in", "oldest")
	w.wantCommitted(2)
	w.wantState("gate/north", "trucks", 1)
}

// lastRelease builds that release's connector.
func (w *world) lastRelease() string {
	release := released.All[slices.IndexFunc(released.All, func(r released.Release) bool { return r.Commit == "79a1140c" })]
	old := w.dir + "/old"
	complete(exec.Command("go", "build", "-C", release.Source(w)+"/connect", "-trimpath", "-buildvcs=false", "-ldflags=-w", "-o", old, "./cmd/keelhaul-connect"))
	return old
}

func TestSourceAndSinksGoOnWhereTheLastReleaseStopped(t *testing.T) {
	w := newWorld(t)
	old := w.lastRelease()
	want, restore := w.allSinks(), w.backUp()
	var c *connector
	for i, program := range []string{old, w.program, old, w.program} {
		if w.program = program; c != nil {
			c.stop()
		}
		w.produce(payment("a", 1))
		c = w.run()
		w.wantCommitted(i + 1)
		want([]string{"[[a 1]]", "[[a 2]]", "[[a 3]]", "[[a 4]]"}[i])
		c.says("ready\n", `keelhaul_connect_records_total{name="$NAME-in"} 1`)
	}
	restore(c)
	w.wantState("shipment/a", "paid_cents", 4)
}

// A partition that has just been added has no owner, like one that is between two in a rebalance.
func TestLastConnectorToStopWarnsOfAPartitionWithoutAnOwner(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn)
	c := w.run()
	w.produce(payment("a", 1))
	w.wantCommitted(1)
	must.Get(w.kafka.admin.CreatePartitions(t.Context(), 1, w.topic("in")))
	eventually(t, partitions+1, func() any {
		ends, _ := w.kafka.admin.ListEndOffsets(t.Context(), w.topic("in"))
		w.kafka.client.PurgeTopicsFromClient(w.topic("in"))
		return len(ends[w.topic("in")])
	})
	c.stop()
	latest := map[string]bool{}
	ledger := w.followTopic(w.group() + ".bookmarks")
	ends := must.Get(w.kafka.admin.ListEndOffsets(t.Context(), w.group()+".bookmarks"))
	eventually(t, ends[w.group()+".bookmarks"][0].Offset, func() any {
		next := int64(0)
		for _, r := range ledger() {
			latest[string(r.Key)], next = strings.Contains(string(r.Value), "unsent"), r.Offset+1
		}
		return next
	})
	if log := string(must.Get(os.ReadFile(c.file + ".log"))); !latest[fmt.Sprint(w.topic("in"), "/", partitions)] && !strings.Contains(log, "not clean") {
		t.Errorf("the ledger has no stop of the new partition, and the log no warning:\n%s", log)
	}
}
