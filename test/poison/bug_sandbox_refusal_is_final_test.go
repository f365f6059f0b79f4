package poison_test

// A sandbox lacks what only a node loads. Whatever a call comes to there, it must be the node's run that counts.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugSandboxDecidesAnOutcome(t *testing.T) {
	// What the handler of "fire" does in a sandbox. In a node it counts.
	for name, there := range map[string]func(app.Input) (app.Output, error){
		"it refuses": func(app.Input) (app.Output, error) { return app.Output{}, &app.Refusal{Reason: "no rate"} },
		"it accepts": func(in app.Input) (app.Output, error) { return app.Output{State: in.State}, nil },
		"it fails":   func(app.Input) (app.Output, error) { return app.Output{}, errors.New("no rate") },
	} {
		for kills := 1; kills <= 2; kills++ {
			t.Run(fmt.Sprint(name, "/", kills), func(t *testing.T) {
				playWithSandbox(t, there, func(t *testing.T, w world) {
					for i := range kills {
						w.want(200, "")(w.send("a", fmt.Sprint(i), Later{"timer", "slow", 0}))
						w.killAfter(time.Second)
						time.Sleep(5 * time.Second)
					}
					w.want(200, "")(w.send("a", "later", Later{By: "timer"})) // on probation, after two kills
					time.Sleep(time.Second)
					if box := w.box("a"); box.Done != kills+1 {
						t.Errorf("%d timers have counted, of %d", box.Done, kills+1)
					}
				})
			})
		}
	}
}

func TestBugSandboxDecidesAResult(t *testing.T) {
	playWithSandbox(t, nil, func(t *testing.T, w world) {
		w.want(200, "")(w.send("a", "1", Later{By: "call", Bug: "slow"}))
		w.killAfter(500 * time.Millisecond)
		time.Sleep(10 * time.Second)
		w.want(200, `"reply":"ok"`)(w.Nodes[0].Get("/v1/actors/box/a/history"))
	})
}

func TestBugSandboxDecidesARead(t *testing.T) {
	playWithSandbox(t, nil, func(t *testing.T, w world) {
		w.want(200, "")(w.send("a", "1", Later{By: "read", Bug: "slow"}))
		time.Sleep(time.Until(mendedAt))
		go w.request("GET", "/v1/actors/box/a", "", nil)
		w.killAfter(time.Second)
		time.Sleep(15 * time.Second)
		w.want(200, `"Bug":"slow"`)(w.Nodes[0].Get("/v1/actors/box/a"))
	})
}

func (w world) killAfter(d time.Duration) {
	time.Sleep(d)
	w.Nodes[0].Kill()
	w.Nodes[0].Start()
}

// playWithSandbox has one node, whose sandbox has another handler for timers, shows every state as empty, and is refused by the service.
func playWithSandbox(t *testing.T, fire func(app.Input) (app.Output, error), story func(*testing.T, world)) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		n := c.Add()
		services, err := actor.Services(provider)
		c.Must(err)
		n.Config.Services = services
		lacking := invoke.Program{
			Types: app.Registry{"box": {
				Handlers: map[string]*app.Handler{"fire": {Run: fire}},
				View:     func(app.State) ([]byte, error) { return []byte("{}"), nil },
			}},
			Services: app.Services{"outside": {Timeout: time.Second, Try: func(context.Context, string, []byte) (app.Result, error) {
				return app.Result{Ending: app.Refused, Data: []byte("who are you?")}, nil
			}}},
		}
		n.Config.Sandbox = func() (sandbox.Process, error) {
			near, far := net.Pipe()
			go sandbox.Serve(far, lacking, env.Seeded(1, 1))
			return pipedSandbox{near}, nil
		}
		c.Found(1, `"replicas": 1`, `"shards": 1`)
		story(t, world{c, t})
	})
}
