package memcluster_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type (
	gasMeter struct{ Units int }
	gasUse   struct{ Units int }
	gasKept  gasUse
)

func (m gasUse) Apply(t *actor.Turn[gasMeter]) error  { t.State.Units += m.Units; return nil }
func (m gasKept) Apply(t *actor.Turn[gasMeter]) error { return gasUse(m).Apply(t) }

// A client is cut off for longer than the retention, with a message in doubt that is applied by another way.
func TestBugClientResendsAForgottenID(t *testing.T) {
	meters := actor.Define("meter", actor.On[gasUse]("use", actor.ForgetID), actor.On[gasKept]("kept"))
	memcluster.Run(t, []actor.Definition{meters}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`, `"retention_ms": 60000`)
		other, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Dial: c.Net.Host("10.0.1.2").Dial})
		c.Must(err)
		defer other.Close()
		for _, message := range []string{"use", "kept"} {
			send := func(by *client.Client, id string, within time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), within)
				defer cancel()
				_, err := by.Send(ctx, client.Message{Type: "meter", Key: message, Name: message, ID: id, Body: []byte(`{"Units":1}`)})
				return err
			}
			c.Must(send(c.Client, "first", time.Minute))
			c.Net.Cut([]string{c.Nodes[0].IP}, []string{"10.0.1.1"})
			if err := send(c.Client, "doubted", time.Second); !errors.Is(err, client.ErrUnknown) {
				t.Fatalf("the story failed: %v", err)
			}
			c.Must(send(other, "doubted", time.Minute))
			time.Sleep(10 * time.Minute)
			c.Net.Heal()
			c.Must(send(c.Client, "last", time.Minute))
			got, err := c.Client.Read(t.Context(), "meter", message)
			if c.Must(err); string(got.State) != `{"Units":3}` {
				t.Errorf("after three of %q the meter is at %s", message, got.State)
			}
		}
	})
}

// A message is applied with ForgetID, a deploy takes that off, and after the retention a client settles its doubts.
func TestBugDoubtOutlivesForgetIDWaiver(t *testing.T) {
	meters := func(use actor.Part[gasMeter]) []actor.Definition {
		return []actor.Definition{actor.Define("meter", use, actor.On[gasKept]("kept"))}
	}
	memcluster.Run(t, meters(actor.On[gasUse]("use", actor.ForgetID)), func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`, `"retention_ms": 60000`)
		want := func(status int, message, id, doubt string) {
			t.Helper()
			for _, n := range c.Nodes {
				request, _ := http.NewRequest("POST", n.URL+"/v1/actors/meter/a/"+message, strings.NewReader(`{"Units":1}`))
				request.Header = http.Header{api.HeaderID: {id}, api.HeaderDoubt: {doubt}}
				response, err := c.HTTP.Do(request)
				c.Must(err)
				if response.Body.Close(); response.StatusCode != status {
					t.Errorf("%q, in doubt for %s s, got %d", id, doubt, response.StatusCode)
				}
			}
		}
		time.Sleep(time.Second)
		want(http.StatusOK, "use", "forgotten", "0")
		want(http.StatusOK, "kept", "remembered", "0")
		after, err := actor.Registry(meters(actor.On[gasUse]("use"))...)
		c.Must(err)
		for _, n := range c.Nodes {
			n.Kill()
			n.Config.Types = after
			n.Start()
			time.Sleep(15 * time.Second)
		}
		time.Sleep(5 * time.Minute)
		want(http.StatusGone, "use", "forgotten", "400")
		want(http.StatusOK, "kept", "remembered", "400")
		want(http.StatusOK, "kept", "never came", "400")
		want(http.StatusOK, "kept", "left after the upgrade", "100")
		want(http.StatusOK, "use", "recent", "10")
	})
}

