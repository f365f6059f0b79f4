package bench

import (
	"bytes"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

func withColdEvents(t *testing.T, config Config) Config {
	config.Stored, config.ColdPercent = 20, 10
	if err := Preload(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	return config
}

func TestRecheckFindsWhatWasLostLater(t *testing.T) {
	onStandin(t, func(t *testing.T, cluster *standin.Cluster, config Config) {
		// As when the power fails during the run, it ends with an event unanswered.
		first := once()
		var unlucky string
		cluster.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
			if first(s.ID != "preload") {
				unlucky = strings.Clone(s.ID)
			}
			if s.ID == unlucky {
				return standin.Hang
			}
			return nil
		}})
		var saved bytes.Buffer
		load := withColdEvents(t, config)
		load.Ledger = &saved
		if r := mustRun(t, load); r.Wrong != 1 {
			t.Fatalf("the run found %q", r.Examples)
		}
		recheck := func() string {
			r, err := Recheck(t.Context(), config, bytes.NewReader(saved.Bytes()))
			if err != nil || r.ActorsChecked < 100 {
				t.Fatalf("%+v, %v", r, err)
			}
			return strings.Join(r.Examples, "\n")
		}
		reads := 0
		cluster.Play(standin.Script{Read: func(*api.State) { reads++ }})
		if found := recheck(); found != "" {
			t.Errorf("nothing was lost, and it found %s", found)
		}
		for forgotten, want := range map[int]string{reads / 2: "ended as", reads: "stored shipment"} {
			cluster.Play(standin.Script{Read: func(s *api.State) {
				if forgotten--; forgotten == 0 {
					s.State = []byte(`{"events":-1}`)
				}
			}})
			if found := recheck(); !strings.Contains(found, want) {
				t.Errorf("it found %q, and nothing with %q", found, want)
			}
		}
		if _, err := Recheck(t.Context(), config, bytes.NewReader(saved.Bytes()[:saved.Len()-1])); err == nil {
			t.Error("a ledger that was cut short passed")
		}
	})
}

func TestColdEventThatIsLostIsCaught(t *testing.T) {
	onStandin(t, func(t *testing.T, cluster *standin.Cluster, config Config) {
		config = withColdEvents(t, config)
		config.ColdPercent, config.Mix.Read = 100, 0
		cluster.Play(standin.Script{After: func(_ *api.Send, r *api.Result) {
			if r.Ack.Position == 5 {
				r.Ack.Reply = []byte(`{"events":4}`)
			}
		}})
		if r := mustRun(t, config); r.Wrong == 0 || !strings.Contains(r.Examples[0], "to two events") {
			t.Errorf("it found %q", r.Examples)
		}
	})
}
