package memcluster_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// The releases of a bill's value.
type (
	inCents   struct{ Cents int }
	withNote  struct{ Cents, Note int }
	withTax   struct{ Cents, Tax int }
	asAmount  struct{ Amount int }
	deployRun struct {
		*memcluster.Cluster
		t *testing.T
	}
)

func deploying(t *testing.T, nodes int, story func(deployRun)) {
	memcluster.Run(t, []actor.Definition{bills[inCents]("bill")}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(nodes, `"shards": 6`)
		story(deployRun{c, t})
	})
}

// deploy stops the nodes, and then starts them all with a release.
func deploy[V any](d deployRun, nodes ...*memcluster.Node) {
	for _, n := range nodes {
		_ = n.Stop()
		n.Config.Types = must.Get(actor.Registry(bills[V]("bill")))
	}
	for _, n := range nodes {
		n.Start()
	}
}

func (d deployRun) set(key, value string) {
	d.t.Helper()
	_, err := d.Client.Send(d.t.Context(), client.Message{Type: "bill", Key: key, Name: "set", Body: []byte(`{"To":` + value + `}`)})
	d.Must(err)
}

func (d deployRun) ready(n *memcluster.Node) bool {
	response, err := d.HTTP.Get(n.URL + "/readyz")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (d deployRun) wantReady(within time.Duration, nodes ...*memcluster.Node) {
	d.t.Helper()
	time.Sleep(within)
	for _, n := range nodes {
		if !d.ready(n) {
			d.t.Fatalf("%s is not ready: %v", n.Config.Name, n.Stop())
		}
	}
}

func (d deployRun) wantRefused(n *memcluster.Node, field string) {
	d.t.Helper()
	time.Sleep(15 * time.Second)
	if err := n.Stop(); !errors.Is(err, gate.ErrRefused) || !strings.Contains(err.Error(), field) || !strings.Contains(err.Error(), "actor.Migrate") {
		d.t.Fatalf("%s ended with %v, want a refusal that names %s", n.Config.Name, err, field)
	}
}

func (d deployRun) post(n *memcluster.Node, path, body string) (int, string) {
	response, err := d.HTTP.Post(n.URL+path, "application/json", strings.NewReader(body))
	d.Must(err)
	defer response.Body.Close()
	return response.StatusCode, string(must.Get(io.ReadAll(response.Body)))
}

// schemasWith names the recorded schemas that have a field.
func (d deployRun) schemasWith(field string) (names []string) {
	_, body := d.Nodes[0].Get("/v1/schemas")
	for _, e := range must.Get(gate.Parse(body)).Schemas {
		if strings.Contains(e.Fields, field) {
			names = append(names, e.Name())
		}
	}
	return names
}

func (d deployRun) vitals() (v api.Vitals) {
	time.Sleep(time.Second)
	_, body := d.Nodes[0].Get("/v1/cluster/vitals")
	d.Must(json.Unmarshal([]byte(body), &v))
	return v
}

func TestBadReleaseExitsAndHostsNothing(t *testing.T) {
	deploying(t, 3, func(d deployRun) {
		bad := d.Nodes[2]
		deploy[asAmount](d, bad)
		for i := range 100 {
			time.Sleep(50 * time.Millisecond)
			d.set(fmt.Sprint(i), `{"Cents":900}`) // which the bad release would reject
		}
		d.wantRefused(bad, "Is.Cents")
		if names := d.schemasWith("Amount"); names != nil {
			d.t.Errorf("the refused release has left %v in the record", names)
		}
		deploy[inCents](d, bad)
		d.wantReady(10*time.Second, bad)
	})
}

func TestStoppedClusterStartsWithANewRelease(t *testing.T) {
	for _, nodes := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			deploying(t, nodes, func(d deployRun) {
				d.set("a", `{"Cents":900}`)
				deploy[asAmount](d, d.Nodes...)
				for _, n := range d.Nodes {
					d.wantRefused(n, "Is.Cents")
				}
				deploy[withNote](d, d.Nodes...)
				d.wantReady(10*time.Second, d.Nodes...)
				if _, body := d.Nodes[0].Get("/v1/actors/bill/a"); !strings.Contains(body, `{"Cents":900,"Note":0}`) {
					d.t.Errorf("the bill is %s", body)
				}
			})
		})
	}
}

