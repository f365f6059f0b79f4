package test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestResumeSendsABackfillAgain(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn)
	older, newer := payment("a", 1), payment("a", 2)
	w.produce(older, newer)
	beginAt := func(r *kgo.Record) *connector {
		var at kadm.Offsets
		at.AddOffset(r.Topic, r.Partition, r.Offset, -1)
		must.Do(w, poll(func() error { return w.kafka.admin.CommitAllOffsets(w.Context(), w.group(), at) }))
		c := w.run()
		w.wantCommitted(2)
		return c
	}
	beginAt(newer).stop()
	restore := w.backUp()
	restore(beginAt(older))
	w.wantState("shipment/a", "paid_cents", 3)
}

func TestResumeRefusesTheTimeOfABackupThatLackedRecordsAlready(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn)
	c := w.run()
	backUp := func() (began string) {
		must.Do(t, os.RemoveAll(w.dir+"/backup"))
		began = time.Now().Format(time.RFC3339)
		w.keelhaul("backup", w.dir+"/backup")
		return began
	}
	restore := func() {
		w.Nodes[0].Kill()
		w.restore()
		must.Do(t, poll(func() error { return w.Nodes[0].Get(t.Context(), "/readyz", nil) }))
		c.says("resume FILE $NAME-in oldest")
	}
	for paid := 1; paid <= 2; paid++ { // the second time, calls are held throughout
		backUp()
		w.produce(payment("a", 1))
		w.wantCommitted(paid)
		restore()
		began := backUp()
		restore()
		w.command(1, "more than once", "resume", w.name+"-in", began)
		w.command(0, "goes on at offset 0", "resume", w.name+"-in", "oldest")
		w.wantState("shipment/a", "paid_cents", paid)
	}
	began := backUp()
	restore()
	w.command(0, "goes on at offset", "resume", w.name+"-in", began)
	restore()
	w.command(0, "goes on at offset", "resume", w.name+"-in", began)
}

func TestAddedKindOutlastsRestartsWhileAPartitionIsQuiet(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + strings.Replace(gatesIn, "passed: pass, ", "", 1))
	c := w.run()
	w.produce(record("north", "{}", "kind", "opened"))
	w.wantCommitted(1)
	c.stop()
	w.configure(servers + gatesIn)
	c, ledger := w.run(), w.followTopic(w.group()+".bookmarks")
	eventually(t, partitions, func() any {
		keys := map[string]bool{}
		for _, r := range ledger() {
			if strings.Contains(string(r.Value), `"passed"`) {
				keys[string(r.Key)] = true
			}
		}
		return len(keys)
	})
	_ = c.end(syscall.SIGKILL)
	w.command(0, "ok", "check")
	w.configure(servers + gatesIn + "  id: {header: event}")
	w.command(1, "in another way", "check")
	c.start()
	w.produce(truck("1", "north"))
	w.wantState("gate/north", "trucks", 1)
}

func TestLetterThatIsPutBackCountsOnceInTheTopicsOtherSource(t *testing.T) {
	w := newWorld(t)
	tolls := strings.NewReplacer("shipment", "gate", "payment", "toll").Replace(paymentsIn)
	byHeaders := strings.NewReplacer("sources:\n", "", "$NAME-in", "$NAME-other").Replace(tolls) + "  key: {header: gate}\n  id: {header: event}\n"
	w.configure(servers + tolls + byHeaders)
	w.keelhaul("send", "gate/all", "open", "{}")
	w.run()
	w.produce(record("all", "{}", "gate", "shut", "event", "e"))
	var dead []string
	for i, without := range []string{"", "", "keelhaul-id"} {
		dead = append(dead, "all:refused")
		letter := w.wantDead(dead...)[i]
		w.produce(&kgo.Record{Key: letter.Key, Value: letter.Value, Headers: slices.DeleteFunc(letter.Headers, func(h kgo.RecordHeader) bool { return h.Key == without })})
	}
	w.wantCommitted(4)
	w.wantState("gate/all", "trucks", 1)
}

func TestResumeRefusesATimeIfTheSourceHasFedANewCluster(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn)
	c := w.run()
	w.produce(payment("a", 1))
	w.wantCommitted(1)
	w.keelhaul("backup", w.dir+"/backup")
	ready := func() { must.Do(t, poll(func() error { return w.Nodes[0].Get(t.Context(), "/readyz", nil) })) }
	w.Nodes[0].Kill()
	must.Do(t, w.Nodes[0].EmptyDisk())
	must.Do(t, w.Nodes[0].Start())
	must.Do(t, poll(func() error { return w.Nodes[0].Get(t.Context(), "/healthz", nil) }))
	w.keelhaul("init", "--nodes", "1", "--replicas", "1", "--shards", "2")
	ready()
	c.says("resume FILE $NAME-in oldest")
	w.command(0, "goes on at offset 0", "resume", w.name+"-in", "oldest")
	w.produce(payment("a", 2))
	w.wantCommitted(2)
	c.stop()

	began := time.Now().Format(time.RFC3339) // a backup of the first cluster would hold the same if it began now
	w.Nodes[0].Kill()
	w.restore()
	ready()
	w.command(1, "founded apart", "resume", w.name+"-in", began)
	w.command(0, "goes on at offset 0", "resume", w.name+"-in", "oldest")
	c.start()
	w.wantState("shipment/a", "paid_cents", 3)
	w.wantCommitted(2)
	must.Do(t, os.RemoveAll(w.dir+"/backup"))
	w.backUp()(c) // a restore of a restore is of the same lineage
}

func TestResumeRefusesATimeIfAnOldConnectorHasNotSaidWhichClusterItFed(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn)
	w.keelhaul("backup", w.dir+"/backup")
	w.program = w.lastRelease()
	c := w.run()
	w.produce(payment("a", 1))
	w.wantCommitted(1)
	c.stop()
	began := time.Now().Format(time.RFC3339)
	w.Nodes[0].Kill()
	w.restore()
	must.Do(t, poll(func() error { return w.Nodes[0].Get(t.Context(), "/readyz", nil) }))
	w.command(1, "has not said which cluster", "resume", w.name+"-in", began)
	w.command(0, "goes on at offset 0", "resume", w.name+"-in", "oldest")
	w.program = inScratch("keelhaul-connect")
	w.run()
	w.wantState("shipment/a", "paid_cents", 1)
}

func TestResumeRefusesATimeIfTheBackupsClusterHadARestoreWithoutADate(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + paymentsIn)
	c := w.run()
	w.keelhaul("backup", w.dir+"/backup")
	w.produce(payment("a", 1))
	w.wantCommitted(1)
	c.stop()
	began := time.Now().Format(time.RFC3339)
	w.Nodes[0].Kill()
	w.restore()
	must.Do(t, poll(func() error { return w.Nodes[0].Get(t.Context(), "/readyz", nil) }))

	// This stands for a node whose table begins with such a restore.
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(w.Nodes[0].URL)))
	proxy.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(bytes.Replace(body, []byte(`"all_breaks_dated":true`), []byte(`"all_breaks_dated":null`), 1)))
		return err
	}
	node := httptest.NewServer(proxy)
	defer node.Close()
	w.configure(strings.Replace(servers, "$URLS", node.URL, 1) + paymentsIn)
	w.command(1, "whose date is not known", "resume", w.name+"-in", began)
	w.command(0, "goes on at offset 0", "resume", w.name+"-in", "oldest")
}
