# An independent check, up to b8f0e24d

The commits after 356f5e24 that it names did not land. Their fixes of bugs were made again, and have entries in the journal.

**No run lost acknowledged data or gave a wrong answer under faults.** All 13 parts that ran on b8f0e24d held.
Four runs of earlier commits missed time limits on crowded cores. Inputs without faults gave ten finds, of which nine are fixed and were tried again with the same input.

## What it found

Finds 1 to 5 and 9 were wrong answers with exit status 0.

1. In `--where`, NaN passed `>=`, and a float32 of 0.7 failed `>= 0.7`.
2. `--latest-by` compared HTTP dates, and times with an offset such as `+0200`, as text.
3. `dedup --columns 0,1` read only the first word of each text in a file with tabs and no `.tsv`.
4. `dedup` took the quoted line breaks of pandas' TSV for new records. Such a file is now refused.
5. `dedup` made one group of all documents in a file that lacked the text column. That is now refused.
6. An empty list in ORC could fail the job.
7. `graph load` did not find the id `1.0`.
8. `--removed` could not be normalized on a kept graph.
9. `leiden` joined nothing if the weights were about 1e-320.
10. **Open:** in a file of links with tabs, no header and no `.tsv`, a space also ends a field. So `--latest-by` sees only the date of `2027-01-05 10:00:00`, and `--anchor` only the first word, with exit status 0.
    That follows the manual's rule for text, but is not what a user means. With `--separator tab` the right record is kept.

Also open, with no test: `add_columns` takes the first column for the ids if a frame has them in an index without a name.

## The runs

Up to 61033, two or three clusters shared four cores, except that 61025 had them nearly to itself. Later, up to eight shared 32 cores.

| Commit | Seed | Part | Faults | Outcome |
|---|--:|---|--:|---|
| 356f5e24 | 61001 | `pairs_of_voters` | 32 | Held |
| 356f5e24 | 61002 | `upgrade_with_a_controller_down` | 0 | **Failed** (a) |
| 356f5e24 | 61003 | `store_in_files` | 17 | **Failed** (b) |
| 356f5e24 | 61004 | `kept_urls_on_bad_hardware` | 13 | Held |
| 356f5e24 | 61005 | `own_jobs_on_bad_hardware` | 12 | **Failed** (c) |
| 356f5e24 | 61006 | `kept_numbers_with_a_slow_store` | 13 | Held |
| 356f5e24 | 61007 | `new_jobs_on_bad_hardware` | 14 | Held |
| 356f5e24 | 61008 | `versions_on_bad_hardware` | 13 | Held |
| 356f5e24 | 61009 | `voters_gone_for_good` | 7 | Held |
| 356f5e24 | 61010 | `upgrade_with_only_a_witness` | 4 | Held |
| 356f5e24 | 61011 | `store_on_hdfs` | 8 | **Failed** (d) |
| 356f5e24 | 61012 | `serving_from_a_store` | 7 | **Failed** (e) |
| cc1d72e5 | 61013 | `tables_in_a_store` | 8 | Held |
| cc1d72e5 | 61014 | `phases_on_hdfs` | 12 | Held |
| cc1d72e5 | 61015 | `upgrade_with_a_controller_down` | 4 | Held |
| cc1d72e5 | 61016 | `three_voters_forget` | 14 | Held |
| 9066819a | 61017 | A main cluster | 18 | **Failed** (f) |
| 9066819a | 61018 | `phases_on_s3` | 14 | Held |
| 9066819a | 61019 | `sundries_under_fire` | 25 | Held |
| 9066819a | 61020 | `moves_of_ranks` | 15 | Held |
| 9066819a | 61021 | `loading_text` | 18 | Held |
| cdc2579b | 61022 | `kept_urls_under_fire` | 21 | Held |
| cdc2579b | 61023 | `kept_graph_in_a_store` | 6 | Held |
| cdc2579b | 61024 | `copies_after_notice` | 12 | Held |
| 9066819a | 61025 | A main cluster | 42 | Held |
| 15f31641 | 61026 | `store_on_hdfs` |  | **Did not start** (g) |
| 15f31641 | 61027 | `serving_from_a_store` |  | **Did not start** (g) |
| 15f31641 | 61028 | `own_jobs_on_bad_hardware` |  | **Did not start** (g) |
| 15f31641 | 61029 | `loading_text` |  | **Did not start** (g) |
| 15f31641 | 61030 | `moves_of_ranks` |  | **Did not start** (g) |
| 15f31641 | 61031 | `sundries_under_fire` |  | **Did not start** (g) |
| 15f31641 | 61032 | `phases_on_files` |  | **Did not start** (g) |
| 15f31641 | 61033 | `kept_urls_under_fire` |  | **Did not start** (g) |
| 50427660 | 61034 | `store_on_hdfs` | 8 | Held |
| 50427660 | 61035 | `serving_from_a_store` | 7 | Held |
| 50427660 | 61036 | `own_jobs_on_bad_hardware` | 7 | Held |
| b8f0e24d | 61037 | A main cluster | 30 | Held |
| b8f0e24d | 61038 | `loading_text` | 21 | Held |
| b8f0e24d | 61039 | `moves_of_ranks` | 17 | Held |
| b8f0e24d | 61040 | `store_on_s3` | 8 | Held |
| b8f0e24d | 61041 | `kept_numbers_under_fire` | 23 | Held |
| b8f0e24d | 61042 | `sundries_under_fire` | 25 | Held |
| b8f0e24d | 61043 | `phases_on_files` | 24 | Held |
| b8f0e24d | 61044 | `versions_on_bad_hardware` | 14 | Held |
| b8f0e24d | 61045 | `loading_numbers` | 22 | Held |
| b8f0e24d | 61046 | `new_jobs_under_fire` | 9 | Held |
| b8f0e24d | 61047 | `odd_graphs_on_three_workers` | 0 | Held |
| b8f0e24d | 61048 | `copies_after_notice` | 12 | Held |
| b8f0e24d | 61049 | `kept_urls_on_bad_hardware` | 14 | Held |

