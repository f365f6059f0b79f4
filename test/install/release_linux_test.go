//go:build release

package install_test

import (
	"debug/buildinfo"
	"debug/macho"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/node/program"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/solo"
)

// installed is a terminal with the programs of one Linux archive on its path, under QEMU if they are
// another processor's. $FILES begins the name of each file of the release, and $IP is its own address.
func installed(t *testing.T, arch string) terminal {
	t.Parallel()
	bin := t.TempDir()
	sh := newTerminal(t, bin)
	sh.env = append(sh.env, "FILES="+filepath.Join(clone, "out/release/keelhaul-"+program.Release), "IP="+solo.IP(), "BIN="+bin, "ARCH="+arch)
	sh.run(`tar -xzf "$FILES-linux-$ARCH.tar.gz" --strip-components 1 -C "$BIN"`)
	if arch != runtime.GOARCH {
		qemu := map[string]string{"amd64": "qemu-x86_64-static", "arm64": "qemu-aarch64-static"}[arch]
		sh.run(`cd "$BIN"; for p in keelhaul keelhaul-connect parcelwise; do
			mv $p $p.real; printf '#!/bin/sh\nexec ` + qemu + ` -0 "$0" "$0.real" "$@"\n' >$p; chmod +x $p
		done`)
	}
	return sh
}

// secureCluster starts three nodes by the shell function "node", and founds their cluster.
const secureCluster = `
for i in 0 1 2; do
	node --name n$i --keys keys --listen $IP:74${i}0 --http $IP:770$i --join $IP:7400,$IP:7410,$IP:7420 --log-level warn &
done
export KEELHAUL_URL=https://$IP:7700 KEELHAUL_CA=keys/ca.crt KEELHAUL_TOKEN_FILE=keys/admin.token KEELHAUL_TIMEOUT=2m
keelhaul init --nodes 3
`

const parcelwise = `keelhaul keys new keys; node() { parcelwise serve --data n$i --feed "$@"; }` + secureCluster + "unset -f node\n"

const feeTwice = `
for i in 1 2; do keelhaul send shipment/box customs_fee '{"account": "acme", "cents": 900}' --id fee; done
keelhaul get shipment/box
`

func TestChecksumsCoverEveryFile(t *testing.T) {
	installed(t, runtime.GOARCH).run(`cd "${FILES%/*}"; sha256sum --check --strict SHA256SUMS; test $(wc -l <SHA256SUMS) = $(ls keelhaul[-_]* | wc -l)`)
}

func TestLinuxArchivesTakeAFeeToAWebhook(t *testing.T) {
	t.Parallel()
	for _, arch := range []string{"amd64", "arm64"} {
		t.Run(arch, func(t *testing.T) {
			sh := installed(t, arch)
			for _, name := range []string{"keelhaul", "keelhaul-connect", "parcelwise"} {
				sh.run(name+" version", "^"+name+" "+program.Release+"\n")
			}
			sh.run(`grep -h -e 'Apache License' "$BIN/LICENSE"; grep -A5 '== .*/memberlist' "$BIN/THIRD-PARTY-LICENSES"`, "Mozilla Public License")
			hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), `"box"`) {
					_ = os.WriteFile(filepath.Join(sh.dir, "posted"), body, 0o600) // or the script fails
				}
			}))
			defer hook.Close()
			sh.run(parcelwise+feeTwice+`cat >connect.yaml <<END
keelhaul: {urls: ["$KEELHAUL_URL"], ca: keys/ca.crt, token: {file: keys/admin.token}}
sinks: [{name: hook, types: [shipment], webhook: {url: "`+hook.URL+`", cursors: cursors}}]
END
				keelhaul-connect run connect.yaml &
				until test -e posted; do kill -0 $!; sleep 0.1; done`, `fees_cents +900\n`)
		})
	}
}

