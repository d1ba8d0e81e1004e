// Bench reruns Velocity's benchmark beside Redis and the floor, and draws the results. README.md has the method.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"example.com/velocity/bench/internal/floor"
)

// settings are the command line. Default rates and sizes are for 18 server cores, and shrink with fewer.
type settings struct {
	Pieces []string `arg:"" optional:"" enum:"touch,ladder,death,network,cases,age,hot-key,erase,overload,priorities,tail,import,cold,floor,redis,draw" help:"What to run, of ${enum}. The default is all but erase, touch, tail and network."`

	Out            string        `default:"results" type:"path" help:"Folder for results.json, to which runs are added, and the plots."`
	Merge          []string      `type:"existingfile" placeholder:"FILE" help:"Add the runs of another machine: its results.json, or a copy of what it printed. Alone, this only draws."`
	Dir            string        `default:"." type:"existingdir" help:"Where the servers keep their files meanwhile. It must be on the disk to be measured."`
	KeepFreeGB     int64         `name:"keep-free-gb" default:"8" help:"Stop if that disk has less than this free."`
	ServerCores    int           `placeholder:"N" help:"Cores for the servers. The default is 18 of every 32, and at most 18."`
	GeneratorCores int           `default:"12" help:"The most of the other cores that the generator gets."`
	Rates          []int         `placeholder:"N" help:"Events a second of each step of the ladder, for all systems. By default each system has its own."`
	Repeats        int           `default:"1" help:"Runs of each case, and at each step of a ladder."`
	PeerTime       time.Duration `default:"8s" help:"Measured length of a run of Redis or the floor."`
	Verbose        bool          `short:"v" help:"Show the generator's progress."`

	Velocity   string        `group:"Velocity" type:"existingfile" placeholder:"FILE" help:"The binary. By default this repository's is built."`
	Generator  string        `group:"Velocity" type:"existingfile" placeholder:"FILE" help:"The binary that sends the load. By default it is the same."`
	Tools      string        `group:"Velocity" type:"existingdir" placeholder:"DIR" help:"A folder with the programs deep and aging of internal/testing. By default they are built."`
	Label      string        `group:"Velocity" default:"velocity" help:"Its name in the results."`
	Port       int           `group:"Velocity" default:"7500" help:"The first node's port."`
	DevArg     []string      `group:"Velocity" sep:"none" placeholder:"FLAG" help:"Pass a flag to velocity dev, as in --dev-arg=--memory=2GiB."`
	LoadArg    []string      `group:"Velocity" sep:"none" placeholder:"FLAG" help:"Pass a flag to every measured velocity load."`
	Cards      *int          `group:"Velocity" placeholder:"N" help:"Cards to preload, on a fifth as many devices (default 30000000)."`
	Peak       int           `group:"Velocity" placeholder:"N" help:"Events a second for death, cases, overload and tail (default 165000)."`
	Saturation int           `group:"Velocity" placeholder:"N" help:"The rate that overload doubles. The default is the highest that a ladder in the results reached."`
	Duration   time.Duration `group:"Velocity" default:"30s" help:"Measured length of a run. Tail takes ten times as long."`
	Warmup     time.Duration `group:"Velocity" default:"3s" help:"Unmeasured start of a run."`
	Cases      []string      `group:"Velocity" default:"deep,deep+reads,deep+ordinary,deep+4-threads,deep+burst+then-peak,deep+1000+tls,deep+http+1000+tls,deep+grpc+1000+tls,deep+1000+tls+kill,deep+1000+tls+pause,deep+outcomes,deep+outcomes-same-id,go,full,aged" placeholder:"CASE" help:"The cases to run, each as words joined by + and an optional @RATE. README.md lists the words. The default is ${default}."`
	Features   string        `group:"Velocity" type:"existingfile" placeholder:"FILE" help:"A feature file to use in place of the reference features."`
	FullMemory string        `group:"Velocity" default:"5GiB" help:"Each node's memory bound in the full state."`
	Paid       bool          `group:"Velocity" default:"true" negatable:"" help:"After a case, wait for the work that it has left, and measure that too."`
	Profile    bool          `group:"Velocity" help:"Save a CPU profile of the first node near the end of each case, as CASE.pprof beside the results."`
	DeepCards  int           `group:"Velocity" placeholder:"N" help:"Cards in the deep state, beside the same share of the other keys (default 60000000)."`
	DeepDir    string        `group:"Velocity" default:"/dev/shm" type:"path" help:"Where the deep state's base lies meanwhile. It takes 11 GB."`
	Audit      bool          `group:"Velocity" default:"true" negatable:"" help:"Audit each cluster before it is removed."`

	AgedDir    string `group:"Aged" default:"aged" type:"path" help:"Where aged clusters are made, and kept for later runs. It must be on the disk to be measured."`
	AgedEvents int    `group:"Aged" default:"20000000" help:"Events in each 30 days of the history."`
	AgedCards  int    `group:"Aged" default:"10000000" help:"Cards to preload besides."`
	AgedLap    bool   `group:"Aged" default:"true" negatable:"" help:"End the history with a lap."`
	AgedMemory string `group:"Aged" default:"2GiB" help:"Each node's memory bound while it is measured."`

	Imports      []string `group:"Import" enum:"import-jsonl,import-csv,import-alone,import-parquet,import-last-day,import-live" placeholder:"NAME" help:"Run only these of the imports: ${enum}."`
	ImportEvents int      `group:"Import" default:"30000000" help:"Events in each import."`

	ColdCards  int     `group:"Cold" default:"30000000" help:"Cards to preload."`
	ColdMiB    int64   `group:"Cold" name:"cold-mib" default:"1024" help:"Each node's memory bound."`
	ColdCached float64 `group:"Cold" default:"0.2" help:"The share of the runs that is left in the page cache when it is limited."`

	Redis       string   `group:"Redis" default:"redis-server" placeholder:"FILE" help:"redis-server or valkey-server. The default is the one on PATH."`
	RedisSetups []string `group:"Redis" enum:"synced,async,unreplicated" default:"synced,async,unreplicated" help:"Which set-ups to run."`

	FloorNode string `hidden:"" help:"Be one of the floor's nodes, with a journal in this folder."`
}

const shortestRun = 3 * time.Second

// Validate refuses runs that are too short to measure.
func (s *settings) Validate() error {
	if s.Duration < shortestRun || s.PeerTime < time.Second || s.Repeats < 1 || len(s.Rates) > 0 && slices.Min(s.Rates) < 100 {
		return errors.New("--duration must be at least 3s, --peer-time 1s, --repeats 1 and --rates 100")
	}
	if len(strings.Fields(s.Label)) != 1 {
		return errors.New("--label must be one word")
	}
	return nil
}

func main() {
	var s settings
	command := kong.Parse(&s, kong.Name("bench"), kong.Description("Reruns Velocity's benchmark beside Redis and the floor."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if s.FloorNode != "" {
		command.FatalIfErrorf(floor.ServeNode(ctx, s.FloorNode))
		return
	}
	if len(s.Pieces) == 0 && len(s.Merge) == 0 {
		s.Pieces = []string{"ladder", "death", "cases", "hot-key", "overload", "priorities", "import", "cold", "floor", "redis"}
	}
	command.FatalIfErrorf(run(ctx, &s))
}
