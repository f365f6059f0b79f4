package clients_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// A story is steps that a client takes with one shipment. Each prints a line: its name, and what it was told.
//
//	pay=CENTS     the position of a payment
//	crowd=N       those of N payments at once to other shipments, which may share a batch
//	read          the position, and the cents paid
//	history=FROM  every position
//	erase=ID      the position of an erasure, and those of the turns that are then erased
//	watch=FROM    the first position
//
// A step that fails prints its error's code. So one story, with one right transcript, serves all clients.
type teller func(t *testing.T, urls, key string, steps ...string) (transcript string)

func TestAllClientsAreToldTheTruth(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, cluster.Config{Nodes: 1}).Nodes[0].URL
	for name, prepare := range map[string]func(*testing.T) teller{
		"Go":     func(*testing.T) teller { return tellInGo },
		"Python": func(t *testing.T) teller { return tellBy(pythonWorkspace(t), "tests/story.py") },
		"TypeScript": func(t *testing.T) teller {
			in := typeScriptWorkspace(t)
			run(t, in("node_modules/.bin/tsc"))
			run(t, in("node_modules/.bin/tsc", "-p", "test"))
			return tellBy(in, "node", "build/story.js")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell := prepare(t)
			t.Run("behind a hostile proxy", func(t *testing.T) { testProxies(t, node, tell) })
			t.Run("behind a proxy that tidies paths", func(t *testing.T) { testTidiedPath(t, node, tell) })
			t.Run("of a state that is slow to show", func(t *testing.T) { testSlowState(t, node, tell) })
			t.Run("of a history across a recovery", func(t *testing.T) { testRecoveredHistory(t, tell) })
			t.Run("of a history whose end is lost", func(t *testing.T) { testHistoryOfLostTurns(t, tell) })
			t.Run("of an erasure", func(t *testing.T) { testErasure(t, node, tell) })
			t.Run("as a watch begins", func(t *testing.T) { testWatchStart(t, node, tell, name == "TypeScript") })
			t.Run("as a watch begins late", func(t *testing.T) { testWatchWhoseQuestionIsLateOnItsWay(t, node, tell) })
		})
	}
}

// keyOf gives each test a shipment of its own.
func keyOf(t *testing.T) string { return strings.ReplaceAll(t.Name(), "/", "-") }

func tellBy(command func(args ...string) *exec.Cmd, program ...string) teller {
	return func(t *testing.T, urls, key string, steps ...string) string {
		cmd := command(append(append(program[:len(program):len(program)], urls, key), steps...)...)
		var transcript strings.Builder
		cmd.Stdout, cmd.Stderr = &transcript, t.Output()
		must.Do(t, cmd.Start())
		defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
		if err := cmd.Wait(); err != nil {
			t.Errorf("the program failed: %v", err)
		}
		return transcript.String()
	}
}

func tellInGo(t *testing.T, urls, key string, steps ...string) (transcript string) {
	c, err := client.New(client.Config{URLs: strings.Split(urls, ",")})
	must.Do(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for _, step := range steps {
		step, text, _ := strings.Cut(step, "=")
		number, _ := strconv.Atoi(text)
		told, err := stepInGo(ctx, c, key, step, number)
		if problem, ok := errors.AsType[*client.Error](err); ok && !errors.Is(err, client.ErrUnknown) {
			told = []any{problem.Code}
		} else if err != nil {
			told = []any{err}
		}
		transcript += fmt.Sprintln(append([]any{step}, told...)...)
	}
	return transcript
}

func stepInGo(ctx context.Context, c *client.Client, key, step string, number int) (told []any, err error) {
	pay := func(key string, cents int) (any, error) {
		ack, err := c.Send(ctx, client.Message{Type: "shipment", Key: key, Name: "payment", Body: fmt.Appendf(nil, `{"cents":%d}`, cents)})
		return ack.Position, err
	}
	switch step {
	case "erase":
		return eraseInGo(ctx, c, key, number)
	case "pay":
		position, err := pay(key, number)
		return []any{position}, err
	case "crowd":
		told, errs := make([]any, number), make([]error, number)
		var payers sync.WaitGroup
		for i := range number {
			payers.Go(func() { told[i], errs[i] = pay(fmt.Sprint(key, "-", i), 1) })
		}
		payers.Wait()
		return told, errors.Join(errs...)
	case "read":
		now, err := c.Read(ctx, "shipment", key)
		var state map[string]any
		_ = json.Unmarshal(now.State, &state) // if it is no object, the transcript shows that
		return []any{now.Position, state["paid_cents"]}, err
	case "history":
		for turn, err := range c.History(ctx, "shipment", key, uint64(number)) {
			if told = append(told, turn.Position); err != nil {
				return nil, err
			}
		}
	case "watch":
		for turn, err := range c.Watch(ctx, "shipment", key, uint64(number)) {
			return []any{turn.Position}, err
		}
	}
	return told, nil
}
