package gate_test

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/must"
)

type (
	cents  struct{ Cents int64 }
	noted  struct{ Cents, Note int64 }
	taxed  struct{ Cents, Tax int64 }
	amount struct{ Amount int64 }
	narrow struct{ Cents int32 }
	unnote struct {
		Cents int64
		Note  actor.Dropped `json:",omitzero"`
	}
	renoted struct{ Cents, Note, Tax int64 }
	none    struct{}
)

type box[V any] struct{ Is V }

type put[V any] struct{ Is V }

func (put[V]) Apply(*actor.Turn[none]) error { return nil }

type ask[V any] struct{}

func (ask[V]) Answer(*actor.Turn[none]) (v V, _ error) { return v, nil }

func releaseOf(d actor.Definition, providers ...actor.Provider) gate.Release {
	return gate.ReleaseOf(must.Get(actor.Registry(d)), must.Get(actor.Services(providers...)), "")
}

func state[V any](parts ...actor.Part[box[V]]) gate.Release {
	return releaseOf(actor.Define("t", parts...))
}

func message[V any](options ...actor.Option) gate.Release {
	return releaseOf(actor.Define("t", actor.On[put[V]]("put", options...)))
}

func items[V any]() gate.Release {
	return releaseOf(actor.Define("t", actor.Holds(actor.Collection[none, string, V]("c"))))
}

func reply[V any](options ...actor.Option) gate.Release {
	return releaseOf(actor.Define("t", actor.OnQuestion[ask[V]]("ask", options...)))
}

func request[V any]() gate.Release {
	return releaseOf(actor.Define[none]("t"), actor.Service[V, none]("s").Provide(func(context.Context, string, V) (none, error) { return none{}, nil }, actor.Limits{}))
}

func migrate[Old, New any]() actor.Part[box[New]] {
	return actor.Migrate(1, func(box[Old]) (box[New], error) { return box[New]{}, nil })
}

func convert[Old, New any]() actor.Option {
	return actor.Convert(func(put[Old]) (put[New], error) { return put[New]{}, nil })
}

func history(releases ...gate.Release) gate.Record {
	r := gate.Record{Swept: true}
	for _, release := range releases {
		r = r.With(release)
	}
	return must.Get(gate.Parse(r.String()))
}

func unswept(r gate.Record) gate.Record {
	r.Swept = false
	return r
}

func summary(v gate.Verdict) string {
	switch {
	case len(v.Refusals) > 0:
		return "refused: " + v.Refusals[0].String()
	case len(v.Warnings) > 0:
		return "warned: " + v.Warnings[0].String()
	}
	return "admitted"
}

