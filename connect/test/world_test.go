package test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/topics"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// world is a test's own cluster, database and topics. Those are NAME.in, NAME.dead and NAME.out.
type world struct {
	testing.TB
	*cluster.Cluster
	name, dir string
	kafka     *broker
	program   string // of the connectors that are started next
}

var worlds atomic.Int32

const partitions = 4

func newWorld(t *testing.T) *world {
	t.Parallel()
	return worldOf(t, sharedBroker(), cluster.Config{Nodes: 1, Shards: 2})
}

func worldOf(t testing.TB, kafka *broker, config cluster.Config) *world {
	w := &world{TB: t, name: fmt.Sprint("w", worlds.Add(1)), dir: t.TempDir(), kafka: kafka, program: inScratch("keelhaul-connect")}
	t.Cleanup(func() { clustertest.ShowLogs(t, w.dir) })
	config.Program = cmp.Or(config.Program, inScratch("app"))
	w.Cluster = clustertest.Start(t, config)
	for _, topic := range []string{"in", "dead", "out"} {
		w.makeTopic(topic, nil)
	}
	must.Do(t, query(sharedPostgres(), "postgres", "CREATE DATABASE "+w.name, nil))
	must.Do(t, os.WriteFile(w.dir+"/password", []byte(password+"\n"), 0o600))
	return w
}

func (w *world) topic(which string) string { return w.name + "." + which }

// makeTopic deletes any that has the name.
func (w *world) makeTopic(which string, settings map[string]*string) {
	must.Get(w.kafka.admin.DeleteTopics(w.Context(), w.topic(which)))
	made := must.Get(w.kafka.admin.CreateTopic(w.Context(), partitions, 1, settings, w.topic(which)))
	eventually(w, made.ID, func() any { // the controller answers before the broker has heard
		shape, _ := topics.Describe(w.Context(), w.kafka.client, w.topic(which))
		return shape.ID
	})
	w.kafka.client.PurgeTopicsFromClient(w.topic(which))
}

func (w *world) urls() (urls []string) {
	for _, n := range w.Nodes {
		urls = append(urls, n.URL)
	}
	return urls
}

// Parts of a configuration, for [world.configure].
const (
	servers      = "keelhaul: {urls: [$URLS]}\nkafka: {brokers: [$BROKER]}\n"
	paymentsIn   = "sources:\n- name: $NAME-in\n  topic: $NAME.in\n  dead_letters: $NAME.dead\n  type: shipment\n  message: payment\n  ids: shared\n"
	toPostgres   = "- name: $NAME-sql\n  types: [shipment, account, gate]\n  postgres: {url: '$DATABASE', password: {file: password}}\n"
	toTopic      = "- name: $NAME-topic\n  types: [shipment]\n  topic: $NAME.out\n"
	toWebhookURL = "- name: $NAME-hook\n  types: [shipment]\n  webhook:\n    cursors: cursors\n    url: "
)

// configure writes the file that later commands and connectors get.
func (w *world) configure(text string) {
	values := map[string]string{
		"NAME": w.name, "URLS": strings.Join(w.urls(), ", "), "BROKER": w.kafka.address, "DATABASE": databaseURL(sharedPostgres(), w.name), "PEM": inScratch("both.pem"),
	}
	must.Do(w, os.WriteFile(w.dir+"/connect.yaml", []byte(os.Expand(text, func(name string) string { return values[name] })), 0o600))
}

// command runs keelhaul-connect, and checks its exit status and some of what it says.
func (w *world) command(status int, says, name string, args ...string) string {
	w.Helper()
	c := exec.Command(inScratch("keelhaul-connect"), append([]string{name, w.dir + "/connect.yaml"}, args...)...)
	output, _ := c.CombinedOutput()
	if c.ProcessState.ExitCode() != status || !strings.Contains(string(output), says) {
		w.Fatalf("%s: %s, want status %d and %q:\n%s", c, c.ProcessState, status, says, output)
	}
	return string(output)
}

func (w *world) keelhaul(args ...string) {
	complete(exec.Command(inScratch("keelhaul"), append(args, "--url", w.Nodes[0].URL)...))
}

func (w *world) client() *client.Client {
	return must.Get(client.New(client.Config{URLs: w.urls(), TLS: w.Credentials.TLS, Token: w.Credentials.Token}))
}

// connector is one that runs, across its restarts.
type connector struct {
	*process
	w             *world
	address, file string
}

func (w *world) run() *connector {
	c := &connector{w: w, address: newAddress()}
	c.file = w.dir + "/" + c.address
	text := string(must.Get(os.ReadFile(w.dir + "/connect.yaml")))
	if w.program != inScratch("keelhaul-connect") { // 79a1140c has no such setting
		text = strings.ReplaceAll(text, "  ids: shared\n", "")
	}
	must.Do(w, os.WriteFile(c.file, fmt.Appendf(nil, "%s\nhttp: %s\n", text, c.address), 0o600))
	c.start()
	w.Cleanup(func() {
		_ = c.end(syscall.SIGKILL)
		if log := string(must.Get(os.ReadFile(c.file + ".log"))); strings.Contains(log, "\ngoroutine ") || strings.Contains(log, "DATA RACE") || strings.Contains(log, password) {
			w.Errorf("a connector has crashed, or shown its password:\n%.8000s", log)
		}
	})
	return c
}

