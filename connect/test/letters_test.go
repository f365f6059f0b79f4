package test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/test/must"
)

// tollsBy is a source that takes the gate from the header of its own name.
func tollsBy(name string) string {
	return strings.NewReplacer("sources:\n", "", "$NAME-in", "$NAME-"+name, "shipment", "gate", "payment", "toll").Replace(paymentsIn) + "  key: {header: " + name + "}\n"
}

func withOwnIDs(source string) string { return strings.Replace(source, "ids: shared", "ids: own", 1) }

var (
	twoTolls = servers + "sources:\n" + tollsBy("in") + tollsBy("out")
	ownTolls = servers + "sources:\n" + tollsBy("in") + withOwnIDs(tollsBy("out"))
)

// settled waits until both sources have finished so many records, and the dead letters are those of the named sources.
func (w *world) settled(records int, readBy ...string) (letters []*kgo.Record) {
	w.Helper()
	w.wantCommitted(records)
	eventually(w, records, func() any {
		sum := 0
		offsets, _ := w.kafka.admin.FetchOffsets(w.Context(), "keelhaul-connect."+w.name+"-out")
		for _, offset := range offsets[w.topic("in")] {
			sum += int(offset.At)
		}
		return sum
	})
	eventually(w, len(readBy), func() any {
		sum := 0
		ends, _ := w.kafka.admin.ListEndOffsets(w.Context(), w.topic("dead"))
		for _, end := range ends[w.topic("dead")] {
			sum += int(end.Offset)
		}
		return sum
	})
	dead := w.follow("dead")
	eventually(w, readBy, func() any {
		var got []string
		letters = slices.SortedStableFunc(slices.Values(dead()), func(a, b *kgo.Record) int {
			return strings.Compare(header(a, "keelhaul-read-by"), header(b, "keelhaul-read-by"))
		})
		for _, letter := range letters {
			got = append(got, strings.TrimPrefix(header(letter, "keelhaul-read-by"), w.name+"-"))
		}
		return got
	})
	return letters
}

func withoutID(letter *kgo.Record) *kgo.Record {
	return &kgo.Record{Key: letter.Key, Value: letter.Value, Headers: slices.DeleteFunc(slices.Clone(letter.Headers), func(h kgo.RecordHeader) bool { return h.Key == "keelhaul-id" })}
}

func TestRecordThatTwoSourcesRefuseCountsOnceInEach(t *testing.T) {
	w := newWorld(t)
	w.configure(twoTolls)
	c := w.run()
	w.produce(record("k", "{}", "in", "north", "out", "south"))
	letters := w.settled(1, "in", "out")
	w.keelhaul("send", "gate/north", "open", "{}")
	w.keelhaul("send", "gate/south", "open", "{}")
	w.produce(withoutID(letters[0]))
	w.settled(2, "in", "out")
	c.stop()
	c.start()
	w.produce(withoutID(letters[1]))
	w.settled(3, "in", "out")
	w.wantState("gate/north", "trucks", 1)
	w.wantState("gate/south", "trucks", 1)
}

// The source "out" begins after the original.
func TestSourceWithNoLetterOfItsOwnWritesOneForAnothers(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sources:\n" + tollsBy("in"))
	c := w.run()
	w.produce(record("k", "{}", "in", "north"))
	letter := w.wantDead("k:refused")[0]
	w.wantCommitted(1)
	c.stop()
	ends := must.Get(w.kafka.admin.ListEndOffsets(t.Context(), w.topic("in"))).Offsets()
	must.Do(t, w.kafka.admin.CommitAllOffsets(t.Context(), "keelhaul-connect."+w.name+"-out", ends))
	w.configure(twoTolls)
	w.command(0, "goes on at offset 1", "resume", w.name+"-out", "committed")
	w.run()

	// It is invalid there, and then is refused for the first time.
	again := withoutID(letter)
	w.produce(again)
	w.settled(2, "in", "in", "out")
	for i := range 2 {
		w.produce(&kgo.Record{Key: again.Key, Value: again.Value, Headers: append(slices.Clone(again.Headers), kgo.RecordHeader{Key: "out", Value: []byte("south")})})
		w.settled(3+i, append(slices.Repeat([]string{"in"}, 3+i), "out", "out")...)
	}
}