// Nothing here can run them.
func TestMacArchivesHoldProgramsForTheirProcessors(t *testing.T) {
	sh := installed(t, runtime.GOARCH)
	for arch, cpu := range map[string]macho.Cpu{"amd64": macho.CpuAmd64, "arm64": macho.CpuArm64} {
		sh.run(`tar -xzf "$FILES-darwin-` + arch + `.tar.gz" --strip-components 1`)
		for _, name := range []string{"keelhaul", "keelhaul-connect", "parcelwise"} {
			path := filepath.Join(sh.dir, name)
			file := must.Get(macho.Open(path))
			defer file.Close()
			if from := must.Get(buildinfo.ReadFile(path)).Path; file.Cpu != cpu || file.Type != macho.TypeExec || filepath.Base(from) != name {
				t.Errorf("%s for %s is a %v for %v, built from %s", name, arch, file.Type, file.Cpu, from)
			}
		}
	}
}

func TestTheSourceArchiveLeadsToASecureCluster(t *testing.T) {
	sh := installed(t, runtime.GOARCH)
	sh.run(`tar -xzf "$FILES-source.tar.gz"; keelhaul new billing --source keelhaul-*-source`)
	sh.followReadme("billing")
}

func TestAGitURLLeadsToASecureCluster(t *testing.T) {
	sh := installed(t, runtime.GOARCH)
	sh.run(`git clone -q --depth 1 "file://$CLONE" keelhaul; CGO_ENABLED=0 go build -C keelhaul -o "$BIN/" ./cmd/keelhaul
		keelhaul new billing --source keelhaul`)
	sh.followReadme("billing")
}

func TestTheWheelChargesOnce(t *testing.T) {
	chargeFromPython(t, `--no-index "$FILES-py3-none-any.whl"`)
}

func TestPythonFromAGitURLChargesOnce(t *testing.T) {
	chargeFromPython(t, `"git+file://$CLONE@$(git -C "$CLONE" rev-parse HEAD)#subdirectory=clients/python"`)
}

func chargeFromPython(t *testing.T, pipArgs string) {
	installed(t, runtime.GOARCH).run(`python3 -m venv venv; venv/bin/pip install `+pipArgs+`; ls venv/lib/*/site-packages/keelhaul/py.typed
`+parcelwise+`venv/bin/python - <<END
import keelhaul
with keelhaul.Client(["$KEELHAUL_URL"], ca="keys/ca.crt", token="$(cat keys/admin.token)") as client:
    box = client.actor("shipment", "box")
    for _ in range(2):
        box.send("customs_fee", {"account": "acme", "cents": 900}, id="fee")
    print("charged", box.read().state["fees_cents"])
END`, "charged 900\n")
}

func TestTheNpmPackageChargesOnce(t *testing.T) {
	chargeFromNode(t, `npm install --offline --no-audit "$FILES-npm.tgz"`)
}

// npm cannot name a folder within a git URL.
func TestTypeScriptFromACloneChargesOnce(t *testing.T) {
	chargeFromNode(t, `git clone -q --depth 1 "file://$CLONE" clone; (cd clone/clients/typescript; npm install --no-audit)
		npm install --offline --no-audit ./clone/clients/typescript`)
}

func chargeFromNode(t *testing.T, install string) {
	installed(t, runtime.GOARCH).run(`echo {} >package.json; `+install+`; ls node_modules/keelhaul/dist/index.d.ts
`+parcelwise+`NODE_EXTRA_CA_CERTS=keys/ca.crt node --input-type module <<END
import { Client } from "keelhaul";
import "keelhaul/node";
const box = new Client({ urls: ["$KEELHAUL_URL"], token: "$(cat keys/admin.token)" }).actor("shipment", "box");
for (let i = 0; i < 2; i++) await box.send("customs_fee", { account: "acme", cents: 900 }, { id: "fee" });
console.log("charged " + (await box.read()).state.fees_cents);
END`, "charged 900\n")
}

