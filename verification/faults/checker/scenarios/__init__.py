"""The scenarios, each on a cluster of its own, and what each of them needs."""

from dataclasses import dataclass
from pathlib import Path

from . import acknowledged, aimed, beyond, frontier, operations, own_jobs, saved_data
from . import credentials, isolation, last_copies, loading, ownership, stripes, variations
from . import failing_disks, failing_stores, faulty_machines, few_workers, input_files
from . import chains, copies, moves, saved_graphs, shared_tables, stores, voters
from . import built, built_phases, hardware, kept, odd_graphs, third_copy, versions
from . import from_store, output_tasks, priorities, reserves, spilling, text_loads
from ..cluster import Cluster
from ..files import Directory
from ..record import Recorder

# The longest come first. A need is an option of the check that must be set.
NEEDS = {
    variations.many_workers: ("isolated", "large"),
    variations.five_controllers: ("isolated",),
    variations.three_controllers: ("isolated",),
    variations.outside_record_and_checkpoints: ("isolated",),
    moves.notice_under_load: ("isolated",),
    moves.moves_of_the_ledger: (),
    moves.moves_of_ranks: (),
    moves.moves_of_changes_and_centroids: (),
    moves.moves_of_cleaned_links: (),
    reserves.reserves_on_bad_hardware: ("isolated",),
    reserves.reserves_with_a_store: ("isolated",),
    priorities.giving_way_on_bad_hardware: ("isolated",),
    priorities.owners_outlast_faults: ("isolated",),
    output_tasks.parts_written_twice: ("isolated", "pyarrow"),
    text_loads.names_between_machines: ("isolated", "pyarrow"),
    text_loads.names_with_a_store: ("isolated", "pyarrow"),
    spilling.spilled_ledger: ("isolated",),
    spilling.spilled_objects: ("isolated",),
    spilling.spilled_frontier: ("isolated", "pyarrow"),
    from_store.successor_after_a_power_loss: ("isolated",),
    from_store.successor_of_a_cut_off_cluster: ("isolated",),
    from_store.successor_of_a_paused_cluster: ("isolated",),
    from_store.successor_of_a_running_cluster: ("isolated",),
    hardware.kept_urls_on_bad_hardware: ("isolated",),
    hardware.kept_numbers_with_a_slow_store: ("isolated",),
    hardware.own_jobs_on_bad_hardware: ("isolated",),
    hardware.new_jobs_on_bad_hardware: ("isolated",),
    hardware.versions_on_bad_hardware: ("isolated",),
    kept.kept_urls_under_fire: (),
    kept.kept_numbers_under_fire: (),
    kept.kept_graph_races: (),
    kept.kept_graph_in_a_store: (),
    built.sundries_under_fire: (),
    built.new_jobs_under_fire: (),
    built_phases.kill_in_each_phase: (),
    versions.versions_under_fire: (),
    odd_graphs.odd_graphs_on_three_workers: (),
    odd_graphs.odd_graphs_on_one_worker: (),
    chains.chains_on_disks: (),
    chains.chains_with_a_store: (),
    chains.chains_in_checkpoints: (),
    stores.store_in_files: (),
    stores.store_on_s3: ("s3",),
    stores.store_on_hdfs: ("isolated", "hdfs"),
    stores.serving_from_a_store: (),
    stores.tables_in_a_store: (),
    voters.pairs_of_voters: ("isolated",),
    voters.voters_gone_for_good: ("isolated",),
    voters.three_voters_forget: ("isolated",),
    voters.three_voters_stay_stopped: ("isolated",),
    voters.three_voters_that_are_up: ("isolated",),
    voters.growth_with_lost_stragglers: ("isolated",),
    voters.growth_with_kills: ("isolated",),
    voters.growth_with_lost_disks: ("isolated",),
    voters.upgrade_with_a_controller_down: ("isolated", "earlier"),
    voters.upgrade_with_only_a_witness: ("isolated", "earlier"),
    copies.copies_on_three_workers: ("isolated",),
    copies.copies_on_four_workers: ("isolated",),
    copies.copies_through_the_leader: ("isolated",),
    copies.copies_after_deaths_and_drains: ("isolated",),
    copies.copies_after_notice: (),
    third_copy.third_copy_on_a_controller: ("isolated",),
    third_copy.third_copy_in_a_store: ("isolated",),
    third_copy.fourth_copy: ("isolated",),
    third_copy.reads_beside_a_bad_disk: ("isolated",),
    third_copy.three_shared_machines: ("isolated",),
    saved_graphs.nights_under_load: ("isolated",),
    saved_graphs.nights_of_urls: ("isolated",),
    saved_graphs.nights_of_numbers: ("isolated",),
    saved_graphs.damaged_graphs: (),
    input_files.damaged_input_files: (),
    input_files.full_disks_under_input: ("isolated",),
    faulty_machines.failing_executors: (),
    faulty_machines.healthy_machines: (),
    stripes.restored_checkpoint_is_repaired: (),
    aimed.phases_on_files: (),
    aimed.phases_on_hdfs: ("isolated", "hdfs"),
    aimed.phases_on_s3: ("s3",),
    aimed.dead_datanodes: ("isolated", "hdfs"),
    aimed.output_loses_power: ("isolated",),
    aimed.ranks_replaced_in_place: (),
    aimed.store_refuses: ("isolated",),
    acknowledged.steered_frontier: ("isolated",),
    acknowledged.submitted_and_cancelled: ("isolated",),
    shared_tables.published_tables: ("isolated",),
    shared_tables.backups: ("isolated",),
    shared_tables.ordered_frontier: ("isolated",),
    shared_tables.http_roles: (),
    frontier.large_answers: (),
    own_jobs.whole_model: ("isolated",),
    beyond.restart_after_long_silence: (),
    stripes.large_checkpoint_files: ("isolated",),
    stripes.large_checkpoint_files_on_racks: ("isolated",),
    saved_data.failed_job_loses_every_disk: (),
    saved_data.one_full_disk: ("isolated",),
    saved_data.one_hung_disk: ("isolated",),
    last_copies.failed_jobs_keep_two_spares: ("isolated",),
    last_copies.spare_holders: ("isolated",),
    last_copies.full_and_hung_disks: ("isolated",),
    last_copies.drains_outlast_leaders: ("isolated",),
    loading.loading_text: (),
    loading.loading_numbers: (),
    loading.loading_in_passes: (),
    loading.loading_into_full_heaps: (),
    loading.text_components_and_paths: (),
    ownership.rival_jobs: (),
    credentials.renewal: (),
    credentials.revocation: ("isolated",),
    credentials.roles: (),
    isolation.one_child_at_a_time: ("isolated",),
    operations.drain: (),
    operations.deaths_during_drains: (),
    operations.racks: (),
    operations.slow_worker: (),
    operations.steadily_slow_worker: (),
    operations.slow_from_the_start: (),
    operations.slow_link: ("isolated",),
    operations.full_disks: ("isolated",),
    operations.replication_port_taken: (),
    operations.commands: (),
    isolation.children_alone: (),
    isolation.hostile_jobs: (),
    own_jobs.buggy_jobs: (),
    beyond.no_good_copy: (),
    beyond.absent_holders: (),
    beyond.restart_after_short_silence: (),
    beyond.two_lost_together: (),
    beyond.two_lost_in_turn: (),
    beyond.three_of_five_lost: (),
    beyond.old_controllers: (),
    beyond.erased_controllers: (),
    beyond.changed_input: (),
    failing_stores.store_down_for_minutes: (),
    failing_stores.errors_in_commits: (),
    failing_stores.interrupts_in_commits: (),
    failing_disks.dead_disk: ("isolated",),
    failing_disks.two_full_disks_in_a_load: ("isolated",),
    failing_disks.hung_disk_in_a_load: ("isolated",),
    failing_disks.two_hung_disks_in_a_load: ("isolated",),
    failing_disks.two_hung_disks: ("isolated",),
    failing_disks.full_disk_and_a_restart: ("isolated",),
    failing_disks.hung_disk_of_the_leader: ("isolated",),
    failing_disks.two_controller_disks: (),
    failing_disks.two_of_three_controller_disks: (),
    failing_disks.only_two_controller_disks: (),
    failing_disks.two_disks_of_a_smaller_job: (),
    few_workers.job_needs_every_worker: (),
    few_workers.uneven_boot: (),
    few_workers.missing_mount: ("isolated",),
    few_workers.flapping_workers: (),
    acknowledged.stale_repeats: (),
    operations.down_and_up: (),
}
SCENARIOS = {scenario.__name__: scenario for scenario in NEEDS}


def needs(name):
    return NEEDS.get(SCENARIOS.get(name), ())


@dataclass
class Setting:
    package: Path
    directory: Path
    recorder: Recorder
    seed: int
    hdfs: Path | None
    s3: Path | None
    earlier: Path | None

    def cluster(self, workers, isolated=False, **options):
        return Cluster(self.package, self.directory, self.recorder, workers, isolated, **options)

    def files(self):
        return Directory(self.directory / "files")