// A call ends in doubt, and long after the retention its id is used for a new message.
func TestBugExpiredIDIsNeverFree(t *testing.T) {
	meters := actor.Define("meter", actor.On[gasUse]("use", actor.ForgetID))
	memcluster.Run(t, []actor.Definition{meters}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`, `"retention_ms": 60000`)
		send := func(id string, within time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			_, err := c.Client.Send(ctx, client.Message{Type: "meter", Key: "a", Name: "use", ID: id, Body: []byte(`{"Units":1}`)})
			return err
		}
		c.Must(send("first", time.Minute))
		c.Net.Cut([]string{c.Nodes[0].IP}, []string{"10.0.1.1"})
		if err := send("nightly", time.Second); !errors.Is(err, client.ErrUnknown) {
			t.Fatalf("the story failed: %v", err)
		}
		c.Client.Forget("meter", "a", "nightly") // which does not yet say that a repeat is a new message
		c.Net.Heal()
		time.Sleep(10 * time.Minute)
		if err := send("nightly", time.Minute); !api.HasCode(err, api.CodeExpired) {
			t.Errorf("what may be a repeat got %v", err)
		}
		c.Client.Forget("meter", "a", "nightly")
		if err := send("nightly", time.Minute); err != nil {
			t.Errorf("the id that was freed got %v", err)
		}
	})
}

// A caller repeats its message as soon as it gets ErrUnknown, and the repeat waits out a cut that outlasts the retention.
func TestBugWaitingRepeatOutlivesItsID(t *testing.T) {
	meters := actor.Define("meter", actor.On[gasUse]("use", actor.ForgetID))
	memcluster.Run(t, []actor.Definition{meters}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`, `"retention_ms": 60000`)
		other, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Dial: c.Net.Host("10.0.1.2").Dial})
		c.Must(err)
		defer other.Close()
		for _, ordering := range []client.Ordering{client.InOrder, client.AnyOrder} {
			key := fmt.Sprint(ordering)
			send := func(by *client.Client, id string, within time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), within)
				defer cancel()
				_, err := by.Send(ctx, client.Message{Type: "meter", Key: key, Name: "use", ID: id, Body: []byte(`{"Units":1}`), Ordering: ordering})
				return err
			}
			c.Must(send(c.Client, "first", time.Minute))
			c.Net.Cut([]string{c.Nodes[0].IP}, []string{"10.0.1.1"})
			if err := send(c.Client, "doubted", time.Second); !errors.Is(err, client.ErrUnknown) {
				t.Fatalf("the story failed: %v", err)
			}
			c.Must(send(other, "doubted", time.Minute))
			time.AfterFunc(10*time.Minute, c.Net.Heal)
			for i := range 3 { // the later ones are those of a loop that takes no notice of the code
				if err := send(c.Client, "doubted", time.Hour); !errors.Is(err, client.ErrUnknown) || !api.HasCode(err, api.CodeExpired) {
					t.Errorf("with ordering %d, repeat %d got %v", ordering, i, err)
				}
			}
			c.Must(send(c.Client, "last", time.Minute))
			got, err := c.Client.Read(t.Context(), "meter", key)
			if c.Must(err); string(got.State) != `{"Units":3}` {
				t.Errorf("with ordering %d, three messages left the meter at %s", ordering, got.State)
			}
		}
	})
}

func TestAgeOfADoubtGuardsEverySendThatItIsFor(t *testing.T) {
	meters := actor.Define("meter", actor.On[gasUse]("use", actor.ForgetID))
	memcluster.Run(t, []actor.Definition{meters}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`, `"retention_ms": 60000`)
		time.Sleep(time.Second)
		for ages, want := range map[string]int{"400": 3, "400,400,400": 3, "400,0": 1, "0,400,0": 1, "0": 0} {
			var sends []string
			for _, key := range []string{"a", "b", "c"} {
				sends = append(sends, `{"type": "meter", "key": "`+key+`", "message": "use", "id": "`+ages+`", "body": {"Units": 1}}`)
			}
			request, _ := http.NewRequest("POST", c.Nodes[0].URL+"/v1/batch", strings.NewReader(`{"sends": [`+strings.Join(sends, ",")+`]}`))
			request.Header.Set(api.HeaderDoubt, ages)
			response, err := c.HTTP.Do(request)
			c.Must(err)
			answer, err := io.ReadAll(response.Body)
			c.Must(err)
			if response.Body.Close(); strings.Count(string(answer), `"code":"expired"`) != want {
				t.Errorf("with %q, %d sends must get 410: %s", ages, want, answer)
			}
		}
	})
}
