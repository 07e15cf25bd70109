# URLs joined by a wide comma become one page

Date: 2027-01-10. Status: open.

**Found by** an independent check of the last fixes. 0.4.0 has it too. Lists joined by a full-width comma or a thorn, or written as `<URL>, <URL>`, are single pages.

**Cause.** One broken link must not refuse a crawl, so those signs are not taken for joints.

**Left to try.** No fix has been tried. Refuse them if most of the first targets have the same.

**Test.** The case of this name, which is expected to fail.
