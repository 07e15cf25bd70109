# `table top` passed a key's escape characters to the terminal

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials, once. A crawled URL could so clear the screen or change what was shown.

**Cause.** `table top` and `table get` print text as its bytes.

**Fix.** At a terminal they show control characters as `\xNN`. A pipe or a file still gets the exact bytes, which scripts need.

**Test.** `TerminalTest` checks the escaping. No test has a real terminal.
