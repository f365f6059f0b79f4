package clients_test

import (
	"os"
	"os/exec"
	"testing"
)

func TestEveryClientGetsPastTheFirstAddressOfAName(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "--net", "--mount", "nft", "list", "ruleset").Run(); err != nil {
		t.Skipf("it needs root, unshare and nft: %v", err)
	}
	compile := typeScriptWorkspace(t)("npx", "tsc")
	play := exec.CommandContext(t.Context(), "python3", "test/clients/onename/run.py")
	play.Dir, play.Env = "../..", append(os.Environ(), "TS_CLIENT="+compile.Dir)
	for _, step := range []*exec.Cmd{compile, play} {
		if output, err := step.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", step, err, output)
		}
	}
}