func TestTheChartRendersWithTheReleasesImage(t *testing.T) {
	installed(t, runtime.GOARCH).run(`helm lint --strict "$FILES-chart.tgz"; helm template parcelwise "$FILES-chart.tgz" --kube-version 1.35.0`,
		"kind: StatefulSet", `image: "?parcelwise:`+program.Release)
}

type imageConfig struct {
	User                  string
	Env, Entrypoint, Cmd  []string
	ExposedPorts, Volumes map[string]struct{}
}

// unpackImage leaves an image's files in image/rootfs. It reads them with other tools than wrote them.
func (sh terminal) unpackImage(arch string) imageConfig {
	sh.run(`skopeo copy "docker-archive:$FILES-image-$ARCH.tar:parcelwise:` + program.Release + `" oci:layout:it
		umoci unpack --image layout:it image; skopeo inspect --config oci:layout:it >config.json`)
	var image struct {
		Architecture string
		Config       imageConfig
	}
	must.Do(sh.t, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(sh.dir, "config.json"))), &image))
	if image.Architecture != arch {
		sh.t.Errorf("the image for %s says %s", arch, image.Architecture)
	}
	return image.Config
}

func TestImagesAgreeWithTheArchivesAndTheDockerfile(t *testing.T) {
	t.Parallel()
	for _, arch := range []string{"amd64", "arm64"} {
		t.Run(arch, func(t *testing.T) {
			sh := installed(t, arch)
			c := sh.unpackImage(arch)
			sh.run(`tar -xzf "$FILES-linux-$ARCH.tar.gz"; diff -r -x '*LICENSE*' keelhaul-* image/rootfs/usr/local/bin`)
			dockerfile := string(must.Get(os.ReadFile(filepath.Join(clone, "deploy/Dockerfile"))))
			for _, line := range []string{
				"USER " + c.User,
				"ENV " + strings.Join(c.Env[1:], " "), // Docker adds the PATH by itself
				"VOLUME " + strings.Join(slices.Sorted(maps.Keys(c.Volumes)), " "),
				"EXPOSE " + strings.Join(slices.Sorted(maps.Keys(c.ExposedPorts)), " "),
				fmt.Sprintf("ENTRYPOINT %q\nCMD %q", c.Entrypoint, c.Cmd),
			} {
				if !strings.Contains(dockerfile, "\n"+line+"\n") {
					t.Errorf("the Dockerfile lacks the image's %s", line)
				}
			}
		})
	}
}

// cluster has each node run as the image's user, with its variables, and in a root with only its files and the keys.
func (c imageConfig) cluster(entrypoint string) string {
	return fmt.Sprintf(`keelhaul keys new keys; cp -r keys image/rootfs; chown -R %[1]s image/rootfs/keys
		node() {
			cp -al image/rootfs root$i; mkdir -p root$i/proc root$i/dev/shm
			unshare --mount sh -ec 'mount -t proc proc $0/proc; mount -t tmpfs shm $0/dev/shm; exec "$@"' root$i \
				env -i %[2]s "$(command -v chroot)" --userspec %[1]s root$i %[3]s %[4]s "$@"
		}`, c.User, strings.Join(c.Env, " "), entrypoint, strings.Join(c.Cmd, " ")) + secureCluster
}

func TestTheImageRunsACluster(t *testing.T) {
	sh := installed(t, runtime.GOARCH)
	c := sh.unpackImage(runtime.GOARCH)
	sh.run(c.cluster(c.Entrypoint[0])+feeTwice, `fees_cents +900\n`)
}

func TestAUsersProgramInTheImageHasTimeZonesAndAuthorities(t *testing.T) {
	sh := installed(t, runtime.GOARCH)
	c := sh.unpackImage(runtime.GOARCH)
	sh.run(`CGO_ENABLED=0 go build -C "$CLONE" -o "$PWD/image/rootfs/usr/local/bin/" ./test/install/testdata/depot`)
	sh.run(c.cluster("depot")+`keelhaul send depot/d look '{"Zone": "America/Chicago"}' --id look`, `"12:00-05:00"`, `"Authorities":\d{2,}`)
}