func TestRecordThatTwoSourcesRefusedCountsOnceAfterARestore(t *testing.T) {
	w := newWorld(t)
	w.configure(twoTolls)
	c := w.run()
	w.keelhaul("backup", w.dir+"/backup")
	w.produce(record("k", "{}", "in", "north", "out", "south"))
	letters := w.settled(1, "in", "out")
	open := func() {
		w.keelhaul("send", "gate/north", "open", "{}")
		w.keelhaul("send", "gate/south", "open", "{}")
	}
	open()
	w.produce(withoutID(letters[0]), withoutID(letters[1]))
	w.settled(3, "in", "out")
	w.Nodes[0].Kill()
	w.restore()
	open()
	c.says("resume FILE $NAME-in oldest", "resume FILE $NAME-out oldest")
	for _, source := range []string{"-in", "-out"} {
		w.command(0, "goes on at offset 0", "resume", w.name+source, "oldest")
	}
	asked := w.settled(3, "in", "in", "out", "out")
	w.wantState("gate/north", "trucks", 1)
	w.wantState("gate/south", "trucks", 1)
	w.produce(withoutID(asked[1]), withoutID(asked[3]))
	w.settled(5, "in", "in", "out", "out")
	w.wantState("gate/north", "trucks", 1)
	w.wantState("gate/south", "trucks", 1)
}

func TestLettersThatArePutBackAfterAReplayCountOnceInEachSource(t *testing.T) {
	w := newWorld(t)
	w.configure(twoTolls)
	c := w.run()
	w.keelhaul("backup", w.dir+"/backup")
	w.produce(record("k", "{}", "in", "north", "out", "south"))
	letters := w.settled(1, "in", "out")
	w.Nodes[0].Kill()
	w.restore()
	c.says("resume FILE $NAME-in oldest", "resume FILE $NAME-out oldest")
	for _, source := range []string{"-in", "-out"} {
		w.command(0, "goes on at offset 0", "resume", w.name+source, "oldest")
	}
	w.settled(1, "in", "in", "out", "out") // the gates are still shut
	c.stop()
	c.start()
	w.keelhaul("send", "gate/north", "open", "{}")
	w.keelhaul("send", "gate/south", "open", "{}")
	w.produce(withoutID(letters[0]), withoutID(letters[1]))
	w.settled(3, "in", "in", "out", "out")
	w.wantState("gate/north", "trucks", 1)
	w.wantState("gate/south", "trucks", 1)
}

// The letters of one record say first that it was too early, and then that it was refused. The header "kind" stands in for a handler that says both.
func TestRecordThatWasEarlyAndThenRefusedCountsOnceAfterARestore(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + strings.NewReplacer("shipment", "gate", "payment", "{header: kind, names: {early: wait, late: toll}}").Replace(paymentsIn) + "  not_yet_for: 1ms\n")
	c := w.run()
	w.keelhaul("backup", w.dir+"/backup")
	w.produce(record("north", "{}", "kind", "early"))
	early := w.wantDead("north:not_yet")[0]
	w.produce(&kgo.Record{Key: early.Key, Value: early.Value, Headers: early.Headers})
	early = w.wantDead("north:not_yet", "north:not_yet")[1]
	w.produce(&kgo.Record{Key: early.Key, Value: early.Value, Headers: append(slices.Clone(early.Headers), kgo.RecordHeader{Key: "kind", Value: []byte("late")})})
	refused := w.wantDead("north:not_yet", "north:not_yet", "north:refused")[2]
	w.keelhaul("send", "gate/north", "open", "{}")
	w.produce(withoutID(refused))
	w.wantCommitted(4)
	w.wantState("gate/north", "trucks", 1)
	w.Nodes[0].Kill()
	w.restore()
	w.keelhaul("send", "gate/north", "open", "{}")
	c.says("resume FILE $NAME-in oldest")
	w.command(0, "goes on at offset 0", "resume", w.name+"-in", "oldest")
	w.wantCommitted(4)
	w.wantState("gate/north", "trucks", 1)
}