func (c *connector) start() {
	c.process = start(exec.Command(c.w.program, "run", c.file), c.file+".log", syscall.SIGKILL)
}

func (c *connector) stop() { must.Do(c.w, c.end(syscall.SIGTERM)) }

func (c *connector) get(path string) string {
	response, err := http.Get("http://" + c.address + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

// says waits until /readyz or /metrics has each text.
func (c *connector) says(texts ...string) {
	c.w.Helper()
	for _, text := range texts {
		must.Do(c.w, poll(func() error {
			if all := c.get("/readyz") + c.get("/metrics"); !strings.Contains(all, strings.ReplaceAll(text, "$NAME", c.w.name)) {
				return fmt.Errorf("the connector does not say %q, but:\n%s", text, all)
			}
			return nil
		}))
	}
}

// record takes headers as names and values in turn.
func record(key, value string, headers ...string) *kgo.Record {
	r := kgo.KeyStringRecord(key, value)
	for i := 0; i < len(headers); i += 2 {
		r.Headers = append(r.Headers, kgo.RecordHeader{Key: headers[i], Value: []byte(headers[i+1])})
	}
	return r
}

func header(r *kgo.Record, name string) string {
	for _, h := range r.Headers {
		if h.Key == name {
			return string(h.Value)
		}
	}
	return ""
}

func payment(key string, cents int) *kgo.Record {
	return record(key, fmt.Sprintf(`{"cents":%d}`, cents))
}

func (w *world) produce(records ...*kgo.Record) {
	w.Helper()
	for _, r := range records {
		r.Topic = w.topic("in")
	}
	must.Do(w, w.kafka.client.ProduceSync(w.Context(), records...).FirstErr())
}

// follow returns a function that gives all the committed records that a topic has had so far.
func (w *world) follow(which string) func() []*kgo.Record { return w.followTopic(w.topic(which)) }

func (w *world) followTopic(name string) func() []*kgo.Record {
	reader := must.Get(kgo.NewClient(kgo.SeedBrokers(w.kafka.address), kgo.ConsumeTopics(name), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.FetchMaxWait(100*time.Millisecond)))
	w.Cleanup(reader.Close)
	var all []*kgo.Record
	fillers := map[int32]int{}
	return func() []*kgo.Record {
		ctx, cancel := context.WithTimeout(w.Context(), 200*time.Millisecond)
		defer cancel()
		for ctx.Err() == nil {
			for _, r := range reader.PollFetches(ctx).Records() {
				// Each mending may leave one tombstone of no actor in a partition. Any other counts as a record.
				if string(r.Key) == "/" && r.Value == nil && fillers[r.Partition] < w.hungTransactions() {
					fillers[r.Partition]++
				} else {
					all = append(all, r)
				}
			}
		}
		return all
	}
}

// hungTransactions counts those that the connectors have begun to end. Only a broker that is killed may leave any.
func (w *world) hungTransactions() (n int) {
	if !w.kafka.killable {
		return 0
	}
	for _, log := range must.Get(filepath.Glob(w.dir + "/*.log")) {
		n += strings.Count(string(must.Get(os.ReadFile(log))), "left hanging")
	}
	return n
}

// wantCommitted waits until the source's offsets add up to so many.
func (w *world) wantCommitted(records int) {
	w.Helper()
	eventually(w, records, func() any { return w.committed() })
}

func (w *world) committed() (sum int) {
	offsets, _ := w.kafka.admin.FetchOffsets(w.Context(), "keelhaul-connect."+w.name+"-in")
	for _, offset := range offsets[w.topic("in")] {
		sum += int(offset.At)
	}
	return sum
}

// wantState waits for one field of an actor, which is given as "type/key".
func (w *world) wantState(actor, field string, want any) {
	w.Helper()
	c := w.client()
	defer c.Close()
	actorType, key, _ := strings.Cut(actor, "/")
	eventually(w, want, func() any {
		var fields map[string]json.RawMessage
		must.Do(w, json.Unmarshal(must.Get(c.Read(w.Context(), actorType, key)).State, &fields))
		return string(fields[field])
	})
}

// sql returns the rows, or the error.
func (w *world) sql(statement string) any {
	var rows [][]any
	if err := query(sharedPostgres(), w.name, statement, &rows); err != nil {
		return err
	}
	return rows
}

func (w *world) wantRows(statement string, want any) {
	w.Helper()
	eventually(w, want, func() any { return w.sql(statement) })
}

const paid = `SELECT key, state->>'paid_cents' FROM keelhaul.shipment ORDER BY key`
