package host_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// diary is an actor that writes down what it is told.
type diary struct{ Lines []string }

// note is written down, after doing whatever its other fields ask.
type note struct {
	Line                string
	Refuse, Panic, Exit bool
	Hang                time.Duration
	Tell                actor.Key[diary] // sends it Then
	In                  time.Duration    // or sets a timer for Then
	Then                *note
	Cancel              bool
	SlowUntil           time.Time
	Errand              *errand
	Repeat              int    // writes the line so many times more
	Padding             string `json:",omitzero"` // only makes the message large
	Forms               []form `json:",omitempty"`

	PanicUntil time.Time `json:",omitzero"`
	EachBeat   bool      `json:",omitzero"` // writes the line for each of its timer's beats
	Lag        bool      `json:",omitzero"` // adds how old the turn's time is
	Awaits     string    `json:",omitzero"` // says "not yet" until the diary has this line
}

// form is much larger than its JSON, if it is blank.
type form struct {
	From, To, Goods, Marks string `json:",omitempty"`
}

func (n note) Apply(t *actor.Turn[diary]) error {
	t.State.Lines = append(t.State.Lines, strings.Repeat(n.Line, 1+n.Repeat))
	if n.EachBeat {
		t.State.Lines = append(t.State.Lines, slices.Repeat([]string{n.Line}, t.Beats()-1)...)
	}
	if n.Lag {
		t.State.Lines = append(t.State.Lines, fmt.Sprint(time.Since(t.Now()).Truncate(5*time.Millisecond), " behind, at ", t.Now().UnixMilli()))
	}
	switch {
	case n.Tell != "":
		actor.Send(t, n.Tell, *n.Then)
	case n.Then != nil:
		t.SetTimer("later", n.In, *n.Then)
	case n.Errand != nil:
		n.Errand.run(t)
	case n.Cancel:
		t.CancelTimer("later")
	}
	if time.Sleep(n.Hang); t.Now().Before(n.SlowUntil) {
		time.Sleep(3 * time.Second)
	}
	switch {
	case n.Refuse:
		return errors.New("no")
	case n.Awaits != "" && !slices.Contains(t.State.Lines, n.Awaits):
		return actor.NotYet("as asked")
	case n.Panic, t.Now().Before(n.PanicUntil):
		panic("as asked")
	case n.Exit:
		runtime.Goexit()
	}
	return nil
}

type world struct {
	*rig.Rig
	t        *testing.T
	node     *rig.Node
	host     atomic.Pointer[host.Host]
	skew     atomic.Int64
	room     atomic.Int32 // an [ident.Room]
	requests uint64
	// loseReceipts makes every delivery look failed to its sender.
	loseReceipts atomic.Bool
	// intercept, if set, takes the deliveries in place of their receivers.
	intercept atomic.Pointer[host.DeliverFunc]
	// nextView, if set, runs once before a state is shown.
	nextView  atomic.Pointer[func()]
	budget    int64
	unpacked  int
	memory    int64            // for messages; zero for the default
	workspace int64            // likewise
	retention time.Duration    // the next host's; zero for an hour
	version   uint32           // of the cluster, as the next host sees it; zero for the newest
	queue     *admission.Queue // the next host's; nil for none
	closeHost func()
	providers []actor.Provider
	moreTypes []actor.Definition
	mended    bool // the next host's program does not panic when asked to
}

func inWorld(t *testing.T, test func(*testing.T, *world)) { inWorldOf(t, 0, test) }

// inRoomyWorld has write buffers of 128 MiB, for tests that would fill smaller ones during [rig.Node.DelaySyncs].
func inRoomyWorld(t *testing.T, test func(*testing.T, *world)) { inWorldOf(t, 1<<30, test) }

func inWorldOf(t *testing.T, storeMemory int64, test func(*testing.T, *world)) {
	t.Parallel()
	inOnlyWorld(t, storeMemory, test)
}

// inOnlyWorld runs beside no other test, for those that look at the whole process.
func inOnlyWorld(t *testing.T, storeMemory int64, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{Rig: rig.New(t, rig.Config{Nodes: 3, Replicas: 3, Machine: journal.Machine{}, StoreMemory: storeMemory}), t: t}
		w.moveTo(w.Nodes[0])
		test(t, w)
	})
}