func TestLetterWithARefusedIDCountsOnceAfterARestore(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sources:\n" + tollsBy("in"))
	c := w.run()
	w.keelhaul("backup", w.dir+"/backup")
	w.produce(record("k", "{}", "in", "north"))
	letter := w.wantDead("k:refused")[0]
	w.keelhaul("send", "gate/north", "open", "{}")
	w.produce(withoutID(letter))
	w.wantCommitted(2)
	w.Nodes[0].Kill()
	w.restore()
	w.keelhaul("send", "gate/north", "open", "{}")
	c.says("resume FILE $NAME-in oldest")
	w.command(0, "goes on at offset 0", "resume", w.name+"-in", "oldest")
	w.produce(&kgo.Record{Key: letter.Key, Value: letter.Value, Headers: letter.Headers})
	w.wantCommitted(3)
	w.wantState("gate/north", "trucks", 1)
	w.wantDead("k:refused", "k:refused") // the second is the replay's
}

func TestActorGetsARecordFromEachOfTwoSources(t *testing.T) {
	t.Parallel()
	for name, id := range map[string]string{"by its place": "", "by a header": "  id: {header: event}\n"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			sources := servers + "sources:\n" + tollsBy("in") + id + withOwnIDs(tollsBy("out")) + id
			w.configure(strings.Replace(sources, "  ids: own\n", "", 1))
			w.command(2, "ids: own", "check")
			w.configure(sources)
			w.keelhaul("send", "gate/north", "open", "{}")
			c, restore := w.run(), w.backUp()
			w.produce(record("k", "{}", "in", "north", "out", "north", "event", "e"))
			w.settled(1)
			w.wantState("gate/north", "trucks", 2)
			restore(c)
			c.says("resume FILE $NAME-out oldest")
			w.command(0, "goes on at offset 0", "resume", w.name+"-out", "oldest")
			w.settled(1)
			w.wantState("gate/north", "trucks", 2)
		})
	}
}

func TestLettersOfTwoSourcesCountOnceInEachAtOneActor(t *testing.T) {
	w := newWorld(t)
	w.configure(ownTolls)
	w.run()
	w.produce(record("k", "{}", "in", "north", "out", "north"))
	letters := w.settled(1, "in", "out")
	w.keelhaul("send", "gate/north", "open", "{}")
	w.produce(withoutID(letters[0]), withoutID(letters[1]))
	w.settled(3, "in", "out")
	w.wantState("gate/north", "trucks", 2)
}

func TestSourceThatGetsOwnIDsCountsNoEarlierRecordAgain(t *testing.T) {
	w := newWorld(t)
	w.configure(twoTolls)
	w.keelhaul("send", "gate/south", "open", "{}")
	c := w.run()
	w.produce(record("k", "{}", "in", "north", "out", "south"))
	letter := w.settled(1, "in")[0]
	c.stop()
	w.configure(ownTolls)
	w.command(1, "in another way", "check")
	w.command(0, "goes on at offset 1", "resume", w.name+"-out", "committed")
	w.run()
	w.keelhaul("send", "gate/north", "open", "{}")
	w.produce(withoutID(letter), record("k", "{}", "in", "north", "out", "north"))
	w.settled(3, "in")
	w.wantState("gate/north", "trucks", 3)
	w.wantState("gate/south", "trucks", 1)
}

// placeOf is the id of a record that has been produced, in a source that goes by the place and has no own ids.
func (w *world) placeOf(r *kgo.Record) string {
	id := must.Get(w.kafka.admin.ListTopics(w.Context(), r.Topic))[r.Topic].ID
	return fmt.Sprintf("%s/%d/%d/%s", base64.RawURLEncoding.EncodeToString(id[:]), r.Partition, r.Offset, strconv.FormatInt(r.Timestamp.UnixMilli(), 36))
}

// with copies a record, and adds headers as [record] takes them.
func with(r *kgo.Record, headers ...string) *kgo.Record {
	return &kgo.Record{Key: r.Key, Value: r.Value, Headers: slices.Concat(r.Headers, record("", "", headers...).Headers)}
}

// oldLetter is what 79a1140c writes for a record that it was refused.
func (w *world) oldLetter(r *kgo.Record) *kgo.Record {
	return with(r, "keelhaul-code", "refused", "keelhaul-reason", "the gate is shut", "keelhaul-id", w.placeOf(r),
		"keelhaul-topic", r.Topic, "keelhaul-partition", fmt.Sprint(r.Partition), "keelhaul-offset", fmt.Sprint(r.Offset))
}