func TestVerdicts(t *testing.T) {
	renamed, migrated := message[amount](convert[cents, amount]()), state(migrate[cents, amount]())
	for _, c := range []struct {
		name          string
		record        gate.Record
		release       gate.Release
		verdict, says string
	}{
		{"the first release", gate.Record{}, state[cents](), "admitted", ""},
		{"a new field", history(state[cents]()), state[noted](), "admitted", ""},
		{"a narrower number", history(state[cents]()), state[narrow](), "warned", "Is.Cents"},
		{"a lost field", history(state[noted]()), state[cents](), "refused", `"Is.Note" is not in this release: to discard it, keep it as actor.Dropped`},
		{"a dropped field", history(state[noted]()), state[unnote](), "admitted", ""},
		{"a dropped name that returns", history(state[noted](), state[unnote]()), state[renoted](), "refused", `"Is.Note" is dropped by that build`},
		{"a dropped name that returns in a message", history(message[unnote]()), message[renoted](), "refused", `"Is.Note" is dropped by that build`},
		{"a dropped name that returns in an item", history(items[unnote]()), items[renoted](), "refused", `"Note" is dropped by that build`},
		{"a dropped name that returns in a request", history(request[unnote]()), request[renoted](), "refused", `"Note" is dropped by that build`},
		{"a dropped collection that returns", history(items[actor.Dropped]()), items[cents](), "refused", "it is dropped by that build"},
		{"a dropped name that returns by a Migrate", history(state[unnote]()), state(migrate[unnote, renoted]()), "admitted", ""},
		{"a dropped name that returns once that is retired", must.Get(history(state[unnote]()).Without(state[unnote]()[0].Name())), state[renoted](), "admitted", ""},
		{"a rollback of a dropped field", history(state[noted](), state[unnote]()), state[noted](), "warned", `"Is.Note" is dropped by that build`},
		{"a rollback to before a dropped name returned", history(state[unnote](), state[noted]()), state[unnote](), "warned", `"Is.Note" is dropped by this release`},
		{"a restart with a dropped field", history(state[noted](), state[unnote]()), state[unnote](), "admitted", ""},
		{"a rename", history(state[cents]()), state[amount](), "refused", "t/state/1@"},
		{"a rename in a message", history(message[cents]()), message[amount](), "refused", "t/message/put@"},
		{"a rename in an item", history(items[cents]()), items[amount](), "refused", "t/collection/c@"},
		{"a rename in a request", history(request[cents]()), request[amount](), "refused", "service:s/request@"},
		{"a rename in a reply that no sequel or client takes", history(reply[cents](actor.Internal)), reply[amount](actor.Internal), "admitted", ""},
		{"a rename with a Convert", history(message[cents]()), renamed, "admitted", ""},
		{"a rename with a Migrate", history(state[cents]()), migrated, "admitted", ""},
		{"a Migrate from too little", history(state[cents](), state[noted]()), migrated, "refused", "Is.Note"},
		{"a Migrate from too little, as a forgotten canary had it", must.Get(history(state[cents](), migrated, state[noted]()).Without(migrated[1].Name())), migrated, "refused", "Is.Note"},
		{"a Migrate whose old type is later spoilt", history(state[cents](), migrated), state(migrate[none, amount]()), "refused", "Is.Cents"},
		{"a Convert that is deleted", history(message[cents](), renamed), message[amount](), "refused", "Is.Cents"},
		{"a Migrate that is deleted", history(state[cents](), migrated), state[noted](), "refused", "keep every actor.Migrate"},
		{"a rollback", history(state[cents](), state[noted]()), state[cents](), "warned", "Is.Note"},
		{"a rollback of a Migrate", history(state[cents](), migrated), state[cents](), "warned", "t/state/2@"},
		{"a rollback of a Convert", history(message[cents](), renamed), message[cents](), "warned", "Is.Amount"},
		{"a release that forgets a reverted canary", history(state[cents](), state[noted]()), state[taxed](), "refused", "Is.Note"},
		{"a retired message", history(message[cents]()), releaseOf(actor.Define[none]("t")), "warned", "t/message/put@"},
		{"a new field before the sweep has ended", unswept(history(state[cents]())), state[noted](), "refused", "before cluster version 11"},
		{"a Migrate before that", unswept(history(state[cents]())), migrated, "admitted", ""},
		{"a Convert before that", unswept(history(message[cents]())), renamed, "admitted", ""},
		{"a recorded release before that", unswept(history(state[cents](), state[noted]())), state[noted](), "admitted", ""},
	} {
		if got := summary(c.record.Judge(c.release)); !strings.HasPrefix(got, c.verdict) || !strings.Contains(got, c.says) {
			t.Errorf("%s is %s; want %s with %q", c.name, got, c.verdict, c.says)
		}
	}
}

type (
	chain      struct{ Next []chain }
	namedChain chain
)

func (namedChain) Apply(*actor.Turn[none]) error { return nil }

func TestATypeThatIsDefinedAsARecursiveOneCanBeRecorded(t *testing.T) {
	release := releaseOf(actor.Define("t", actor.On[namedChain]("chain")))
	if got := summary(history(release).JudgeAsNew(release)); got != "admitted" {
		t.Errorf("it is %s", got)
	}
}

func TestAFileTakesNoRemovalForARollback(t *testing.T) {
	file := must.Get(gate.Parse(string(history(state[cents](), state[noted]()).File())))
	if got := summary(file.JudgeAsNew(state[cents]())); !strings.HasPrefix(got, "refused") {
		t.Errorf("the removal is %s", got)
	} else if got := summary(file.JudgeAsNew(state[noted]())); got != "admitted" {
		t.Errorf("the last release is %s", got)
	}
}

