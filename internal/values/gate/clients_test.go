package gate_test

import (
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/must"
)

type (
	omitting[V any] struct {
		Stage V `json:",omitzero"`
	}
	spelling[V any] struct{ Stage V }
	// marshaling may leave out any field.
	marshaling struct{ Stage stage }
)

func (m marshaling) MarshalJSON() ([]byte, error)  { return json.Marshal(omitting[stage](m)) }
func (m *marshaling) UnmarshalJSON(b []byte) error { return json.Unmarshal(b, (*omitting[stage])(m)) }

// withStages builds a release whose enum has some names.
func withStages(release func(...actor.Option) gate.Release, names ...string) gate.Release {
	defer func(was []string) { stages = was }(stages)
	stages = names
	return release()
}

// useStages gives the enum the names of the release that is to be judged, since the gate may ask it to read one.
func useStages(t *testing.T, names ...string) {
	was := stages
	t.Cleanup(func() { stages = was })
	stages = names
}

func TestEnumThatClientsOmitKeepsItsZero(t *testing.T) {
	type builder = func(...actor.Option) gate.Release
	internal := func(release builder) builder {
		return func(...actor.Option) gate.Release { return release(actor.Internal) }
	}
	const refused = `refused which was "booked" and is now "draft"`
	actor.ByFields[marshaling]()
	for _, c := range []struct {
		name    string
		was, is builder
		want    string
		// atVersion12 says that the stored schemas show it too.
		atVersion12 bool
	}{
		{"a message", message[omitting[stage]], nil, refused, true},
		{"a reply", reply[omitting[stage]], nil, refused, false},
		{"an omitted struct", message[omitting[spelling[stage]]], nil, refused, true},
		{"an omitted array", message[omitting[[2]stage]], nil, refused, true},
		{"a list of structs", message[[]omitting[stage]], nil, refused, true},
		{"a map of structs in a reply", reply[map[string]*omitting[stage]], nil, refused, false},
		{"a tag that is dropped at once", message[omitting[stage]], message[spelling[stage]], refused, true},
		{"a tag that is added at once", message[spelling[stage]], message[omitting[stage]], refused, true},
		{"a marshaler", message[marshaling], nil, refused, false},

		{"an enum that is always written", message[spelling[stage]], nil, "admitted", true},
		{"one in a reply", reply[spelling[stage]], nil, "admitted", true},
		{"one that is the reply", reply[stage], nil, "admitted", true},
		{"a pointer", message[omitting[*stage]], nil, "admitted", true},
		{"an omitted list", message[omitting[[]stage]], nil, "admitted", true},
		{"an omitted pointer to a struct", reply[omitting[*spelling[stage]]], nil, "admitted", true},
		{"a message between actors", internal(message[omitting[stage]]), nil, "admitted", true},
		{"a reply between actors", reply[omitting[stage]], internal(reply[omitting[stage]]), "admitted", true},
	} {
		if c.is == nil {
			c.is = c.was
		}
		first := withStages(c.was, "booked", "held")
		draftFirst, draftLast := withStages(c.is, "draft", "booked", "held"), withStages(c.is, "booked", "held", "draft")
		useStages(t, "booked", "held", "draft")
		checkVerdicts(t, []verdictCase{
			{c.name + " whose 0 stays", history(first), draftLast, "admitted"},
			{c.name + " that goes back after that", history(first, draftLast), first, "admitted"},
		})
		useStages(t, "draft", "booked", "held")
		cases := []verdictCase{
			{c.name, history(first), draftFirst, c.want},
			{c.name + " that version 12 has admitted", history(first.WithoutClients(), draftFirst.WithoutClients()), draftFirst, "admitted"},
		}
		if c.atVersion12 {
			cases = append(cases, verdictCase{c.name + " in the upgrade", history(first.WithoutClients()), draftFirst, c.want})
		}
		checkVerdicts(t, cases)
	}
}

