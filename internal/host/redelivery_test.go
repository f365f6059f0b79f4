package host_test

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

type dues struct{ Cents int }

type firstDue struct {
	Cents int
	Port  string
}

func (m firstDue) Apply(t *actor.Turn[dues]) error {
	t.State.Cents += m.Cents
	return nil
}

// laterDue has moved one field and added another.
type laterDue struct {
	Port  string
	Cents int
	Note  string
}

func (m laterDue) Apply(t *actor.Turn[dues]) error { return firstDue{m.Cents, m.Port}.Apply(t) }

type dueRefund laterDue

func (dueRefund) Apply(*actor.Turn[dues]) error { return nil }

const (
	firstDueBody = `{"Cents":900,"Port":"HAM"}`
	laterDueBody = `{"Port":"HAM","Cents":900,"Note":""}`
)

func (w *world) beginDue(message, id, body string) <-chan answer {
	return w.beginDueOf("acme", message, id, body)
}

func (w *world) beginDueOf(key, message, id, body string) <-chan answer {
	w.requests++
	answered := make(chan answer, 1)
	s := &api.Send{Type: "dues", Key: key, Message: message, ID: id, Body: []byte(body)}
	w.host.Load().Send(s, w.requests, time.Now().Add(5*time.Second), func(ack api.Ack, err error) { answered <- answer{ack, err} })
	return answered
}

// chargeAndDeploy has the first release take a message under the id "old", and starts the later one.
func (w *world) chargeAndDeploy() {
	w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[firstDue]("due"))}
	w.moveTo(w.Nodes[1])
	w.Must((<-w.beginDue("due", "old", firstDueBody)).err)
	w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[laterDue]("due"), actor.On[dueRefund]("refund"))}
	w.moveTo(w.Nodes[2])
}

func TestRedeliveryByAnUpgradedClientGetsTheFirstAnswer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.chargeAndDeploy()
		if a := <-w.beginDue("due", "old", laterDueBody); a.err != nil || !a.Duplicate || a.Position != 1 {
			t.Errorf("a redelivery gets %+v", a)
		}
		w.wantCode(<-w.beginDue("due", "old", `{"Port":"HAM","Cents":900,"Note":"more"}`), api.CodeIDReused)
		w.wantCode(<-w.beginDue("refund", "old", laterDueBody), api.CodeIDReused)

		unsaved, again := w.beginDue("due", "new", firstDueBody), w.beginDue("due", "new", laterDueBody)
		w.Must((<-unsaved).err)
		if a := <-again; a.err != nil || !a.Duplicate || a.Position != 2 {
			t.Errorf("the redelivery of a message that was not yet saved gets %+v", a)
		}
	})
}

// Only the history has the first body. The receipt, which outlives it, has its digest.
func TestRedeliveryAfterTheRetentionGetsTheFirstAnswer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.retention = 70 * time.Second
		w.chargeAndDeploy()
		w.Must((<-w.beginDue("due", "old", laterDueBody)).err)
		time.Sleep(3 * w.retention)
		w.Must((<-w.beginDue("due", "old", firstDueBody)).err)
		if a := <-w.beginDue("due", "old", laterDueBody); a.err != nil || !a.Duplicate {
			t.Errorf("after the retention a redelivery gets %+v", a)
		}
	})
}

// port is a word that counts its readings, and that can hang or panic.
type port string

var portsRead atomic.Int32

func (p port) MarshalText() ([]byte, error) { return []byte(p), nil }

func (p *port) UnmarshalText(text []byte) error {
	switch *p = port(text); *p {
	case "hang":
		time.Sleep(10 * time.Second)
	case "panic":
		panic("no such port")
	case "counted":
		portsRead.Add(1)
	}
	return nil
}

type routedDue struct{ Via []port }

func (routedDue) Apply(*actor.Turn[dues]) error { return nil }

type laterRoutedDue struct {
	Via  []port
	Note string
}

func (laterRoutedDue) Apply(*actor.Turn[dues]) error { return nil }