func TestLetterThatNamesNoSourceWaitsForAName(t *testing.T) {
	t.Parallel()
	otherKey := strings.Replace(ownTolls, "header: out", "header: later", 1)
	for name, files := range map[string][]string{
		"the ids stay shared":          {twoTolls},
		"own ids came later":           {twoTolls, ownTolls},
		"together with another key":    {twoTolls, otherKey},
		"and then another key":         {twoTolls, ownTolls, otherKey},
		"own ids were there all along": {ownTolls, otherKey},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.keelhaul("send", "gate/south", "open", "{}")
			w.configure(files[0])
			c, original := w.run(), record("k", "{}", "in", "north", "out", "south", "later", "south")
			w.produce(original)
			w.settled(1, "in")
			for _, file := range files[1:] {
				c.stop()
				w.configure(file)
				w.command(0, "goes on at offset", "resume", w.name+"-out", "committed")
				c = w.run()
				c.says("ready\n")
			}
			old := w.oldLetter(original)
			w.produce(with(old), withoutID(old))
			copies := w.settled(3, "", "", "", "", "in")[:4]
			if reason := header(copies[0], "keelhaul-reason"); !strings.Contains(reason, "add the header keelhaul-read-by") {
				t.Errorf("the reason is %q", reason)
			}

			// Named, it is refused once more, and that letter is put back twice.
			w.produce(with(old, "keelhaul-read-by", w.name+"-in"))
			again := w.settled(4, "", "", "", "", "in", "in")[5]
			w.keelhaul("send", "gate/north", "open", "{}")
			w.produce(withoutID(again), withoutID(again))
			for _, letter := range copies {
				if header(letter, "keelhaul-id") != "" {
					w.produce(with(withoutID(letter), "keelhaul-read-by", w.name+"-in"))
				}
			}
			w.settled(8, "", "", "", "", "in", "in")
			w.wantState("gate/north", "trucks", 1)
			w.wantState("gate/south", "trucks", 1)
		})
	}
}

// Nothing says which source the old letter is of. It has been put back for one, and the other has lost its turn.
func TestReplayAsksAboutARecordWhoseRefusalNamesNoSource(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sources:\n" + tollsBy("in"))
	w.keelhaul("send", "gate/north", "open", "{}")
	c, restore, original := w.run(), w.backUp(), record("k", "{}", "in", "north")
	w.produce(original)
	w.wantCommitted(1)
	old := w.oldLetter(original)
	old.Topic = w.topic("dead")
	must.Do(t, w.kafka.client.ProduceSync(t.Context(), old).FirstErr())
	restore(c)
	asked := w.wantDead("k:refused", "k:refused")[1]
	w.wantState("gate/north", "trucks", 0)
	w.produce(withoutID(asked))
	w.wantState("gate/north", "trucks", 1)
}

func TestRefusalCountsOnceThoughItsLetterIsDeleted(t *testing.T) {
	w := newWorld(t)
	w.configure(twoTolls)
	w.run()
	w.produce(record("k", "{}", "in", "north", "out", "south"))
	letters := w.settled(1, "in", "out")
	w.keelhaul("send", "gate/north", "open", "{}")
	w.keelhaul("send", "gate/south", "open", "{}")
	w.produce(withoutID(letters[0]))
	w.settled(2, "in", "out")
	must.Get(w.kafka.admin.DeleteRecords(t.Context(), must.Get(w.kafka.admin.ListEndOffsets(t.Context(), w.topic("dead"))).Offsets()))
	w.produce(withoutID(letters[1]))
	w.produce(withoutID(letters[0]), withoutID(letters[0]))
	w.wantCommitted(5)
	w.wantState("gate/north", "trucks", 1)
	w.wantState("gate/south", "trucks", 1)
}

func TestRetryThatIsRefusedHasAnotherRetryAndBothCountOnceAfterARestore(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sources:\n" + tollsBy("in"))
	c, restore := w.run(), w.backUp()
	w.produce(record("k", "{}", "in", "north"))
	first := w.wantDead("k:refused")[0]
	w.produce(withoutID(first))
	second := w.wantDead("k:refused", "k:refused")[1]
	w.wantCommitted(2)
	restore(c)
	w.wantCommitted(2)
	w.keelhaul("send", "gate/north", "open", "{}")
	w.produce(withoutID(second), withoutID(second), withoutID(first))
	w.wantCommitted(5)
	w.wantState("gate/north", "trucks", 1)
}