func TestConflictingReleasesAtOnceDoNotBothPass(t *testing.T) {
	deploying(t, 5, func(d deployRun) {
		a, b := d.Nodes[3], d.Nodes[4]
		d.Must(errors.Join(a.Stop(), b.Stop()))
		deploy[withNote](d, a)
		deploy[withTax](d, b)
		time.Sleep(15 * time.Second)
		if d.ready(a) {
			d.wantRefused(b, "Is.Note")
		} else {
			d.wantReady(0, b)
			d.wantRefused(a, "Is.Tax")
		}
	})
}

func TestNewNodeWithABadReleaseTakesNoSeat(t *testing.T) {
	deploying(t, 3, func(d deployRun) {
		newcomer := d.Add()
		deploy[asAmount](d, newcomer)
		d.wantRefused(newcomer, "Is.Cents")
		if nodes := d.vitals().Cluster.Nodes; len(nodes) != 3 {
			d.t.Errorf("the cluster has the nodes %+v", nodes)
		}
	})
}

func TestRestoreKeepsTheRecordOfSchemas(t *testing.T) {
	deploying(t, 3, func(d deployRun) {
		d.set("a", `{"Cents":900}`)
		for _, n := range d.Nodes { // a later release than the backup's, which is admitted although the restored cluster has yet to sweep
			n.Config.Types = must.Get(actor.Registry(bills[withNote]("bill")))
		}
		d.ReplaceByBackup(must.Get(backup.OpenStore(d.t.TempDir())))
		if all, later := d.schemasWith("Cents"), d.schemasWith("Note"); len(later) == 0 || len(all) != 2*len(later) {
			d.t.Errorf("the record has %v", all)
		}
		deploy[asAmount](d, d.Nodes[2])
		d.wantRefused(d.Nodes[2], "Is.Cents")
	})
}

func TestForcedRecoveryKeepsTheRecordOfSchemas(t *testing.T) {
	deploying(t, 3, func(d deployRun) {
		survivor := d.Nodes[0]
		deploy[withNote](d, d.Nodes[1])
		d.wantReady(10*time.Second, d.Nodes[1])
		d.Nodes[1].Kill()
		d.Nodes[2].Kill()
		time.Sleep(30 * time.Second)
		var plan api.Recovery
		_, body := d.post(survivor, "/v1/cluster/recover", "{}")
		d.Must(json.Unmarshal([]byte(body), &plan))
		if status, body := d.post(survivor, "/v1/cluster/recover", fmt.Sprintf(`{"confirm":%q}`, plan.Confirm)); status != http.StatusOK || !plan.Directory {
			d.t.Fatalf("the recovery: %s", body)
		}
		d.wantReady(15*time.Second, survivor)
		deploy[withTax](d, survivor)
		d.wantRefused(survivor, "Is.Note")
	})
}