// To call that a handler's failure would be to say that the message is not applied.
func TestRedeliveryWhoseUnmarshalerFailsIsUnverified(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[routedDue]("due"))}
		w.moveTo(w.Nodes[1])
		w.Must((<-w.beginDue("due", "old", `{"Via":["HAM"]}`)).err)
		for _, body := range []string{`{"Via":["panic"]}`, `{"Via":["hang"]}`} {
			a := <-w.beginDue("due", "old", body)
			if e, _ := errors.AsType[*api.Error](a.err); e == nil || e.Code != api.CodeIDUnverified || e.First.Position != 1 {
				t.Errorf("%s gets %+v", body, a)
			}
		}
		w.Must((<-w.beginDue("due", "next", `{}`)).err)
		time.Sleep(time.Minute)
	})
}

// A request is admitted by its own size, so that must bound the work of comparing it with the first.
func TestTinyRedeliveryDoesNotDecodeALargeFirstBody(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[routedDue]("due"))}
		w.moveTo(w.Nodes[1])
		large := `{"Via":["counted"` + strings.Repeat(`,"HAM"`, 5000) + `]}`
		w.Must((<-w.beginDue("due", "old", large)).err)
		w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[laterRoutedDue]("due"))}
		w.moveTo(w.Nodes[2])
		before := portsRead.Load()
		if a := <-w.beginDue("due", "old", `{}`); a.err == nil || portsRead.Load() != before {
			t.Errorf("a tiny body gets %+v, and has had the first read %d times", a, portsRead.Load()-before)
		}
		w.Must((<-w.beginDue("due", "old", large[:len(large)-1]+`,"Note":""}`)).err)
	})
}

// lenientDue takes its amount as a number or as a text.
type lenientDue struct{ Cents int }

func (lenientDue) Apply(*actor.Turn[dues]) error { return nil }

func (m *lenientDue) UnmarshalJSON(data []byte) error {
	var fields struct{ Cents json.Number }
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	cents, err := fields.Cents.Int64()
	m.Cents = int(cents)
	return err
}

// strictDue and plainDue have its schema, and take only a number.
type (
	strictDue struct{ Cents int }
	plainDue  struct{ Cents int }
)

func (strictDue) Apply(*actor.Turn[dues]) error { return nil }

func (plainDue) Apply(*actor.Turn[dues]) error { return nil }

func (m *strictDue) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*plainDue)(m)) }

func init() {
	actor.ByFields[lenientDue]()
	actor.ByFields[strictDue]()
}

// A schema does not say which bodies a release took, so one that is refused now may have been the first message then.
func TestRedeliveryThatAStricterReleaseCannotReadIsUnverified(t *testing.T) {
	for name, stricter := range map[string]actor.Definition{
		"stricter unmarshaler": actor.Define("dues", actor.On[strictDue]("due")),
		"no unmarshaler":       actor.Define("dues", actor.On[plainDue]("due")),
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[lenientDue]("due"))}
				w.moveTo(w.Nodes[1])
				w.Must((<-w.beginDue("due", "text", `{"Cents":"900"}`)).err)
				w.Must((<-w.beginDue("due", "number", `{"Cents":900}`)).err)
				w.moreTypes = []actor.Definition{stricter}
				w.moveTo(w.Nodes[2])
				for _, id := range []string{"text", "number"} {
					w.wantCode(<-w.beginDue("due", id, `{ "Cents": "900" }`), api.CodeIDUnverified)
					w.wantCode(<-w.beginDue("due", id, `{"Cents":901}`), api.CodeIDReused)
					w.Must((<-w.beginDue("due", id, `{ "Cents": 900 }`)).err)
				}
			})
		})
	}
}

// decimal is unset while it has no pointer, and then writes 0. laterDecimal writes two places.
type (
	decimal      struct{ value *float64 }
	laterDecimal struct{ decimal }
)

func (d decimal) text(places int) []byte {
	if d.value == nil {
		d.value = new(0.0)
	}
	return strconv.AppendFloat(nil, *d.value, 'f', places, 64)
}

func (d decimal) Equal(other decimal) bool          { return slices.Equal(d.text(-1), other.text(-1)) }
func (d decimal) MarshalText() ([]byte, error)      { return d.text(-1), nil }
func (d laterDecimal) MarshalText() ([]byte, error) { return d.text(2), nil }
func (d *decimal) UnmarshalText(text []byte) error {
	value, err := strconv.ParseFloat(string(text), 64)
	d.value = &value
	return err
}

