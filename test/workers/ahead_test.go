// Package workers_test runs actors in workers: goroutines in virtual time, and Python on real nodes.
package workers_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/worker"
	"github.com/keelhaul/keelhaul/test/inworker"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// tally has a digest of all that it has applied, so a step from any other state shows.
type tally struct {
	Digest int64 `json:"digest"`
	LastUs int64 `json:"last_us"`
}

// add is refused if N is a multiple of 5, and by the node if it is one of 7. It fails for a multiple of 11.
type add struct {
	N int64 `json:"n"`
}

type added struct {
	Digest   int64 `json:"digest"`
	Position int64 `json:"position"`
	NowUs    int64 `json:"now_us"`
}

type ring struct{}

func (ring) Apply(*actor.Turn[tally]) error { return nil }

func folded(digest, n int64) int64 { return (digest*31 + n) % 1_000_000_007 }

func (m add) Answer(t *actor.Turn[tally]) (added, error) {
	if m.N%5 == 0 {
		return added{}, errors.New("no")
	}
	t.State = tally{folded(t.State.Digest, m.N), t.Now().UnixMicro()}
	return added{t.State.Digest, int64(t.Position()), t.State.LastUs}, nil
}

var tallies = actor.Define("tally", actor.OnQuestion[add]("add"), actor.On[ring]("ring"))

// spoil has the worker go on from a turn that the node will not take.
func spoil(line, answer []byte) []byte {
	var n int64
	fields := splitFields(line)
	_, _ = fmt.Sscanf(string(fields[5]), `{"n":%d`, &n)
	switch parts := splitFields(answer); {
	case string(parts[0]) != ".":
	case n%7 == 0:
		parts[3] = []byte(`[{"do":"send","type":"tally","key":"","message":"ring","body":{}}]`)
		return joinFields(parts)
	case n%11 == 0:
		parts[2] = []byte(`{"digest":"of another type"}`)
		return joinFields(parts)
	}
	return answer
}

func TestStepsThatAreRunAheadChangeNoAnswer(t *testing.T) {
	memcluster.Run(t, []actor.Definition{tallies}, func(t *testing.T, c *memcluster.Cluster) {
		var steps, chained atomic.Int64
		program := inworker.Mirror(must.Get(actor.Registry(tallies))["tally"])
		sound := program.Step
		program.Step = func(p *inworker.Process, line, before []byte) []byte {
			p.Sleep(50 * time.Microsecond)
			steps.Add(1)
			if len(splitFields(line)[6]) == 0 {
				chained.Add(1)
			}
			return spoil(line, sound(p, line, before))
		}
		pool := must.Get(worker.Start(t.Context(), worker.Config{
			Launch: func(context.Context) (worker.Process, error) { return program.Start(), nil },
			Limit:  2 * time.Second, Log: slog.Default(),
		}))
		defer pool.Close()
		types, _, err := actor.OfWorker(pool.Hello().Manifest, pool)
		c.Must(err)
		c.Add().Config.Types = must.Get(actor.Registry(types))
		c.Found(1, `"shards": 1`)

		const actors, each = 3, 400
		var mu sync.Mutex
		var senders sync.WaitGroup
		applied := map[actor.Key[tally]]map[int64]added{}
		for a := range actors {
			key := actor.Key[tally](fmt.Sprint(a))
			applied[key] = map[int64]added{}
			for range 16 { // which all send some of the same ids, so that most batches have repeats
				sender := must.Get(
					client.New(
						client.Config{
							URLs:  []string{c.Nodes[0].URL},
							Types: []actor.Definition{tallies},
							Dial:  c.Net.Host("10.0.1.1").Dial,
						},
					),
				)
				defer sender.Close()
				senders.Go(func() {
					for n := range int64(each) {
						if rand.IntN(8) > 0 {
							continue
						}
						reply, err := client.Ask(t.Context(), sender, fmt.Sprint(n), key, add{N: n})
						mu.Lock()
						if first, seen := applied[key][n]; (err == nil) != (n%5 != 0 && n%7 != 0 && n%11 != 0) ||
							seen && first != reply {
							t.Errorf("%d to %s got %+v, %v; and at first %+v", n, key, reply, err, first)
						} else if err == nil {
							applied[key][n] = reply
						}
						mu.Unlock()
					}
				})
			}
		}
		senders.Wait()

		for key, replies := range applied {
			order := slices.SortedFunc(
				maps.Keys(replies),
				func(a, b int64) int { return int(replies[a].Position - replies[b].Position) },
			)
			times := map[int64]int64{}
			for turn, err := range client.History(t.Context(), c.Client, key, 1) {
				c.Must(err)
				times[int64(turn.Position)] = turn.TimeMs
			}
			var last added
			for _, n := range order {
				r := replies[n]
				if r.Digest != folded(last.Digest, n) || r.Position <= last.Position || r.NowUs < last.NowUs ||
					r.NowUs/1000 != times[r.Position] {
					t.Fatalf(
						"%s answered %d with %+v after %+v, and its history has the time %d",
						key,
						n,
						r,
						last,
						times[r.Position],
					)
				}
				last = r
			}
			if state := must.Get(client.Read(t.Context(), c.Client, key)); state.Digest != last.Digest {
				t.Errorf("%s has %+v, and last answered %+v", key, state, last)
			}
		}
		if t.Logf("%d of %d steps were chained", chained.Load(), steps.Load()); chained.Load() < each {
			t.Error("the lanes have hardly run ahead")
		}
	})
}

func splitFields(line []byte) [][]byte  { return bytes.Split(line, []byte{'\t'}) }
func joinFields(fields [][]byte) []byte { return bytes.Join(fields, []byte{'\t'}) }
