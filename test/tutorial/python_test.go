package tutorial_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/solo"
)

// TestPythonTutorial saves each file and runs each command. If $RELEASE names the folder of a release's files, as under
// "make release-check", it installs those as the page says. Otherwise it uses the clone's library and programs.
func TestPythonTutorial(t *testing.T) {
	t.Parallel()
	sh, release := newShell(t), os.Getenv("RELEASE")
	if release == "" {
		_, env := clustertest.PythonActors(t)
		sh.must("export '" + strings.Join(env, "' '") + "'")
		sh.must(fmt.Sprintf(`export PATH="%s:$PATH"`, filepath.Dir(clustertest.Build(t, "cmd/keelhaul"))))
	}
	follow(t, sh, read(t, "clients/python/ACTORS.md"), release)
	if release == "" {
		sh.must("mypy --strict --cache-dir .cache app.py test_app.py")
	}
}

// TestTypeScriptTutorial is the same for a page that leaves the commands that use the actors to Python's.
func TestTypeScriptTutorial(t *testing.T) {
	t.Parallel()
	sh, release := newShell(t), os.Getenv("RELEASE")
	if release == "" {
		library, env := clustertest.TypeScriptActors(t)
		sh.must("export '" + strings.Join(env, "' '") + "'")
		sh.must(fmt.Sprintf(`export PATH="%s:$PATH"`, filepath.Dir(clustertest.Build(t, "cmd/keelhaul"))))
		sh.save("package.json", `{"type": "module"}`)
		sh.must(fmt.Sprintf(`mkdir node_modules; ln -s '%s' node_modules/keelhaul`, library))
		sh.must(fmt.Sprintf(`ln -s '%[1]s/node_modules/zod' '%[1]s/node_modules/@types' node_modules`, library))
	}
	_, shared, _ := strings.Cut(read(t, "clients/python/ACTORS.md"), "### Run them")
	shared, _, _ = strings.Cut(shared, "### Change them")
	shared = regexp.MustCompile(`\$ keelhaul-node dev .*\n`).ReplaceAllString(shared, "")
	if !strings.Contains(shared, "$ keelhaul send ") {
		t.Fatal("Python's page no longer sends anything under \"Run them\"")
	}
	follow(t, sh, read(t, "clients/typescript/ACTORS.md")+shared, release)
	sh.must(`perl -pi -e 's/owed_cents: /currency: z.string().default("EUR"), $&/' meters.ts; tsc`)
	changed := step{command: "keelhaul get account/ada", want: []string{`currency "EUR"`, "owed_cents 300"}}
	eventually(t, func() error { return changed.check(sh.run(changed.command)) })
}

func follow(t *testing.T, sh shell, page, release string) {
	page = strings.NewReplacer("127.0.0.1", solo.IP(), "RELEASE", release).Replace(page)
	for _, b := range blocks(page) {
		if name := regexp.MustCompile(`^(?:#|//) (\S+)\n`).FindStringSubmatch(b.text); name != nil {
			sh.save(name[1], b.text)
			continue
		} else if b.language == "sh" && release == "" {
			continue
		}
		for _, s := range b.steps() {
			if command, background := strings.CutSuffix(s.command, " &"); background {
				dev := sh.start(command)
				eventually(
					t,
					func() error { return step{want: []string{"The cluster is ready at ..."}}.check(dev(), nil) },
				)
			} else if strings.HasPrefix(s.command, "keelhaul get ") { // we type faster than the cluster restarts
				eventually(t, func() error { return s.check(sh.run(s.command)) })
			} else {
				must.Do(t, s.check(sh.run(s.command)))
			}
		}
	}
}
