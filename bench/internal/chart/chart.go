// Package chart draws a benchmark's results.
package chart

import (
	"fmt"
	"image/color"
	"maps"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"example.com/velocity/bench/internal/results"
)

// The range of the latency axis, in milliseconds. Anything slower is drawn on its top edge.
const (
	fastest = 0.1
	slowest = 1000
	target  = 2
)

var (
	// palette can be told apart by colour-blind readers.
	palette = []color.Color{
		color.RGBA{0, 114, 178, 255}, color.RGBA{213, 94, 0, 255}, color.RGBA{0, 158, 115, 255},
		color.RGBA{204, 121, 167, 255}, color.RGBA{230, 159, 0, 255}, color.RGBA{86, 180, 233, 255},
		color.Black, color.Gray{Y: 150},
	}
	guide = draw.LineStyle{Color: color.Gray{Y: 90}, Width: 0.75, Dashes: []vg.Length{4, 3}}
)

// Ladder draws p99 against load: a dot for every run, and for each ladder a line through its medians.
// The path's extension picks the format, such as .svg or .png.
func Ladder(runs []*results.Run, path string) error {
	p := newPlot("p99 latency against load", "offered load, thousand events/s")
	var lines []string
	for _, run := range runs {
		if !slices.Contains(lines, run.Line()) {
			lines = append(lines, run.Line())
		}
	}
	for i, line := range lines {
		var dots plotter.XYs
		for _, run := range runs {
			if run.Line() == line {
				dots = append(dots, point(run.Offered/1000, run.P99))
			}
		}
		ink := palette[i%len(palette)]
		p.Add(&plotter.Scatter{XYs: dots, GlyphStyle: draw.GlyphStyle{Color: ink, Radius: 2.5, Shape: draw.CircleGlyph{}}})
		addLine(p, line, ink, medians(dots))
	}
	return save(p, path)
}

func medians(dots plotter.XYs) (line plotter.XYs) {
	byLoad := map[float64][]float64{}
	for _, dot := range dots {
		byLoad[dot.X] = append(byLoad[dot.X], dot.Y)
	}
	for _, load := range slices.Sorted(maps.Keys(byLoad)) {
		slices.Sort(byLoad[load])
		line = append(line, plotter.XY{X: load, Y: byLoad[load][len(byLoad[load])/2]})
	}
	return line
}

// Timeline draws a run's latency second by second, with its marks.
func Timeline(run *results.Run, path string) error {
	series, err := run.Series()
	if err != nil {
		return err
	}
	p := newPlot(fmt.Sprintf("%s at %.0f events/s: p99 %.2f ms, %.4f%% of answers ok, %d wrong",
		run.Line(), run.Offered, run.P99, 100*run.OKShare, run.Wrong), "seconds")
	var p50, p99, worst plotter.XYs
	for _, s := range series {
		middle := float64(s.Second) - 0.5
		p50, p99, worst = append(p50, point(middle, s.P50)), append(p99, point(middle, s.P99)), append(worst, point(middle, s.Max))
	}
	addLine(p, "slowest", palette[4], worst)
	addLine(p, "p99", palette[0], p99)
	addLine(p, "p50", palette[2], p50)
	for i, mark := range run.Marks {
		if err := addMark(p, mark, slowest/float64(int(2)<<(i%3))); err != nil {
			return err
		}
	}
	return save(p, path)
}

func addMark(p *plot.Plot, mark results.Mark, height float64) error {
	label, err := plotter.NewLabels(plotter.XYLabels{
		XYs: plotter.XYs{point(mark.Second, height)}, Labels: []string{" " + mark.What},
	})
	if err != nil {
		return err
	}
	p.Add(label, &plotter.Line{XYs: plotter.XYs{point(mark.Second, fastest), point(mark.Second, slowest)}, LineStyle: guide})
	return nil
}

func newPlot(title, xLabel string) *plot.Plot {
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	plotter.DefaultFont = plot.DefaultFont
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, xLabel, "milliseconds"
	p.Legend.XOffs, p.Legend.YOffs = -8, 4
	var ticks plot.ConstantTicks
	for _, ms := range []float64{fastest, 0.2, 0.5, 1, target, 5, 10, 20, 50, 100, 200, 500, slowest} {
		ticks = append(ticks, plot.Tick{Value: ms, Label: fmt.Sprint(ms)})
	}
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, ticks
	p.X.Tick.Marker = plot.TickerFunc(labelEveryTick)
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{Y: 210}, color.Gray{Y: 210}
	p.Add(grid, &plotter.Function{F: func(float64) float64 { return target }, Samples: 2, LineStyle: guide})
	return p
}

func labelEveryTick(low, high float64) []plot.Tick {
	ticks := plot.DefaultTicks{}.Ticks(low, high)
	for i := range ticks {
		ticks[i].Label = fmt.Sprintf("%.4g", ticks[i].Value)
	}
	return ticks
}

func point(x, ms float64) plotter.XY { return plotter.XY{X: x, Y: min(max(ms, fastest), slowest)} }

func addLine(p *plot.Plot, name string, ink color.Color, points plotter.XYs) {
	line := &plotter.Line{XYs: points, LineStyle: draw.LineStyle{Color: ink, Width: 1.5}}
	p.Add(line)
	p.Legend.Add(name, line)
}

func save(p *plot.Plot, path string) error {
	p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = 0, p.X.Max*1.15, fastest, slowest
	return p.Save(9*vg.Inch, 4.5*vg.Inch, path)
}
