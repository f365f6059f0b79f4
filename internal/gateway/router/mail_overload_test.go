package router_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// order is a small turn whose mail makes a large one.
type order struct {
	To    actor.Key[crate]
	Bytes int
}

func (o order) Apply(t *actor.Turn[crate]) error {
	actor.Send(t, o.To, fill{o.Bytes, t.Now()})
	return nil
}

type fill struct {
	Bytes int
	Sent  time.Time
}

func (f fill) Apply(t *actor.Turn[crate]) error {
	t.State.Load = t.Now().Sub(f.Sent).String() + " " + strings.Repeat("x", f.Bytes)
	return nil
}

// The caller has next to nothing unsaved itself. Unless it is held back, its mail comes ever later.
func TestCallerWhoseMailOverloadsTheDisksIsHeldBack(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[order]("order"), actor.On[fill]("fill"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		var ips []string
		for _, n := range c.Nodes {
			ips = append(ips, n.IP)
		}
		c.Net.Degrade(ips, ips, memnet.Conditions{Delay: 100 * time.Millisecond})
		var all sync.WaitGroup
		statuses := make([]int, 100)
		for i := range statuses {
			all.Go(func() {
				body := fmt.Sprintf(`{"To": "large%d", "Bytes": %d}`, i, 600<<10)
				request, _ := http.NewRequest(http.MethodPost, fmt.Sprintf("%s/v1/actors/crate/small%d/order", c.Nodes[i%3].URL, i), strings.NewReader(body))
				request.Header.Set("Idempotency-Key", "1")
				if response, err := c.HTTP.Do(request); err == nil {
					statuses[i] = response.StatusCode
					response.Body.Close()
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		all.Wait()
		time.Sleep(20 * time.Second)
		c.Net.Heal()
		time.Sleep(5 * time.Second)
		var latest time.Duration
		for i, status := range statuses {
			if status == http.StatusOK {
				_, state := c.Nodes[0].Get(fmt.Sprint("/v1/actors/crate/large", i))
				_, load, _ := strings.Cut(state, `"Load":"`)
				text, _, _ := strings.Cut(load, " ")
				late, err := time.ParseDuration(text)
				c.Must(err)
				latest = max(latest, late)
			}
		}
		if t.Log("the latest mail took", latest); latest == 0 || latest > 15*time.Second {
			t.Error("no order was taken, or that is over 15 s")
		}
	})
}

type clerk struct{ Letters int }

// post mails one clerk so many letters, or else bills, which take time.
type post struct{ Letters, Bills int }

func (p post) Apply(t *actor.Turn[clerk]) error {
	for i := range p.Letters + p.Bills {
		actor.Send(t, actor.Key[clerk]("busy"), letter{Bill: i >= p.Letters})
	}
	return nil
}

type letter struct{ Bill bool }

func (l letter) Apply(t *actor.Turn[clerk]) error {
	if l.Bill {
		time.Sleep(30 * time.Millisecond)
	} else {
		t.State.Letters++
	}
	return nil
}

// Senders on the receiver's node keep far over 5 s of work in its mailbox. The letters need two deliveries, and so one late receipt.
// A receipt that a narrow link makes late, as in large_mail_is_resent_for_ever_on_a_narrow_link, takes the same way.
func TestBugFarMailWaitsForAWholeLocalBacklog(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("clerk", actor.On[post]("post"), actor.On[letter]("letter"))}, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Config.Memory = 4 << 30 // so that all the senders have credit at once
		}
		c.Found(3, `"shards": 12`)
		time.Sleep(5 * time.Second)
		hostOf := func(key string) string {
			var p struct{ Host string }
			_, body := c.Nodes[0].Get("/v1/actors/clerk/" + key + "/placement")
			c.Must(json.Unmarshal([]byte(body), &p))
			return p.Host
		}
		next := 0
		send := func(near bool, body string) {
			for next++; hostOf(fmt.Sprint(next)) == hostOf("busy") != near; next++ {
			}
			request, _ := http.NewRequest(http.MethodPost, fmt.Sprintf("%s/v1/actors/clerk/%d/post", c.Nodes[0].URL, next), strings.NewReader(body))
			request.Header.Set("Idempotency-Key", "1")
			response, err := c.HTTP.Do(request)
			c.Must(err)
			response.Body.Close()
		}
		for range 4 {
			send(true, `{"Bills": 1000}`)
		}
		time.Sleep(5 * time.Second)
		send(false, `{"Letters": 130}`)
		time.Sleep(60 * time.Second)
		if _, state := c.Nodes[0].Get("/v1/actors/clerk/busy"); !strings.Contains(state, `"Letters":130`) {
			t.Errorf("halfway through the bills: %s", state)
		}
	})
}
