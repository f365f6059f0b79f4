package memcluster_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A host is cut off with a fee that it cannot commit. Its successor takes another fee, whose charge has the same number
// in the mail, and is lost. A recovery keeps the first fee, and acknowledges it to a retry. So its charge must arrive.
func TestMailOfAKeptTurnArrives(t *testing.T) {
	withFeeLoss(t, "shipment", func(f *feeLoss) {
		f.cutOffHostWith("kept")
		f.fee("lost")
		f.recover()
		f.fee("kept")
		f.releaseMail() // until then, a charge that equals a listed one is in doubt under any id
		if fees, charges := f.books(); fees != 2 {
			t.Fatalf("the story failed: %d fees", fees)
		} else if charges != 3 {
			t.Errorf("3 fees were acknowledged, and %d charged", charges)
		}
	})
}

// The client has meanwhile had the kept fee taken by the successor too, whose charge had a later number.
func TestKeptMailThatCameUnderAnotherNumberIsNotAppliedAgain(t *testing.T) {
	withFeeLoss(t, "shipment", func(f *feeLoss) {
		f.cutOffHostWith("kept")
		f.fee("lost")
		f.fee("kept")
		f.recover()
		f.releaseMail() // until then, a charge that equals a listed one is in doubt under any id
		f.fee("after")
		if skipped := f.skipParked(); skipped != 1 { // it bears another fee's number
			t.Errorf("%d charges were parked", skipped)
		}
		if fees, charges := f.books(); fees != 3 || charges != 4 {
			t.Errorf("of 4 fees, %d are left and %d were charged", fees, charges)
		}
	})
}

// cutOffHostWith makes the shipment's host the replica that survives, with a turn in its log that no other has.
func (f *feeLoss) cutOffHostWith(id string) {
	f.laggard.Config.Join = []string{f.through.Config.Listen}
	f.laggard.Start()
	time.Sleep(20 * time.Second)
	replicas := append(f.lost, f.laggard)
	f.laggard = replicas[slices.IndexFunc(replicas, func(n *memcluster.Node) bool { return n.Config.Name == f.shard.Host })]
	f.lost = slices.DeleteFunc(replicas, func(n *memcluster.Node) bool { return n == f.laggard })
	f.Net.Cut([]string{f.laggard.IP}, []string{f.lost[0].IP, f.lost[1].IP})
	lastCopyAsk(f.Cluster, f.laggard, "POST", "/v1/actors/shipment/"+f.shipment+"/customs_fee", id, fmt.Sprintf(`{"account": %q, "cents": 1}`, f.account))
	f.laggard.PowerOff()
	f.Net.Heal()
}

// skipParked does as an operator would who has found that the parked charges are repeats.
func (f *feeLoss) skipParked() (skipped int) {
	for ; ; skipped++ {
		time.Sleep(time.Minute)
		var page struct{ Messages []api.Stuck }
		_, body := f.through.Get("/v1/parked")
		if f.Must(json.Unmarshal([]byte(body), &page)); len(page.Messages) == 0 || skipped > 10 {
			return skipped
		}
		lastCopyAsk(f.Cluster, f.through, "POST", "/v1/parked/skip", "", fmt.Sprintf(`{"actor": %q, "id": %q}`, page.Messages[0].Actor, page.Messages[0].ID))
	}
}

// buyer orders y from a vendor, and x too if it has been asked for a quote.
type buyer struct {
	Asked   bool
	Ordered string
}

type vendor struct {
	Orders string
	Quotes int
}

type buyFrom struct{ Vendor actor.Key[vendor] }

func (m buyFrom) Apply(t *actor.Turn[buyer]) error {
	if t.State.Ordered = "y"; t.State.Asked {
		t.State.Ordered = "yx"
	}
	for _, item := range t.State.Ordered {
		actor.Send(t, m.Vendor, orderOf{string(item)})
	}
	return nil
}

type buyOnce struct{ buyFrom }

type orderOf struct{ Item string }

func (m orderOf) Apply(t *actor.Turn[vendor]) error {
	t.State.Orders += m.Item
	return nil
}

type askQuote struct{ Within time.Duration }

func (m askQuote) Apply(t *actor.Turn[vendor]) error {
	actor.Ask(t, actor.Key[buyer]("0"), quote{t.Now()}, m.Within, quoted{})
	return nil
}

// quote fails from just after it was asked until the recovery, so that only the first host answers it.
type quote struct{ At time.Time }

