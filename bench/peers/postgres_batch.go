package main

import (
	"context"
	"encoding/json"
	"hash/maphash"
	"log"
	"net/http"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// commitTurns saves many turns in one statement. The journal's primary key is the compare-and-set,
// and dedup's refuses a repeated id. Either rolls all of them back.
const commitTurns = `
WITH states AS (
  INSERT INTO shipment SELECT * FROM unnest($1::text[], $2::bigint[], $3::bytea[])
  ON CONFLICT (key) DO UPDATE SET version = excluded.version, state = excluded.state),
seen AS (INSERT INTO dedup SELECT * FROM unnest($4::text[], $6::bigint[]))
INSERT INTO journal SELECT * FROM unnest($5::text[], $6::bigint[], $7::bytea[])`

const turnsPerCommit = 2000

// keyedEvent is one send of a batch.
type keyedEvent struct {
	Key   string          `json:"key"`
	Event json.RawMessage `json:"event"`
}

// turn is a send on its way through a lane.
type turn struct {
	keyedEvent
	event Event
	reply *int64
	saved *sync.WaitGroup
}

// lane owns the keys that hash to it and keeps their states. It commits together all the turns that came during its last commit.
type lane struct {
	db     *pgxpool.Pool
	queue  chan turn
	states map[string]*State
}

func (l *lane) run(ctx context.Context) {
	for first := range l.queue {
		turns := []turn{first}
		for len(l.queue) > 0 && len(turns) < turnsPerCommit {
			turns = append(turns, <-l.queue)
		}
		// Repeats are rare, so ids are looked up only once a commit has failed.
		for err := l.commit(ctx, turns, false); err != nil; {
			for _, t := range turns {
				delete(l.states, t.Key)
			}
			if err = l.commit(ctx, turns, true); err != nil {
				log.Print(err)
				time.Sleep(100 * time.Millisecond)
			}
		}
		for _, t := range turns {
			t.saved.Done()
		}
	}
}

// read fetches the states that the lane lacks, and if asked the replies to those turns that are repeats.
func (l *lane) read(ctx context.Context, turns []turn, findRepeats bool) (map[string]int64, error) {
	var keys, ids []string
	for _, t := range turns {
		if ids = append(ids, t.event.ID); l.states[t.Key] == nil {
			keys, l.states[t.Key] = append(keys, t.Key), new(State)
		}
	}
	var (
		name  string
		state []byte
		reply int64
		err   error
	)
	if keys != nil {
		rows, _ := l.db.Query(ctx, `SELECT key, state FROM shipment WHERE key = ANY($1)`, keys) // the rows have its error
		_, err = pgx.ForEachRow(rows, []any{&name, &state}, func() error { return json.Unmarshal(state, l.states[name]) })
	}
	replies := make(map[string]int64, len(turns))
	if err == nil && findRepeats {
		rows, _ := l.db.Query(ctx, `SELECT id, reply FROM dedup WHERE id = ANY($1)`, ids)
		_, err = pgx.ForEachRow(rows, []any{&name, &reply}, func() error { replies[name] = reply; return nil })
	}
	return replies, err
}

func (l *lane) commit(ctx context.Context, turns []turn, findRepeats bool) error {
	replies, err := l.read(ctx, turns, findRepeats)
	if err != nil {
		return err
	}
	var (
		changed                = map[string]*State{}
		keys, turnKeys, ids    []string
		versions, turnVersions []int64
		states, events         [][]byte
	)
	for _, t := range turns {
		if _, repeat := replies[t.event.ID]; !repeat {
			s := l.states[t.Key]
			s.apply(t.event)
			changed[t.Key], replies[t.event.ID] = s, s.Count
			turnKeys, turnVersions = append(turnKeys, t.Key), append(turnVersions, s.Count)
			ids, events = append(ids, t.event.ID), append(events, t.Event)
		}
		*t.reply = replies[t.event.ID]
	}
	for key, s := range changed {
		state, _ := json.Marshal(s) // it has only numbers and strings
		keys, versions, states = append(keys, key), append(versions, s.Count), append(states, state)
	}
	_, err = l.db.Exec(ctx, commitTurns, keys, versions, states, ids, turnKeys, turnVersions, events)
	return err
}

// batchingService is the rival of Keelhaul's Go client: it takes batches, and has a lane for each connection.
type batchingService struct {
	seed  maphash.Seed
	lanes []*lane
}

func newBatchingService(ctx context.Context, db *pgxpool.Pool) *batchingService {
	b := &batchingService{seed: maphash.MakeSeed()}
	for range db.Config().MaxConns {
		l := &lane{db, make(chan turn, 2*turnsPerCommit), map[string]*State{}}
		b.lanes = append(b.lanes, l)
		go l.run(ctx)
	}
	return b
}

func (b *batchingService) applyAll(events []keyedEvent) ([]int64, error) {
	replies := make([]int64, len(events))
	var saved sync.WaitGroup
	defer saved.Wait()
	for i, e := range events {
		t := turn{keyedEvent: e, reply: &replies[i], saved: &saved}
		if err := json.Unmarshal(e.Event, &t.event); err != nil {
			return replies, err
		}
		saved.Add(1)
		b.lanes[maphash.String(b.seed, e.Key)%uint64(len(b.lanes))].queue <- t
	}
	return replies, nil
}

func (b *batchingService) apply(_ context.Context, key string, body []byte) (int64, error) {
	replies, err := b.applyAll([]keyedEvent{{key, body}})
	return replies[0], err
}

// ServeHTTP takes a list of keyed events, and answers with the list of their replies.
func (b *batchingService) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var events []keyedEvent
	var replies []int64
	err := json.NewDecoder(r.Body).Decode(&events)
	if err == nil {
		replies, err = b.applyAll(events)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	json.NewEncoder(w).Encode(replies)
}
