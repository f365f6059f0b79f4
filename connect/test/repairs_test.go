package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/must"
)

// repairs is a source of tolls, and its operator. A gate that is shut stands for a bad release.
type repairs struct {
	*world
	connector *connector
	byHeader  bool // the ids come from the records
	dead      func() []*kgo.Record

	events  []*kgo.Record
	records int
}

func newRepairs(t *testing.T, byHeader bool) *repairs {
	r := &repairs{world: newWorld(t), byHeader: byHeader}
	source := withOwnIDs(tollsBy("in"))
	if byHeader {
		source += "  id: {header: event}\n"
	}
	r.configure(servers + "sources:\n" + source)
	r.connector, r.dead = r.run(), r.follow("dead")
	r.connector.says("ready\n")
	r.takeBackup()
	return r
}

func (r *repairs) feed(record *kgo.Record) {
	r.produce(with(record))
	r.records++
	r.wantCommitted(r.records)
}

func (r *repairs) newEvent(gate string) {
	r.events = append(r.events, record("k", "{}", "in", gate, "event", fmt.Sprint("e", len(r.events))))
	r.feed(r.events[len(r.events)-1])
}

func (r *repairs) letter(i int) *kgo.Record {
	eventually(r, true, func() any { return len(r.dead()) > i })
	return r.dead()[i]
}

// putBack does as the manual says.
func (r *repairs) putBack(letter *kgo.Record) {
	r.feed(with(withoutID(letter), "event", header(letter, "event")+"/again"))
}

func (r *repairs) open(gate string) { r.keelhaul("send", "gate/"+gate, "open", "{}") }

func (r *repairs) redo() { r.keelhaul("redo", "gate", "--since", "24h", "--yes") }

func (r *repairs) emptyLetters() {
	r.dead()
	ends := must.Get(r.kafka.admin.ListEndOffsets(r.Context(), r.topic("dead"))).Offsets()
	must.Get(r.kafka.admin.DeleteRecords(r.Context(), ends))
}

func (r *repairs) takeBackup() {
	must.Do(r, os.RemoveAll(r.dir+"/backup"))
	r.keelhaul("backup", r.dir+"/backup")
}

// goBack restores the backup, opens some gates, and has the source send all again.
func (r *repairs) goBack(gates ...string) {
	r.Nodes[0].Kill()
	r.restore()
	for _, gate := range gates {
		r.open(gate)
	}
	r.connector.says("resume FILE $NAME-in oldest")
	r.command(0, "goes on at offset 0", "resume", r.name+"-in", "oldest")
	r.wantCommitted(r.records)
}

// goBackAndAnswer also puts back the letters in which that replay asks whether an event is still owed.
func (r *repairs) goBackAndAnswer(gates ...string) {
	before := len(r.allLetters())
	r.goBack(gates...)
	for _, letter := range r.allLetters()[before:] {
		if strings.HasPrefix(header(letter, "keelhaul-reason"), "a replay has left this record out") {
			r.putBack(letter)
		}
	}
}

// allLetters waits for those that have been written so far.
func (r *repairs) allLetters() []*kgo.Record {
	written := 0
	for _, end := range must.Get(r.kafka.admin.ListEndOffsets(r.Context(), r.topic("dead")))[r.topic("dead")] {
		written += int(end.Offset)
	}
	eventually(r, written, func() any { return len(r.dead()) })
	return r.dead()
}

// ageLetter replaces the only letter by one as the last release wrote it.
func (r *repairs) ageLetter() *kgo.Record {
	old := asOf(r.letter(0))
	r.emptyLetters()
	old.Topic = r.topic("dead")
	must.Do(r, r.kafka.client.ProduceSync(r.Context(), old).FirstErr())
	return old
}

func withEachKindOfID(t *testing.T, story func(*repairs)) {
	t.Parallel()
	for name, byHeader := range map[string]bool{"ids by place": false, "ids by header": true} {
		t.Run(name, func(t *testing.T) { story(newRepairs(t, byHeader)) })
	}
}