func TestAForgottenSchemaFreesItsConvert(t *testing.T) {
	first := message[cents]()
	record := must.Get(history(first, message[amount](convert[cents, amount]())).Without(first[1].Name()))
	if got := summary(record.Judge(message[amount]())); got != "admitted" {
		t.Errorf("the release is %s", got)
	} else if _, err := record.Without(first[1].Name()); !api.HasCode(err, api.CodeNotFound) {
		t.Errorf("to forget it again gives %v", err)
	}
}

func TestARecordThatCannotBeReadIsNoEmptyOne(t *testing.T) {
	for _, text := range []string{"{", "{}", `{"format":2}`, `{"format":1,"schemas":[{"place":"t/state/1","schema":"AAAA"}]}`} {
		if _, err := gate.Parse(text); err == nil {
			t.Errorf("%s is taken", text)
		}
	}
}

// register is a directory's row. Each of its copies learns of a change only by a swap.
type register struct {
	mu     sync.Mutex
	record string
	down   bool
	old    bool // it is held at cluster version 11
	// version is otherwise its cluster version, unless that is the present one.
	version uint32
}

type copyOf struct {
	*register
	has     string
	changed chan struct{}
}

func (c *copyOf) Copy() (string, bool, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.has, true, true
}

func (c *copyOf) Version() uint32 {
	if c.old {
		return gate.LeavesVersion - 1
	}
	return cmp.Or(c.version, gate.ClientsVersion)
}

func (c *copyOf) Changed() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.changed
}

func (c *copyOf) Swap(_ context.Context, old, next string) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.down {
		return api.Errorf(api.CodeUnavailable, "down")
	} else if c.record == old {
		c.record = next
	} else {
		err = api.Errorf(api.CodeConflict, "changed")
	}
	if c.has != c.record {
		close(c.changed)
		c.has, c.changed = c.record, make(chan struct{})
	}
	return err
}

// start runs a gate whose copy has that record.
func (r *register) start(t *testing.T, has gate.Record, release gate.Release) (*gate.Gate, <-chan error) {
	g, ended := gate.New(release, &copyOf{r, has.String(), make(chan struct{})}, slog.New(slog.DiscardHandler)), make(chan error, 1)
	go func() { ended <- g.Run(t.Context()) }()
	return g, ended
}

func TestOfTwoReleasesAtOnceOnlyOnePasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before := history(state[cents]())
		r := &register{record: before.String()}
		a, aEnded := r.start(t, before, state[noted]())
		b, bEnded := r.start(t, before, state[taxed]())
		time.Sleep(time.Second)
		if a.Open() == b.Open() || len(aEnded)+len(bEnded) != 1 {
			t.Errorf("open: %t and %t; ended: %d and %d", a.Open(), b.Open(), len(aEnded), len(bEnded))
		}
	})
}

func TestAnOldCopyRefusesNothingThatTheDirectoryAdmits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &register{record: history().String()}
		g, ended := r.start(t, history(state[cents]()), state[amount]())
		if time.Sleep(time.Second); !g.Open() || len(ended) > 0 {
			t.Error("a schema that was forgotten meanwhile refuses the release")
		}
	})
}

func TestWithoutTheDirectoryOnlyARecordedReleaseHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before := history(state[cents](), state[noted]())
		r := &register{record: before.String(), down: true}
		recorded, _ := r.start(t, before, state[cents]())
		sound, soundEnded := r.start(t, before, state[unnote]())
		_, badEnded := r.start(t, before, state[amount]())
		time.Sleep(time.Minute)
		if !recorded.Open() || sound.Open() || len(soundEnded) > 0 || len(badEnded) == 0 || !errors.Is(<-badEnded, gate.ErrRefused) {
			t.Errorf("the recorded one is open: %t; the new one: %t", recorded.Open(), sound.Open())
		}
		r.mu.Lock()
		r.down = false
		r.mu.Unlock()
		if time.Sleep(time.Second); !sound.Open() {
			t.Error("the new release does not register once the directory is back")
		}
	})
}