func (m quote) Answer(t *actor.Turn[buyer]) (int, error) {
	if age := t.Now().Sub(m.At); age > 500*time.Millisecond && age < time.Minute {
		panic("not on this host")
	}
	t.State.Asked = true
	return 1, nil
}

type quoted struct{}

func (quoted) Resume(t *actor.Turn[vendor], n int, _ error) error {
	t.State.Quotes += n
	return nil
}

// A cut-off host answers a question, and then takes a purchase. Its successor takes only the purchase, whose order
// gets the answer's number. A recovery keeps the first host's turns. An operator skips what the vendor has had.
func TestKeptMailBehindAKeptAnswerIsAppliedOnce(t *testing.T) {
	types := []actor.Definition{
		actor.Define("buyer", actor.On[buyFrom]("buy"), actor.On[buyOnce]("buy_once", actor.ForgetID), actor.OnQuestion[quote]("quote")),
		actor.Define("vendor", actor.On[orderOf]("order"), actor.On[askQuote]("ask"), actor.OnAnswer[quoted]("quoted")),
	}
	for _, message := range []string{"buy", "buy_once"} {
		for _, within := range []time.Duration{time.Second, time.Hour} {
			t.Run(fmt.Sprint(message, " ", within), func(t *testing.T) {
				memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) { answerBeforeKeptMail(t, c, message, within) })
			})
		}
	}
}

func answerBeforeKeptMail(t *testing.T, c *memcluster.Cluster, message string, within time.Duration) {
	c.Found(7, `"shards": 7`)
	time.Sleep(20 * time.Second)
	f := &feeLoss{Cluster: c, t: t, through: c.Nodes[0]}
	get := func(path string, into any) {
		_, body := f.through.Get(path)
		c.Must(json.Unmarshal([]byte(body), into))
	}
	get("/v1/actors/buyer/0/placement", &f.shard)
	for _, n := range c.Nodes {
		if n.Config.Name == f.shard.Host {
			f.laggard = n
		} else if slices.Contains(f.shard.Replicas, n.Config.Name) {
			f.lost = append(f.lost, n)
		} else {
			f.through = n
		}
	}
	key := 0
	for ; ; key++ {
		var p api.Placement
		get(fmt.Sprintf("/v1/actors/vendor/%d/placement", key), &p)
		shared := slices.DeleteFunc(p.Replicas, func(name string) bool { return !slices.Contains(f.shard.Replicas, name) })
		if len(shared) < 2 && !slices.Contains(shared, p.Host) {
			break
		} else if key > 1000 {
			t.Fatal("the story failed: no shard is far enough away")
		}
	}
	buy := func(n *memcluster.Node) int {
		status, _ := lastCopyAsk(c, n, "POST", "/v1/actors/buyer/0/"+message, "1", fmt.Sprintf(`{"Vendor": "%d"}`, key))
		return status
	}

	c.Net.Cut([]string{f.laggard.IP}, []string{f.lost[0].IP, f.lost[1].IP})
	lastCopyAsk(c, f.through, "POST", fmt.Sprintf("/v1/actors/vendor/%d/ask", key), "1", fmt.Sprintf(`{"Within": %d}`, within))
	time.Sleep(50 * time.Millisecond)
	buy(f.laggard)
	f.laggard.PowerOff()
	c.Net.Heal()
	for i := 0; i < 60 && buy(f.through) != 200; i++ {
		time.Sleep(200 * time.Millisecond)
	}
	f.recover()

	var b struct{ State buyer }
	var v struct{ State vendor }
	for asked := range 5 {
		time.Sleep(20 * time.Second)
		var parked struct{ Messages []api.Stuck }
		get("/v1/actors/buyer/0", &b)
		get(fmt.Sprint("/v1/actors/vendor/", key), &v)
		if get("/v1/parked", &parked); len(parked.Messages) == 0 {
			break
		}
		p, verb := parked.Messages[0], "retry"
		if asked == 0 && strings.Contains(v.State.Orders, "y") {
			verb = "skip"
		}
		lastCopyAsk(c, f.through, "POST", "/v1/parked/"+verb, "", fmt.Sprintf(`{"actor": %q, "id": %q}`, p.Actor, p.ID))
	}
	if v.State.Orders != "yx" || b.State.Ordered != "yx" || (v.State.Quotes == 1) != (within > time.Minute) {
		t.Errorf("the buyer has %+v, and the vendor %+v", b.State, v.State)
	}
}
