package clients

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

// A driver is a small program that calls one library as a scorer would.
//
// It reads a line of commands with tabs between them, runs them at once, and prints a line of their results likewise.
// A command is a verb and KEY=VALUE words, in which \uXXXX is a UTF-16 unit. A result is such words too.
//
//	connect to=ADDRESS,... [ca=FILE] [token=TEXT]    gives connected=true, false or misuse
//	clock ahead=MS                                   sets the clock that stamps events
//	record id=ID [type=TYPE] [time=MS] [strict=yes]  with the words of counts
//	counts show=NAME,... [features=NAME,...] [timeout=MS] [text.FIELD=VALUE] [int.FIELD=VALUE] [bool.FIELD=VALUE]
//	       [window=FEATURE from=MS [to=SECONDS_AGO]]
//	name host=NAME records=IP,...|silent             sets what a look-up gives
//	lookups                                          gives silent=N, the look-ups that wait for an answer
//	threads allowed=true|false                       sets whether the library can start a thread
//	bare port=PORT request=TEXT                      writes to a socket and reads once, without the library
//
// A call gives mistake=CODE:FIELD, or else outcome, sends, duplicate, time, warnings, window, from, since, micros, each feature of
// show, and the age of the first. TypeScript adds json, that feature's value in JSON.stringify. Python has two more commands:
//
//	fork                    has a child use the client while the parent does, and gives child=raised and answered=20
//	interrupt to=ADDRESS    closes a new client at each line of a call in turn, as a signal handler might, and gives lines=N
type driver struct {
	form
	process *exec.Cmd
	input   io.Writer
	output  *bufio.Reader
}

var errDriverGone = errors.New("the driver has died or hung")

// words are the KEY=VALUE words of a command or a result.
type words map[string]string

func parseWords(text string) words {
	parsed := words{}
	for word := range strings.FieldsSeq(text) {
		key, value, _ := strings.Cut(word, "=")
		parsed[key] = value
	}
	return parsed
}

// startDriver fails the test if the program ever complains, or doesn't end when its input does.
func startDriver(tb testing.TB, f form, dir string) *driver {
	var complaints bytes.Buffer
	process := exec.Command(f.argv[0], f.argv[1:]...) //nolint:noctx // it must end by itself
	process.Dir, process.Stderr = dir, &complaints
	input := must.Get(process.StdinPipe())
	d := &driver{form: f, process: process, input: input, output: bufio.NewReader(must.Get(process.StdoutPipe()))}
	must.Succeed(tb, process.Start())
	tb.Cleanup(func() {
		defer d.killIfStuck().Stop()
		_ = input.Close()
		if err := process.Wait(); err != nil || complaints.Len() > 0 {
			tb.Errorf("%s ended with %v:\n%s", f.name, err, &complaints)
		}
	})
	return d
}

func (d *driver) killIfStuck() *time.Timer {
	return time.AfterFunc(devtest.Patience, func() { _ = d.process.Process.Kill() })
}

func (d *driver) obey(commands ...string) (results []words, _ error) {
	defer d.killIfStuck().Stop()
	fmt.Fprintln(d.input, strings.Join(commands, "\t"))
	line, err := d.output.ReadString('\n')
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDriverGone, err)
	}
	for result := range strings.SplitSeq(line, "\t") {
		results = append(results, parseWords(result))
	}
	return results, nil
}
