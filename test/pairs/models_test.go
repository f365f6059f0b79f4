package pairs

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

func TestNoReleaseInPythonLosesOrMisreadsAValue(t *testing.T) {
	t.Parallel()
	clustertest.RunPython(t, "models.py", fmt.Sprint(*first), fmt.Sprint(*count))
}

func TestNoReleaseInTypeScriptLosesOrMisreadsAValue(t *testing.T) {
	t.Parallel()
	clustertest.RunTypeScript(t, "models.js", fmt.Sprint(*first), fmt.Sprint(*count))
}
