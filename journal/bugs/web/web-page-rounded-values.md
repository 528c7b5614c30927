# The web page rounded values, and cut the labels of an axis

**Found by** an independent tester (a model), on the web page.

**How it showed.** 1234567890123 was shown as 1,234,567,890,120. The axis for 0.000000123 read "000005".

**Cause.** Values had 12 significant digits, and the axis had a fixed width and no exponents.

**Fix.** Values have all their digits. Very small and very large ones have an exponent, and the margin follows the longest label.

**Tests.** The browser test "values are exact, and the labels of the axis are whole".

**Cost.** A rate can have 17 digits.
