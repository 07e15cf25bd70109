# A list of vertices was misread

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. `vertex-list-is-misread` shows two mistakes. A list with words in its second column was taken
for Common Crawl's list of names, even if `--vertices-column` chose the ids, and the names were cut at spaces. And `--header-line
after-comments`, which is about the edges, made the list's first id a header.

Now `--vertices-column` makes it a plain list, tabs set off a name if there are any, and the first line of a list is a header only if it is
a word. `TabsTest` shows the three. There is no cost.

Earlier outputs may have names in place of ids, names that are cut short, or lack the list's first vertex.
