package clients

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// Each script builds a library's package in source, and installs it in the current folder beside its driver.
var installScripts = map[string]string{
	// Debian's repository of plugins lets Maven work offline.
	"java": `
		mvn --quiet --batch-mode --offline -Dmaven.repo.local=/usr/share/maven-repo --file "$source" compiler:compile jar:jar
		cp "$source"/target/velocity-client-*.jar velocity-client.jar
		jar --list --file velocity-client.jar | grep 'META-INF/maven/.*/pom.xml'
		javac -Xlint:all -Werror -cp velocity-client.jar -d . "$source/driver/Driver.java"`,
	"python": `
		pyproject-build --no-isolation --wheel --outdir . "$source"
		python3 -m pip install --no-index --target . velocity_client-*.whl
		test -e velocity_client/py.typed
		cp "$source/driver/driver.py" .`,
	"typescript": `
		npm ci --prefix "$source" --prefer-offline --no-audit --no-fund
		npm pack "$source"
		npm install --prefix . --offline --no-audit --no-fund ./velocity-client-*.tgz
		cp "$source"/driver/* .
		"$source/node_modules/.bin/tsc" --typeRoots "$source/node_modules/@types"`,
}

// A form is one way to call a library.
type form struct {
	name, library string
	argv          []string // of its driver
}

var forms = []form{
	{"java", "java", []string{"java", "-Djdk.net.hosts.file=hosts", "-cp", "velocity-client.jar:.", "Driver"}},
	{"python", "python", []string{"python3", "driver.py", "blocking"}},
	{"asyncio", "python", []string{"python3", "driver.py", "asyncio"}},
	// python-loops is a Python that has uvloop and gevent.
	{"uvloop", "python", []string{"python-loops", "driver.py", "uvloop"}},
	{"gevent", "python", []string{"python-loops", "driver.py", "gevent"}},
	{"node", "typescript", []string{"node", "driver.mjs"}},
}

// startDrivers installs every library outside the checkout, and starts a driver for each form.
func startDrivers(tb testing.TB) (drivers []*driver) {
	for _, program := range []string{"java", "javac", "mvn", "python3", "python-loops", "pyproject-build", "node", "npm"} {
		needs.Program(tb, program)
	}
	if _, err := os.Stat("/usr/share/maven-repo/org/apache/maven/plugins/maven-jar-plugin"); err != nil {
		needs.Missing(tb, err)
	}
	sources, installed := tb.TempDir(), tb.TempDir()
	var installs errgroup.Group
	for library, script := range installScripts {
		command := exec.CommandContext(tb.Context(), "bash", "-euo", "pipefail", "-c", script)
		command.Dir = filepath.Join(installed, library)
		command.Env = append(os.Environ(), "source="+filepath.Join(sources, library))
		must.Succeed(tb, os.Mkdir(command.Dir, 0o700))
		must.Succeed(tb, copySource(library, sources))
		installs.Go(func() error {
			output, err := command.CombinedOutput()
			if err != nil {
				tb.Logf("installing the library for %s:\n%s", library, output)
			}
			return err
		})
	}
	must.Succeed(tb, installs.Wait())
	for _, f := range forms {
		drivers = append(drivers, startDriver(tb, f, filepath.Join(installed, f.library)))
	}
	return drivers
}

// copySource leaves out what earlier builds have made.
func copySource(library, into string) error {
	return filepath.WalkDir(library, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case slices.Contains([]string{"node_modules", "build", "target"}, entry.Name()):
			return fs.SkipDir
		case entry.IsDir():
			return os.Mkdir(filepath.Join(into, path), 0o700)
		}
		return os.WriteFile(filepath.Join(into, path), must.Get(os.ReadFile(path)), 0o600)
	})
}