// scopes turns its order round at every fourth writing.
type scopes struct{ held map[string]bool }

var scopesWritten atomic.Int32

func (s scopes) MarshalText() ([]byte, error) {
	names := slices.Sorted(maps.Keys(s.held))
	if len(names) > 1 && scopesWritten.Add(1)&4 != 0 {
		slices.Reverse(names)
	}
	return []byte(strings.Join(names, " ")), nil
}

func (s *scopes) UnmarshalText(text []byte) error {
	s.held = map[string]bool{}
	for name := range strings.FieldsSeq(string(text)) {
		s.held[name] = true
	}
	return nil
}

type (
	dueOf[T any] struct{ Sum T }
	tippedDue    struct{ Sum, Tip decimal }
	// taxedDue gives a field a default.
	taxedDue struct{ Sum, Rate int }
)

func (dueOf[T]) Apply(*actor.Turn[dues]) error  { return nil }
func (tippedDue) Apply(*actor.Turn[dues]) error { return nil }
func (taxedDue) Apply(*actor.Turn[dues]) error  { return nil }

func (m *taxedDue) UnmarshalJSON(data []byte) error {
	type plain taxedDue
	m.Rate = 25
	return json.Unmarshal(data, (*plain)(m))
}

func init() { actor.ByFields[taxedDue]() }

func TestRedeliveryIsNotJudgedByADigestThatOtherMethodsMade(t *testing.T) {
	for name, c := range map[string]struct {
		first, later       actor.Part[dues]
		body, again, other string
	}{
		"a retyped decimal": {actor.On[dueOf[decimal]]("due"), actor.On[dueOf[laterDecimal]]("due"), `{"Sum":"12.5"}`, `{"Sum":"12.50"}`, `{"Sum":"12.51"}`},
		"an added decimal":  {actor.On[dueOf[decimal]]("due"), actor.On[tippedDue]("due"), `{"Sum":"9"}`, `{"Sum":"9","Tip":"0"}`, `{"Sum":"9","Tip":"1"}`},
		"an added default":  {actor.On[dueOf[int]]("due"), actor.On[taxedDue]("due"), `{"Sum":9}`, `{ "Sum": 9 }`, `{"Sum":9,"Rate":7}`},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.retention = 70 * time.Second
				w.moreTypes = []actor.Definition{actor.Define("dues", c.first)}
				w.moveTo(w.Nodes[1])
				w.Must((<-w.beginDue("due", "old", c.body)).err)
				w.moreTypes = []actor.Definition{actor.Define("dues", c.later)}
				w.moveTo(w.Nodes[2])
				w.Must((<-w.beginDue("due", "old", c.again)).err)
				w.wantCode(<-w.beginDue("due", "old", c.other), api.CodeIDReused)
				time.Sleep(3 * w.retention)
				if a := <-w.beginDue("due", "old", c.again); a.err != nil {
					w.wantCode(a, api.CodeIDUnverified)
				}
			})
		})
	}
}

func TestRedeliveryOfASetInAnotherOrderIsNotCalledAnotherMessage(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[dueOf[scopes]]("due"))}
		w.moveTo(w.Nodes[1])
		for i := range int32(64) { // each pair of places in the cycle
			id := strconv.Itoa(int(i))
			scopesWritten.Store(i / 8)
			w.Must((<-w.beginDue("due", id, `{"Sum":"a b"}`)).err)
			scopesWritten.Store(i % 8)
			if a := <-w.beginDue("due", id, `{"Sum": "a b"}`); a.err != nil {
				w.wantCode(a, api.CodeIDUnverified)
			}
		}
	})
}

