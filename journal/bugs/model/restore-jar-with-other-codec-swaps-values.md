# `restore --jar` accepted codecs that it could not compare

Date: 2027-01-09. Status: fixed.

**Found by** reading the check of [the saved schemas](../../decisions/schemas.md). A new jar whose hand-written codec had two fields in the other order was restored with exit status 0, and 3 fetches read as 1800.
If a backup had no schemas and its own jar failed, `Codec.DOUBLE` was accepted in place of `Codec.LONG`.

**Cause.** Two codecs that were both written by hand counted as equal. A former jar that failed was overlooked unless the new one had records or enums.

**Fix.** Another jar needs `--unchecked` in both cases. That includes the state of a loop. It does not include new tables, kernels' arguments, or Tessera's own codecs for tables, such as those of a served table.

**Test.** `RestoredCodeTest.codecThatIsWrittenByHandNeedsTheUsersWordForAnotherJar`, `RestoreCheckTest.plainCodecIsNotTakenOnTrustIfTheFormerJarFails` and the case of this name, all seen to fail without the fix.

**Cost.** A job with such a codec needs `--unchecked` for every new jar, even if the codec is the same. Run `restore` without it first: what can be compared is reported first, except for a loop's state.
