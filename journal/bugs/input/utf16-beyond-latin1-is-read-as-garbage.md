# UTF-16 that began beyond Latin-1 was read as garbage

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the clients.

**How it showed.** `wordcount` counted garbage for Russian text in UTF-16, and exited with 0 (`utf16-beyond-latin1-is-read-as-garbage`). A tar archive named `*.tbz2` was counted too.

**The cause.** The byte order mark counted only before a character of Latin-1 that was no line break.

**The fix.** The mark alone decides, since UTF-8 never has those bytes. `*.tbz`, `*.tbz2` and `*.tzst` are refused as tar archives. Serving jobs of earlier builds [keep their rules](hidden-file-spoils-common-crawl-layout.md).

**The test.** `CompressedInputTest.utf16IsRefusedWhateverItsFirstCharacter`, and `KeptRulesTest`.

**The cost.** None.
