package actor_test

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// Library has too many books for its state, so they are in a collection.
type Library struct{}

const Catalogue actor.Collection[Library, string, int] = "catalogue" // copies, by title

var Libraries = actor.Define("library",
	actor.Holds(Catalogue),
	actor.On[Acquire]("acquire"),
	actor.OnQuestion[Browse]("browse"),
	actor.On[Demolish]("demolish"),
)

type Acquire struct{ Title string }

func (m Acquire) Apply(t *actor.Turn[Library]) error {
	copies, _ := Catalogue.Get(t, m.Title)
	Catalogue.Put(t, m.Title, copies+1)
	return nil
}

type Browse struct{ From string }

func (m Browse) Answer(t *actor.Turn[Library]) (shelf []string, _ error) {
	for title, copies := range Catalogue.Scan(t, m.From, 2) {
		shelf = append(shelf, fmt.Sprint(title, " x", copies))
	}
	return append(shelf, fmt.Sprint("of ", Catalogue.Len(t))), nil
}

type Demolish struct{}

func (Demolish) Apply(t *actor.Turn[Library]) error {
	t.End()
	return nil
}

func ExampleCollection() {
	w, town := actortest.New(exampleT{}, Libraries), actor.Key[Library]("town")
	for _, title := range []string{"Typee", "Omoo", "Mardi", "Omoo", "Pierre"} {
		actortest.Send(w, town, Acquire{title})
	}
	fmt.Println(actortest.Ask(w, town, Browse{From: "N"}))

	// Output: [Omoo x2 Pierre x1 of 4] <nil>
}

func ExampleTurn_End() {
	w, town := actortest.New(exampleT{}, Libraries), actor.Key[Library]("town")
	actortest.Send(w, town, Acquire{"Omoo"})
	fmt.Println(actortest.List[Library](w), actortest.Items(w, town, Catalogue))
	actortest.Send(w, town, Demolish{})
	fmt.Println(actortest.List[Library](w), actortest.Items(w, town, Catalogue))

	// Output:
	// [town] map[Omoo:1]
	// [] map[]
}

// Do runs the function of that name in doings.
type Do struct{ What string }

func (m Do) Apply(t *actor.Turn[Vault]) error { return doings[m.What](t) }

type Vault struct{ Text string }

type Opened struct{}

func (Opened) Resume(t *actor.Turn[Vault], _ []string, _ error) error {
	t.State.Text += "resumed"
	return nil
}

const (
	Amounts   actor.Collection[Vault, string, float64] = "amounts"
	Papers    actor.Collection[Vault, string, string]  = "papers"
	Forgotten actor.Collection[Vault, string, string]  = "forgotten"
)

var vaults = actor.Define("vault", actor.Holds(Amounts), actor.Holds(Papers), actor.On[Do]("do"), actor.OnAnswer[Opened]("opened"))

func doing(f func(*actor.Turn[Vault])) func(*actor.Turn[Vault]) error {
	return func(t *actor.Turn[Vault]) error { f(t); return nil }
}

var doings = map[string]func(*actor.Turn[Vault]) error{
	"repeat": doing(func(t *actor.Turn[Vault]) {
		t.RepeatTimer("end", t.Now().Add(time.Minute), time.Minute, Do{"end"})
		t.SetTimer("never", time.Hour, Do{"repeat"})
	}),
	"end": doing(func(t *actor.Turn[Vault]) {
		t.State.Text = "lost"
		t.SetTimer("nor this", time.Hour, Do{"repeat"})
		actor.Send(t, "town", Acquire{"Omoo"})
		t.End()
	}),
	"ask and end": doing(func(t *actor.Turn[Vault]) {
		t.State.Text = "lost"
		actor.Ask(t, "town", Browse{}, time.Hour, Opened{})
		t.End()
	}),

	"a key is 1 to 256 bytes":    doing(func(t *actor.Turn[Vault]) { Papers.Put(t, "", "") }),
	"spread it over several key": doing(func(t *actor.Turn[Vault]) { Papers.Put(t, "k", strings.Repeat("x", actor.MaxValueBytes)) }),
	"go on from the last":        doing(func(t *actor.Turn[Vault]) { Papers.Scan(t, "", actor.MaxScan+1) }),
	"cannot encode a value":      doing(func(t *actor.Turn[Vault]) { Amounts.Put(t, "k", math.NaN()) }),
	"into an actor.Collection":   doing(func(t *actor.Turn[Vault]) { t.State.Text = strings.Repeat("x", 8<<20) }),
	"a message to do the rest": doing(func(t *actor.Turn[Vault]) {
		for i := range 40_000 {
			Papers.Put(t, fmt.Sprint(i), "")
		}
	}),
	"with actor.Holds": func(t *actor.Turn[Vault]) error {
		Forgotten.Get(t, "k")
		return errors.New("a refusal that rests on a failed read must not count")
	},
}

func TestEndCancelsTimersAndLetsTheRestHappen(t *testing.T) {
	w, vault := actortest.New(t, vaults, Libraries), actor.Key[Vault]("v")
	actortest.Send(w, vault, Do{"repeat"})
	w.Advance(24 * time.Hour)
	if turns, sent := actortest.History(w, vault), actortest.Items(w, "town", Catalogue); len(turns) != 2 || sent["Omoo"] != 1 {
		t.Errorf("it took %+v, and sent %v", turns, sent)
	}
	actortest.Send(w, vault, Do{"ask and end"})
	if got := actortest.Read(w, vault).Text; got != "resumed" {
		t.Errorf("the sequel left %q", got)
	}
}