// coldStore has every read wait for a place, as if its row were in a file. The tests' rows are all in memory.
type coldStore struct{ *disk.Store }

func (s coldStore) GetThrough(gate disk.Gate, key []byte) ([]byte, io.Closer, error) {
	gate.Enter()
	_ = gate.Close()
	return s.Store.GetThrough(gate, key)
}

// moveTo makes n the host. It can be that once for each start.
func (w *world) moveTo(n *rig.Node) {
	types, err := actor.Registry(append(w.moreTypes, actor.Define("diary", actor.On[note]("note"), actor.OnQuestion[query]("query"), actor.OnAnswer[sequel]("sequel")))...)
	w.Must(err)
	services, err := actor.Services(w.providers...)
	w.Must(err)
	if w.mended {
		for _, h := range types["diary"].Handlers {
			run := h.Run
			h.Run = func(in app.Input) (app.Output, error) {
				// A stored message is given its JSON alone, as an old one has.
				in.Body = bytes.ReplaceAll(app.Unstamped(in.Body), []byte(`"Panic":true`), []byte(`"Panic":false`))
				return run(in)
			}
		}
	}
	view := types["diary"].View
	types["diary"].View = func(s app.State) ([]byte, error) {
		if f := w.nextView.Swap(nil); f != nil {
			(*f)()
		}
		return view(s)
	}
	e := n.Env
	e.Now = func() time.Time { return time.Now().Add(time.Duration(w.skew.Load())) }
	var memory *admission.Budget
	if w.memory > 0 {
		memory = admission.NewBudget(w.memory)
	}
	retention, version := cmp.Or(w.retention, time.Hour), w.version
	h := host.New(host.Config{
		Env: e, Name: n.IP, Types: types, Services: services, DB: coldStore{n.Disk.DB}, Fail: n.Disk.Fail, MemoryBudget: w.budget, Unpacked: w.unpacked, Memory: memory, Workspace: w.workspace, Queue: w.queue,
		ClusterVersion: func() uint32 { return cmp.Or(version, journal.Version) },
		Retention:      func() time.Duration { return retention },
		RoomFor:        func(ident.Shard) host.Room { return host.Room{Level: ident.Room(w.room.Load())} },
		Deliver: host.Singly(func(d *host.Delivery, done func(host.Receipt)) {
			if intercept := w.intercept.Load(); intercept != nil {
				(*intercept)(d, done)
				return
			}
			w.host.Load().Receive(d, func(r host.Receipt, _ error) {
				if w.loseReceipts.Load() {
					r = host.Receipt{}
				}
				done(r)
			})
		}),
	})
	w.closeHost = sync.OnceFunc(h.Close)
	w.t.Cleanup(w.closeHost)
	lead := w.Prefer(n, rig.Shard)
	w.node = n
	w.host.Store(h)
	go h.Lead(lead)
	w.Await("the fence", func() bool { return h.Hosts(0) })
}

type answer struct {
	api.Ack
	err error
}

func (w *world) begin(key, id, after string, n note) <-chan answer {
	body, err := json.Marshal(n)
	w.Must(err)
	w.requests++
	answered := make(chan answer, 1)
	s := &api.Send{Type: "diary", Key: key, Message: "note", ID: id, After: after, Body: body}
	w.host.Load().Send(s, w.requests, time.Now().Add(5*time.Second), func(ack api.Ack, err error) { answered <- answer{ack, err} })
	return answered
}

// send uses the note's line as its id.
func (w *world) send(key string, n note) answer { return <-w.begin(key, n.Line, "", n) }

func (w *world) wantCode(a answer, code api.Code) {
	w.t.Helper()
	if e, ok := errors.AsType[*api.Error](a.err); !ok || e.Code != code {
		w.t.Errorf("got %+v, want %s", a, code)
	}
}

func (w *world) read(key string) (state api.State, err error) {
	answered := make(chan struct{})
	w.host.Load().Read(ident.Actor{Type: "diary", Key: key}, api.Caller{}, time.Now().Add(time.Minute), func(s api.State, e error) {
		state, err = s, e
		close(answered)
	})
	<-answered
	return state, err
}

func (w *world) lines(key string) []string {
	w.t.Helper()
	state, err := w.read(key)
	w.Must(err)
	var d diary
	w.Must(json.Unmarshal(state.State, &d))
	return d.Lines
}

