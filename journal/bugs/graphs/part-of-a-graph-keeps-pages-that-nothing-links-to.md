# A kept part of a graph held on to pages that nothing linked to

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `part-of-a-graph-keeps-pages-that-nothing-links-to`. After `import --where`, a page that was only a target stayed for good if a page that was left out had linked to it too.
The filter gave an empty row to every chosen target of a dropped row, and a saved row keeps its page.

A job that saves the part now first finds the chosen vertices to which no chosen one links, and only those get a row. That costs such an import one more read of the rows, and up to two more bits a vertex on each worker. `GraphHistoriesTest` shows it.
