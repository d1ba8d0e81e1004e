package statuspage

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func (p tab) findHighest(feature, over string) {
	p.t.Helper()
	p.expect("#feature", feature)
	p.evaluate(fmt.Sprintf(`document.getElementById("over").value = ""; document.getElementById("feature").value = %q`, feature))
	p.submit("#over", over)
}

func TestAnAdminSeesAnEarlierAttackWithItsBuckets(t *testing.T) {
	const shop = `<img src=x onerror=alert(1)>`
	browser, features := findBrowser(t), filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(features, []byte(`
fields: {device: key, shop: label, amount: integer}
features:
  - {name: spend, events: auth, by: shop, sum: amount, window: 24h, bucket: 1h}
  - {name: tries, events: auth, by: [device, shop], window: 24h, bucket: 1h}`), 0o600))
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 2, TLS: true, Features: features})
	hour := time.Now().UTC().Truncate(time.Hour)
	send := func(device string, hoursAgo, count int, amount int64) {
		for i := range count {
			body := fmt.Sprintf(`{"id":"%s-%d-%d","type":"auth","time":%d,"fields":{"device":%[1]q,"shop":%[5]q,"amount":%d}}`,
				device, hoursAgo, i, hour.Add(-time.Duration(hoursAgo)*time.Hour).UnixMilli(), shop, amount)
			expectStatus(t, c.Admin, c.Nodes[0].Addr, "/v1/events?timeout_ms=30000", body, http.StatusOK)
		}
	}
	send("bot", 12, 8, 0)
	send("bot", 1, 2, -1)
	send("customer", 3, 1, 1<<53+3)

	page := openTab(t, browser, "https://"+c.Nodes[0].Addr, trusting(t, c, c.Nodes[0]))
	page.submit("#token", must.Get(security.ReadToken(c.CredentialsFile(security.Admin.String()+security.TokenSuffix))))
	page.findHighest("tries", "")
	label := regexp.QuoteMeta(shop)
	page.expect("#highest-keys", fmt.Sprintf(`^[0-9a-f]{24} %s 10 [0-9a-f]{24} %[1]s 1$`, label))
	page.expect("#highest-note", `^The highest values of tries, as of [^.]*\.$`)
	// Each bar is described by its title, its height in pixels, and the third of the plot that it starts in.
	const bars = `[...document.querySelectorAll("#highest-keys tr:first-child rect")].map((bar) => {
		const box = bar.getBoundingClientRect(), plot = bar.parentNode.getBoundingClientRect();
		return [bar.textContent, Math.round(box.height), Math.floor(3 * (box.left - plot.left) / plot.width)].join();
	}).join("; ")`
	want := fmt.Sprintf("8 from %s UTC,40,1; 2 from %s UTC,10,2", hour.Add(-12*time.Hour).Format(time.DateTime), hour.Add(-time.Hour).Format(time.DateTime))
	if got := page.evaluate(bars); got != want {
		t.Errorf("the bars are %q, want %q", got, want)
	}

	page.findHighest("spend", "")
	page.expect("#highest-keys", "^"+label+" 9,007,199,254,740,993$")
	page.findHighest("tries", "10")
	page.expect("#highest-note", "^No key was found for tries")
	page.expect("#highest-keys", "^$")
}