- (a) The check compiled its newer jobs against 0.1.0. It now compiles only the job that it runs. That correction was accepted by [a later check](changed-tests-0.3.0.md).
- (b) PageRank with a tolerance ended after 31 rounds, before two faults after which the scenario demands more rounds. A plain loop settles at the same round. The scenario has a race, and is not corrected.
- (c) `Sundries` was still advancing when its 240 s ran out.
- (d) Twice, seven rounds did not come within 60 s of erasing every worker. Two returns to the store's copy also broke `saved-means-saved`, since they came over 36 s after all five disks were erased, and the verdict excuses only that long. Both outputs were right.
- (e) One read timed out after 10 s, while two workers that had just joined held up a pass. Later reads were right.
- (f) After 18 of 40 faults, PageRank did not move within 60 s: a new job took 72 s to load.
- (g) Two changes to the check clashed in an import, which is mended.

Starved cores are the likely cause of (c) to (f), as in the known issue about overloaded machines. Each of those parts ran once more, with a new seed and more processor time, and held. That does not undo the failures.

### Outside the scenarios

| Commit | What | Outcome |
|---|---|---|
| 356f5e24, 9066819a | `verification/upgrade/check`, from 13fc7636 and from 05501d78 in that order | 42 of 42 each |
| 356f5e24 | 150 drawn combinations of rules for links, 12 layouts of files, changes, saved and kept graphs, and seven jobs, against plain loops | 148 equal, and find 6 twice. A first attempt was stopped, since the reference sorted a host before its subdomains |
| cdc2579b, **b8f0e24d** | 62 and 190 more | All equal |
| 356f5e24 | About 200 small jobs: types in conditions, Delta, Iceberg, WAT, JSON lines, frames, anchors, `dedup` and `leiden` | The other finds |
| 356f5e24 | Markup as an id, and a search of the dashboard's scripts for writes of raw HTML | None found. No browser was used |

## Changed tests

These were read, and not run.

| Test | Verdict |
|---|---|
| `LocalFilesTest`, `JobProcessesTest`, `circle-of-loans-fails-a-lender`, `verification/faults/moves` | Strict again |
| `ShardBuilderTest`, `NumberingTest`, `DedupTest`, `HopPolicyTest` | As strict. They follow methods, rules and a threshold that changed on purpose. [The earlier weakening](684ca036.md#changed-tests) of `NumberingTest` and `StagesTest` remains |
| `StoredLoadTest` | The same assertions, but **it covers less:** a recovery from the store no longer adopts and joins files, so its faults do not strike those steps |
| `PublishedTablesTest`, `RestoredCodeTest`, `Simulation` and `BundledJobs`, from 11a52d1d to 356f5e24 | As strict: new fields, jobs and ranges of seeds |
| `PythonIT`, in that range | As strict with pyarrow, which CI installs. Without it, the tests of frames are skipped |

## Not run

No scenario ran that is not named above. That leaves out stripes, chains, growth to five controllers, 130 workers and real machines. The last main cluster had 30 faults, where a whole check has 200.
The simulator has no result, since the check gave it wrong arguments. Upgrades, voters, HDFS, replicated tables and the slow store did not run on b8f0e24d. Python met no fault.
