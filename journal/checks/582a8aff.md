# An independent check, up to 582a8aff

**It found one loss of acknowledged data, which is fixed, and a remedy in the manual that destroyed data.** On 582a8aff, the last commit to change the system, every promise held
in the nine parts that were run: 148 faults, 9,472 saved updates, 6,847 reads and 60 batch jobs. No run gave a wrong or stale answer. Most scenarios were [not run](#not-run).

## What it found

1. **`cluster grow` could lose acknowledged updates with two disks.** One controller changed over to five 40 ms before the others, which went on saving without it. Those two were then erased, and the cluster stopped for good.
   e372edca fixed it. The case is `two-disks-lost-as-cluster-grows`.
2. **Good disks that were put back were overwritten.** Three controllers had lost more than they survive, and had rightly stopped. The third had meanwhile written to its older records, and won the election.
   Only the manual changed: it says to empty that controller first. The known issue is `third-controller-overwrites-disks-that-were-put-back`.
3. **With one of three workers cut off from the other two, no update was saved for 35 s.** The manual's figures add up to about 23 s. That was one run, on a busy machine. In two others the cut lasted 25 s, and nothing was saved in it.
   It is within this check's limit of 60 s, and its cause was not looked for.

## The runs

All ran on six to twelve cores of one shared machine, whose 32 cores had load averages of 14 to 250. One to six clusters ran at a time. A number is the count of faults.

| Commit | Seed | Parts | Outcome |
|---|--:|---|---|
| 978f13aa | 57101, 57102 | A main cluster (6), `two_controller_disks` (2) | **Stopped by hand** after five minutes, since they starved without start-up caches. No verdict |
| 978f13aa | 57103 | `growth_with_lost_disks` (1), `three_voters_forget` (3) | **Failed:** finds 1 and 2 |
| 978f13aa | 57103 | `copies_on_three_workers` (14) | **Failed, by the check's mistake** (a) |
| 978f13aa | 57103 | `pairs_of_voters` (32), `voters_gone_for_good` (7), `growth_with_kills` (9), `upgrade_with_only_a_witness` (4), `copies_after_deaths_and_drains` (18) | Held |
| df893c30 | 57104 | A main cluster (60) | Held. 2,604 updates, 14,008 leases, 16 batch jobs, 14 restored backups. All moved again after 55 s at worst, of the 60 allowed |
| df893c30 | 57106 | `three_voters_that_are_up` (10), `growth_with_lost_stragglers` (4) | Held, the second although find 1 was not yet fixed |
| df893c30 | 57106 | `three_voters_stay_stopped` (8) | **Did not end, by the check's mistake** (b) |
| 4bf77b02 | 57107, 57108 | `loading_text` (19), `loading_numbers` (19) | **Failed on `bad-records`, by the check's mistake** (c) |
| 4bf77b02 | 57107 | `loading_in_passes` (4), `loading_into_full_heaps` (4), `text_components_and_paths` (10), `hung_disk_in_a_load` (1), `two_hung_disks_in_a_load` (2), `two_full_disks_in_a_load` (2) | Held |
| 4bf77b02 | 57108 | `deaths_during_drains` (3), `drains_outlast_leaders` (6), `copies_on_four_workers` (17), `three_voters_stay_stopped` (10), `upgrade_with_a_controller_down` (4) | Held |
| 4bf77b02 | 57109 | `two_controller_disks`, `two_of_three_controller_disks`, `only_two_controller_disks` (2 each), `three_of_five_lost`, `old_controllers`, `erased_controllers` | Held |
| 4bf77b02 | | The case of find 1, once | **Showed the loss** |
| 4bf77b02 | | The case of find 2, twice, and its control | Held until a restart of the controllers was added to it, and **then showed**. The control held |
| e372edca | | The case of find 1, twice | **Failed once, probably by the case's mistake** (d). Then held on five clusters |
| e372edca | 57103 | `growth_with_lost_disks` (4), `growth_with_kills` (9), `copies_on_three_workers` (16), and `three_voters_forget` (18) with the manual's new remedy | Held |
| 6640b511 | 57110 | `drain` (5), `two_disks_of_a_smaller_job` (2) | Held |
| **582a8aff** | 57111 | A main cluster (48) | Held. 4,576 updates, 17,098 leases, 23 batch jobs, 11 restored backups. All moved again after 7 s (median), and 31 s at worst |
| **582a8aff** | 57112 | `pairs_of_voters` (32), `growth_with_lost_stragglers` (4), `upgrade_with_only_a_witness` (4), `loading_text` (20) | Held |
| **582a8aff** | 57113 | `copies_through_the_leader` (2) | Held; see find 3 |
| **582a8aff** | 57114 | `growth_with_kills` (9), `three_voters_that_are_up` (10), `loading_numbers` (19) | Held |

## The check's own mistakes

- (a) A worker was cut off from the controllers for 25 s, and two more were erased. After 10 s it is dead by the manual's rule, so that was a third loss. The `published` event had said that only one lost disk was survived,
  and the counters failed and gave no old value. That cut now lasts 8 s.
- (b) The scenario copied a state directory that it had just erased.
- (c) The new note that names a job's columns was counted as a 21st bad record. Without it, all 37 jobs in those records showed the same 20 for each input.
- (d) It read 125 where 126 updates were acknowledged, but it also counted one that was acknowledged during the read. That run's files were not kept. The next run printed the order, and showed just that:
  126 before the read, 127 after it, and reads of 126 and then 127. The case now reads twice, and compares each read with what was acknowledged before it.

## Not run

No scenario ran that is not named above. That leaves out `five_controllers`, `three_controllers`, `slow_link`, `spare_holders`, stripes, saved graphs, aimed faults in the output, HDFS, S3, 130 workers and real machines.
The last commit got only the parts in its four rows. Nothing here checks the saved input of a serving job, or the identity of file systems.
The new scenarios of copies have files of a few kilobytes, so they do not fill a slow link.
