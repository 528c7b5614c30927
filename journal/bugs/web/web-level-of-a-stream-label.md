# The web page showed the level WARNING as unknown

**Found by** an independent tester (a model), on clients and connectors.

**Symptom.** Lines of a stream with the label `detected_level="WARNING"` counted as `unknown` in the legend, and had no level in the list.

**Cause.** The page read only `detected_level`. With such a label, the detected level is in `detected_level_extracted`.

**Fix.** If `detected_level` is none of the eight levels, the page uses `detected_level_extracted`.

**Test.** "lines have their detected level, whatever a stream label detected_level calls it" in `TestWebPage`.

**Cost.** The histogram of such streams takes a second query, which reads their lines. Other histograms are unchanged.
