package upgrade_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

// A field is renamed while its values are stored in every place that they can be. A release
// that does not say how to read them is refused. Let in by force, it touches none, and the next, which does say, finds them all.
func TestRenamedFieldLosesNothing(t *testing.T) {
	program := clustertest.Build(t, "test/upgrade/billing")
	dir := filepath.Dir(program)
	for _, release := range []string{"first", "blank", "careless", "careful"} {
		if err := os.Symlink(program, filepath.Join(dir, release)); err != nil {
			t.Fatal(err)
		}
	}
	r := &run{t: t, Cluster: clustertest.Start(t, cluster.Config{Program: filepath.Join(dir, "first"), Shards: 4})}
	var err error
	r.client, err = client.New(client.Config{URLs: []string{r.Nodes[0].URL, r.Nodes[1].URL, r.Nodes[2].URL}})
	r.must(err)
	defer r.client.Close()
	upgrade := func(release string) {
		for _, n := range r.Nodes {
			r.replace(n, filepath.Join(dir, release))
		}
	}
	const oldForm, newForm = `{"Fee": {"Cents": 900}}`, `{"Fee": {"Amount": 7}}`
	send := func(typ, key, name, body string) error {
		_, err := r.client.Send(t.Context(), client.Message{Type: typ, Key: key, Name: name, Ordering: client.AnyOrder, Body: []byte(body)})
		return err
	}
	places := []string{"mail", "timer", "sequel", "reply", "request", "result", "item"}
	for _, place := range places {
		r.must(send("till", place, "keep", oldForm))
	}
	r.must(send("purse", "p", "fill", oldForm))
	r.await("the first release to park what it cannot take", func() bool { return r.parked(r.Nodes[0]) == 5 })

	r.must(r.Nodes[2].Terminate(t.Context()))
	r.Nodes[2].Program = filepath.Join(dir, "careless")
	r.must(r.Nodes[2].Start())
	r.await("the careless release to be refused", func() bool { return !r.Nodes[2].Running() })
	r.Nodes[2].Program = filepath.Join(dir, "first")
	r.must(r.Nodes[2].Start())
	r.must(r.AwaitWhole(t.Context()))
	forgetAll := func() {
		upgrade("blank")
		var record gate.Record
		r.must(r.Nodes[0].Get(t.Context(), "/v1/schemas", &record))
		for _, e := range record.Schemas {
			if !strings.HasPrefix(string(e.Place), "blank/") {
				r.must(r.Nodes[0].Post(t.Context(), "/v1/schemas/forget", api.Forget{Schema: e.Name(), Force: true}, nil))
			}
		}
		for _, f := range record.Clients {
			r.must(r.Nodes[0].Post(t.Context(), "/v1/schemas/forget", api.Forget{Schema: f.Name(), Force: true}, nil))
		}
	}

	forgetAll()
	upgrade("careless")
	r.await("each parked message to say what to do", func() bool {
		var list api.StuckList
		r.must(r.Nodes[0].Get(t.Context(), "/v1/parked", &list))
		return len(list.Messages) == 5 && !slices.ContainsFunc(list.Messages, func(m api.Stuck) bool { return !strings.Contains(m.Reason, "actor.Convert") })
	})
	r.await("the log to say what to do about the call", func() bool {
		return slices.ContainsFunc(r.Nodes, func(n *cluster.Node) bool {
			log, _ := os.ReadFile(n.Log)
			return bytes.Contains(log, []byte("give Provide an actor.Convert"))
		})
	})
	once := func(typ, key, name, body string) error { // a client would wait for the next release
		var answer api.BatchResults
		sends := []api.Send{{Type: typ, Key: key, Message: name, ID: "once", Body: []byte(body)}}
		if r.must(r.Nodes[0].Post(t.Context(), "/v1/batch", api.Batch{Sends: sends}, &answer)); answer.Results[0].Err != nil {
			return answer.Results[0].Err
		}
		return nil
	}
	readErr := r.Nodes[0].Get(t.Context(), "/v1/actors/purse/p", nil)
	for _, c := range []struct {
		what string
		err  error
		want string
	}{
		{"a turn on the state", once("purse", "p", "fill", newForm), "actor.Migrate(1, "},
		{"a read of the state", readErr, "actor.Migrate(1, "},
		{"a turn on the item", once("till", "item", "audit", "{}"), "actor.Holds an actor.Convert"},
		{"a read of the item", r.Nodes[0].Get(t.Context(), "/v1/actors/till/item/collections/fees", nil), "actor.Holds an actor.Convert"},
	} {
		if c.err == nil || !strings.Contains(c.err.Error(), c.want) {
			t.Errorf("%s gave %v, want %q", c.what, c.err, c.want)
		}
	}

	forgetAll() // the careless release has stored nothing
	upgrade("careful")
	reads := func(path, want string) bool {
		var answer json.RawMessage
		r.must(r.Nodes[0].Get(t.Context(), "/v1/actors/"+path, &answer))
		return bytes.Contains(answer, []byte(want))
	}
	if !reads("purse/p", `{"Amount":900}`) || !reads("till/item/collections/fees", `{"Amount":900}`) {
		t.Error("the state or the item does not read as 900")
	}
	r.must(send("till", "item", "audit", "{}"))
	for _, place := range places {
		r.await("the fee in the "+place, func() bool { return reads("till/"+place, `{"Got":900}`) })
	}
	r.must(send("till", "timer", "keep", oldForm)) // from a client that still has the old name
	r.await("the old client's fee", func() bool { return reads("till/timer", `{"Got":1800}`) })
}
