# Globs read other files than they named

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. Wildcards in the working directory's own name were expanded, and `{_old,new}` left `_old` out
(`glob-matches-other-files`). A glob also read output that was not committed, unless it matched several files
(`glob-reads-uncommitted-output`), because only what it matched was checked.

Leading directories that exist as they are written are now taken literally. A hidden name is kept from wildcards, not from the whole
pattern. Every directory that a glob searches is checked for `_temporary` and `_staging-*`. `ListingTest` shows them. It costs one request
for each leading part with a wildcard. A glob that searches a directory into which a job is writing is now refused, even if it would match
nothing there.

Results of such globs may come from other files, or from only some.
