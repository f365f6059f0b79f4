package security_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/internal/transport/sealed"
)

func (w *world) rotate(want keys.Step) {
	if step, err := w.keys.Rotate(); err != nil || step != want {
		w.Fatalf("rotated to step %d, want %d: %v", step, want, err)
	}
	if want == keys.Accepted {
		w.trust()
	}
}

func TestKeysRotateUnderLoad(t *testing.T) {
	run(t, true, func(w *world) {
		// A thief has the old keys, and is connected already.
		thief := w.impostor(strangerIP, sealed.Network(w.ring(strangerIP, w.keys)))
		defer thief.Close()
		thief.charges()
		old := w.admin
		w.rotate(keys.Accepted)

		config := workload.Config{Recorder: checker.NewRecorder(), Dial: w.net.Host(operatorIP).Dial, Credentials: w.admin, Seed: 1, Rate: 50}
		for _, n := range w.nodes {
			config.Nodes = append(config.Nodes, workload.Node{Name: n.name, URL: n.url})
		}
		load := workload.New(config)
		defer load.Close()
		ctx, stop := context.WithCancel(w.ctx)
		stopped := make(chan struct{})
		go func() { load.Run(ctx); close(stopped) }()

		spread := func() { // slowly, so that the nodes disagree for longer than a lease
			for _, n := range w.nodes {
				w.copyKeys(w.keys, n)
				time.Sleep(6 * time.Second)
			}
		}
		spread()
		w.rotate(keys.Used)
		spread()
		if !thief.charges() {
			w.Error("a connection with the old keys should work until the last step")
		}
		w.rotate(keys.Done)
		spread()
		for _, connection := range []string{"the open connection", "a new one"} {
			if thief.charges() {
				w.Error("the old keys still work, on", connection)
			}
		}
		w.pay(old, 0)

		stop()
		<-stopped
		w.must(load.Settle(w.ctx))
		history := config.Recorder.History()
		w.must(checker.Check(history).Err(checker.Minority, checker.Disks, checker.Resumption))
		var slowest time.Duration
		for _, send := range history.Sends {
			if send.Uncertain() {
				w.Fatalf("a send got %d %s", send.Status, send.Code)
			}
			if send.Served() {
				slowest = max(slowest, send.Return-send.Call)
			}
		}
		w.Logf("%d sends, none uncertain; the slowest took %v of virtual time", len(history.Sends), slowest)
	})
}

func TestTokensComeAndGo(t *testing.T) {
	run(t, true, func(w *world) {
		send := []api.Role{api.RoleSend}
		first := w.token(api.Grant{Name: "first", Roles: send}, time.Time{})
		second := w.token(api.Grant{Name: "second", Roles: send}, time.Now().Add(20*time.Second))
		w.pay(first, 200)
		w.pay(second, 200)

		w.must(w.keys.RevokeToken("first"))
		w.publish()
		w.pay(first, 401)
		w.pay(second, 200)

		for _, damaged := range []string{keys.TokensFile, keys.ClusterFile} {
			w.put(w.nodes[0], damaged, []byte("[{"))
			time.Sleep(2 * time.Second)
			w.pay(first, 401)
			w.pay(second, 200)
		}

		time.Sleep(20 * time.Second)
		w.pay(second, 401)
	})
}

func TestTheGoClientChangesItsToken(t *testing.T) {
	run(t, true, func(w *world) {
		send := []api.Role{api.RoleSend}
		first := w.token(api.Grant{Name: "first", Roles: send, Types: []string{"shipment"}}, time.Time{})
		second := w.token(api.Grant{Name: "second", Roles: send}, time.Time{})
		trust, err := client.Trusting(w.keys.Path(keys.CAFile))
		w.must(err)
		if _, err := client.New(client.Config{URLs: []string{"http://10.0.0.1" + apiPort}, Token: first.Token}); err == nil {
			w.Error("the client would send its token in the clear")
		}
		c, err := client.New(client.Config{URLs: []string{w.nodes[0].url}, TLS: trust, Token: first.Token, Dial: w.net.Host(operatorIP).Dial})
		w.must(err)
		defer c.Close()
		pay := func(id string) error {
			_, err := c.Send(w.ctx, client.Message{Type: "shipment", Key: "box", Name: "payment", ID: id, Body: []byte(`{"cents": 1}`)})
			return err
		}

		w.must(pay("1"))
		w.must(w.keys.RevokeToken("first"))
		w.publish()
		if problem, _ := errors.AsType[*client.Error](pay("2")); problem == nil || problem.Code != client.CodeUnauthenticated {
			w.Errorf("a revoked token, on a connection that was open, got %v", problem)
		}
		c.SetToken(second.Token)
		w.must(pay("2"))
	})
}
