package monitoring_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestDoctorAndLogsTellAFailover(t *testing.T) {
	t.Parallel()
	program := clustertest.Build(t, "cmd/keelhaul")
	c := clustertest.Start(t, cluster.Config{Shards: 120, OwnDisks: true})
	n1, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	doctorSays := func(code int, wants ...string) {
		t.Helper()
		eventually(t, func() error {
			cmd := exec.Command(program, "doctor", "--url", n1.URL)
			out, _ := cmd.CombinedOutput()
			return says(fmt.Sprintf("%sexit %d", out, cmd.ProcessState.ExitCode()), append(wants, fmt.Sprint("exit ", code))...)
		})
	}
	doctorSays(0, "3 of 3 nodes", "Nothing is wrong", "neither encrypted")

	before := len(read(t, n1.Log))
	logSays := func(wants ...string) {
		t.Helper()
		eventually(t, func() error { return says(read(t, n1.Log)[before:], wants...) })
	}
	n3.Kill()
	doctorSays(1, "Down or cut off: n3", "A replica is missing for 120 of 120 shards", "Stop no other node")
	logSays("nodes are down", "took over shards", "in_place_of=[n3]", "some lack a replica")
	must.Do(t, n3.Start())
	logSays("nodes are up", "gave up shards", "to=[n3]", "all its replicas again")
	story := read(t, n1.Log)[before:]
	t.Log("\n" + story)
	if lines := strings.Count(story, "\n"); lines >= 20 {
		t.Errorf("it took %d lines to tell of 20 shards that came and went", lines)
	}

	n2.Kill()
	n3.Kill()
	doctorSays(1, "CRITICAL", "not in touch with a majority", "n2, n3")
	n1.Kill()
	doctorSays(3, "see the end of its log")
}
