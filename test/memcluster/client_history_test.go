package memcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestNoSendPassesThoseThatAForcedRecoveryHasLost(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		survivor := c.Nodes[2]
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		connect := func() *client.Client {
			made, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL, survivor.URL}, Dial: c.Net.Host("10.0.1.2").Dial})
			c.Must(err)
			return made
		}
		pay := func(by *client.Client, id string) (client.Ack, error) {
			return by.Send(ctx, client.Message{Type: "shipment", Key: "box", Name: "payment", ID: id, Body: []byte(`{"cents":1}`)})
		}
		order := func(path, body string) (plan api.Recovery) {
			response, err := c.HTTP.Post(survivor.URL+"/v1/cluster/"+path, "application/json", strings.NewReader(body))
			c.Must(err)
			defer response.Body.Close()
			_ = json.NewDecoder(response.Body).Decode(&plan) // only one of the answers has a plan
			return plan
		}
		sender, reader := connect(), connect()
		defer sender.Close()
		defer reader.Close()
		_, err := pay(sender, "1")
		c.Must(err)
		_, err = reader.Read(ctx, "shipment", "box")
		c.Must(err)
		time.Sleep(time.Second)
		c.Must(survivor.Stop())
		_, err = pay(sender, "2")
		c.Must(err)
		c.Nodes[0].PowerOff()
		c.Nodes[1].PowerOff()

		refused := func(id string) {
			if ack, err := pay(sender, id); err == nil || !strings.Contains(err.Error(), string(client.CodeWrongCluster)) {
				t.Errorf("payment %s, behind one that was lost, got position %d and the error %v", id, ack.Position, err)
			}
		}
		var waiting sync.WaitGroup
		waiting.Go(func() { refused("3") })
		survivor.Start()
		time.Sleep(20 * time.Second)
		order("vouch", "{}")
		time.Sleep(5 * time.Second)
		order("recover", fmt.Sprintf(`{"confirm": %q}`, order("recover", "{}").Confirm))
		time.Sleep(20 * time.Second)
		refused("4")
		waiting.Wait()
		if state, err := sender.Read(ctx, "shipment", "box"); err != nil || state.Position != 1 {
			t.Errorf("a read got position %d and the error %v", state.Position, err)
		}
		if ack, err := pay(reader, "2"); err != nil || ack.Position != 2 {
			t.Errorf("a client that had sent nothing got position %d and the error %v", ack.Position, err)
		}
	})
}
