package bench

import (
	"bytes"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/test/standin"
)

func TestTheStandardFormStaysAsItIs(t *testing.T) {
	want := Workload{
		Parts: 1, Warmup: 2 * time.Second, Duration: 10 * time.Second, Via: ViaClient, NoteBytes: 100, Keys: 100_000,
		Mix: Mix{Carrier: 70, Fee: 10, Payment: 15, Deadline: 5, Duplicate: 2, Read: 2},
	}
	open, saturated := want, want
	open.Rate, open.Distribution, saturated.Distribution = 20_000, Zipf, Uniform
	if got, err := FormNamed(Standard); err != nil || got != (Form{Name: Standard, Open: open, Saturated: saturated}) {
		t.Errorf("it is %+v, %v", got, err)
	}
}

func harsh(config *Config) {
	config.MaxNoteBytes, config.StateBytes, config.PastEvents, config.RandomIDs, config.Mix.Read = 8000, 2000, 600, true, 50
}

func TestAHarsherLoadIsWhatItSays(t *testing.T) {
	for _, via := range []string{ViaClient, ViaHTTP} {
		onStandin(t, func(t *testing.T, cluster *standin.Cluster, config Config) {
			harsh(&config)
			config.Via, config.Run = via, "harsh"
			var mu sync.Mutex
			var small, large, payments, thinStates int
			cluster.Play(standin.Script{
				After: func(s *api.Send, _ *api.Result) {
					mu.Lock()
					defer mu.Unlock()
					switch {
					case s.Message == payment && s.Key == "harsh-1-1":
						payments++
					case s.Message == carrierEvent && len(s.Body) < 300:
						small++
					case s.Message == carrierEvent && len(s.Body) > 4000:
						large++
					}
				},
				Turn: func(message string, out *app.Output) {
					if message != "charge" && (len(out.State.Data) < 2000 || len(out.State.Data) > 2300) {
						thinStates++
					}
				},
			})
			r := mustRun(t, config)
			wantRight(t, r)
			if reads := r.Summary().Reads; small < 50 || large < 50 || payments < 300 || thinStates > 0 || reads < 75 || reads > 125 {
				t.Errorf("via %s: %d small and %d large bodies, %d payments to the second shipment, %d states of another size, %v reads a second",
					via, small, large, payments, thinStates, reads)
			}
		})
	}
}

func TestWrongAnswersToAHarsherLoadAreCaught(t *testing.T) {
	inRead, inTurn := once(), once()
	damage := func(state []byte) []byte { return bytes.Replace(state, []byte(`"grams":`), []byte(`"grams":1`), 1) }
	for found, script := range map[string]standin.Script{
		"another manifest": {Read: func(s *api.State) {
			if inRead(s.Position > 1) {
				s.State = damage(s.State)
			}
		}},
		"manifest": {Turn: func(message string, out *app.Output) {
			if inTurn(message == carrierEvent) {
				out.State.Data = damage(out.State.Data)
			}
		}},
		"the duplicate of": {After: func(s *api.Send, r *api.Result) { // the first shipment's oldest ids are forgotten
			if s.Message == payment && strings.HasSuffix(s.Key, "-1-0") && r.Ack.Position < 400 {
				r.Ack.Duplicate = false
			}
		}},
	} {
		onStandin(t, func(t *testing.T, cluster *standin.Cluster, config Config) {
			harsh(&config)
			config.PastEvents, config.Mix.Duplicate = 10_000, 50 // more than are recent
			cluster.Play(script)
			if r := mustRun(t, config); !strings.Contains(strings.Join(r.Examples, "\n"), found) {
				t.Errorf("it found %q, and nothing with %q", r.Examples, found)
			}
		})
	}
}