func TestRevertedCanaryShowsWhatWaitsUntilItIsForgottenOrMended(t *testing.T) {
	deploying(t, 3, func(d deployRun) {
		canary := d.Nodes[0]
		deploy[withNote](d, canary)
		d.wantReady(20*time.Second, canary)
		var hosted []string
		for i := range 60 {
			var p api.Placement
			_, body := canary.Get(fmt.Sprintf("/v1/actors/bill/%d/placement", i))
			if d.Must(json.Unmarshal([]byte(body), &p)); p.Host == canary.Config.Name {
				hosted = append(hosted, fmt.Sprint(i))
				d.set(fmt.Sprint(i), `{"Cents":900}`)
			}
		}
		name := d.schemasWith("Note")[slices.IndexFunc(d.schemasWith("Note"), func(name string) bool { return strings.Contains(name, "state") })]
		forget := func(force bool) (int, string) {
			return d.post(d.Nodes[1], "/v1/schemas/forget", fmt.Sprintf(`{"schema":%q,"force":%t}`, name, force))
		}
		waiting := func() []api.Unreadable {
			v := d.vitals()
			unreadable, _, looking := v.Unreadable()
			if looking != nil || (unreadable != nil) != slices.ContainsFunc(v.Findings, func(f api.Finding) bool { return f.Check == "unreadable" }) {
				d.t.Fatalf("%v are looking, and the findings are %v", looking, v.Findings)
			}
			return unreadable
		}

		// A schema that a node writes comes back.
		if status, body := forget(true); status != http.StatusOK {
			d.t.Fatal(body)
		}
		if time.Sleep(time.Second); !slices.Contains(d.schemasWith("Note"), name) {
			d.t.Error("the canary writes a schema that is not recorded")
		}

		// No value has a note, so going back leaves none waiting.
		deploy[inCents](d, canary)
		d.wantReady(20*time.Second, canary)
		if found := waiting(); found != nil {
			d.t.Errorf("these are said to wait: %v", found)
		}

		deploy[withNote](d, canary)
		d.wantReady(20*time.Second, canary)
		d.set(hosted[0], `{"Note":1}`)
		d.set(hosted[1], `{"Note":1}`)
		deploy[inCents](d, canary)
		d.wantReady(20*time.Second, canary)
		wantTwo := func() {
			d.t.Helper()
			if found := waiting(); len(found) != 2 || found[1].Place != "bill/state/1" || found[1].Count != 2 || !found[1].Exact || !strings.Contains(found[1].Why, "Is.Note") {
				d.t.Errorf("want two items and two states, and got %v", found)
			}
		}
		wantTwo()
		if status, body := forget(false); status != http.StatusConflict || !strings.Contains(body, "--force") {
			d.t.Errorf("a schema that values have: %s", body)
		} else if status, body := forget(true); status != http.StatusOK || slices.Contains(d.schemasWith("Note"), name) {
			d.t.Errorf("by force: %s", body)
		}
		time.Sleep(time.Minute)
		waiting() // which begins a new survey
		wantTwo()

		deploy[withNote](d, canary)
		d.wantReady(20*time.Second, canary)
		if found := waiting(); found != nil {
			d.t.Errorf("with the canary back, these are said to wait: %v", found)
		}
	})
}

// The directory has five replicas here, and a shard three. So some shards work while it is down.
func TestNewReleaseHostsNothingUntilItIsRecorded(t *testing.T) {
	deploying(t, 7, func(d deployRun) {
		var keepers, others []*memcluster.Node
		for _, n := range d.vitals().Cluster.Nodes {
			node := d.Nodes[slices.IndexFunc(d.Nodes, func(m *memcluster.Node) bool { return m.Config.Name == n.Name })]
			if n.Directory && len(keepers) < 3 {
				keepers = append(keepers, node)
			} else {
				others = append(others, node)
			}
		}
		for _, n := range keepers {
			n.Kill()
		}
		recorded, fresh := others[0], others[1]
		deploy[inCents](d, recorded)
		d.wantReady(15*time.Second, recorded)
		deploy[withNote](d, fresh)
		time.Sleep(20 * time.Second)
		var v api.Vitals
		_, body := recorded.Get("/v1/cluster/vitals")
		d.Must(json.Unmarshal([]byte(body), &v))
		if r := v.Reports[fresh.Config.Name]; len(r.Hosting) > 0 || !strings.Contains(r.Waiting, "until the directory has recorded") {
			d.t.Errorf("without the directory, the new release hosts %v and says %q", r.Hosting, r.Waiting)
		}
		keepers[0].Start()
		d.wantReady(20*time.Second, fresh)
	})
}
