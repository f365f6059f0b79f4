package clients_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

func testErasure(t *testing.T, node string, tell teller) {
	const want = "pay 1\nerase 2 1 2\nread 2 0\npay 3\nerase 2 1 2\nread 3 7\n"
	if got := tell(t, node, keyOf(t), "pay=5", "erase=1", "read", "pay=7", "erase=1", "read"); got != want {
		t.Errorf("it was told:\n%s", got)
	}
}

func eraseInGo(ctx context.Context, c *client.Client, key string, id int) ([]any, error) {
	ack, err := c.Send(ctx, client.Erasure("shipment", key, fmt.Sprint(id)))
	if err != nil {
		return nil, err
	}
	told := []any{ack.Position}
	for turn, err := range c.History(ctx, "shipment", key, 1) {
		if err != nil {
			return nil, err
		} else if turn.Erased {
			told = append(told, turn.Position)
		}
	}
	return told, nil
}

func TestCommandErasesOnlyOnceConfirmed(t *testing.T) {
	t.Parallel()
	command, node := clustertest.Build(t, "cmd/keelhaul"), clustertest.Start(t, cluster.Config{Nodes: 1}).Nodes[0].URL
	for _, step := range []struct {
		flags, typed string
		fails        bool
		read         string // after a payment of 5, and the command
	}{
		{"--id=1", "no\n", true, "read 1 5\n"},
		{"--id= --yes", "", true, "read 2 10\n"},
		{"--id=1", "yes\n", false, "read 4 0\n"},
		{"--id=1 --yes", "", false, "read 5 5\n"},
		{"--yes", "", false, "read 7 0\n"},
	} {
		tellInGo(t, node, "box", "pay=5")
		erase := exec.Command(command, append([]string{"erase", "shipment/box", "--url", node}, strings.Fields(step.flags)...)...)
		erase.Stdin = strings.NewReader(step.typed)
		said, err := erase.CombinedOutput()
		if read := tellInGo(t, node, "box", "read"); (err != nil) != step.fails || read != step.read {
			t.Fatalf("%+v: %s%s%v", step, read, said, err)
		}
	}
}
