# `--removed` and `--seeds` were read without the options for CSV

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the clients.

**How it showed.** With `--csv-escape backslash` or `--csv`, the same bytes gave one id among the edges and another in the list. The page was not removed, and the job exited with 0 (`csv-options-skip-removed-and-seeds`). A header in such a list got the advice to add `--header`, which does not apply.

**The cause.** Both lists were read with the default settings.

**The fix.** With text ids they are read with the edges' `--csv` and `--csv-escape`. A quoted number was never misread, only refused, so lists of numbers stay as they were. So does `--start`, which Tessera itself writes. The advice is gone. Serving jobs of earlier builds [keep their rules](hidden-file-spoils-common-crawl-layout.md).

**The test.** In `ListsOfIdsTest`, `removedPagesAndSeedsAreReadAsCsvAsTheEdgesAre` and `aListOfNumbersStaysTextAndIsNotToldToAddAHeader`.

**The cost.** Under `--csv` such a list has no comments, spaces are part of an id, and an unquoted id with a comma is refused. A batch job with such a list that is resumed across the upgrade reads it by the new rule, so run it again instead.
A tester confirmed these costs: a line that ends in a space removes nothing and gets no note, and the resumed job may fail for "changed input".
