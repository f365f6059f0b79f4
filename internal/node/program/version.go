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

// Build says what a program was made from. The go command records all of it, so
// there is nothing to stamp at release time.
type Build struct {
	Version  string `json:"version"`  // of the program's own module
	Keelhaul string `json:"keelhaul"` // of the runtime in it
	Go       string `json:"go"`
	Platform string `json:"platform"`
	Cgo      bool   `json:"cgo"`
}

// ThisBuild describes the running program.
func ThisBuild() Build {
	b := Build{Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		b.Version = info.Main.Version
		for _, m := range append(info.Deps, &info.Main) {
			if m.Path == module {
				b.Keelhaul = m.Version
			}
		}
		for _, s := range info.Settings {
			b.Cgo = b.Cgo || s.Key == "CGO_ENABLED" && s.Value == "1"
		}
	}
	b.Version, b.Keelhaul = cmp.Or(b.Version, "unknown"), cmp.Or(b.Keelhaul, "unknown")
	return b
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
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s %s\nKeelhaul runtime %s, %s, %s, cgo %t\n",
				cmd.Root().Name(), b.Version, b.Keelhaul, b.Go, b.Platform, b.Cgo)
			return err
		},
	}
}
