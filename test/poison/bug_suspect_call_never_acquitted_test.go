package poison_test

// A call that was under way when its node was killed is a suspect. Its provider may need work that Setup
// leaves out when keelhaul.Sandboxed(), as docs/actors.md demands. The call must be made all the same.

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type invoice struct{ Paid bool }

const bank actor.Service[int, string] = "bank"

type collect struct{}

func (collect) Apply(t *actor.Turn[invoice]) error {
	actor.Call(t, bank, 900, collected{})
	return nil
}

type collected struct{}

func (collected) Resume(t *actor.Turn[invoice], _ string, err error) error {
	t.State.Paid = err == nil
	return nil
}

// bankWith is the provider as Setup makes it. Only a node starts the work that keeps a session with the bank.
func bankWith(session bool) actor.Provider {
	return bank.Provide(func(context.Context, string, int) (string, error) {
		if !session {
			return "", errors.New("there is no session with the bank yet")
		}
		time.Sleep(time.Second)
		return "paid", nil
	}, actor.Limits{})
}

type pipedSandbox struct{ net.Conn }

func (p pipedSandbox) Kill()                 { p.Close() }
func (p pipedSandbox) Wait() *invoke.Failure { return sandbox.Crash("signal: killed", "") }

func TestBugSuspectCallNeverAcquitted(t *testing.T) {
	invoices := actor.Define("invoice", actor.On[collect]("collect"), actor.OnAnswer[collected]("collected"))
	memcluster.Run(t, []actor.Definition{invoices}, func(t *testing.T, c *memcluster.Cluster) {
		inNode, err := actor.Services(bankWith(true))
		c.Must(err)
		inSandbox, err := actor.Services(bankWith(false))
		c.Must(err)
		for range 3 {
			n := c.Add()
			n.Config.Services = inNode
			n.Config.Sandbox = func() (sandbox.Process, error) {
				near, far := net.Pipe()
				go sandbox.Serve(far, invoke.Program{Types: n.Config.Types, Services: inSandbox}, env.Seeded(1, 1))
				return pipedSandbox{near}, nil
			}
		}
		c.Found(3, `"shards": 1`)
		paid := func(key actor.Key[invoice]) bool {
			state, err := client.Read(t.Context(), c.Client, key)
			c.Must(err)
			return state.Paid
		}

		c.Must(client.Send(t.Context(), c.Client, "1", "first", collect{}))
		time.Sleep(500 * time.Millisecond) // the bank has the request
		for _, n := range c.Nodes {
			n.Kill()
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(time.Minute)
		c.Must(client.Send(t.Context(), c.Client, "1", "second", collect{}))
		time.Sleep(90 * time.Minute)
		if !paid("second") {
			t.Fatal("the bank does not work at all")
		}
		if !paid("first") {
			t.Error("90 minutes after a kill, the call that was then under way still has no result, though later calls have")
		}
	})
}
