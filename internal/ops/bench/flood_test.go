package bench

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/test/standin"
)

var errBusy = api.Errorf(api.CodeOverloaded, "busy")

// refuseEveryThird turns sends away, and leaves some others in doubt.
func refuseEveryThird() standin.Script {
	sends, answers := 0, 0
	return standin.Script{
		Before: func(int, *api.Send) *api.Error {
			if sends++; sends%3 == 0 {
				return errBusy
			}
			return nil
		},
		After: func(_ *api.Send, r *api.Result) {
			if answers++; answers%20 == 0 {
				r.Err = api.Errorf(api.CodeUnavailable, "the answer was lost")
			}
		},
	}
}

func TestAFloodEndsOnTimeAndIsStillChecked(t *testing.T) {
	for _, w := range []Workload{{Via: ViaClient}, {Via: ViaBalancer}, {Via: ViaBatch}, {Via: ViaBalancer, NoRetry: true}, {Via: ViaBatch, NoRetry: true}} {
		for _, loseCharges := range []bool{false, true} {
			t.Run(fmt.Sprint(w.Via, " ", w.NoRetry, " ", loseCharges), func(t *testing.T) {
				onStandin(t, func(t *testing.T, cluster *standin.Cluster, config Config) {
					script := refuseEveryThird()
					if loseCharges {
						script.Turn = func(_ string, out *app.Output) { out.Sends = nil }
					}
					cluster.Play(script)
					config.Flood, config.Via, config.NoRetry = true, w.Via, w.NoRetry
					r := mustRun(t, config)
					if !loseCharges {
						wantRight(t, r)
					} else if !strings.Contains(strings.Join(r.Examples, "\n"), "account ") {
						t.Errorf("it missed the lost charges, and found %q", r.Examples)
					}
					if r.Counts.AllEvents == 0 || r.Counts.AllEvents >= 1000 || len(r.Timeline) > 5 {
						t.Errorf("%d of 1000 events were answered, in %d seconds", r.Counts.AllEvents, len(r.Timeline))
					}
				})
			})
		}
	}
}

func TestAFloodNoticesARefusedSendThatWasApplied(t *testing.T) {
	onStandin(t, func(t *testing.T, cluster *standin.Cluster, config Config) {
		first := once()
		cluster.Play(standin.Script{After: func(_ *api.Send, r *api.Result) {
			if first(!r.Ack.Duplicate && r.Ack.Position > 1) {
				r.Err = errBusy
			}
		}})
		config.Flood, config.Via, config.NoRetry = true, ViaBalancer, true
		if r := mustRun(t, config); r.Wrong == 0 {
			t.Error("it found nothing")
		}
	})
}

func TestPlainCallersWaitAsLongAsTheyAreTold(t *testing.T) {
	onStandin(t, func(t *testing.T, cluster *standin.Cluster, config Config) {
		first := once()
		cluster.Play(standin.Script{Request: func(_ int, w http.ResponseWriter, r *http.Request) bool {
			if !first(r.Method == http.MethodPost) {
				return false
			}
			body, _ := api.Encode(errBusy)
			w.Header().Set("Retry-After", "3")
			w.WriteHeader(http.StatusTooManyRequests)
			_, _ = w.Write(body)
			return true
		}})
		config.Via, config.Warmup = ViaBalancer, 0
		r := mustRun(t, config)
		wantRight(t, r)
		if longest := r.Latency.Ms(100); longest < 3000 || longest > 3200 || r.Attempts.RetryAfter[3] != 1 {
			t.Errorf("the longest wait was %v ms, after the attempts %s", longest, asJSON(r.Attempts))
		}
	})
}

func TestRecoveryIsTimedFromTheHeal(t *testing.T) {
	onStandin(t, func(t *testing.T, cluster *standin.Cluster, config Config) {
		config.Via, config.EveryFee, config.Warmup, config.Duration = ViaBalancer, true, 0, 12*time.Second
		config.Start = time.Now().Add(time.Second)
		healed := config.Start.Add(3 * time.Second)
		cluster.Play(standin.Script{Before: func(int, *api.Send) *api.Error {
			if since := time.Since(healed); since > -time.Second && since < 4*time.Second {
				return api.Errorf(api.CodeUnavailable, "no host")
			}
			return nil
		}})
		r := mustRun(t, config)
		wantRight(t, r)
		// The last retry comes up to a second after the outage, and seconds are rounded up.
		after := r.RecoveryFrom(healed)
		for _, d := range []time.Duration{after.Backlog, after.Charged, after.Slow} {
			if d < 4*time.Second || d > 6*time.Second {
				t.Errorf("an outage until 4 s after the heal gave %+v", after)
			}
		}
	})
}
