package stage

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// outcome is how a command ended.
type outcome struct {
	exit           int
	stdout, stderr string
}

func (s *stage) execute(ctx context.Context, program string, env []string, args ...string) outcome {
	ctx, cancel := context.WithTimeout(ctx, 70*time.Second)
	defer cancel()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, filepath.Join(s.Bin, program), args...)
	command.Stdout, command.Stderr, command.Env = &stdout, &stderr, append(os.Environ(), env...)
	if err := command.Run(); err != nil {
		stderr.WriteString(err.Error())
	}
	return outcome{command.ProcessState.ExitCode(), strings.TrimSpace(stdout.String()), stderr.String()}
}

// keelhaul runs the operator's command against a node, as an admin. It is killed when the context ends.
func (s *stage) keelhaul(ctx context.Context, n *node, args ...string) outcome {
	return s.execute(ctx, "keelhaul", []string{
		"KEELHAUL_URL=" + n.url(), "KEELHAUL_CA=" + s.path("keys", "ca.crt"), "KEELHAUL_TOKEN_FILE=" + s.path("keys", "admin.token"),
		"AWS_ENDPOINT_URL=" + storeURL, "AWS_ACCESS_KEY_ID=audit", "AWS_SECRET_ACCESS_KEY=audit", "AWS_REGION=us-east-1",
	}, args...)
}

// exits runs the command, and records a case of its exit code for a check.
func (s *stage) exits(check string, want int, n *node, args ...string) outcome {
	o := s.keelhaul(context.Background(), n, args...)
	s.expect(check, "the exit code of keelhaul "+strings.Join(args, " "), want, o.exit, o.stdout, o.stderr)
	return o
}

// operate runs a command that must succeed, and returns what it printed.
func (s *stage) operate(n *node, args ...string) string {
	return s.exits("operate", 0, n, args...).stdout
}

func (s *stage) makeKeys() {
	o := s.execute(context.Background(), "keelhaul", nil, "keys", "new", s.path("keys"))
	s.expect("operate", "the exit code of keelhaul keys new", 0, o.exit, o.stderr)
	token, err := os.ReadFile(s.path("keys", "admin.token"))
	must(err)
	s.admin = strings.TrimSpace(string(token))
	s.secrets = append(s.secrets, s.admin)
	s.web = newWeb(s.path("keys", "ca.crt"))
}

// found starts the nodes and makes a cluster of them.
func (s *stage) found() {
	each(s.nodes(), (*node).start)
	s.initialise()
}

func (s *stage) initialise() {
	args := []string{"init", "--nodes", strconv.Itoa(s.plan.nodes)}
	if s.plan.replicas > 0 {
		args = append(args, "--replicas", strconv.Itoa(s.plan.replicas))
	}
	if s.plan.shards > 0 {
		args = append(args, "--shards", strconv.Itoa(s.plan.shards))
	}
	if s.plan.retention > 0 {
		args = append(args, "--retention", s.plan.retention.String())
	}
	s.operate(s.nodes()[0], args...)
	s.awaitWhole("init")
}
