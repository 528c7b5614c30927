# One extreme sample blanked the chart

**Found by** an independent tester (a model), on the web page.

**Cause.** The ticks overflowed or underflowed, and infinite values were skipped without a notice.

**Fix.** The scale is computed from halves, its ticks are clamped, and a warning names infinite values.

**Test.** "extreme values are drawn, and infinite ones are named", in `web_selection.test.js`.
