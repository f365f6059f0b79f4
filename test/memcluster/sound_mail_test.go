package memcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// gossiper writes to the others and to itself, in every way that hands on a cause.
type gossiper struct{ Rumours, Questions, Sequels, Beats, BeatsHeard int }

const gossipers = 3

// rumour goes on as two equal messages, and a question, until it has no hops left.
type rumour struct{ Hops int }

func (m rumour) Apply(t *actor.Turn[gossiper]) error {
	if t.State.Rumours++; m.Hops == 0 {
		return nil
	}
	to := actor.Key[gossiper](fmt.Sprint(t.State.Rumours % gossipers))
	actor.Send(t, to, rumour{m.Hops - 1})
	actor.Send(t, to, rumour{m.Hops - 1})
	actor.Ask(t, to, isItTrue{}, time.Duration(1+t.State.Rumours%2*1000)*time.Millisecond, itIsTrue{})
	return nil
}

type passingRumour struct{ rumour }

type isItTrue struct{}

func (isItTrue) Answer(t *actor.Turn[gossiper]) (int, error) {
	t.State.Questions++
	return t.State.Questions, nil
}

type itIsTrue struct{}

func (itIsTrue) Resume(t *actor.Turn[gossiper], _ int, _ error) error {
	t.State.Sequels++
	actor.Send(t, actor.Key[gossiper]("0"), rumour{})
	return nil
}

type drumBeat struct{ Start, Heard bool }

func (m drumBeat) Apply(t *actor.Turn[gossiper]) error {
	switch {
	case m.Start:
		t.RepeatTimer("drum", t.Now(), 300*time.Millisecond, drumBeat{})
	case m.Heard:
		t.State.BeatsHeard++
	default:
		actor.Send(t, actor.Key[gossiper]("1"), drumBeat{Heard: true})
		if t.State.Beats++; t.State.Beats%20 == 0 {
			t.CancelTimer("drum")
		}
	}
	return nil
}

// With no forced recovery, nothing casts doubt on mail: not a relay's repeats after a
// power cut, nor a restore, nor an id that is used again. Every piece is applied, once.
func TestSoundMailIsNeverInDoubt(t *testing.T) {
	types := []actor.Definition{actor.Define("gossiper", actor.On[rumour]("rumour"), actor.On[passingRumour]("passing", actor.ForgetID),
		actor.OnQuestion[isItTrue]("check"), actor.OnAnswer[itIsTrue]("true"), actor.On[drumBeat]("beat"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t}
		b.open(bank.Provide(func(_ context.Context, key string, cents int) (struct{}, error) { return b.debit(key, cents) }, actor.Limits{}), shortRetention)
		send := func(path, id, body string) {
			if status, answer := b.post("/v1/actors/gossiper/"+path, id, body); status != http.StatusOK {
				t.Fatalf("%s: %s", path, answer)
			}
		}
		const rounds = 6
		for i := range rounds {
			send("2/beat", fmt.Sprint("beat", i), `{"Start": true}`)
			for j, message := range []string{"rumour", "passing"} {
				id := fmt.Sprint(message, i*(1-j))
				send("0/"+message, id, `{"Hops": 4}`)
			}
			if time.Sleep(time.Duration(i) * 3 * time.Millisecond); i == 3 {
				b.startOver(b.backUp())
			} else {
				for _, n := range c.Nodes {
					n.PowerOff()
					n.Start()
				}
			}
			time.Sleep(pastRetention)
		}
		var sum gossiper
		for key := range gossipers {
			var g struct{ State gossiper }
			_, body := c.Nodes[len(c.Nodes)-1].Get(fmt.Sprint("/v1/actors/gossiper/", key))
			c.Must(json.Unmarshal([]byte(body), &g))
			s := g.State
			sum = gossiper{sum.Rumours + s.Rumours, sum.Questions + s.Questions, sum.Sequels + s.Sequels, sum.Beats + s.Beats, sum.BeatsHeard + s.BeatsHeard}
		}
		var parked struct{ Messages []api.Stuck }
		_, body := c.Nodes[len(c.Nodes)-1].Get("/v1/parked")
		c.Must(json.Unmarshal([]byte(body), &parked))
		const sends = 2 * rounds
		if want := (gossiper{46 * sends, 15 * sends, 15 * sends, 20 * rounds, 20 * rounds}); sum != want || len(parked.Messages) > 0 {
			t.Errorf("got %+v, want %+v; parked: %+v", sum, want, parked.Messages)
		}
	})
}
