//go:build ignore

// A document is sent to one of many slow services, each with the default concurrency. Its sequel keeps the text.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Document struct{ Checked bool }

var Checks []actor.Service[string, bool]

type Check struct {
	By   int
	Text string
}

func (m Check) Apply(t *actor.Turn[Document]) error {
	actor.Call(t, Checks[m.By], m.Text, Checked{m.Text})
	return nil
}

type Checked struct{ Text string }

func (Checked) Resume(t *actor.Turn[Document], ok bool, _ error) error {
	t.State.Checked = ok
	return nil
}

func main() {
	for i := range 100 {
		Checks = append(Checks, actor.Service[string, bool](fmt.Sprint("carrier", i)))
	}
	keelhaul.App{
		Types: []actor.Definition{actor.Define("cell", actor.On[Check]("check"), actor.OnAnswer[Checked]("checked"))},
		Setup: func(n *keelhaul.Node) error {
			for _, service := range Checks {
				n.Services = append(n.Services, service.Provide(func(context.Context, string, string) (bool, error) {
					time.Sleep(50 * time.Second) // and allocates nothing
					return true, nil
				}, actor.Limits{Timeout: time.Minute}))
			}
			return nil
		},
	}.Main()
}
