# Codecs merged different keys

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `string-codec-merges-different-keys`. `Codec.STRING` wrote half of a
surrogate pair as `?`, so different keys became one. Reading found the same loss in maps: `Codec.mapOf` and `Codec.ofRecord`
sorted a map through a `TreeMap`, which merges keys that compare as equal but are not, such as the decimals 1.0 and 1.00.

Strings are now encoded as WTF-8, which is UTF-8 for all well-formed text, so saved tables keep their bytes. An output cannot hold
such a half, so a field with one now fails the job, where it was written as `?`. `Codec.mapOf` tells such keys apart by their
bytes, and `Codec.ofRecord` refuses the map. `CodecTest` and `CaughtErrorsTest.halfOfASurrogatePairInAFieldFailsTheJob` show
these.

`ids().parse` also took such a half for the vertex `?`. It now finds none, as `SameAnswerTest` shows.

The cost, not measured, is one more pass over each string. Earlier results may be wrong if a job cut strings in the middle of a
character beyond the BMP, or had such keys in a map. Keys that were saved as `?` stay so.