func (w *world) wantLines(key string, lines ...string) {
	w.t.Helper()
	if got := w.lines(key); !slices.Equal(got, lines) {
		w.t.Errorf("%s has %q, want %q", key, got, lines)
	}
}

func TestRepeatedIdGetsTheFirstAnswer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		n := note{Line: "once"}
		one, two := w.begin("a", "once", "", n), w.begin("a", "once", "", n)
		first, unsaved := <-one, <-two
		w.wantCode(w.send("a", note{Line: "no", Refuse: true}), api.CodeRefused)
		w.moveTo(w.Nodes[1])
		for _, again := range []answer{unsaved, w.send("a", n)} {
			if first.Duplicate || !again.Duplicate || again.Position != 1 || again.Token != first.Token {
				t.Errorf("first %+v, then %+v", first, again)
			}
		}
		w.wantCode(<-w.begin("a", "once", "", note{Line: "other"}), api.CodeIDReused)
		w.wantCode(w.send("a", note{Line: "no", Refuse: true}), api.CodeRefused)
		if next := w.send("a", note{Line: "next"}); next.Position != 3 || next.Token <= first.Token {
			t.Errorf("after a refusal and a move: %+v", next)
		}
		w.wantLines("a", "once", "next")
	})
}

func TestNothingOfAnUnsavedTurnIsShown(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		old := w.node
		w.Isolate(old)
		n := note{Line: "unsaved", Tell: "b", Then: &note{Line: "mail"}}
		answers := []<-chan answer{
			w.begin("a", "id", "", n),
			w.begin("a", "id", "", n),      // would be a duplicate
			w.begin("a", "id", "", note{}), // would be a reused id
			w.begin("a", "no", "", note{Refuse: true}),
			w.begin("a", "timer", "", note{Then: &note{Line: "timer"}}),
			w.begin("a", "panic", "", note{Panic: true}), // its words could quote the state
		}
		for i, answered := range answers {
			if a := <-answered; !errors.Is(a.err, host.ErrLost) {
				t.Errorf("send %d got %+v", i, a)
			}
		}
		if n := old.Metric("keelhaul_host_activations_total"); n != 1 {
			t.Errorf("%v actors were activated: mail left before its commit", n)
		}
		w.moveTo(w.Nodes[1])
		w.Net.Heal()
		time.Sleep(10 * time.Second)
		w.wantLines("a")
		w.wantLines("b")
	})
}

func TestAfter(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		third, second := w.begin("a", "3", "2", note{Line: "3"}), w.begin("a", "2", "1", note{Line: "2", Refuse: true})
		orphan := w.begin("a", "9", "8", note{Line: "9"})
		w.Must(w.send("a", note{Line: "free"}).err)
		w.Must(w.send("a", note{Line: "1"}).err)
		w.wantCode(<-second, api.CodeRefused)
		w.Must((<-third).err)
		w.wantCode(<-orphan, api.CodePredecessorMissing)
		w.Must(w.send("a", note{Line: "8"}).err)
		w.wantLines("a", "free", "1", "3", "8")
	})
}

// Its successor may have applied the predecessor, and the message too.
func TestCutOffHostCallsNoPredecessorMissing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Isolate(w.node)
		answered := make(chan answer, 1)
		s := &api.Send{Type: "diary", Key: "a", Message: "note", ID: "2", After: "1", Body: []byte("{}")}
		soon := time.Now().Add(500 * time.Millisecond) // before it notices the cut
		w.host.Load().Send(s, 1, soon, func(ack api.Ack, err error) { answered <- answer{ack, err} })
		w.wantCode(<-answered, api.CodeUnavailable)
	})
}

// A failure says "not applied". Its successor, with a later state or a later
// program, may have applied that very id.
func TestCutOffHostReportsNoFailure(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Isolate(w.node)
		unknown := make(chan answer, 1)
		s := &api.Send{Type: "diary", Key: "c", Message: "newer", ID: "id", Body: []byte("{}")}
		w.host.Load().Send(s, 1, time.Now().Add(time.Second), func(ack api.Ack, err error) { unknown <- answer{ack, err} })
		for i, answered := range []<-chan answer{unknown, w.begin("a", "id", "", note{Panic: true}), w.begin("b", "id", "", note{Hang: 3 * time.Second})} {
			if a := <-answered; !errors.Is(a.err, host.ErrNotHost) {
				t.Errorf("send %d got %+v", i, a)
			}
		}
		time.Sleep(3 * time.Second) // the hung one returns
	})
}

