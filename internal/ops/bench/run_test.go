package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/standin"
)

// onStandin runs a test with a small run's config, under virtual time.
func onStandin(t *testing.T, test func(*testing.T, *standin.Cluster, Config)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := standin.Start(t, freight.Shipments, freight.Accounts)
		cluster.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond, Jitter: time.Millisecond})
		transport := &http.Transport{MaxIdleConnsPerHost: checkers, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return cluster.Dial(ctx, address)
		}}
		defer transport.CloseIdleConnections()
		config := Config{Workload: Default(), URLs: cluster.URLs, Patience: 5 * time.Second, transport: transport, sleep: time.Sleep}
		config.Rate, config.Keys, config.Warmup, config.Duration = 200, 150, time.Second, 4*time.Second
		config.Mix.Duplicate, config.Mix.Read = 10, 10
		test(t, cluster, config)
	})
}

func mustRun(t *testing.T, config Config) *Result {
	t.Helper()
	result, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func wantRight(t *testing.T, r *Result) {
	t.Helper()
	if r.Wrong > 0 {
		t.Errorf("%d wrong: %q", r.Wrong, r.Examples)
	}
}

func TestRightAnswersPass(t *testing.T) {
	for _, via := range []string{ViaClient, ViaHTTP} {
		for _, distribution := range []string{Zipf, Uniform, Hot} {
			for _, rate := range []int{200, 0} {
				t.Run(fmt.Sprint(via, " ", distribution, " ", rate), func(t *testing.T) {
					onStandin(t, func(t *testing.T, _ *standin.Cluster, config Config) {
						config.Via, config.Distribution, config.Rate = via, distribution, rate
						if rate == 0 {
							config.Window, config.Warmup, config.Duration = 4, 0, time.Second
						}
						r := mustRun(t, config)
						wantRight(t, r)
						if r.Rate < 198 || (rate > 0 && r.Rate > 202) || r.Counts.Duplicates == 0 || r.Counts.Reads == 0 || r.Counts.Unsent > 0 ||
							r.FeeToCharge.Count() == 0 || r.ActorsChecked < 2 || r.CPU.Measured != standin.Nodes {
							t.Errorf("the result is %s", asJSON(r))
						}
					})
				})
			}
		}
	}
}

// once returns a condition that holds the first time that its argument does.
func once() func(bool) bool {
	done := false
	return func(now bool) bool {
		first := now && !done
		done = done || now
		return first
	}
}

// Each lie is told once in a run of a thousand events.
func TestWrongAnswersAreCaught(t *testing.T) {
	turn := func(of string, change func(*app.Output)) func() standin.Script {
		return func() standin.Script {
			first := once()
			return standin.Script{Turn: func(message string, out *app.Output) {
				if first(message == of) {
					change(out)
				}
			}}
		}
	}
	answer := func(duplicate bool, change func(*api.Result)) func() standin.Script {
		return func() standin.Script {
			first := once()
			return standin.Script{After: func(_ *api.Send, r *api.Result) {
				if first(r.Ack.Duplicate == duplicate && r.Ack.Position > 1) {
					change(r)
				}
			}}
		}
	}
	for name, lie := range map[string]struct {
		script func() standin.Script
		found  string
	}{
		"a reply is out of range":  {answer(false, func(r *api.Result) { r.Ack.Reply = []byte(`{"events":9999}`) }), "had to count"},
		"a reply is given twice":   {answer(false, func(r *api.Result) { r.Ack.Reply = []byte(`{"events":1}`) }), "each once"},
		"an event is rejected":     {answer(false, func(r *api.Result) { r.Err = api.Errorf(api.CodeIDReused, "no") }), "failed"},
		"a duplicate is not known": {answer(true, func(r *api.Result) { r.Ack.Duplicate = false }), "the duplicate of"},
		"a duplicate takes a turn": {answer(true, func(r *api.Result) { r.Ack.Position++ }), "the duplicate of"},
		"a charge is lost":         {turn(customsFee, func(o *app.Output) { o.Sends = nil }), "account "},
		"a charge is doubled":      {turn(customsFee, func(o *app.Output) { o.Sends = append(o.Sends, o.Sends...) }), "account "},
		"a timer is lost":          {turn(setDeadline, func(o *app.Output) { o.Timers = nil }), "ended as"},
		"a timer is early":         {turn(setDeadline, func(o *app.Output) { o.Timers[0].DueMs -= 5 }), "5 ms early"},
		"a timer fires twice": {turn(setDeadline, func(o *app.Output) {
			o.Timers = append(o.Timers, o.Timers[0])
			o.Timers[1].Name += "again"
		}), "ended as"},
		"money appears": {turn(payment, func(o *app.Output) {
			o.State.Data = bytes.Replace(o.State.Data, []byte(`"paid_cents":`), []byte(`"paid_cents":1`), 1)
		}), "ended as"},
		"a read is stale": {func() standin.Script {
			first := once()
			return standin.Script{Read: func(s *api.State) {
				if first(s.Position > 5) {
					s.State = []byte(`{"events":1}`)
				}
			}}
		}, "had to show"},
		"an event is never answered": {func() standin.Script {
			return standin.Script{Before: func(_ int, s *api.Send) *api.Error {
				if strings.HasSuffix(s.ID, "-1-a") {
					return standin.Hang
				}
				return nil
			}}
		}, "unanswered"},
	} {
		for _, via := range []string{ViaClient, ViaHTTP} {
			t.Run(name+" via "+via, func(t *testing.T) {
				onStandin(t, func(t *testing.T, cluster *standin.Cluster, config Config) {
					cluster.Play(lie.script())
					config.Via = via
					if r := mustRun(t, config); r.Wrong == 0 || !strings.Contains(strings.Join(r.Examples, "\n"), lie.found) {
						t.Errorf("it found %q, and nothing with %q", r.Examples, lie.found)
					}
				})
			})
		}
	}
}

// With room for only four events, the stall holds the load back too. Timed from
// when they really left, all but those four would look fast.
func TestStallCountsAgainstEveryEventThatWasDue(t *testing.T) {
	onStandin(t, func(t *testing.T, cluster *standin.Cluster, config Config) {
		config.Via, config.Window = ViaHTTP, 4
		for node := range standin.Nodes {
			time.AfterFunc(2*time.Second, func() { cluster.Net.Freeze(standin.IP(node)) })
			time.AfterFunc(4200*time.Millisecond, func() { cluster.Net.Thaw(standin.IP(node)) })
		}
		r := mustRun(t, config)
		wantRight(t, r)
		if r.Latency.Count() != 800 || r.Latency.Ms(75) < 1000 || r.Latency.Ms(100) < 2150 || r.Timeline[2].Latency.Count() != 0 {
			t.Errorf("the result is %s", asJSON(r))
		}
	})
}

func TestPartsAddUp(t *testing.T) {
	onStandin(t, func(t *testing.T, _ *standin.Cluster, config Config) {
		config.Parts, config.Run, config.Start = 3, "together", time.Now().Add(5*time.Second)
		config.Touch, config.Stored, config.ColdPercent, config.MaxKeyRate = true, 100, 5, 10
		parts := make([]*Result, config.Parts)
		var machines sync.WaitGroup
		for i := range parts {
			machines.Go(func() {
				config := config
				config.Part, config.StoredEvents = i+1, 1+2*i
				if err := Preload(t.Context(), config); err != nil {
					t.Error(err)
				}
				result, err := Run(t.Context(), config)
				if err != nil {
					t.Error(err)
				} else if err := json.Unmarshal(asJSON(result), &parts[i]); err != nil {
					t.Error(err)
				}
			})
		}
		if machines.Wait(); t.Failed() {
			return
		}
		sum, err := Merge(parts)
		if err != nil {
			t.Fatal(err)
		}
		wantRight(t, sum)
		if math.Abs(sum.Rate-200) > 2 || math.Abs(float64(sum.Latency.Count())-800) > 3 || sum.ActorsChecked != 150+3 ||
			math.Abs(float64(sum.Timeline[1].Latency.Count())-200) > 5 {
			t.Errorf("the sum is %s", asJSON(sum))
		}
		for _, wrong := range [][]*Result{parts[:2], {parts[0], parts[1], parts[1]}} {
			if _, err := Merge(wrong); err == nil {
				t.Error("parts that are not the whole run were merged")
			}
		}

		config.Start = time.Now().Add(time.Second)
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "another --run") {
			t.Errorf("a second run of that name got %v", err)
		}
	})
}

