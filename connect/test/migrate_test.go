package test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestSinksAreNotReadyOverStatesFromBeforeAMigrate(t *testing.T) {
	w := newWorld(t)
	server := httptest.NewServer(new(receiver))
	t.Cleanup(server.Close)
	w.configure(servers + "sinks:\n" + toPostgres + "  parts: 2\n" + strings.ReplaceAll(toTopic+toWebhookURL, "shipment", "gate") + server.URL)
	const trucks = "SELECT key, state->>'trucks' FROM keelhaul.gate ORDER BY key"
	sinks := []string{"-sql", "-topic", "-hook"}
	c := w.run()
	allAsk := func() {
		for _, sink := range sinks {
			c.says("states of version 1; once the deploy is over, stop the sink and run: keelhaul-connect refill FILE $NAME" + sink)
		}
	}
	w.keelhaul("send", "gate/busy", "open", "{}")
	w.keelhaul("send", "gate/idle", "open", "{}")
	w.wantRows(trucks, "[[busy 0] [idle 0]]")
	c.says("ready\n")

	w.Nodes[0].Kill()
	w.Nodes[0].Env = []string{"MIGRATE=1"}
	must.Do(t, w.Nodes[0].Start())
	allAsk() // though no actor has taken a turn
	w.keelhaul("send", "gate/busy", "toll", "{}")
	w.wantRows(trucks, "[[busy 101] [idle 0]]")
	c.stop()
	c.start()
	allAsk()

	c.stop()
	for _, sink := range sinks {
		w.command(0, "is empty", "refill", w.name+sink)
	}
	for range 2 {
		c.start()
		w.wantRows(trucks, "[[busy 101] [idle 100]]")
		w.wantRows("SELECT count(*) FROM keelhaul._cursors WHERE cursor LIKE '% gate=2' AND NOT copying", "[[2]]")
		c.says("ready\n")
		c.stop()
	}
}

func TestSinkIsNotReadyOverStatesOfAMigrateThatIsTakenBack(t *testing.T) {
	w := newWorld(t)
	deploy := func(env ...string) {
		w.Nodes[0].Kill()
		w.Nodes[0].Env = env
		must.Do(t, w.Nodes[0].Start())
	}
	const trucks = "SELECT key, state->>'trucks' FROM keelhaul.gate ORDER BY key"
	const asks = "states of version 2; once the deploy is over, stop the sink and run: keelhaul-connect refill"
	w.keelhaul("send", "gate/idle", "open", "{}")
	deploy("MIGRATE=1")
	w.configure(servers + "sinks:\n" + toPostgres)
	c := w.run()
	w.wantRows(trucks, "[[idle 100]]")
	deploy()
	c.says(asks) // though no actor has taken a turn
	w.keelhaul("send", "gate/new", "open", "{}")
	w.wantRows(trucks, "[[idle 100] [new 0]]")
	c.stop()
	c.start()
	c.says(asks)
	c.stop()
	w.command(0, "is empty", "refill", w.name+"-sql")
	c.start()
	w.wantRows(trucks, "[[idle 0] [new 0]]")
	c.says("ready\n")
}
