# `./tessera package DIR` deleted what any `lib/files.txt` listed

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636. It has no case.

**Cause.** A file of that name was taken as proof that the directory was a package.

**Fix.** The list must name Tessera's own files, and nothing outside `lib/`. Otherwise the directory is refused.

**Test.** `PackageScriptTest`.

**Cost.** None.

**Affected.** The files that another program's `DIR/lib/files.txt` listed were deleted.
