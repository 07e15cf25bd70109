# A resumed commit replaces copied parts that have no marker

Date: 2027-01-09. Status: open.

**Found by** an independent check of [the fix for a whole output](cancelled-earlier-claim-lets-resume-replace-a-later-output.md). It also shows on 25a9d41d.

**Cause.** Once an earlier claim has gone, `PreparedOver` takes changed parts without a `_SUCCESS` for that claim's unfinished commit.

**Fix.** None has been tried. A claim that has begun to commit keeps its staging directory, so the parts are foreign if every earlier claim has gone and this commit did not revoke it.

**Test.** The open case of this name.