// fatal turns a failure of the test into a panic with its words.
type fatal struct{ testing.TB }

func (fatal) Fatalf(format string, args ...any) { panic(fmt.Errorf(format, args...)) }

func TestMistakesSayWhatToDo(t *testing.T) {
	for words, refused := range map[string]bool{
		"a key is 1 to 256 bytes": true, "spread it over several key": true, "go on from the last": true,
		"cannot encode a value": false, "into an actor.Collection": false, "a message to do the rest": false, "with actor.Holds": false,
	} {
		func() {
			var refusal error
			defer func() {
				failure, _ := recover().(error)
				if err := errors.Join(refusal, failure); refused != (refusal != nil) || err == nil || !strings.Contains(err.Error(), words) {
					t.Errorf("got the refusal %v and the failure %v, want %q", refusal, failure, words)
				}
			}()
			refusal = actortest.Send(actortest.New(fatal{t}, vaults), "v", Do{words})
		}()
	}
	if _, err := actor.Registry(actor.Define("v", actor.Holds(Papers), actor.Holds(Papers))); err == nil || !strings.Contains(err.Error(), "rename one") {
		t.Errorf("a collection held twice gave %v", err)
	}
}

type weighing struct{}

const weights actor.Collection[weighing, string, float64] = "weights"

type weigh struct{}

func (weigh) Apply(t *actor.Turn[weighing]) error {
	weights.Put(t, "box", math.NaN())
	if _, found := weights.Get(t, "box"); !found {
		return errors.New("the box has no weight")
	}
	return nil
}

// The handler refuses only because its Put has failed.
func TestBugFailedPutBecomesFinalRefusal(t *testing.T) {
	types, err := actor.Registry(actor.Define("weighing", actor.Holds(weights), actor.On[weigh]("weigh")))
	if err != nil {
		t.Fatal(err)
	}
	_, err = types["weighing"].Handlers["weigh"].Run(app.Input{Body: []byte("{}"), Rows: new(app.Overlay)})
	if _, refused := errors.AsType[*app.Refusal](err); refused || err == nil || !strings.Contains(err.Error(), "cannot encode") {
		t.Errorf("got %T: %v", err, err)
	}
}

func TestBugOldNodeOverwritesNewerItem(t *testing.T) {
	d := &depot{t: t, old: true}
	wantNoError(t, "paying", d.turn(func(t *actor.Turn[Vault]) { paidBills.Put(t, "b", paidBill{9, 5}) }, actor.Holds(paidBills)))
	wantNewer(t, "Put", d.turn(func(t *actor.Turn[Vault]) { bills.Put(t, "b", bill{8}) }, actor.Holds(bills)))
	wantNewer(t, "Delete", d.turn(func(t *actor.Turn[Vault]) { bills.Delete(t, "b") }, actor.Holds(bills)))
	wantNoError(t, "another key", d.turn(func(t *actor.Turn[Vault]) { bills.Put(t, "c", bill{8}) }, actor.Holds(bills)))

	objects := actor.Convert(func(paidBill) (bill, error) { return bill{}, errors.New("paid") })
	wantNoError(t, "one that cannot be converted", d.turn(func(t *actor.Turn[Vault]) { bills.Delete(t, "b") }, actor.Holds(bills, objects)))
}

type archive struct{}

const documents actor.Collection[archive, string, string] = "documents"

// countedRows knows how many bytes its scans have handed out.
type countedRows struct {
	app.Overlay
	bytes int
}

func (c *countedRows) Scan(from, to string, visit func(app.Row) bool) error {
	return c.Overlay.Scan(from, to, func(r app.Row) bool {
		c.bytes += len(r.Value)
		return visit(r)
	})
}

// leaf runs whatever the test has put in onLeaf.
type leaf struct{}

var onLeaf func(*actor.Turn[archive])

func (leaf) Apply(t *actor.Turn[archive]) error {
	onLeaf(t)
	return nil
}

// No budget counts what a scan has read ahead of its loop, so that must be little. Its pages must not show.
func TestBugScansOutgrowMemory(t *testing.T) {
	types, err := actor.Registry(actor.Define("archive", actor.Holds(documents), actor.On[leaf]("leaf")))
	if err != nil {
		t.Fatal(err)
	}
	const stored, limit = 300, 250
	key := func(i int) string { return fmt.Sprintf("%03d", i) }
	for _, size := range []int{1, 1000, 60_000} {
		rows, text := new(countedRows), strings.Repeat("x", size)
		rows.Set(&app.Row{Name: app.LengthRow("documents"), Value: []byte(strconv.Itoa(stored))})
		for i := range stored {
			rows.Set(&app.Row{Name: app.ItemRow("documents", key(i)), Value: []byte(strconv.Quote(text))})
		}
		seen := 0
		onLeaf = func(turn *actor.Turn[archive]) {
			for k, v := range documents.Scan(turn, "", limit) {
				if k != key(seen) || v != text {
					t.Errorf("of %d bytes, item %d is %q: %.20q", size, seen, k, v)
					return
				}
				seen++
				if ahead := rows.bytes - seen*size; ahead > actor.MaxValueBytes {
					t.Errorf("the scan is %d bytes ahead of its loop", ahead)
					return
				}
				// The loop has the items as of the call, on later pages too.
				documents.Delete(turn, key(seen))
				documents.Put(turn, key(seen)+" and a half", "new")
			}
		}
		if _, err := types["archive"].Handlers["leaf"].Run(app.Input{Body: []byte("{}"), Rows: rows}); err != nil || seen != limit {
			t.Errorf("of %d bytes, the scan yielded %d items: %v", size, seen, err)
		}
	}
}
