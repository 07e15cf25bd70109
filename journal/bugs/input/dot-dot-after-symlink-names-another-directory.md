# `link/../x` named another file than it does to the system

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `dot-dot-after-symlink-names-another-directory`.

**Cause.** `Arguments.resolve` shortened paths by their names alone.

**Fix.** At each `..` it asks the system where that leads, and refuses a link to nowhere. This is the one place where the core looks at a real path: options are resolved before any store is at hand.

**Test.** `LocationsTest.dotDotAfterASymbolicLinkLeadsWhereTheSystemSays`.

**Cost.** None.

**Affected.** A job with `..` after a symbolic link in a path read another input, or wrote or replaced another output, than was meant.
