# The legend selected other lines if a stream label and the metadata had different levels

**Found by** an independent tester (a model), on clients.

**Cause.** A filter on `detected_level` matches either value, and the page excluded only stream labels that are not lowercase.

**Fix.** A click first fetches the values of that stream label, and the filter excludes the other levels among them. It is unchanged for a tenant without the label.

**Test.** "a level in the legend selects its lines if a stream label and the metadata have different levels", in `web_selection.test.js`.
