# A directory on S3 was missed

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. An empty object with a directory's name, as some copying tools leave, was taken for the input,
and the directory was skipped with exit 0 (`s3-empty-object-hides-directory`). A directory whose listing began with an empty page was said
not to exist (`s3-empty-first-page-hides-directory`). `S3Files.describe` stopped at the object, or at the first page.

It now looks for keys below an empty object, or below any name with a final slash, and follows the pages. `S3FilesTest` shows both.
Describing an empty object costs one more request.

Results from such a directory and at least one other input lack that directory's records.
