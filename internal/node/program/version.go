package program

import (
	"cmp"
	"encoding/json"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

const module = "github.com/keelhaul/keelhaul"

// Release is Keelhaul's version. "make release" names its files by it, and a test holds
// the manifests of the clients and of the chart to it.
const Release = "0.1.0"

// Build says what a program was made from.
type Build struct {
	Version  string `json:"version"`  // of the program's own module
	Keelhaul string `json:"keelhaul"` // of the runtime in it
	Go       string `json:"go"`
	Platform string `json:"platform"`
	Cgo      bool   `json:"cgo"`
}

// ThisBuild describes the running program.
func ThisBuild() Build {
	b := Build{Keelhaul: Release, Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		b.Version = info.Main.Version
		ours := info.Main.Path == module || info.Main.Path == module+"/connect"
		if ours {
			b.Version = Release // the go command knows it only in a clone that has the tag
		}
		for _, s := range info.Settings {
			switch {
			case s.Key == "CGO_ENABLED":
				b.Cgo = s.Value == "1"
			case ours && s.Key == "vcs.revision":
				b.Version += fmt.Sprintf("+%.8s", s.Value)
			case ours && s.Key == "vcs.modified" && s.Value == "true":
				b.Version += ".dirty"
			}
		}
	}
	b.Version = cmp.Or(b.Version, "unknown")
	return b
}

func (b Build) String() string {
	return fmt.Sprintf("%s\nKeelhaul runtime %s, %s, %s, cgo %t", b.Version, b.Keelhaul, b.Go, b.Platform, b.Cgo)
}

// VersionCommand prints [ThisBuild], as JSON if the program has --json and that is set.
func VersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Show what this program was built from",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			b := ThisBuild()
			if asJSON, _ := cmd.Flags().GetBool("json"); asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(b)
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), cmd.Root().Name(), b)
			return err
		},
	}
}
