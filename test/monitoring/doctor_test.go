package monitoring_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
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
	logSays("nodes are down", "took over shards", "some lack a replica")
	eventually(t, func() error {
		// Either survivor may win any of the elections. If n1 says that it won where n2 is
		// preferred, it must go on to give those shards to n2, which shows that it was true.
		story := read(t, n1.Log)[before:]
		if last := story[strings.LastIndex(story, "took over shards"):]; strings.Contains(last, `in_place_of="[n2 n3]"`) {
			return says(last, "gave up shards", "to=[n2]")
		}
		return says(story, "in_place_of=[n3]")
	})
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
