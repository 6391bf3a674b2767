package dashboard_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

var screenshotDirectory = flag.String("screenshots", "", "save screenshots of the dashboard in this directory")

// browser is one tab of headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) *browser {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		sandboxtest.SkipIfUnavailable(t, err)
	}
	// The only pages are those of the test's own servers, whose authority the browser does not know.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.IgnoreCertErrors, chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.WSURLReadTimeout(time.Minute))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 3*time.Minute)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(func() {
		cancelTab()
		cancelAllocator()
		cancelTimeout()
	})
	started := &browser{t, ctx}
	started.perform(chromedp.EmulateViewport(1440, 900))
	return started
}

func (b *browser) perform(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

func evaluate[Result any](b *browser, expression string) Result {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[Result](expression))
	if err != nil {
		b.t.Fatalf("evaluate %s: %v", expression, err)
	}
	return result
}

func (b *browser) waitUntil(expression string) {
	b.t.Helper()
	for deadline := time.Now().Add(time.Minute); !evaluate[bool](b, "Boolean("+expression+")"); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("timed out waiting until %s; the page shows:\n%s", expression, evaluate[string](b, "document.body.innerText"))
		}
	}
}

func (b *browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("((element) => element?.checkVisibility() && element.innerText.includes(%q))(document.querySelector(%q))", text, selector))
}

// clickAt clicks with the mouse at an offset from the top left corner of the element that expression finds.
func (b *browser) clickAt(expression string, offsetX, offsetY float64) {
	b.t.Helper()
	b.waitUntil(expression)
	corner := evaluate[[2]float64](b, fmt.Sprintf("((element) => { element.scrollIntoView({block: 'nearest'}); const box = element.getBoundingClientRect(); return [box.x, box.y]; })(%s)", expression))
	b.perform(chromedp.MouseClickXY(corner[0]+offsetX, corner[1]+offsetY))
}

// clickText clicks the first visible element that matches selector and has the text.
func (b *browser) clickText(selector, text string) {
	b.t.Helper()
	b.clickAt(fmt.Sprintf("[...document.querySelectorAll(%q)].find((element) => element.checkVisibility() && element.textContent === %q)", selector, text), 5, 8)
}

// submitField types text into a field and presses Enter.
func (b *browser) submitField(selector, text string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelector(%q)?.checkVisibility()", selector))
	evaluate[string](b, fmt.Sprintf("((field) => { field.focus(); return field.value = %q; })(document.querySelector(%q))", text, selector))
	b.perform(chromedp.KeyEvent("\r"))
}

func (b *browser) saveScreenshot(name string) {
	b.t.Helper()
	if *screenshotDirectory == "" {
		return
	}
	image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}
