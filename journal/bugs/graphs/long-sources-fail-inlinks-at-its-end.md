# `inlinks --publish` failed at its end for one long row

Date: 2027-01-10. Status: fixed.

Found by a review of 0.2.0. The limit on `--top` takes a URL for 128 bytes, so a page with 300 sources of 15 KB failed the job after all its work.

A published list now ends at the last source that fits, and a warning counts such pages. An `--output` of the same job has the same lines. It costs a second look at the names of lines with over 128 sources. `InlinksTest.longSourcesAreCutToWhatAPublishedRowHolds` shows it.
