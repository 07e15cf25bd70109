# Quotes stayed in edges and seeds named like parts

Date: 2027-01-09. Status: fixed. [The manifest](../../decisions/output-manifest.md) has since removed its cost.

**Found by** an independent check of bd83d6be, which caused it. No release has it. The line `"a"`, tab, `1` of pandas or R in `part-00000.tsv` gave the page `"a"`, with its quotes.

**Cause.** A part whose lines were one quoted id and numbers was taken for a job's results, whatever read it.

**Fix.** That rule is gone. Keeping it for `graph load` alone would misread the same files there.

**Test.** `ExportedFilesTest.idsThatAllHaveQuotesLoseThemInFilesNamedLikeParts`, and the case of this name.

**Cost.** [The rarer bug](name-of-a-part-misleads-about-quotes.md) that the rule had fixed is open again.
