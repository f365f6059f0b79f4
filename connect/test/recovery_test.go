package test

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestNoRecordPassesThoseThatAForcedRecoveryHasLost(t *testing.T) {
	t.Parallel()
	w := worldOf(t, sharedBroker(), cluster.Config{Nodes: 3, Shards: 8})
	w.configure(servers + paymentsIn)
	c := w.run()
	const boxes = 40
	payAll := func(cents int) {
		var records []*kgo.Record
		for box := range boxes {
			records = append(records, payment(fmt.Sprint(box), cents))
		}
		w.produce(records...)
	}
	payAll(1)
	w.wantCommitted(boxes)
	w.Nodes[0].Kill()
	payAll(2)
	w.wantCommitted(2 * boxes)
	for _, n := range w.Nodes[1:] {
		n.Kill()
		must.Do(t, n.EmptyDisk())
	}
	payAll(4)
	for _, n := range w.Nodes {
		must.Do(t, n.Start())
	}
	must.Do(t, poll(w.recoverByForce))
	c.says("resume FILE $NAME-in oldest")
	w.command(0, "goes on at offset 0", "resume", w.name+"-in", "oldest")
	w.wantCommitted(3 * boxes)

	reader := w.client()
	defer reader.Close()
	for box := range boxes {
		bodies := ""
		for turn, err := range reader.History(t.Context(), "shipment", fmt.Sprint(box), 1) {
			must.Do(t, err)
			bodies += string(turn.Body)
		}
		if bodies != `{"cents":1}{"cents":2}{"cents":4}` {
			t.Errorf("box %d has had %s", box, bodies)
		}
	}
}

func (w *world) recoverByForce() error {
	var plan api.Recovery
	survivor := w.Nodes[0]
	if said, err := exec.Command(inScratch("keelhaul"), "vouch", "--all", "--yes", "--url", survivor.URL).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, said)
	} else if err := survivor.Post(w.Context(), "/v1/cluster/recover", api.Recover{}, &plan); err != nil || plan.Confirm == "" {
		return fmt.Errorf("there is no plan: %v", err)
	}
	return survivor.Post(w.Context(), "/v1/cluster/recover", api.Recover{Confirm: plan.Confirm}, &plan)
}

// It is not parallel, since all tests share the server.
func TestTablesAreWholeAfterTheDatabaseCrashes(t *testing.T) {
	w := worldOf(t, sharedBroker(), cluster.Config{Nodes: 1, Shards: 4})
	w.configure(servers + paymentsIn + "sinks:\n" + toPostgres + "  parts: 2")
	w.run()
	w.run()
	const boxes, rounds, each = 500, 3, 5
	for round := range rounds {
		var records []*kgo.Record
		for i := range boxes * each {
			records = append(records, payment(fmt.Sprint(round, "-", i/each), 1))
		}
		w.produce(records...)
		w.wantRows(fmt.Sprintf("SELECT count(*) > 0 FROM keelhaul.shipment WHERE key LIKE '%d-%%'", round), "[[true]]")
		crashPostgres()
	}
	w.wantRows("SELECT count(*), position, state->>'paid_cents' FROM keelhaul.shipment GROUP BY 2, 3", [][]int{{boxes * rounds, each, each}})
}

// crashPostgres ends the server with no checkpoint, and starts it again.
func crashPostgres() {
	for key := range started.Range {
		if p := key.(*process); p.Args[0] == "postgres" {
			_ = p.end(syscall.SIGQUIT)
			started.Delete(p)
			start(&exec.Cmd{Path: p.Path, Args: p.Args, Dir: p.Dir, SysProcAttr: p.SysProcAttr}, inScratch("postgres.log"), p.last)
			break
		}
	}
	fatalOn(poll(func() error { return query(sharedPostgres(), "postgres", "SELECT", nil) }))
}
