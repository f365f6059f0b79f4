package callkeys_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type cashier struct{}

// pay calls by way of a timer, whose name a lineage by cause would put into an unnamed call's key. So would any lineage the request's bytes.
type pay struct{ Timer, Raw string }

func (m pay) Apply(t *actor.Turn[cashier]) error {
	if m.Timer != "" {
		t.SetTimer(m.Timer, time.Second, pay{Raw: m.Raw})
		return nil
	}
	actor.Call(t, bank, request{Label: "named, own", Raw: []byte(m.Raw)}, paid{}, actor.Named("invoice/812"))
	actor.Call(t, bank, request{Label: "named, global", Raw: []byte(m.Raw)}, paid{}, actor.NamedGlobally("invoice/812"))
	return nil
}

type paid struct{}

func (paid) Resume(*actor.Turn[cashier], struct{}, error) error { return nil }

// Services remember these keys, so no release may give others.
func TestNamedCallsKeyDependsOnNothingElse(t *testing.T) {
	types := append([]actor.Definition{actor.Define("cashier", actor.On[pay]("pay"), actor.OnAnswer[paid]("paid"))}, clerks...)
	for lineage, want := range map[string][]string{
		"by-scope": {"855b37cd-eb51-4afb-a0e8-33ef70ca6344", "4f02949c-961c-4325-a66c-b01f4044b17a"},
		"by-cause": {"80f0332b-a868-4d11-9dff-013b5308b600", "adc74bfa-66d4-4290-861b-84d361b29b94"},
	} {
		for _, m := range []pay{{"first", "null"}, {"second", ""}} {
			t.Run(lineage+"/"+m.Timer, func(t *testing.T) {
				memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
					p := addNodes(c)
					store, err := backup.OpenStore("testdata/" + lineage + "/backup")
					c.Must(err)
					c.Restore(store)
					c.Must(client.Send(t.Context(), c.Client, m.Timer, actor.Key[cashier]("a"), m))
					time.Sleep(5 * time.Second)
					if got := p.keys(); !strings.Contains(got, `"named, global" `+want[0]+"\n"+`"named, own" `+want[1]) {
						t.Errorf("the keys are\n%s", got)
					}
				})
			})
		}
	}
}
