# Commas in sources became the separator

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. `com,example,www)/ http://b.com/ Read more` gave the pages `com` and `example`. No release has it.

**Cause.** A rule for `id|id|title` fitted these lines too.

**Fix.** The rule is undone. Both kinds of line have one shape, and refusing it would stop files that 0.2.0 read rightly.

**Test.** The case of this name, and `AmbiguousTextTest.sourcesBeforeATargetAndATextMayHoldBars`. Only the case was seen to fail without the fix.

**Cost.** `id|id|title` needs `--separator` again, and is [refused without it where the lines can tell](bars-in-titles-hide-the-separator.md).