func TestBusyActorIsNotHeldToOneTurnARoundTrip(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		before := w.node.Store.Replicas()[0].Applied
		var (
			last  <-chan answer
			lines []string
		)
		for i := range 200 {
			lines = append(lines, fmt.Sprint(i))
			last = w.begin("a", lines[i], "", note{Line: lines[i]})
		}
		w.Must((<-last).err)
		if entries := w.node.Store.Replicas()[0].Applied - before; entries > 5 {
			t.Errorf("200 turns took %d entries", entries)
		}
		w.wantLines("a", lines...)
	})
}

func TestFailingHandlerHarmsNobody(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		mail := &note{Line: "never"}
		hung := w.begin("a", "hang", "", note{Line: "hang", Hang: time.Minute, Tell: "b", Then: mail})
		behind := w.begin("a", "behind", "", note{Line: "behind"})
		w.Must(w.send("b", note{Line: "other"}).err)
		if len(hung)+len(behind) != 0 {
			t.Error("b had to wait for a, or a took two turns at once")
		}
		w.wantCode(<-hung, api.CodeHandlerFailed)
		w.Must((<-behind).err)
		w.wantCode(w.send("a", note{Line: "panic", Panic: true, Tell: "b", Then: mail}), api.CodeHandlerFailed)
		w.wantCode(w.send("a", note{Line: "exit", Exit: true}), api.CodeHandlerFailed)
		w.Must(w.send("a", note{Line: "panic"}).err) // the id was not consumed
		time.Sleep(2 * time.Minute)                  // the hung one returns
		w.wantLines("a", "behind", "panic")
		w.wantLines("b", "other")
	})
}

func TestFullMailboxSheds(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.host.Load().Memory = admission.NewBudget(8 << 20)
		w.begin("a", "slow", "", note{Hang: time.Second})
		var shed atomic.Int32
		var all sync.WaitGroup
		for i := range 5000 {
			answered := w.begin("a", fmt.Sprint(i), "", note{Refuse: true})
			all.Go(func() {
				if e, _ := errors.AsType[*api.Error]((<-answered).err); e.Code == api.CodeOverloaded {
					shed.Add(1)
				}
			})
		}
		w.Must(w.send("b", note{Line: "other"}).err)
		all.Wait()
		if next := w.send("a", note{Line: "next"}); shed.Load() == 0 || int(next.Position)+int(shed.Load()) != 5002 {
			t.Errorf("%d were shed, and the next turn is %+v", shed.Load(), next)
		}
	})
}

func TestMailArrivesOnceAndInOrderThoughReceiptsAreLost(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.loseReceipts.Store(true)
		w.Must(w.send("a", note{Line: "poison", Tell: "stuck", Then: &note{Panic: true}}).err)
		var lines []string
		for i := range 300 {
			if i == 200 {
				time.Sleep(5 * time.Second)
				w.moveTo(w.Nodes[1])
				w.loseReceipts.Store(false)
			}
			lines = append(lines, fmt.Sprint(i))
			w.Must(w.send("a", note{Line: lines[i], Tell: "b", Then: &note{Line: lines[i]}}).err)
		}
		time.Sleep(5 * time.Second)
		w.wantLines("b", lines...)
		w.moveTo(w.Nodes[2])
		time.Sleep(time.Second)
		if n := w.node.Metric("keelhaul_host_mail_delivered_total"); n != 0 {
			t.Errorf("%v delivered messages were not trimmed", n)
		}
		if n := w.node.Metric("keelhaul_host_routes_waiting"); n != 1 {
			t.Errorf("%v routes wait; want the stuck one", n)
		}
	})
}

