package clients_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

const fedShipments = 40

// Each reader begins with a copy. Every turn is a payment, so a state's count of events is its position.
func TestEveryClientFollowsTheFeedThroughKillsAndSplits(t *testing.T) {
	t.Parallel()
	python, in := pythonWorkspace(t), typeScriptWorkspace(t)
	run(t, in("node_modules/.bin/tsc"))
	run(t, in("node_modules/.bin/tsc", "-p", "test"))
	command := clustertest.Build(t, "cmd/keelhaul")
	c := clustertest.Start(t, cluster.Config{Shards: 3, Args: []string{"--feed"}})
	var urls []string
	for _, n := range c.Nodes {
		urls = append(urls, n.URL)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cl, err := client.New(client.Config{URLs: urls, Types: []actor.Definition{freight.Shipments}})
	must.Do(t, err)
	defer cl.Close()

	rounds := uint64(0)
	pay := func() {
		rounds++
		var payers sync.WaitGroup
		for i := range fedShipments {
			payers.Go(func() {
				if _, err := client.Ask(ctx, cl, fmt.Sprint(rounds), actor.Key[freight.Shipment](fmt.Sprint(i)), freight.Payment{Cents: 1}); err != nil {
					t.Error(err)
				}
			})
		}
		payers.Wait()
	}
	pay()

	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	sinks := []*sink{{t: t, name: "Go"}, {t: t, name: "Python"}, {t: t, name: "TypeScript"}, {t: t, name: "the command"}}
	reading.Go(func() {
		for page, err := range client.Feed[freight.Shipment](ctx, cl, client.FeedOptions{Start: client.FromCopy, States: true, Limit: 50}) {
			if err != nil && ctx.Err() == nil {
				t.Error(err)
			}
			for _, change := range page.Changes {
				var turn uint64
				if change.Turn != nil {
					turn = uint64(change.Turn.Position)
				}
				sinks[0].take(string(change.Key), turn, change.StatePosition, uint64(change.State.Events))
			}
		}
	})
	all, cursorFile := strings.Join(urls, ","), filepath.Join(t.TempDir(), "cursor")
	for i, program := range []*exec.Cmd{python("tests/follow.py", all), in("node", "build/follow.js", all)} {
		reading.Go(func() { sinks[1+i].follow(ctx, program, sinks[1+i].takeWords) })
	}
	feedCommand := func(ctx context.Context, args ...string) {
		args = append(args, "--url", all, "--timeout=2m", "--start=copy", "--states", "--limit=50", "--cursor-file", cursorFile)
		sinks[3].follow(ctx, exec.Command(command, append([]string{"feed", "shipment"}, args...)...), sinks[3].takeJSON)
	}
	// during pays all the while that something is done, and then waits for every reader to have it all.
	during := func(what string, do func()) {
		following, interrupt := context.WithCancel(ctx)
		var follower, payer sync.WaitGroup
		follower.Go(func() { feedCommand(following, "--follow") })
		paying, stop := context.WithCancel(ctx)
		payer.Go(func() {
			for ; paying.Err() == nil; time.Sleep(50 * time.Millisecond) {
				pay()
			}
		})
		func() {
			defer payer.Wait()
			defer stop()
			do()
		}()
		for _, s := range sinks {
			s.await(ctx, rounds, what)
		}
		interrupt()
		follower.Wait()
	}
	during("a start", func() { time.Sleep(time.Second) })
	during("kills", func() {
		for _, n := range c.Nodes {
			n.Kill()
			time.Sleep(time.Second)
			must.Do(t, n.Start())
			must.Do(t, c.AwaitWhole(ctx))
		}
	})
	during("splits", func() {
		for range 2 {
			_, err := c.Add()
			must.Do(t, err)
		}
		for view := new(api.Cluster); view.Shards.Total <= 3; time.Sleep(100 * time.Millisecond) {
			must.Do(t, c.Nodes[0].Get(ctx, "/v1/cluster", view))
		}
		c.Nodes[1].Kill()
		time.Sleep(time.Second)
	})
	pay()
	feedCommand(ctx) // which ends by itself
	if !sinks[3].has(rounds) {
		t.Error("the command ended before it had caught up")
	}
}

// sink is what one reader has got. It fails the test at a gap or a repeat.
type sink struct {
	t    *testing.T
	name string

	mu             sync.Mutex
	copied, turned [fedShipments]uint64
}

// take is for a copy if turn is 0.
func (s *sink) take(key string, turn, statePosition, events uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var i int
	_, err := fmt.Sscan(key, &i)
	copied, last := s.copied[i], s.turned[i]
	follows := turn == 0 && copied == 0 || turn > 0 && (last == 0 && turn <= copied+1 || turn == last+1)
	if err != nil || !follows || statePosition != events || statePosition < turn {
		s.t.Errorf("%s got turn %d of %s, with %d events as of %d, after a copy of %d and turn %d", s.name, turn, key, events, statePosition, copied, last)
	}
	if s.turned[i] = turn; turn == 0 {
		s.copied[i] = statePosition
	}
}

func (s *sink) takeWords(line string) error {
	var key string
	var turn, statePosition, events uint64
	_, err := fmt.Sscan(line, &key, &turn, &statePosition, &events)
	s.take(key, turn, statePosition, events)
	return err
}

func (s *sink) takeJSON(line string) error {
	var record struct {
		api.FeedTurn
		State freight.Shipment `json:"state"`
	}
	err := json.Unmarshal([]byte(line), &record)
	s.take(record.Key, uint64(record.Position), uint64(record.StatePosition), uint64(record.State.Events))
	return err
}

// follow runs a program until it ends, and interrupts it when ctx does.
func (s *sink) follow(ctx context.Context, program *exec.Cmd, take func(line string) error) {
	var complaints strings.Builder
	lines, stdout := io.Pipe()
	program.Stdout, program.Stderr = stdout, &complaints
	if err := program.Start(); err != nil {
		s.t.Error(err)
		return
	}
	defer context.AfterFunc(ctx, func() { _ = program.Process.Signal(os.Interrupt) })()
	go func() { stdout.CloseWithError(program.Wait()) }()
	scanner := bufio.NewScanner(lines)
	for scanner.Scan() {
		if err := take(scanner.Text()); err != nil {
			s.t.Errorf("%s printed %q: %v", s.name, scanner.Text(), err)
		}
	}
	if scanner.Err() != nil && ctx.Err() == nil {
		s.t.Errorf("%s failed: %v\n%s", s.name, scanner.Err(), &complaints)
	}
}

func (s *sink) has(position uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range fedShipments {
		if max(s.copied[i], s.turned[i]) != position {
			return false
		}
	}
	return true
}

func (s *sink) await(ctx context.Context, position uint64, after string) {
	for !s.has(position) && !s.t.Failed() {
		if time.Sleep(20 * time.Millisecond); ctx.Err() != nil {
			s.t.Errorf("after %s, %s never came to position %d", after, s.name, position)
		}
	}
}