func TestRefusedRecordCountsOnceByRedoLetterAndReplay(t *testing.T) {
	withEachKindOfID(t, func(r *repairs) {
		gates := []string{"redone", "both", "letter"}
		for _, gate := range gates[:2] {
			r.newEvent(gate)
			r.open(gate)
		}
		r.redo()
		r.putBack(r.letter(1))
		r.newEvent("letter")
		r.open("letter")
		r.putBack(r.letter(2))
		r.redo()
		check := func() {
			for _, gate := range gates {
				r.wantState("gate/"+gate, "trucks", 1)
			}
		}
		check()
		r.emptyLetters()
		r.goBack(gates...)
		for _, event := range r.events {
			if r.byHeader {
				r.feed(event)
			}
		}
		check()
	})
}

func TestBooksBalanceAfterDrawnRefusalsRepairsAndRestores(t *testing.T) {
	withEachKindOfID(t, func(r *repairs) {
		draws, trucks := rand.New(rand.NewPCG(uint64(*seed), 0)), map[string]int{}
		gate := func() string { return fmt.Sprint("g", draws.IntN(5)) }
		for step := range 40 {
			switch draw := draws.IntN(20); {
			case draw < 6 || step < 3:
				at := gate()
				r.newEvent(at)
				trucks[at]++
			case draw < 11:
				r.letter(0)
				r.putBack(r.dead()[draws.IntN(1000)%len(r.dead())])
			case draw < 13 && r.byHeader:
				r.feed(r.events[draws.IntN(len(r.events))])
			case draw < 15:
				r.open(gate())
			case draw < 16:
				r.redo()
			case draw < 17:
				r.letter(0)
				r.emptyLetters()
			case draw < 18:
				r.takeBackup()
			default:
				r.goBackAndAnswer(gate(), gate())
			}
		}
		for at := range trucks {
			r.open(at)
		}
		r.redo()
		for at, want := range trucks {
			r.wantState("gate/"+at, "trucks", want)
		}
	})
}

// asOf gives a letter only the headers that an earlier release wrote.
func asOf(letter *kgo.Record, without ...string) *kgo.Record {
	without = append(without, "keelhaul-refused-id", "keelhaul-refused-key", "keelhaul-final")
	old := with(letter)
	old.Headers = slices.DeleteFunc(old.Headers, func(h kgo.RecordHeader) bool { return slices.Contains(without, h.Key) })
	return old
}

func TestLetterOfTheLastReleaseCountsOnceBesideARedo(t *testing.T) {
	r := newRepairs(t, false)
	r.newEvent("north")
	r.open("north")
	r.redo()
	r.putBack(asOf(r.letter(0)))
	r.wantState("gate/north", "trucks", 1)
	r.goBack("north")
	r.wantState("gate/north", "trucks", 1)
}

// The last release's replay passed over a refused record, and so left a cluster that has its retry and not its first id.
func TestReplayFindsTheRetryOfARefusalThatTheClusterLacks(t *testing.T) {
	withEachKindOfID(t, func(r *repairs) {
		r.newEvent("north")
		old := r.ageLetter()
		retry := api.RetryID(header(old, "keelhaul-id"))
		if r.byHeader {
			retry = "of the operator's choice"
		}
		r.Nodes[0].Kill()
		r.restore()
		r.open("north")
		r.keelhaul("send", "gate/north", "toll", "{}", "--id", retry)
		r.takeBackup()
		r.goBack()
		r.wantState("gate/north", "trucks", 1)
	})
}