func TestEnumThatClientsOmitKeepsItsZeroThroughAConvert(t *testing.T) {
	type renamed struct{ Step string }
	converting := func(...actor.Option) gate.Release { return message[renamed](convert[omitting[stage], renamed]()) }
	first, second := withStages(message[omitting[stage]], "booked", "held"), withStages(converting, "booked", "held")
	checkVerdicts(t, []verdictCase{{"the Convert", history(first), second, "admitted"}})
	useStages(t, "draft", "booked", "held")
	checkVerdicts(t, []verdictCase{{"a renumbering of its old type", history(first, second), converting(), "refused keep that name at 0"}})
}

// forgetting is the record without the first form for clients at some place.
func forgetting(r gate.Record, place gate.Place) gate.Record {
	for _, f := range r.Clients {
		if f.Place == place {
			return must.Get(r.Without(f.Name()))
		}
	}
	panic("there is no form at " + place)
}

func TestReplyMayGainFieldsOrLoseSomeButNotBoth(t *testing.T) {
	type (
		both  struct{ Cents, Amount int64 }
		shown struct {
			Cents int64 `json:"amount" store:"Cents"`
		}
		stored struct {
			Amount int64 `json:"cents" store:"Amount"`
		}
		dropping struct {
			Cents  actor.Dropped `json:",omitzero"`
			Amount int64
		}
		nested struct{ Total cents }
	)
	const moved = `refused lost the field "cents" and gained`
	first, twoSteps := history(reply[cents]()), history(reply[cents](), reply[both]())
	checkVerdicts(t, []verdictCase{
		{"a new field", first, reply[noted](), "admitted"},
		{"one within a list", history(reply[[]cents]()), reply[[]*noted](), "admitted"},
		{"its rollback", history(reply[cents](), reply[noted]()), reply[cents](), "admitted"},
		{"a lost field", history(reply[noted]()), reply[cents](), "admitted"},
		{"a dropped one", history(reply[noted]()), reply[unnote](), "admitted"},
		{"another Go name", first, reply[stored](), "admitted"},
		{"a rename", first, reply[amount](), moved},
		{"one of its JSON alone", first, reply[shown](), moved},
		{"one that keeps the old name as Dropped", first, reply[dropping](), moved},
		{"one within a map", history(reply[map[string]cents]()), reply[map[string]amount](), moved},
		{"a move into a struct", first, reply[nested](), moved},
		{"a rename in two steps", twoSteps, reply[amount](), moved},
		{"the same once the first form is retired", forgetting(twoSteps, "t/reply/ask"), reply[amount](), "admitted"},
		{"a rename in a question that is now internal", first, reply[amount](actor.Internal), "admitted"},
		{"a rename under a new name", first, releaseOf(actor.Define("t", actor.OnQuestion[ask[amount]]("ask2"))), "warned"},
	})
	file := must.Get(gate.Parse(string(first.File())))
	if got := file.JudgeAsNew(reply[amount]()).Err("forget"); got == nil || !strings.Contains(got.Error(), "`forget t/reply/ask@") {
		t.Errorf("by a file, the rename gives %v", got)
	} else if missing := file.Missing(reply[cents]()); missing != nil {
		t.Errorf("the file lacks %v", missing)
	}
}

func TestReleaseWithANewReplyHostsOnlyOnceThatIsRecorded(t *testing.T) {
	if history(reply[cents]()).Knows(reply[noted]()) {
		t.Error("it would host before it can judge the next")
	}
}

func TestFormsForClientsAreRecordedOnlyFromTheirClusterVersion(t *testing.T) {
	release := reply[cents]()
	before := must.Get(gate.Parse(release.Founding(gate.ClientsVersion - 1)))
	if before.Clients != nil || !before.Knows(release) {
		t.Errorf("before that version the record is %v", before)
	}
	for _, version := range []uint32{gate.ClientsVersion - 1, gate.ClientsVersion} {
		synctest.Test(t, func(t *testing.T) {
			r := &register{record: before.String(), version: version}
			g, _ := r.start(t, before, release)
			time.Sleep(time.Second)
			want := release.Founding(version)
			if record := must.Get(g.Record(t.Context())); !g.Open() || record.String() != want {
				t.Errorf("at version %d the record is %v, and not %s", version, record, want)
			}
		})
	}
}