func TestColdActorsMustHaveBeenStored(t *testing.T) {
	onStandin(t, func(t *testing.T, _ *standin.Cluster, config Config) {
		config.Stored, config.ColdPercent = 1000, 1
		if r := mustRun(t, config); r.Wrong == 0 {
			t.Error("a run passed without its stored population")
		}
	})
}

func TestCappedZipfAddsUpOverParts(t *testing.T) {
	w := Workload{Distribution: Zipf, Keys: 200_000, Parts: 4, Rate: 80_000, MaxKeyRate: 200}
	var share float64
	for part := 1; part <= w.Parts; part++ {
		p := newPicker(w, part)
		share += p.share
		if busiest := p.cumulative[0] * float64(w.Rate); math.Abs(busiest-200) > 1e-6 {
			t.Errorf("the busiest key of part %d gets %v events a second", part, busiest)
		}
	}
	if math.Abs(share-1) > 1e-9 {
		t.Errorf("the parts carry %v of the load", share)
	}
}

func FuzzMerge(f *testing.F) {
	seed := &Result{Workload: Default(), Covers: []int{1}, Latency: newHistogram(), Timeline: extend(nil, 1)}
	seed.Latency.record(time.Millisecond)
	f.Add(asJSON(seed))
	f.Add([]byte(`{"workload":{"duration_ns":1,"parts":1},"timeline":[{}]}`))
	f.Fuzz(func(t *testing.T, file []byte) {
		var part Result
		if json.Unmarshal(file, &part) != nil {
			return
		}
		if sum, err := Merge([]*Result{&part}); err == nil {
			sum.Figures("")
		}
	})
}