// 5002eb52 sent such a copy under its place. The connector here is stopped, so it has not read it either.
func TestReplayAppliesALetterThatWasPutBackWithoutARetryID(t *testing.T) {
	r := newRepairs(t, false)
	r.newEvent("north")
	r.open("north")
	r.takeBackup()
	r.connector.stop()
	r.produce(asOf(r.letter(0), "keelhaul-id", "keelhaul-retry-id"))
	r.records++
	r.Nodes[0].Kill()
	r.restore()
	r.command(0, "goes on at offset 0", "resume", r.name+"-in", "oldest")
	r.connector.start()
	r.wantCommitted(r.records)
	r.redo()
	r.wantState("gate/north", "trucks", 1)
	for _, letter := range r.dead() {
		if code := header(letter, "keelhaul-code"); code != "refused" {
			t.Errorf("a letter has the code %s: %s", code, header(letter, "keelhaul-reason"))
		}
	}
}

func TestLetterWithANewIDDoesNotCountAgainInAnotherSource(t *testing.T) {
	const id = "  id: {header: event}\n"
	w := newWorld(t)
	w.configure(servers + "sources:\n" + tollsBy("in") + id + withOwnIDs(tollsBy("out")) + id)
	w.keelhaul("send", "gate/south", "open", "{}")
	w.run()
	w.produce(record("k", "{}", "in", "north", "out", "south", "event", "e"))
	letter := w.settled(1, "in")[0]
	w.keelhaul("send", "gate/north", "open", "{}")
	w.produce(with(letter, "event", "e/again"))
	w.settled(2, "in")
	w.wantState("gate/north", "trucks", 1)
	w.wantState("gate/south", "trucks", 1)
}

func TestRecordThatHasFailedComesBackOnlyByItsLetter(t *testing.T) {
	r := &repairs{world: newWorld(t)}
	r.configure(servers + "sources:\n" + strings.Replace(tollsBy("in"), "message: toll", "message: wait", 1) + "  not_yet_for: 1ms\n")
	r.connector, r.dead = r.run(), r.follow("dead")
	r.newEvent("north")
	r.open("north")
	r.newEvent("north")
	r.takeBackup()
	r.goBack()
	r.wantState("gate/north", "trucks", 1)
	r.feed(r.letter(0))
	r.wantState("gate/north", "trucks", 2)
	r.goBack()
	r.wantState("gate/north", "trucks", 2)
}

// The last release applied such a record in a replay, so nobody has put its letter back.
func TestReplaySendsARecordThatFailedUnderTheLastRelease(t *testing.T) {
	r := &repairs{world: newWorld(t)}
	r.configure(servers + "sources:\n" + strings.Replace(tollsBy("in"), "message: toll", "message: wait", 1) + "  not_yet_for: 1ms\n")
	r.connector, r.dead = r.run(), r.follow("dead")
	r.newEvent("north")
	r.ageLetter()
	r.takeBackup()
	r.goBack("north")
	r.wantState("gate/north", "trucks", 1)
}

func TestReplayAsksWhetherARefusedEventIsStillOwed(t *testing.T) {
	withEachKindOfID(t, func(r *repairs) {
		r.newEvent("redone")
		r.open("redone")
		r.redo()
		r.newEvent("anew")
		r.open("anew")
		r.newEvent("anew")
		r.goBack("redone", "anew")
		r.wantState("gate/anew", "trucks", 1)
		for _, letter := range r.allLetters()[2:] {
			if header(letter, "in") == "redone" {
				r.putBack(letter)
			}
		}
		r.redo()
		r.wantState("gate/redone", "trucks", 1)
		r.wantState("gate/anew", "trucks", 1)
	})
}

func TestLetterOfTheLastReleaseRetriesAnIDOnlyAtItsOwnActor(t *testing.T) {
	r := newRepairs(t, true)
	r.open("south")
	r.feed(record("k", "{}", "in", "south", "event", "e0"))
	r.newEvent("north")
	old := r.ageLetter()
	r.connector.stop()
	r.connector.start()
	r.feed(with(old, "in", "south", "event", "e0/again"))
	r.wantState("gate/south", "trucks", 2)
	r.open("north")
	r.redo()
	r.feed(with(old, "event", "e0/again"))
	r.wantState("gate/north", "trucks", 1)
}