func TestUnverifiedRedeliverySaysThatItsReplyIsErased(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.moreTypes = []actor.Definition{actor.Define("dues", actor.OnQuestion[routedQuote]("quote"))}
		w.moveTo(w.Nodes[1])
		w.Must((<-w.beginDue("quote", "old", `{"Via":["HAM"]}`)).err)
		for _, erased := range []bool{false, true} {
			a := <-w.beginDue("quote", "old", `{"Via":["panic"]}`)
			if e, _ := errors.AsType[*api.Error](a.err); e == nil || e.Code != api.CodeIDUnverified || e.First.Erased != erased || !e.First.SameName {
				t.Errorf("erased: %v, and it gets %#v", erased, e)
			}
			w.Must((<-w.beginDue(api.EraseMessage, "gdpr", `{}`)).err)
		}
	})
}

type routedQuote routedDue

func (routedQuote) Answer(*actor.Turn[dues]) (int, error) { return 900, nil }

// A token that is limited by message is shown a first answer only with SameName.
func TestOnlyTheHistoryShowsThatAFirstAnswerIsOfTheSameMessage(t *testing.T) {
	const retired, sameSum = "secret", "pay152911"
	inWorld(t, func(t *testing.T, w *world) {
		w.retention = 70 * time.Second
		w.moreTypes = []actor.Definition{actor.Define("dues", actor.OnQuestion[routedQuote](retired))}
		w.moveTo(w.Nodes[1])
		w.Must((<-w.beginDue(retired, "old", `{"Via":["HAM"]}`)).err)
		w.moreTypes = []actor.Definition{actor.Define("dues", actor.OnQuestion[routedQuote](sameSum))}
		w.moveTo(w.Nodes[2])
		want := func(message string, same bool) {
			t.Helper()
			body, acme := `{"Via":["panic"]}`, ident.Actor{Type: "dues", Key: "acme"}
			_, read := w.host.Load().FirstAnswer(t.Context(), acme, "old", message, []byte(body), nil)
			for door, err := range map[string]error{"a send": (<-w.beginDue(message, "old", body)).err, "a read": read} {
				e, _ := errors.AsType[*api.Error](err)
				if e == nil || (e.First != nil && e.First.SameName) != same {
					t.Errorf("%s of %s gets %#v, and SameName should be %t", door, message, e, same)
				}
			}
		}
		want(retired, true)
		want(sameSum, false)
		time.Sleep(3 * w.retention)
		want(retired, false)
		want(sameSum, false)
	})
}

func TestRedeliveryOfASavedTurnWaitsForNoLaterOne(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const sync = 800 * time.Millisecond
		saved, refused, later := note{Line: "saved"}, note{Line: "no", Refuse: true}, note{Line: "later"}
		w.send("a", saved)
		w.send("a", refused) // its reason is a reply
		for _, n := range w.Nodes {
			n.DelaySyncs(sync)
		}
		began := time.Now()
		first := w.begin("a", later.Line, "", later)
		time.Sleep(time.Millisecond)

		again := w.send("a", saved)
		w.wantCode(w.send("a", refused), api.CodeRefused)
		if took := time.Since(began); !again.Duplicate || again.Position != 1 || took >= sync {
			t.Errorf("repeats of saved turns took %v, and the first got %+v", took, again)
		}
		again = w.send("a", later)
		if took := time.Since(began); again.Position != (<-first).Position || took < sync {
			t.Errorf("the repeat of an unsaved turn got %+v after %v", again, took)
		}
	})
}

func TestBugFailedRetryForgetsThatMailMayRepeat(t *testing.T) {
	for _, verdict := range []string{"skip", "retry", "release"} {
		t.Run(verdict, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x; b: x")
				sender := s.copyOf(shop)
				s.play("a")
				s.recover(sender)
				s.play("b")
				s.set("x: panic")
				if s.unpark(s.wantParked(1)[0], false).err == nil {
					s.t.Fatal("the retry has not failed")
				}
				s.set("x:")
				s.failOver(ledger)
				time.Sleep(6 * time.Minute)
				s.want("with no verdict", "x")
				switch parked := s.wantParked(1)[0]; verdict {
				case "skip":
					s.Must(s.unpark(parked, true).err)
					s.play("a")
					s.Must(s.unpark(s.wantParked(1)[0], false).err)
				case "retry":
					s.Must(s.unpark(parked, false).err)
				case "release":
					s.forgotten(pb.ScanQuestion_RELEASE)
				}
				time.Sleep(time.Minute)
				s.want("in the end", "x x")
			})
		})
	}
}
