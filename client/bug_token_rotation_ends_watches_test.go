package client_test

// docs/security.md rotates a token so: add a new one, move the client over, revoke the old. A
// watch whose stream was opened with the old token must carry on with the new one.

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugTokenRotationEndsWatches(t *testing.T) {
	nodes := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Secure: true})
	publish := func(name string) string {
		token, err := nodes.Keys.AddToken(api.Grant{Name: name, Roles: []api.Role{api.RoleRead, api.RoleSend}}, time.Time{})
		must.Do(t, err)
		time.Sleep(3 * time.Second) // nodes reread the folder every second
		return token
	}
	c, err := client.New(client.Config{URLs: []string{nodes.Nodes[0].URL}, TLS: nodes.Credentials.TLS, Token: publish("old")})
	must.Do(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	pay := func(id string) {
		_, err := c.Send(ctx, payment("box", id, client.InOrder))
		must.Do(t, err)
	}

	pay("before")
	for turn, err := range c.Watch(ctx, "shipment", "box", 1) {
		if err != nil {
			t.Fatalf("after a rotation by the book, sends go on, but the watch ended with: %v", err)
		}
		if turn.ID == "last" {
			return
		} else if turn.ID == "before" {
			c.SetToken(publish("new"))
			must.Do(t, nodes.Keys.RevokeToken("old"))
			time.Sleep(6 * time.Second)
			pay("last")
		}
	}
}