func TestSourcesInTwoFilesMustSayWhoseTheirIDsAre(t *testing.T) {
	w := newWorld(t)
	w.keelhaul("send", "gate/north", "open", "{}")
	for _, name := range []string{"in", "out"} {
		w.configure(servers + "sources:\n" + strings.Replace(tollsBy(name), "  ids: shared\n", "", 1))
		w.command(2, "needs ids", "check")
		w.configure(servers + "sources:\n" + withOwnIDs(tollsBy(name)))
		w.run()
	}
	w.produce(record("k", "{}", "in", "north", "out", "north"))
	w.settled(1)
	w.wantState("gate/north", "trucks", 2)
}

func TestIDThatALetterOfAnotherTopicCarriesIsEachSourcesOwn(t *testing.T) {
	w := newWorld(t)
	w.configure(ownTolls)
	w.run()
	w.keelhaul("send", "gate/west", "open", "{}")
	letter := record("k", "{}", "in", "west", "out", "west", "keelhaul-id", "e", "keelhaul-first-id", "e", "keelhaul-topic", "far", "keelhaul-read-by", "far")
	w.produce(letter, with(letter))
	w.settled(2)
	w.wantState("gate/west", "trucks", 2)
}

func TestMessageThatDeclaresItsIDCannotHaveOwnOnes(t *testing.T) {
	w := newWorld(t)
	passes := strings.NewReplacer("message: toll", "message: pass", "  key: {header: in}\n", "", "  key: {header: out}\n", "")
	for _, file := range []string{ownTolls, servers + "sources:\n" + withOwnIDs(tollsBy("in"))} {
		w.configure(passes.Replace(file))
		w.command(1, "IDFrom", "check")
	}
	w.configure(passes.Replace(twoTolls))
	w.command(0, "", "check")
	w.configure(strings.Replace(strings.Replace(ownTolls, "message: toll", "message: pass", 1), "  key: {header: in}\n", "", 1))
	w.command(0, "", "check")
}

func TestLetterFromBeforeASourceBeganCountsAfterAChangeOfItsRule(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sources:\n" + tollsBy("in"))
	c := w.run()
	w.produce(record("k", "{}", "right", "north", "later", "north"))
	letter := w.wantDead("k:invalid")[0]
	w.wantCommitted(1)
	c.stop()
	ends := must.Get(w.kafka.admin.ListEndOffsets(t.Context(), w.topic("in"))).Offsets()
	must.Do(t, w.kafka.admin.CommitAllOffsets(t.Context(), "keelhaul-connect."+w.name+"-out", ends))
	for _, key := range []string{"out", "right", "later"} {
		w.configure(servers + "sources:\n" + strings.Replace(tollsBy("out"), "header: out", "header: "+key, 1))
		w.command(0, "goes on at offset 1", "resume", w.name+"-out", "committed")
	}
	w.keelhaul("send", "gate/north", "open", "{}")
	w.run()
	w.produce(&kgo.Record{Key: letter.Key, Value: letter.Value, Headers: letter.Headers})
	w.wantState("gate/north", "trucks", 1)
}

// A letter of 5002eb52 is like this release's, but for the headers of its retry.
func TestCopiesOfARefusalsLetterCountOnce(t *testing.T) {
	t.Parallel()
	for name, old := range map[string]bool{"of this release": false, "of 5002eb52": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.configure(servers + "sources:\n" + tollsBy("in"))
			w.run()
			w.produce(record("k", "{}", "in", "north"))
			letter := w.wantDead("k:refused")[0]
			retryID := header(letter, "keelhaul-retry-id")
			if old {
				letter = asOf(letter, "keelhaul-retry-id")
			}
			w.keelhaul("send", "gate/north", "open", "{}")
			w.produce(withoutID(letter), withoutID(letter))
			w.wantCommitted(3)
			if old {
				letters := w.wantDead("k:refused", "k:invalid", "k:invalid")
				if got := header(letters[1], "keelhaul-id"); got != retryID {
					t.Errorf("the new letter has the id %q, and this release's own would be retried under %q", got, retryID)
				}
				w.produce(with(letters[1]), with(letters[2]))
				w.wantCommitted(5)
			}
			reader := w.client()
			defer reader.Close()
			var gate struct{ Trucks int }
			must.Do(t, json.Unmarshal(must.Get(reader.Read(t.Context(), "gate", "north")).State, &gate))
			if gate.Trucks != 1 {
				t.Errorf("the refused record has counted %d times", gate.Trucks)
			}
		})
	}
}
