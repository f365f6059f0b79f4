package memcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// foundAtVersion12 founds a cluster of three, one of which holds it at that version.
func foundAtVersion12(c *memcluster.Cluster) {
	if len(c.Nodes) == 0 {
		c.Add()
	}
	c.Nodes[0].Config.ClusterVersion = 12
	c.Found(3)
}

func raiseVersion(c *memcluster.Cluster) {
	c.Must(c.Nodes[0].Stop())
	c.Nodes[0].Config.ClusterVersion = journal.Version
	c.Nodes[0].Start()
	time.Sleep(15 * time.Second)
}

// packedAddresses has a binary form, which gives each address 16 bytes.
type packedAddresses struct{ All []net.IP }

func (p packedAddresses) MarshalBinary() ([]byte, error)  { return json.Marshal(p.All) }
func (p *packedAddresses) UnmarshalBinary(b []byte) error { return json.Unmarshal(b, &p.All) }

func mixedAddresses() packedAddresses {
	return packedAddresses{[]net.IP{net.IPv4(192, 0, 2, 1), {10, 0, 0, 1}}}
}

// addressBook notes the length with which the short address has come back from each place.
type (
	addressBook struct {
		Kept packedAddresses
		Seen map[string]int
	}
	storeAddresses struct{}
	carryAddresses struct {
		Place string
		Is    packedAddresses
	}
	echoAddresses   struct{}
	addressesEchoed struct {
		Place string
		Is    packedAddresses
	}
)

const addressPages = actor.Collection[addressBook, string, packedAddresses]("pages")

var addressService = actor.Service[packedAddresses, packedAddresses]("addresses")

func (b *addressBook) see(place string, p packedAddresses) { b.Seen[place] = len(p.All[1]) }

func (storeAddresses) Apply(t *actor.Turn[addressBook]) error {
	t.State = addressBook{mixedAddresses(), map[string]int{}}
	addressPages.Put(t, "a", mixedAddresses())
	actor.Send(t, t.Key(), carryAddresses{"mail", mixedAddresses()})
	t.SetTimer("t", time.Second, carryAddresses{"timer", mixedAddresses()})
	actor.Ask(t, t.Key(), echoAddresses{}, time.Minute, addressesEchoed{"reply", mixedAddresses()})
	actor.Call(t, addressService, mixedAddresses(), addressesEchoed{"result", mixedAddresses()})
	return nil
}

func (m carryAddresses) Apply(t *actor.Turn[addressBook]) error {
	item, _ := addressPages.Get(t, "a")
	t.State.see(m.Place, m.Is)
	t.State.see("item", item)
	t.State.see("state", t.State.Kept)
	return nil
}

func (echoAddresses) Answer(*actor.Turn[addressBook]) (packedAddresses, error) {
	return mixedAddresses(), nil
}

func (m addressesEchoed) Resume(t *actor.Turn[addressBook], reply packedAddresses, err error) error {
	t.State.see("sequel", m.Is)
	t.State.see(m.Place, reply)
	return err
}

func TestMixedAddressesKeepTheirLengthsOnceTheVersionHasRisen(t *testing.T) {
	actor.ByMethods[packedAddresses]("packed-1")
	book := actor.Define("book", actor.On[storeAddresses]("store"), actor.On[carryAddresses]("carry"), actor.Holds(addressPages),
		actor.OnQuestion[echoAddresses]("echo"), actor.OnAnswer[addressesEchoed]("echoed"))
	memcluster.Run(t, []actor.Definition{book}, func(t *testing.T, c *memcluster.Cluster) {
		requested := make(chan int, 10)
		provider := addressService.Provide(func(_ context.Context, _ string, request packedAddresses) (packedAddresses, error) {
			requested <- len(request.All[1])
			return mixedAddresses(), nil
		}, actor.Limits{})
		for range 3 {
			c.Add().Config.Services = must.Get(actor.Services(provider))
		}
		wantLength := func(key string, want int) {
			t.Helper()
			_, err := c.Client.Send(t.Context(), client.Message{Type: "book", Key: key, Name: "store", Body: []byte("{}")})
			c.Must(err)
			time.Sleep(5 * time.Second)
			_, body := c.Nodes[1].Get("/v1/actors/book/" + key)
			for _, place := range []string{"state", "item", "mail", "timer", "sequel", "reply", "result"} {
				if !strings.Contains(body, fmt.Sprintf("%q:%d", place, want)) {
					t.Errorf("the address does not have %d bytes in the %s: %s", want, place, body)
				}
			}
			if got := <-requested; got != want {
				t.Errorf("the address has %d bytes in the request, and not %d", got, want)
			}
		}
		foundAtVersion12(c)
		wantLength("before", net.IPv6len) // so no lengths were stored, which an older node would take for damage
		raiseVersion(c)
		wantLength("after", net.IPv4len)
	})
}