func TestTimers(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		set := func(key, id string, in time.Duration, then note) {
			w.Must(w.send(key, note{Line: id, In: in, Then: &then}).err)
		}
		set("moved", "set", time.Minute, note{Line: "fired"})
		set("replaced", "set", time.Minute, note{Line: "first"})
		set("replaced", "again", 2*time.Minute, note{Line: "second"})
		set("cancelled", "set", time.Minute, note{Line: "fired"})
		w.Must(w.send("cancelled", note{Line: "cancel", Cancel: true}).err)
		set("refused", "set", 0, note{Refuse: true})
		set("failing", "set", 0, note{Panic: true})
		set("chain", "set", -time.Hour, note{Line: "one", Then: &note{Line: "two"}})

		w.moveTo(w.Nodes[1])
		w.skew.Store(int64(-time.Hour))
		time.Sleep(3 * time.Minute)
		w.wantLines("moved", "set")
		w.skew.Store(0)
		time.Sleep(2 * time.Second)
		w.wantLines("moved", "set", "fired")
		w.moveTo(w.Nodes[2])
		time.Sleep(time.Minute)
		w.wantLines("moved", "set", "fired")
		w.wantLines("replaced", "set", "again", "second")
		w.wantLines("cancelled", "set", "cancel")
		w.wantLines("chain", "set", "one", "two")
		if a := w.send("refused", note{Line: "next"}); a.Position != 3 {
			t.Errorf("a refused timer took %d turns", a.Position-2)
		}
	})
}

func TestIdleActorsAreDroppedAndLoseNothing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.budget = 10 << 10
		w.moveTo(w.Nodes[1])
		for _, line := range []string{"one", "two"} {
			for i := range 200 {
				w.Must(w.send(fmt.Sprint(i), note{Line: line}).err)
			}
		}
		if n := w.node.Metric("keelhaul_host_actors"); n > 25 {
			t.Errorf("%v actors are in memory", n)
		}
		w.wantLines("0", "one", "two")
	})
}

func TestQueuedTimerWaitsIfTheClockStepsBack(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must(w.send("a", note{Line: "set", In: 100 * time.Millisecond, Then: &note{Line: "fired"}}).err)
		slow := w.begin("a", "slow", "", note{Line: "slow", Hang: time.Second})
		time.Sleep(500 * time.Millisecond) // the timer is in the mailbox
		w.skew.Store(int64(-time.Minute))
		w.Must((<-slow).err)
		time.Sleep(50 * time.Second)
		w.wantLines("a", "set", "slow")
		time.Sleep(15 * time.Second)
		w.wantLines("a", "set", "slow", "fired")
	})
}

func TestSlowReceiverWithManySendersDelaysNobodyElse(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var sent []<-chan answer
		for i := range 1500 {
			sent = append(sent, w.begin(fmt.Sprint(i), "id", "", note{Tell: "slow", Then: &note{Hang: 100 * time.Millisecond, Refuse: true}}))
		}
		for _, answered := range sent {
			w.Must((<-answered).err)
		}
		w.Must(w.send("a", note{Line: "tell", Tell: "b", Then: &note{Line: "mail"}}).err)
		time.Sleep(time.Second)
		w.wantLines("b", "mail")
		time.Sleep(3 * time.Minute)
		if a := w.send("slow", note{Line: "last"}); int(a.Position) != len(sent)+1 {
			t.Errorf("after %d pieces of mail: %+v", len(sent), a)
		}
	})
}

func TestMailForAStrandedShardSleepsUntilThatIsBack(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		futile, back := context.WithCancel(t.Context())
		var tries atomic.Int64
		w.intercept.Store(new(host.DeliverFunc(func(_ *host.Delivery, done func(host.Receipt)) {
			tries.Add(1)
			done(host.Receipt{Futile: futile})
		})))
		lines := []string{"1", "2", "3"}
		for _, line := range lines {
			w.Must(w.send("a", note{Line: line, Tell: "b", Then: &note{Line: line}}).err)
			w.Must(w.send("c", note{Line: line, Tell: "d", Then: &note{Line: line}}).err)
		}
		if time.Sleep(time.Minute); tries.Load() != 2 {
			t.Errorf("two routes were tried %d times", tries.Load())
		}
		if n := w.node.Metric("keelhaul_host_routes_stuck"); n != 2 {
			t.Errorf("%v routes count as stuck", n)
		}
		w.intercept.Store(nil)
		back()
		time.Sleep(10 * time.Millisecond)
		w.wantLines("b", lines...)
		w.wantLines("d", lines...)
	})
}
