package statuspage

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func findBrowser(t *testing.T) string {
	t.Helper()
	return needs.Program(t, "chromium", "chromium-browser", "google-chrome")
}

// A tab is a page in a headless browser of its own.
type tab struct {
	t   *testing.T
	ctx context.Context
}

// watchForErrors notes what the page's script throws, and what its content security policy blocks.
const watchForErrors = `{
	window.errors = [];
	addEventListener("error", (e) => errors.push(e.message));
	addEventListener("unhandledrejection", (e) => errors.push(String(e.reason)));
	new ReportingObserver((reports) => errors.push(...reports.map((r) => JSON.stringify(r.body))),
		{types: ["csp-violation"], buffered: true}).observe();
}`

func openTab(t *testing.T, browser, url string, extra ...chromedp.ExecAllocatorOption) tab {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser), chromedp.StartTimeout(devtest.Patience),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	ctx, stop := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), append(options, extra...)...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	page := tab{t, ctx}
	must.Succeed(t, chromedp.Do(ctx, chromedp.EmulateViewport(1360, 900)))
	page.do(chromedp.Navigate(url))
	page.evaluate(watchForErrors + `""`)
	t.Cleanup(func() {
		if errs := page.evaluate(`(window.errors ?? []).join("\n")`); errs != "" {
			t.Errorf("the page had errors:\n%s", errs)
		}
	})
	return page
}

// trusting makes the browser accept one node's certificate, as it would with the cluster's authority installed.
func trusting(t *testing.T, c *devcluster.Cluster, n *devcluster.Node) chromedp.ExecAllocatorOption {
	t.Helper()
	pair, err := tls.LoadX509KeyPair(c.CredentialsFile(n.Name+".pem"), c.CredentialsFile(n.Name+".key"))
	must.Succeed(t, err)
	sum := sha256.Sum256(pair.Leaf.RawSubjectPublicKeyInfo)
	return chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(sum[:]))
}

func (p tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, devtest.Patience)
	defer cancel()
	must.Succeed(p.t, chromedp.Do(ctx, steps...))
}

func (p tab) evaluate(script string) string {
	p.t.Helper()
	result, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](script))
	must.Succeed(p.t, err)
	return result
}

// submit types into a form's empty input, and presses Enter.
func (p tab) submit(selector, text string) {
	p.t.Helper()
	p.do(chromedp.WaitVisible(selector), chromedp.SendKeys(selector, text+"\r"))
}

// expect waits until the visible text of the elements, with single spaces, matches. It returns the pattern's groups.
func (p tab) expect(selector, pattern string) (groups []string) {
	p.t.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility()).map((e) => e.innerText ?? e.textContent).join(" ")`, selector)
	devtest.Eventually(p.t, func() error {
		text := strings.Join(strings.Fields(p.evaluate(script)), " ")
		groups = regexp.MustCompile(pattern).FindStringSubmatch(text)
		if groups == nil {
			return fmt.Errorf("%s shows %q, want %s", selector, text, pattern)
		}
		return nil
	})
	return groups[1:]
}
