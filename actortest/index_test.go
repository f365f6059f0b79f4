package actortest_test

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

type reefer struct {
	Degrees float32
	Serial  uint64
	Late    time.Duration
	Open    bool
	Due     time.Time
	Seen    bool `json:"-" store:"-"`
}

type report struct{ Reefer reefer }

func (m report) Apply(t *actor.Turn[reefer]) error {
	t.State = m.Reefer
	t.State.Seen = true
	return nil
}

var reefers = actor.Define("reefer", actor.On[report]("report"))

func TestIndexesSortEveryKindOfValue(t *testing.T) {
	w := actortest.New(t, reefers)
	noon := time.Date(2030, 1, 1, 12, 0, 0, 0, time.FixedZone("", 3600))
	for key, r := range map[actor.Key[reefer]]reefer{
		"a": {Degrees: 0.1, Serial: math.MaxUint64, Late: -time.Hour, Due: noon.Add(1)},
		"b": {Degrees: -18, Serial: 256, Late: time.Hour, Open: true},
		"c": {Degrees: -0.5, Late: math.MinInt64, Due: noon.UTC()},
	} {
		_ = actortest.Send(w, key, report{r})
	}
	w.Deploy(actor.With(reefers,
		actor.Index("degrees", 1, func(r reefer) (float32, bool) { return r.Degrees, true }),
		actor.Index("root", 1, func(r reefer) (float64, bool) { return math.Sqrt(float64(r.Degrees)), true }),
		actor.Index("zero", 1, func(r reefer) (float32, bool) { return r.Degrees * 0, true }),
		actor.Index("serial", 1, func(r reefer) (uint64, bool) { return r.Serial, true }),
		actor.Index("late", 1, func(r reefer) (time.Duration, bool) { return r.Late, true }),
		actor.Index("open", 1, func(r reefer) (bool, bool) { return r.Open, true }),
		actor.Index("due", 1, func(r reefer) (time.Time, bool) { return r.Due, true }),
	))
	for _, q := range []struct {
		index string
		where actortest.Where
		want  string
	}{
		{"degrees", actortest.Where{}, "[b c a]"},
		{"degrees", actortest.Where{Eq: 0.1}, "[a]"},
		{"degrees", actortest.Where{Gt: -18, Lt: 0}, "[c]"},
		{"root", actortest.Where{}, "[a]"},
		{"zero", actortest.Where{Eq: 0}, "[a b c]"},
		{"serial", actortest.Where{Gt: -1}, "[c b a]"},
		{"serial", actortest.Where{Gte: uint64(math.MaxUint64)}, "[a]"},
		{"late", actortest.Where{Lt: time.Hour}, "[c a]"},
		{"open", actortest.Where{Eq: false}, "[a c]"},
		{"due", actortest.Where{Lte: noon}, "[b c]"},
	} {
		if got := fmt.Sprint(actortest.Find[reefer](w, q.index, q.where)); got != q.want {
			t.Errorf("%s %+v finds %s, and not %s", q.index, q.where, got, q.want)
		}
	}
}

// lastWords keeps what a test fails with.
type lastWords struct {
	testing.TB
	words string
}

func (l *lastWords) Fatalf(format string, args ...any) {
	l.words = fmt.Sprintf(format, args...)
	runtime.Goexit()
}

// The world fails a turn whose entries are not those of the stored state.
func TestIndexGoesByTheStateAsItIsStored(t *testing.T) {
	w := actortest.New(t, actor.With(reefers, actor.Index("seen", 1, func(r reefer) (bool, bool) { return r.Seen, true })))
	for range 2 {
		_ = actortest.Send(w, "a", report{})
	}
	if found := actortest.Find[reefer](w, "seen", actortest.Where{Eq: false}); len(found) != 1 {
		t.Errorf("it finds %v", found)
	}
}

func TestIndexOfWhatIsNotStoredFailsTheTest(t *testing.T) {
	calls := 0
	failure := failureOf(t, func(t testing.TB) {
		w := actortest.New(t, actor.With(reefers, actor.Index("calls", 1, func(reefer) (int, bool) { calls++; return calls, true })))
		_ = actortest.Send(w, "a", report{})
	})
	if !strings.Contains(failure, "stored fields alone") {
		t.Errorf("it has failed with %q", failure)
	}
}

func TestBadIndexesAreReportedAtTheStart(t *testing.T) {
	open := func(r reefer) (bool, bool) { return r.Open, true }
	var many []actor.Part[reefer]
	for i := range 17 {
		many = append(many, actor.Index(fmt.Sprint("i", i), 1, open))
	}
	for words, d := range map[string]actor.Definition{
		"bad name":    actor.With(reefers, actor.Index("Open", 1, open)),
		"twice":       actor.With(reefers, many[0], many[0]),
		"only 16":     actor.With(reefers, many...),
		"is nil":      actor.With(reefers, actor.Index[reefer, int]("open", 1, nil)),
		"its own is ": actor.With(reefers, actor.Feed[report]()),
	} {
		if _, err := actor.Registry(d); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("want %q, got %v", words, err)
		}
	}
}
